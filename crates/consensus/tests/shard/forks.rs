//! A rollback that leaves no trace gives a shard two histories, and here no clock tells them apart.
//!
//! A and C go on without B. C is then rolled back, and B and C go on without A. What A and C
//! committed is lost, as documented. What B and C commit must stay, and A must not pass for them.

use rand::Rng;
use tollgate_consensus::{Config, Disk, Limits, Record, Recovering, Role};

use crate::disk::Drive;
use crate::ms;
use crate::random::for_each_seed;
use crate::shard::{Id, Shard};

const A: Id = 0;
const B: Id = 1;
const C: Id = 2;
const D: Id = 3;
const E: Id = 4;

fn recovering(shard: &Shard, id: Id) -> Option<Recovering> {
    shard.process(id).consensus.recovering()
}

fn term(shard: &Shard, id: Id) -> u64 {
    shard.process(id).consensus.term()
}

fn commit(shard: &mut Shard, count: usize) {
    (0..count).for_each(|_| _ = shard.commit());
    shard.run(ms(100));
}

/// A shard of three that is down, and the disk to which C will go back.
fn before_the_fork(seed: u64) -> (Shard, Drive) {
    let mut shard = Shard::format(seed, Config::new(0, 3));
    shard.limits = Limits { tail_bytes: 0, ..Limits::default() };
    shard.clocks_are_stopped = true;
    shard.start_all();
    commit(&mut shard, 1);
    (A..=C).for_each(|id| shard.crash(id));
    let before = shard.machines[C].drive.clone();
    (shard, before)
}

/// A and C start again, and so hold an election, before they commit.
fn commit_without_b(shard: &mut Shard, count: usize) {
    [A, C].into_iter().for_each(|id| shard.restart_with(id, shard.machines[id].drive.clone()));
    commit(shard, count);
}

fn roll_back_and_commit_without_a(shard: &mut Shard, before: Drive, count: usize) {
    shard.crash(A);
    shard.oracle = Default::default();
    shard.restart_with(C, before);
    shard.start(B);
    commit(shard, count);
}

/// Starts A, and hides from the oracle what it replays before it hears from anybody.
fn bring_back_a(shard: &mut Shard) {
    let (oracle, cuts) = (std::mem::take(&mut shard.oracle), shard.cuts.clone());
    shard.cut(&[A], &[B, C]);
    shard.start(A);
    shard.run(ms(1));
    (shard.oracle, shard.cuts) = (oracle, cuts);
}

fn assert_that_only_a_stops(shard: &mut Shard) {
    shard.run(ms(5000));
    let fates = [A, B, C].map(|id| recovering(shard, id));
    assert_eq!(fates, [Some(Recovering::Diverged), None, None], "\n{}", shard.describe());
    shard.commit();
}

/// A and B would be a majority, but neither may lead the other.
fn bring_back_a_while_c_is_away(shard: &mut Shard) {
    shard.cut(&[C], &[A, B]);
    shard.run(ms(1000));
    bring_back_a(shard);
    let leaders = shard.oracle.leaders.clone();
    assert_eq!(shard.try_commit(ms(6000)), None, "\n{}", shard.describe());
    assert_eq!(shard.oracle.leaders, leaders);
    shard.cuts.clear();
}

#[test]
fn commits_of_a_term_that_is_given_again_do_not_pass_for_the_new_ones() {
    let (mut shard, before) = before_the_fork(1);
    commit_without_b(&mut shard, 3);
    let forgotten = term(&shard, A);
    roll_back_and_commit_without_a(&mut shard, before, 20);
    assert_eq!(term(&shard, B), forgotten);
    bring_back_a(&mut shard);
    assert_that_only_a_stops(&mut shard);
}

/// A wins with C's vote, which C forgets, and is cut off before any of its entries arrive.
#[test]
fn uncommitted_entries_of_a_term_that_is_given_again_are_replaced() {
    for (proposed, committed) in [(3, 20), (20, 3)] {
        let (mut shard, before) = before_the_fork(1);
        [A, C].into_iter().for_each(|id| shard.start(id));
        shard.until("A leads", |shard| shard.role(A) == Some(Role::Leader));
        shard.cut(&[A], &[C]);
        (0..proposed).for_each(|_| _ = shard.propose(A));
        shard.run(ms(10));
        let forgotten = term(&shard, A);
        roll_back_and_commit_without_a(&mut shard, before, committed);
        assert_eq!(term(&shard, B), forgotten);

        shard.cuts.clear();
        for _ in 0..2 {
            shard.restart_with(A, shard.machines[A].drive.clone());
            let index = shard.commit();
            shard.until("A follows", |it| it.applied(A) >= index && recovering(it, A).is_none());
        }
    }
}

#[test]
fn a_stale_replica_whose_snapshot_is_beyond_the_others_last_commit_is_not_elected() {
    let (mut shard, before) = before_the_fork(1);
    (0..3).for_each(|_| commit_without_b(&mut shard, 10));
    shard.snapshot(A);
    roll_back_and_commit_without_a(&mut shard, before, 3);
    assert!(shard.machines[A].drive.snapshot.position.index > shard.applied(B));
    bring_back_a_while_c_is_away(&mut shard);
    assert_that_only_a_stops(&mut shard);
}

/// A never held the entries that differ from the others', so it needs its leader's word about them.
#[test]
fn nor_is_one_that_fetched_that_snapshot_from_a_peer() {
    for allows_skips in [false, true] {
        let (mut shard, before) = before_the_fork(1);
        (0..3).for_each(|_| commit_without_b(&mut shard, 10));
        shard.snapshot(C);
        shard.allows_skips = allows_skips;
        shard.restart_with(A, Drive::empty(Disk::Lost));
        shard.act(A, |process, _| process.consensus.trust_disk());
        shard.until("A has caught up", |shard| recovering(shard, A).is_none());
        commit(&mut shard, 1);
        assert_eq!(shard.installs, 1);
        roll_back_and_commit_without_a(&mut shard, before, 3);
        bring_back_a_while_c_is_away(&mut shard);
        assert_that_only_a_stops(&mut shard);
    }
}

/// A is only cut off, and a heartbeat from its forgotten term arrives when the network heals.
#[test]
fn a_late_message_from_the_stale_leader_stops_nobody_else() {
    let mut shard = Shard::found(1, Config::new(0, 3));
    shard.clocks_are_stopped = true;
    shard.cut(&[B], &[A, C]);
    let before = shard.machines[C].drive.clone();
    shard.restart_with(C, before.clone());
    shard.until("C is trusted", |shard| recovering(shard, C).is_none());
    shard.commit();
    shard.cuts.clear();
    shard.cuts.extend([(A, B), (C, B), (B, C)]);
    let is_on_its_way = |shard: &Shard| shard.bound_for(B).any(|(from, _)| from == 0);
    shard.until("A sends B a heartbeat", is_on_its_way);
    let late = Vec::from_iter(shard.bound_for(B).map(|(from, message)| (from, message.clone())));
    assert_eq!(shard.leader(), Some(A));

    shard.cuts.clear();
    shard.cut(&[A], &[B, C]);
    shard.restart_with(C, before);
    shard.run(ms(1000));
    shard.oracle = Default::default();
    commit(&mut shard, 20);
    shard.act(B, |process, _| process.inbox.extend(late));
    shard.run(ms(100));
    shard.cuts.clear();
    assert_that_only_a_stops(&mut shard);
}

#[test]
fn only_the_stale_replica_stops_whatever_the_two_histories_are() {
    for_each_seed("0..100", |seed| {
        let (mut shard, before) = before_the_fork(seed);
        let mut rng = shard.rng.clone();
        shard.allows_skips = rng.random();
        for _ in 0..rng.random_range(1..5) {
            commit_without_b(&mut shard, rng.random_range(2..10));
            if rng.random() {
                shard.snapshot(A);
                shard.run(ms(100));
            }
        }
        roll_back_and_commit_without_a(&mut shard, before, rng.random_range(2..30));
        for id in [B, C] {
            if rng.random() {
                shard.snapshot(id);
                shard.run(ms(100));
            }
            if rng.random() {
                shard.restart_with(id, shard.machines[id].drive.clone());
                commit(&mut shard, 1);
            }
        }
        if rng.random() {
            bring_back_a_while_c_is_away(&mut shard);
        } else {
            bring_back_a(&mut shard);
        }
        assert_that_only_a_stops(&mut shard);
    });
}

/// An entry commits on A, C and E, and none of their disks says so. C is rolled back, and E is away.
#[test]
fn a_commit_survives_if_a_holder_that_does_not_know_of_it_is_heard_for_part_of_the_grace() {
    for heard_for in [ms(100), ms(1900), ms(2100)] {
        let mut shard = Shard::found(1, Config::new(0, 5));
        let before = shard.machines[C].drive.clone();
        shard.cut(&[A, C, E], &[B, D]);
        let index = shard.commit();
        (A..=E).for_each(|id| shard.crash(id));
        shard.machines[C].drive = before;
        shard.cuts.clear();
        (A..=D).for_each(|id| shard.start(id));
        assert!(shard.process(A).consensus.commit_index() < index);
        shard.run(heard_for);
        shard.crash(A);
        // The oracle objects to any leader that lacks the entry.
        assert!(shard.commit() > index);
    }
}

/// Only E knows how far C had got, and it is heard only after C has copied that entry from A.
#[test]
fn what_a_disk_copies_during_the_grace_does_not_hide_that_it_is_old() {
    let mut shard = Shard::found(1, Config::new(0, 5));
    let before = shard.machines[C].drive.clone();
    shard.cut(&[A, C, E], &[B, D]);
    let index = shard.commit();
    shard.run(ms(500));
    (A..=D).for_each(|id| shard.crash(id));
    shard.machines[C].drive = before;
    shard.cuts.clear();
    shard.cut(&[E], &[A, B, C, D]);
    (A..=D).for_each(|id| shard.start(id));
    shard.until("C copies it", |shard| shard.process(C).consensus.last_index() == index);
    assert_eq!(recovering(&shard, C), Some(Recovering::Greeting));
    shard.crash(A);
    shard.cuts.clear();
    shard.run(ms(200));
    assert_eq!(recovering(&shard, C), Some(Recovering::Suspect));
}

/// A is paused and does not restart, and the leader's log begins after the end of A's.
#[test]
fn a_stale_replica_that_is_far_behind_stops_instead_of_taking_a_snapshot() {
    let (mut shard, before) = before_the_fork(1);
    commit_without_b(&mut shard, 3);
    shard.cut(&[A], &[B, C]);
    shard.until("A steps down", |shard| shard.role(A) != Some(Role::Leader));
    let a = shard.machines[A].process.take();
    roll_back_and_commit_without_a(&mut shard, before, 20);
    [B, C].into_iter().for_each(|id| shard.snapshot(id));
    shard.run(ms(1000));
    shard.machines[A].process = a;
    // One peer is no majority, so A cannot stop yet.
    let leader = shard.leader().unwrap();
    shard.cuts.retain(|&(from, to)| from != leader && to != leader);
    shard.run(ms(2000));
    assert_eq!(shard.installs, 0);
    shard.cuts.clear();
    assert_that_only_a_stops(&mut shard);
}

#[test]
fn past_leaders_are_forgotten_once_every_seat_has_got_beyond_them() {
    let mut shard = Shard::found(1, Config::new(0, 3));
    let standing_bytes = |shard: &Shard| {
        let records = &shard.machines[A].drive.records;
        let standing = records.iter().rfind(|record| matches!(record, Record::Standing(_)));
        postcard::to_stdvec(&standing).unwrap().len()
    };
    let at_first = standing_bytes(&shard);
    for _ in 0..30 {
        let leader = shard.leader().unwrap();
        shard.act(leader, |process, now| process.consensus.hand_over(now, None));
        shard.run(ms(500));
        shard.commit();
    }
    assert!(term(&shard, A) > 30);
    assert!(standing_bytes(&shard) < at_first + 60);
}

fn set_clocks(shard: &mut Shard, error_s: i64) {
    shard.machines.iter_mut().for_each(|machine| machine.clock_error_s = error_s);
}

/// Whatever the new leader has applied, it may have confirmed to a client. It dies at that very moment.
#[test]
fn a_stale_replica_cannot_undo_the_first_commit_that_the_new_leader_acts_on() {
    let (mut shard, before) = before_the_fork(1);
    set_clocks(&mut shard, 3600);
    commit_without_b(&mut shard, 3);
    set_clocks(&mut shard, 0);
    roll_back_and_commit_without_a(&mut shard, before, 0);
    let has_applied = |shard: &Shard, id| shard.process(id).state.position.term == term(shard, id);
    shard.until("a leader acts", |shard| shard.leader().is_some_and(|id| has_applied(shard, id)));
    let leader = shard.leader().unwrap();
    shard.cut(&[leader], &[A, B, C]);

    bring_back_a(&mut shard);
    assert_eq!(shard.try_commit(ms(6000)), None, "\n{}", shard.describe());
    shard.cuts.clear();
    assert_that_only_a_stops(&mut shard);
}

/// A saves a snapshot of the history that will be lost, and dies before its slow log has been synced.
#[test]
fn nor_can_one_that_crashed_just_after_it_had_saved_a_peers_snapshot() {
    let (mut shard, _) = before_the_fork(1);
    shard.start_all();
    commit(&mut shard, 1);
    shard.cut(&[A], &[B, C]);
    let earlier = [B, C].map(|id| shard.machines[id].drive.clone());
    set_clocks(&mut shard, 3600);
    [B, C].into_iter().for_each(|id| shard.restart_with(id, shard.machines[id].drive.clone()));
    commit(&mut shard, 30);
    [B, C].into_iter().for_each(|id| shard.snapshot(id));
    shard.run(ms(500));
    shard.machines[A].slowness = ms(1000);
    shard.cuts.clear();
    shard.until("A has the snapshot", |shard| shard.installs == 1);
    (shard.machines[A].process, shard.machines[A].slowness) = (None, ms(0));

    set_clocks(&mut shard, 0);
    shard.oracle = Default::default();
    [B, C].into_iter().zip(earlier).for_each(|(id, drive)| shard.restart_with(id, drive));
    commit(&mut shard, 3);
    bring_back_a_while_c_is_away(&mut shard);
    assert_that_only_a_stops(&mut shard);
}

/// Restarts all who are running, so that each time a new leader commits.
fn hold_elections(shard: &mut Shard, among: [Id; 2], count: usize) {
    for _ in 0..count {
        among.into_iter().for_each(|id| shard.restart_with(id, shard.machines[id].drive.clone()));
        shard.commit();
        among.into_iter().for_each(|id| shard.snapshot(id));
    }
}

/// A lineage that merely forgot its oldest leaders would let A pass here.
#[test]
fn a_stale_replica_is_known_however_many_elections_it_has_missed() {
    let (mut shard, before) = before_the_fork(1);
    commit_without_b(&mut shard, 3);
    roll_back_and_commit_without_a(&mut shard, before, 20);
    hold_elections(&mut shard, [B, C], 600);
    bring_back_a(&mut shard);
    assert_that_only_a_stops(&mut shard);
}

#[test]
fn the_lineage_stays_short_while_a_seat_is_away() {
    let (mut shard, _) = before_the_fork(1);
    shard.start_all();
    commit(&mut shard, 1);
    shard.crash(A);
    hold_elections(&mut shard, [B, C], 600);
    let records = shard.machines[B].drive.records.iter();
    let standings = records.filter(|record| matches!(record, Record::Standing(_)));
    let bytes = standings.map(|it| postcard::to_stdvec(it).unwrap().len()).max().unwrap();

    shard.start(A);
    let index = shard.commit();
    shard.until("A has caught up", |it| it.applied(A) >= index && recovering(it, A).is_none());
    assert!(bytes < 5_000, "the lineage grows with every election, here to {bytes} bytes");
}

/// A returns and commits with C, whose rollback hides that. So the histories part in the middle of
/// A's seeming absence, where a bounded lineage would have a gap.
#[test]
fn a_stale_replica_whose_last_commit_lies_in_a_gap_is_not_trusted() {
    let (mut shard, _) = before_the_fork(1);
    hold_elections(&mut shard, [B, C], 100);
    shard.crash(B);
    let before = shard.machines[C].drive.clone();
    commit_without_b(&mut shard, 30);
    shard.until("A has caught up", |shard| recovering(shard, A).is_none());
    roll_back_and_commit_without_a(&mut shard, before, 1);
    hold_elections(&mut shard, [B, C], 200);
    bring_back_a_while_c_is_away(&mut shard);
    assert_that_only_a_stops(&mut shard);
}

/// Each has a snapshot from another time, and a log of another length.
#[test]
fn sound_replicas_catch_up_however_many_elections_they_have_missed() {
    for_each_seed("0..10", |seed| {
        let mut shard = Shard::format(seed, Config::new(0, 5));
        let mut rng = shard.rng.clone();
        shard.limits.tail_bytes = rng.random_range(0..2) << 20;
        shard.allows_skips = rng.random();
        shard.start_all();
        commit(&mut shard, 1);
        for away in [[D, E], [C, E], [A, E], [A, B]] {
            away.into_iter().for_each(|id| shard.crash(id));
            for _ in 0..rng.random_range(100..250) {
                shard.commit();
                let leader = shard.leader().unwrap();
                shard.act(leader, |process, now| process.consensus.hand_over(now, None));
                shard.run(ms(30));
                let id = rng.random_range(A..=E);
                match rng.random_range(0..40) {
                    0..4 => shard.snapshot(id),
                    4 if !away.contains(&id) => {
                        shard.restart_with(id, shard.machines[id].drive.clone())
                    }
                    _ => {}
                }
            }
            shard.start(away[0]);
            let index = shard.commit();
            shard.until("it has caught up", |it| it.applied(away[0]) >= index);
            if away[0] == A {
                shard.start(E);
                shard.until("E has caught up", |it| it.applied(E) >= index);
            }
        }
        shard.start_all();
        let index = shard.commit();
        shard.until("all follow", |it| {
            (A..=E).all(|id| it.applied(id) >= index && recovering(it, id).is_none())
        });
    });
}

/// C stops at each moment of a change of leader. Its disk may then know of fewer commits than its
/// peers have seen it sync, so they must not forget the leaders before those.
#[test]
fn a_sound_replica_is_believed_although_its_disk_does_not_know_its_last_commit() {
    let hand_over = |shard: &mut Shard| {
        let leader = shard.leader().unwrap();
        let replacement = if leader == A { 1 } else { 0 };
        shard.act(leader, |process, now| process.consensus.hand_over(now, Some(replacement)));
    };
    let change_leaders = |shard: &mut Shard| {
        for _ in 0..140 {
            shard.commit();
            hand_over(shard);
            shard.run(ms(30));
            [A, B, D].into_iter().for_each(|id| shard.snapshot(id));
        }
    };
    for moment in 0..20 {
        let mut shard = Shard::format(1, Config::new(0, 5));
        shard.limits.tail_bytes = 0;
        shard.start_all();
        commit(&mut shard, 1);
        shard.crash(E);
        change_leaders(&mut shard);
        hand_over(&mut shard);
        shard.run(ms(moment));
        shard.crash(C);
        change_leaders(&mut shard);

        // The good majority needs C, and has no leader to tell it what is committed.
        [A, B, D].into_iter().for_each(|id| shard.crash(id));
        [A, B, C].into_iter().for_each(|id| shard.start(id));
        let index = shard.try_commit(ms(10_000));
        assert!(index.is_some(), "C is not believed, stopped at {moment}\n{}", shard.describe());
        shard.start_all();
        shard.until("C has caught up", |it| {
            Some(it.applied(C)) >= index && recovering(it, C).is_none()
        });
    }
}

/// A disk learns of a commit only with its next write, or it may be an old one. E was never seen there.
#[test]
fn a_commit_in_a_gap_needs_no_history_if_its_seat_is_known_to_have_got_further() {
    let mut shard = Shard::found(1, Config::new(0, 5));
    let change_leaders = |shard: &mut Shard, count| {
        for _ in 0..count {
            shard.commit();
            shard.act(shard.leader().unwrap(), |it, now| it.consensus.hand_over(now, None));
            shard.run(ms(30));
        }
    };
    shard.crash(E);
    change_leaders(&mut shard, 60);
    let on_disk = shard.process(C).consensus.committed();
    change_leaders(&mut shard, 5);
    shard.crash(C);
    change_leaders(&mut shard, 600);
    let peer = &shard.process(A).consensus;
    assert_eq!([2, 4].map(|seat| peer.cannot_check(seat, on_disk)), [false, true]);
}

/// A stops before any peer has heard that it has saved a snapshot.
#[test]
fn a_sound_replica_is_believed_although_its_peers_never_heard_that_it_had_caught_up() {
    let (mut shard, _) = before_the_fork(1);
    hold_elections(&mut shard, [B, C], 140);
    shard.start(A);
    shard.until("A has a snapshot", |shard| shard.installs == 1);
    shard.cut(&[A], &[B, C]);
    shard.crash(A);
    hold_elections(&mut shard, [B, C], 140);
    shard.cuts.clear();
    shard.start(A);
    shard.run(ms(5000));
    assert_eq!(recovering(&shard, A), None, "nobody can check A's last commit");
    shard.crash(B);
    shard.commit();
}

/// C goes back to an old commit, while E's absence keeps the lineage from being trimmed.
#[test]
fn a_replica_that_has_lost_its_log_goes_on_from_a_snapshot_of_many_elections_ago() {
    let mut shard = Shard::format(1, Config::new(0, 5));
    shard.limits.tail_bytes = 0;
    shard.start_all();
    commit(&mut shard, 1);
    shard.crash(E);
    for round in 0..300 {
        shard.commit();
        shard.act(shard.leader().unwrap(), |process, now| process.consensus.hand_over(now, None));
        shard.run(ms(30));
        [A, B, D].into_iter().for_each(|id| shard.snapshot(id));
        if round == 120 {
            shard.snapshot(C);
        }
    }
    let mut drive = shard.machines[C].drive.clone();
    drive.records.clear();
    shard.restart_with(C, drive);
    let index = shard.commit();
    shard.until("C has caught up", |it| it.applied(C) >= index && recovering(it, C).is_none());
}

/// A joiner has a snapshot and no log, and so no lineage by which to tell that its history is lost.
#[test]
fn nor_can_a_replacement_that_has_only_a_copy_of_the_lost_history() {
    let (mut shard, before) = before_the_fork(1);
    set_clocks(&mut shard, 3600);
    commit_without_b(&mut shard, 30);
    let mut copy = Drive::empty(Disk::Lost);
    copy.snapshot = shard.process(C).state;
    set_clocks(&mut shard, 0);
    roll_back_and_commit_without_a(&mut shard, before, 3);

    shard.machines[A].drive = copy;
    bring_back_a(&mut shard);
    shard.run(ms(3000));
    // The oracle objects to a leader that lacks a commit.
    bring_back_a_while_c_is_away(&mut shard);
    commit(&mut shard, 30);
    assert_that_only_a_stops(&mut shard);
}

/// Its peers remember that it told of a commit in a higher term, which no log of theirs has reached.
#[test]
fn once_that_replacement_is_emptied_its_word_keeps_no_restart_waiting() {
    let (mut shard, before) = before_the_fork(1);
    set_clocks(&mut shard, 3600);
    commit_without_b(&mut shard, 30);
    let mut copy = Drive::empty(Disk::Lost);
    copy.snapshot = shard.process(C).state;
    set_clocks(&mut shard, 0);
    roll_back_and_commit_without_a(&mut shard, before, 3);
    shard.machines[A].drive = copy;
    bring_back_a(&mut shard);
    shard.run(ms(3000));

    shard.restart_with(A, Drive::empty(Disk::Lost));
    shard.until("A has caught up", |shard| recovering(shard, A).is_none());
    commit(&mut shard, 3);
    (A..=C).for_each(|id| shard.restart_with(id, shard.machines[id].drive.clone()));
    assert!(shard.try_commit(ms(10_000)).is_some(), "\n{}", shard.describe());
}

/// B has forgotten its early leaders, and is told of them again by A, which has a much later snapshot.
#[test]
fn a_gap_in_an_adopted_lineage_does_not_disown_a_replicas_own_snapshot() {
    let mut shard = Shard::found(1, Config::new(0, 5));
    shard.limits.tail_bytes = 0;
    shard.restart_with(A, shard.machines[A].drive.clone());
    commit(&mut shard, 1);
    shard.crash(E);
    let hand_over = |shard: &mut Shard, to| {
        shard.commit();
        shard.act(shard.leader().unwrap(), |process, now| process.consensus.hand_over(now, to));
        shard.run(ms(30));
    };
    for round in 0..300 {
        hand_over(&mut shard, None);
        shard.snapshot(A);
        if round == 120 {
            shard.snapshot(B);
        }
    }
    shard.crash(A);
    shard.start(E);
    let index = shard.commit();
    shard.until("E has caught up", |it| it.applied(E) >= index);
    commit(&mut shard, 100);
    let replacement = shard.replace(4);
    [E, replacement].into_iter().for_each(|id| shard.crash(id));
    shard.start(A);
    (A..=D).for_each(|id| shard.inform(id));
    commit(&mut shard, 10);
    hand_over(&mut shard, Some(0));
    commit(&mut shard, 10);
    assert_eq!(shard.leader(), Some(A));
    assert!(!shard.machines[B].drive.recover(&shard.limits).disowns_snapshot());
}
