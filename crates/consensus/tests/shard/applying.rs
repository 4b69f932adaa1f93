//! How much one poll hands out to be applied.

use std::{collections::BTreeSet, time::Instant};

use tollgate_consensus::{
    Applying, Config, Consensus, Disk, Limits, Output, Position, Recovered, Role,
};

use crate::{ms, shard::Shard};

/// Its caller may sync between any two polls, and then polls far less often than entries arrive.
#[test]
fn a_replica_that_is_seldom_polled_does_not_fall_ever_further_behind() {
    let mut now = Instant::now();
    let recovered = Recovered::new(Disk::Founding, Position::default());
    let mut consensus = Consensus::new(Config::new(0, 1), recovered, 1, now);
    let mut applied = 0;
    for _ in 0..1_000 {
        now += ms(10);
        (0..10).for_each(|_| _ = consensus.propose(vec![0; 10_000].into()));
        let mut out = Output::default();
        consensus.poll(now, &mut out);
        out.writes.iter().for_each(|write| consensus.handle_synced(write.number));
        applied += out.committed.len() as u64;
        assert!(out.committed.len() <= 20, "one poll applied {}", out.committed.len());
        assert!(consensus.last_index() - applied < 130, "only {applied} were applied");
    }
    assert_eq!(consensus.role(), Role::Leader);
    assert!(applied > 5_000);
}

#[test]
fn a_follower_applies_in_batches_and_needs_no_message_to_apply_the_last() {
    let (heartbeat, election_timeout) = (ms(500), ms(2_500));
    let config = Config { apply_gap: ms(25), heartbeat, election_timeout, ..Config::new(0, 3) };
    let mut shard = Shard::found(1, config);
    let mut seen = BTreeSet::new();
    for _ in 0..200 {
        shard.propose(0);
        shard.run(ms(1));
        seen.insert(shard.applied(1));
        assert_eq!(shard.applied(0), shard.process(0).consensus.commit_index());
    }
    assert!((5..=10).contains(&seen.len()), "it applied {seen:?}");
    shard.run(ms(100));
    assert_eq!(shard.applied(1), shard.process(1).consensus.commit_index());
}

/// Its clients can bring more than one full entry in a turn, and they wait until it is applied.
#[test]
fn a_busy_leader_leaves_no_queue_of_committed_entries() {
    let recovered = Recovered::new(Disk::Founding, Position::default());
    let (mut now, mut out) = (Instant::now(), Output::default());
    let mut leader = Consensus::new(Config::new(0, 1), recovered, 1, now);
    while out.committed.len() < 500 {
        now += ms(1);
        _ = [20_000, 10_000].map(|bytes| leader.propose(vec![0; bytes].into()));
        out.writes.drain(..).for_each(|write| leader.handle_synced(write.number));
        leader.poll(now, &mut out);
    }
    assert_eq!(out.committed.last().unwrap().position.index, leader.commit_index());
}

/// Follower 1 of a shard that commits a small entry in each of so many milliseconds. Gives its greatest lag.
fn lag_of_a_follower(shard: &mut Shard, applying: Applying, millis: u64) -> u64 {
    shard.act(1, |process, _| process.consensus.set_applying(applying));
    let lag = |_| {
        shard.propose(0);
        shard.run(ms(1));
        shard.process(1).consensus.commit_index() - shard.applied(1)
    };
    (0..millis).map(lag).max().unwrap()
}

#[test]
fn a_follower_puts_applying_off_until_its_caller_is_idle_but_not_for_long() {
    let mut shard = Shard::found(1, Config::new(0, 3));
    assert!(lag_of_a_follower(&mut shard, Applying::Later, 200) > 150);
    assert!(shard.process(1).consensus.awaits_idleness());
    lag_of_a_follower(&mut shard, Applying::WhileIdle, 20);
    assert!(lag_of_a_follower(&mut shard, Applying::WhileIdle, 20) < 10);

    assert!((350..450).contains(&lag_of_a_follower(&mut shard, Applying::Later, 2_000)));
    shard.run(ms(600));
    assert_eq!(shard.applied(1), shard.applied(0));
    assert!(!shard.process(1).consensus.awaits_idleness());
}

#[test]
fn it_leaves_too_little_to_count_as_replaying_and_applies_all_once_it_leads() {
    let mut shard = Shard::found(1, Config::new(0, 3));
    let limits = Limits { replay_bytes: 8_000, ..Limits::default() };
    shard.act(1, |process, _| process.consensus.set_limits(limits));
    assert!((20..150).contains(&lag_of_a_follower(&mut shard, Applying::Later, 300)));

    shard.act(2, |process, _| process.consensus.set_applying(Applying::Later));
    let committed = shard.applied(0);
    shard.crash(0);
    while shard.leader().is_none() {
        shard.run(ms(1));
    }
    assert!(shard.applied(shard.leader().unwrap()) + 10 > committed);
}

#[test]
fn it_catches_up_gradually_if_its_caller_is_never_idle() {
    let mut shard = Shard::found(1, Config::new(0, 3));
    let limits = Limits { apply_bytes: 1_000, ..Limits::default() };
    shard.act(1, |process, _| process.consensus.set_limits(limits));
    let lag = lag_of_a_follower(&mut shard, Applying::Later, 350);
    let mut steps = Vec::new();
    for _ in 0..300 {
        let before = shard.applied(1);
        shard.run(ms(1));
        steps.push(shard.applied(1) - before);
    }
    assert!(steps.iter().all(|&step| step < lag / 10), "{steps:?}");
    assert_eq!(shard.applied(1), shard.applied(0));
}
