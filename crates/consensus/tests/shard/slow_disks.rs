//! Disks that take a second or more for each sync. All times are simulated.

use std::time::Duration;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use tollgate_consensus::{Config, Role};

use crate::ms;
use crate::random::for_each_seed;
use crate::shard::{Id, Shard};

const ALL: [Id; 5] = [0, 1, 2, 3, 4];

fn five(seed: u64) -> Shard {
    Shard::found(seed, Config::new(0, 5))
}

fn slow_down(shard: &mut Shard, ids: &[Id], sync_time: Duration) {
    ids.iter().for_each(|&id| shard.machines[id].sync_time = sync_time);
}

/// Proposes a hundred times a second, at whoever leads.
fn load(shard: &mut Shard, time: Duration) {
    let end = shard.now + time;
    while shard.now < end {
        shard.leader().and_then(|id| shard.propose(id));
        shard.run(ms(10));
    }
}

/// The first commit comes within `limit`, and whoever makes it keeps leading under load.
#[track_caller]
fn elects_and_keeps_a_leader(shard: &mut Shard, limit: Duration) {
    assert!(shard.try_commit(limit).is_some(), "no commit in {limit:?}\n{}", shard.describe());
    let terms = shard.oracle.leaders.len();
    load(shard, 2 * limit);
    assert_eq!(shard.oracle.leaders.len(), terms);
}

#[test]
fn a_cold_start_and_a_failover_take_a_few_syncs_however_slow_they_are() {
    for (seed, sync_time) in (0..).zip([300, 700, 1000, 1000, 1000, 2000, 5000, 30_000].map(ms)) {
        let mut shard = Shard::format(seed, Config::new(0, 5));
        slow_down(&mut shard, &ALL, sync_time);
        shard.start_all();
        elects_and_keeps_a_leader(&mut shard, ms(1000) + 5 * sync_time);
        shard.crash(shard.leader().unwrap());
        elects_and_keeps_a_leader(&mut shard, ms(1000) + 5 * sync_time);
    }
}

#[test]
fn a_bare_majority_returns_from_a_power_cut_with_any_of_its_disks_slow() {
    for slow in [&[2][..], &[3], &[2, 3], &[3, 4], &[2, 3, 4]] {
        let mut shard = five(1);
        load(&mut shard, ms(100));
        ALL.into_iter().for_each(|id| shard.crash(id));
        slow_down(&mut shard, slow, ms(1000));
        (2..5).for_each(|id| shard.start(id));
        elects_and_keeps_a_leader(&mut shard, ms(8000));
    }
}

#[test]
fn disks_that_all_turn_slow_under_load_cause_no_election() {
    for sync_time in [1000, 3000].map(ms) {
        let mut shard = five(1);
        load(&mut shard, ms(100));
        slow_down(&mut shard, &ALL, sync_time);
        load(&mut shard, ms(30_000));
        assert_eq!(shard.oracle.leaders.len(), 1);
    }
}

#[test]
fn nor_does_a_restart_that_every_slow_disk_must_record() {
    let mut shard = five(1);
    slow_down(&mut shard, &ALL, ms(1000));
    for _ in 0..5 {
        shard.crash(4);
        shard.start(4);
        load(&mut shard, ms(6000));
    }
    assert_eq!(shard.oracle.leaders.len(), 1);
}

/// A follower of the real server may sync on the thread that answers, until it finds its disk slow.
#[test]
fn nor_do_followers_that_fall_silent_for_their_first_slow_sync() {
    let mut shard = five(1);
    shard.propose(0);
    (1..5).for_each(|id| shard.pause(id, ms(1000)));
    load(&mut shard, ms(5000));
    assert_eq!(shard.oracle.leaders.len(), 1);
}

#[test]
fn a_slow_leader_gives_way_to_quick_followers_and_is_not_offered_its_place_back() {
    let mut shard = five(1);
    slow_down(&mut shard, &[0], ms(1000));
    load(&mut shard, ms(5000));
    let leader = shard.leader().unwrap();
    shard.run(ms(3000));
    assert_eq!((shard.role(0), shard.oracle.leaders.len()), (Some(Role::Follower), 2));
    assert_eq!(shard.process(leader).consensus.jitter(0), None);

    slow_down(&mut shard, &[0], ms(0));
    load(&mut shard, ms(100));
    assert!(shard.process(leader).consensus.jitter(0).is_some());
}

/// Under load each entry waits for two syncs, on the followers' disks as on the leader's.
#[test]
fn a_slow_leader_stays_if_its_majority_is_not_even_twice_as_quick() {
    let mut shard = five(1);
    for (ids, sync_time) in [(&[0][..], 1060), (&[1, 2, 3], 600), (&[4], 190)] {
        slow_down(&mut shard, ids, ms(sync_time));
    }
    load(&mut shard, ms(30_000));
    assert_eq!(shard.oracle.leaders.len(), 1);
}

/// Each of its attempts costs the others a sync, and it is always ready before they are.
#[test]
fn a_quick_candidate_that_keeps_crashing_does_not_keep_the_slow_ones_out() {
    let mut shard = Shard::format(1, Config::new(0, 5));
    slow_down(&mut shard, &[1, 2, 3, 4], ms(1000));
    shard.start_all();
    for _ in 0..20 {
        load(&mut shard, ms(500));
        shard.crash(0);
        shard.start(0);
    }
    assert!(shard.oracle.committed() > 0, "{}", shard.describe());
}

#[test]
fn a_slow_leader_stays_if_no_commit_could_do_without_a_slow_disk() {
    let mut shard = Shard::found(1, Config::new(0, 3));
    slow_down(&mut shard, &[0, 2], ms(1000));
    shard.cut(&[0], &[2]);
    load(&mut shard, ms(30_000));
    assert_eq!(shard.process(1).consensus.term(), 1);
}

#[test]
fn two_quick_competitors_that_wait_for_one_slow_voter_do_not_split_term_after_term() {
    for seed in 0..100 {
        let mut shard = five(seed);
        shard.weather.delay = ms(15)..ms(18);
        slow_down(&mut shard, &[3], ms(1000));
        [0, 1].into_iter().for_each(|id| shard.crash(id));
        shard.act(3, |process, now| process.consensus.hold_elections(now + ms(60_000)));
        shard.pause(3, ms(1000));
        shard.commit();
        assert!(shard.process(3).consensus.term() <= 3, "seed {seed}");
    }
}

/// The replica proposes as soon as it finds that it leads, and before it polls.
#[test]
fn a_winner_can_propose_before_its_first_write() {
    let mut shard = Shard::format(1, Config::new(0, 1));
    slow_down(&mut shard, &[0], ms(1000));
    shard.start_all();
    shard.until("it stands", |shard| shard.process(0).consensus.term() == 1);
    shard.until("its vote is being synced", |shard| !shard.process(0).unsynced.is_empty());
    shard.act(0, |process, _| {
        process.consensus.handle_synced(process.unsynced.back().unwrap().1.number);
        assert!(process.consensus.propose(Default::default()).is_some());
    });
}

/// Its first entry commits each time, so it cannot be told from a good candidate by that.
#[test]
fn a_quick_leader_that_keeps_crashing_after_a_commit_is_not_elected_again() {
    for seed in 0..20 {
        let mut shard = Shard::found(seed, Config::new(0, 3));
        slow_down(&mut shard, &[1, 2], ms(1000));
        for _ in 0..2 {
            if shard.leader() == Some(0) {
                shard.commit();
                load(&mut shard, ms(100));
                shard.crash(0);
                shard.start(0);
                shard.until("one is elected", |shard| shard.leader().is_some());
            }
        }
        assert_ne!(shard.leader(), Some(0), "seed {seed}");
    }
}

/// Each time it starts, it has spent its vote in the present term and would gladly see the next.
#[test]
fn a_replica_that_keeps_crashing_does_not_hurry_a_candidate_past_its_slow_voter() {
    for seed in 0..20 {
        let mut shard = Shard::format(seed, Config::new(0, 3));
        for (id, sync_time) in [(0, 400), (1, 1000), (2, 100)] {
            slow_down(&mut shard, &[id], ms(sync_time));
        }
        shard.start_all();
        let (end, mut term) = (shard.now + ms(10_000), 0);
        while shard.oracle.committed() == 0 {
            assert!(shard.now < end, "seed {seed}\n{}", shard.describe());
            shard.run(ms(5));
            if shard.process(0).consensus.term() > term {
                term = shard.process(0).consensus.term();
                shard.crash(2);
                shard.start(2);
            }
        }
    }
}

/// It needs its own disk for every commit, and so never sees one made without it.
#[test]
fn a_slow_leader_that_reaches_only_a_bare_majority_gives_way_too() {
    let mut shard = five(1);
    shard.cut(&[0], &[3, 4]);
    slow_down(&mut shard, &[0], ms(2000));
    load(&mut shard, ms(5000));
    assert!(shard.leader().is_some_and(|leader| leader != 0), "{}", shard.describe());
}

/// Both have long been asking, and have used up their one chance of being given way to.
#[test]
fn competitors_that_get_the_last_pre_vote_at_the_same_instant_do_not_split_the_term() {
    for seed in 0..100 {
        let mut shard = five(seed);
        [0, 1].into_iter().for_each(|id| shard.crash(id));
        shard.act(4, |process, now| process.consensus.hold_elections(now + ms(60_000)));
        shard.pause(4, ms(1500 + seed));
        shard.commit();
        assert_eq!(shard.process(4).consensus.term(), 2, "seed {seed}");
    }
}

#[test]
fn a_proposal_that_closely_follows_an_election_shares_the_terms_first_sync() {
    let mut shard = five(1);
    slow_down(&mut shard, &ALL, ms(1000));
    shard.crash(0);
    shard.until("one is elected", |shard| shard.leader().is_some());
    shard.run(ms(20));
    assert!(shard.try_commit(ms(1500)).is_some(), "it waited for a second sync");
}

#[test]
fn voters_that_have_synced_wait_for_a_candidate_that_is_about_to_win() {
    let mut shard = five(1);
    slow_down(&mut shard, &[1], ms(1000));
    slow_down(&mut shard, &[2, 3, 4], ms(400));
    shard.crash(0);
    shard.until("one is elected", |shard| shard.leader().is_some());
    assert_eq!((shard.leader(), shard.process(1).consensus.term()), (Some(1), 2));
}

#[test]
fn but_a_majority_of_quick_disks_does_not() {
    let mut shard = five(1);
    slow_down(&mut shard, &[1], ms(1000));
    shard.crash(0);
    shard.until("the slow one stands", |shard| shard.process(1).consensus.term() == 2);
    shard.until("one is elected", |shard| shard.leader().is_some());
    assert_ne!(shard.leader(), Some(1));
}

/// The voter's last sync was quick, so its pre-vote gave no warning.
#[test]
fn a_candidate_that_is_about_to_win_does_not_give_way_to_a_longer_log() {
    let mut shard = Shard::found(1, Config::new(0, 3));
    slow_down(&mut shard, &[2], ms(1000));
    shard.cut(&[0], &[1, 2]);
    shard.propose(0);
    shard.until("the slow one votes", |shard| shard.process(2).consensus.term() == 2);
    shard.cuts.clear();
    shard.run(ms(3000));
    assert_eq!((shard.leader(), shard.process(1).consensus.term()), (Some(1), 2));
}

#[test]
fn a_slow_vote_that_is_lost_is_asked_for_again_before_the_term_is_given_up() {
    let mut shard = Shard::found(1, Config::new(0, 3));
    slow_down(&mut shard, &[1, 2], ms(1000));
    shard.crash(0);
    shard.until("it votes", |shard| !shard.process(2).unsynced.is_empty());
    shard.run(ms(990));
    shard.cuts.insert((2, 1));
    shard.run(ms(20));
    shard.cuts.clear();
    shard.run(ms(100));
    assert_eq!(shard.leader(), Some(1));
}

/// It takes proposals more often than a message takes to arrive.
#[test]
fn a_stalled_leader_under_load_is_replaced_in_one_term() {
    for (seed, sync_time) in (0..60).zip([0, 1000].map(ms).into_iter().cycle()) {
        let mut shard = five(seed);
        shard.weather.delay = ms(15)..ms(18);
        slow_down(&mut shard, &[0], ms(60_000));
        slow_down(&mut shard, &[1, 2, 3], sync_time);
        shard.crash(4);
        load(&mut shard, ms(8000));
        assert_eq!(shard.process(1).consensus.term(), 2, "seed {seed}");
    }
}

/// They cannot stand until they have copied its log and synced that.
#[test]
fn a_failed_candidate_with_the_longest_log_leaves_slow_disks_time_for_their_turn() {
    let mut shard = Shard::found(1, Config::new(0, 3));
    shard.cut(&[0], &[1, 2]);
    shard.propose(0);
    shard.run(ms(10));
    (0..3).for_each(|id| shard.crash(id));
    shard.cuts.clear();
    slow_down(&mut shard, &[1, 2], ms(1000));
    shard.start_all();
    shard.until("they vote for it", |shard| shard.process(1).consensus.term() == 2);
    shard.crash(0);
    shard.start(0);
    shard.until("one is elected", |shard| shard.leader().is_some());
    assert_ne!(shard.leader(), Some(0));
}

/// The start ends in trust, since seat 0 is late. Then seats 0 and 1 each win, and are cut off
/// before they could answer.
#[test]
#[should_panic(expected = "two failed leaders have used up the 10 s")]
fn a_slow_majority_answers_within_10_s_although_both_others_win_and_fail() {
    let mut shard = Shard::found(1, Config { strict: false, ..Config::new(0, 5) });
    ALL.into_iter().for_each(|id| shard.crash(id));
    slow_down(&mut shard, &[2, 3, 4], ms(1000));
    shard.weather.delay = ms(15)..ms(18);
    let start = shard.now;
    ALL[1..].iter().for_each(|&id| shard.start(id));
    shard.run(ms(2100));
    shard.start(0);
    for (id, reign) in [(0, ms(1050)), (1, ms(700))] {
        shard.until("it leads", |shard| shard.leader() == Some(id));
        assert_eq!(shard.try_commit(reign), None);
        shard.cut(&[id], &ALL);
    }
    shard.commit();
    let wait = shard.now - start;
    assert!(wait <= ms(10_000), "two failed leaders have used up the 10 s: {wait:?}");
}

/// Seats 1 and 2 cannot hear each other, and are the first to stand, one after the other.
#[test]
fn a_majority_commits_although_two_slow_candidates_cannot_hear_each_other() {
    let config = Config { election_timeout: ms(100), heartbeat: ms(20), ..Config::new(0, 5) };
    let mut shard = Shard::found(1, config);
    slow_down(&mut shard, &[1, 2], ms(1000));
    for (id, wait) in [(2, ms(450)), (3, ms(1000)), (4, ms(1000))] {
        shard.act(id, |process, now| process.consensus.hold_elections(now + wait));
    }
    shard.cut(&[1], &[2]);
    shard.crash(0);
    let commit = shard.try_commit(ms(10_000));
    assert!(commit.is_some(), "two slow candidates depose each other for ever");
}

#[test]
fn so_it_does_whatever_the_timeout_and_their_syncs_are() {
    for_each_seed("0..200", |seed| {
        let mut rng = SmallRng::seed_from_u64(seed);
        let election_timeout = ms(rng.random_range(50..300));
        let heartbeat = election_timeout / 5;
        let mut shard =
            Shard::found(seed, Config { election_timeout, heartbeat, ..Config::new(0, 5) });
        for id in 1..5 {
            let sync_time = if id < 3 { rng.random_range(700..=1000) } else { 0 };
            slow_down(&mut shard, &[id], ms(sync_time));
            let wait = ms(if id < 3 { rng.random_range(0..700) } else { 1000 });
            shard.act(id, |process, now| process.consensus.hold_elections(now + wait));
        }
        shard.cut(&[1], &[2]);
        shard.crash(0);
        shard.commit();
    });
}

/// Seat 1 needs the slow voter, which is busy with a vote for seat 0 for longer than six timeouts.
#[test]
fn a_crashing_candidate_waits_for_a_slow_voter_however_short_the_timeout_is() {
    for seed in 0..10 {
        let config = Config { election_timeout: ms(100), heartbeat: ms(20), ..Config::new(0, 3) };
        let mut shard = Shard::found(seed, config);
        shard.cut(&[0], &[1, 2]);
        shard.propose(0);
        shard.run(ms(10));
        shard.cuts.clear();
        slow_down(&mut shard, &[2], ms(1000));
        slow_down(&mut shard, &[0], ms(100 * seed));
        for id in [1, 2] {
            shard.act(id, |process, now| process.consensus.hold_elections(now + ms(1200)));
        }
        shard.crash(0);
        shard.start(0);
        let (end, mut term) = (shard.now + ms(10_000), 1);
        while shard.oracle.leaders.len() == 1 {
            assert!(shard.now < end, "seed {seed}\n{}", shard.describe());
            shard.run(ms(1));
            if shard.process(0).consensus.term() > term && shard.role(0) == Some(Role::Candidate) {
                term = shard.process(0).consensus.term();
                shard.crash(0);
                shard.run(ms(10));
                shard.start(0);
            }
        }
        assert_eq!(term, 2, "seat 0 has wasted a second term, with seed {seed}");
        shard.commit();
    }
}

/// Under `strict` all five must claim their seats, and the other four need not wait for its claim.
#[test]
fn a_copied_disk_adds_no_sync_to_the_return_from_a_power_cut() {
    let mut shard = Shard::found(1, Config { strict: true, ..Config::new(0, 5) });
    ALL.into_iter().for_each(|id| shard.crash(id));
    shard.machines[4].drive = shard.machines[4].drive.copied();
    slow_down(&mut shard, &ALL, ms(1000));
    shard.start_all();
    elects_and_keeps_a_leader(&mut shard, ms(6000));
}
