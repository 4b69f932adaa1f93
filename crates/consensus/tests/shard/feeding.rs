//! What replication costs in packets and syncs, and how it rides out a late follower.

use std::time::Duration;

use tollgate_consensus::{Config, Limits};

use crate::ms;
use crate::shard::{Id, Machine, Shard, Weather};

fn five() -> Shard {
    Shard::found(1, Config::new(0, 5))
}

/// How much `count` grows on each machine during `work`.
fn spent(shard: &mut Shard, count: fn(&Machine) -> u64, work: fn(&mut Shard)) -> Vec<u64> {
    let before: Vec<u64> = shard.machines.iter().map(count).collect();
    work(shard);
    shard.machines.iter().zip(before).map(|(machine, before)| count(machine) - before).collect()
}

/// One second of 250 rounds, each with a read.
fn busy_second(shard: &mut Shard) {
    for _ in 0..250 {
        shard.propose(0);
        shard.read_index(0);
        shard.run(ms(4));
    }
}

fn eager(shard: &mut Shard) -> Vec<Id> {
    let received = spent(shard, |machine| machine.received, busy_second);
    (1..5).filter(|id| received[*id] > 200).collect()
}

fn commit_time(shard: &mut Shard) -> Duration {
    let start = shard.now;
    shard.commit();
    shard.now - start
}

#[test]
fn an_idle_shard_sends_only_heartbeats_and_never_syncs() {
    let mut shard = five();
    let idle = |shard: &mut Shard| shard.run(ms(1000));
    assert_eq!(spent(&mut shard, |machine| machine.sent, idle), [80, 20, 20, 20, 20]);
    assert_eq!(spent(&mut shard, |machine| machine.syncs, idle), [0; 5]);
}

#[test]
fn a_round_costs_one_append_one_answer_and_one_sync_for_each_eager_follower() {
    let mut shard = five();
    busy_second(&mut shard);
    for count in [|machine: &Machine| machine.received, |m: &Machine| m.sent, |m: &Machine| m.syncs]
    {
        let followers: u64 = spent(&mut shard, count, busy_second)[1..].iter().sum();
        assert!(followers <= 2 * 250 + 2 * 50 + 10, "{followers}");
    }
    assert_eq!(shard.process(0).read_index_passed, 1000);
}

#[test]
fn the_quickest_followers_become_the_eager_ones() {
    let mut shard = five();
    for id in eager(&mut shard) {
        shard.machines[id].slowness = ms(2);
    }
    busy_second(&mut shard);
    assert!(eager(&mut shard).iter().all(|id| shard.machines[*id].slowness == ms(0)));
}

#[test]
fn a_lazy_follower_stands_in_for_a_late_one_without_waiting_for_its_batch() {
    let mut shard = Shard::found(1, Config { lazy_feed: ms(50), ..Config::new(0, 5) });
    for _ in 0..2 {
        let victim = eager(&mut shard)[0];
        shard.crash(victim);
        assert!(commit_time(&mut shard) < ms(8));
    }
}

#[test]
fn one_percent_loss_costs_a_commit_about_one_round_trip() {
    let mut shard = five();
    shard.weather = Weather { loss: 0.01, ..Weather::CALM };
    let mut times: Vec<_> = (0..10_000).map(|_| commit_time(&mut shard)).collect();
    times.sort();
    println!("median {:?}, p99 {:?}, p99.9 {:?}", times[5000], times[9900], times[9990]);
    assert!(times[9900] < ms(10));
}

#[test]
fn a_follower_that_does_not_answer_is_sent_only_a_window_of_entries() {
    let mut shard = Shard::format(1, Config { eager_followers: 4, ..Config::new(0, 5) });
    shard.limits = Limits { flight_bytes: 1000, ..Limits::default() };
    shard.start_all();
    shard.commit();
    shard.run(ms(500));
    shard.pause(4, ms(2000));
    busy_second(&mut shard);
    let entries: usize = shard.process(4).inbox.iter().map(|(_, sent)| sent.entries().len()).sum();
    assert!((1..=20).contains(&entries), "{entries}");
    shard.until("it catches up", |shard| shard.applied(4) == shard.applied(0));
}

/// Every append is a single entry here, and the calm weather's jitter reorders any burst of them.
#[test]
fn reordering_does_not_turn_catching_up_into_a_flood() {
    let mut shard = Shard::format(1, Config::new(0, 5));
    shard.limits = Limits { append_bytes: 0, ..Limits::default() };
    shard.start_all();
    shard.commit();
    shard.crash(4);
    (0..4).for_each(|_| busy_second(&mut shard));
    let catch_up = |shard: &mut Shard| {
        shard.start(4);
        shard.until("it catches up", |shard| shard.applied(4) >= 1000);
    };
    let received = spent(&mut shard, |machine| machine.received, catch_up)[4];
    assert!(received < 5000, "{received}");
}

/// The backlog is a hundred appends, and several times the bytes that may be on their way at once.
#[test]
fn a_follower_with_a_slow_disk_takes_a_backlog_in_a_few_syncs() {
    let mut shard = Shard::format(1, Config::new(0, 5));
    shard.limits = Limits { append_bytes: 0, flight_bytes: 2000, ..Limits::default() };
    shard.start_all();
    shard.commit();
    shard.cut(&[0], &[4]);
    let last = (0..100).map(|_| shard.commit()).last().unwrap();
    shard.machines[4].sync_time = ms(10_000);
    shard.cuts.clear();
    shard.run(3 * ms(10_000));
    assert!(shard.applied(4) >= last, "{} of {last}", shard.applied(4));
}

#[test]
fn a_backlog_is_sent_a_little_in_each_step() {
    let mut shard = five();
    shard.cut(&[0], &[4]);
    for _ in 0..100 {
        (0..100).for_each(|_| _ = shard.propose(0));
        shard.run(ms(2));
    }
    let last = shard.commit();
    shard.cuts.clear();
    shard.until("it has caught up", |shard| {
        assert!(shard.bound_for(4).all(|(_, message)| message.entries().len() < 2_000));
        shard.applied(4) >= last
    });
}

/// A resend may stop at the window, and a late answer then show that the follower has the rest.
#[test]
fn a_follower_that_has_everything_counts_as_caught_up_on_an_idle_shard() {
    for seed in 0..300 {
        let mut shard = Shard::format(seed, Config::new(0, 3));
        shard.limits = Limits { append_bytes: 1, ..Limits::default() };
        shard.start_all();
        shard.commit();
        let leader = shard.leader().unwrap();
        let follower = (leader + 1) % 3;
        shard.crash(follower);
        (0..30).for_each(|_| _ = shard.commit());
        // Appends overtake each other, so some are refused and sent again.
        shard.weather = Weather { delay: ms(1)..ms(20), ..Weather::CALM };
        shard.start(follower);
        shard.run(ms(3000));
        assert!(shard.process(leader).consensus.is_caught_up(follower as u8), "seed {seed}");
    }
}
