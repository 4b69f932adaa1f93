//! A fourth or fifth replica cannot hold up three good ones, and what only it holds is not lost.

use tollgate_consensus::{Config, Limits, Recovering, Role};

use crate::ms;
use crate::shard::{Id, Shard};

const A: Id = 0;
const B: Id = 1;
const C: Id = 2;
const D: Id = 3;
const E: Id = 4;

/// The power fails while A, the leader, has entries that nobody else got. E never returns.
fn power_cut() -> Shard {
    let mut shard = Shard::found(1, Config::new(0, 5));
    shard.cut(&[A], &[B, C, D, E]);
    (0..20).for_each(|_| _ = shard.propose(A));
    shard.run(ms(10));
    (A..=E).for_each(|id| shard.crash(id));
    shard.cuts.clear();
    shard
}

fn copy_disk(shard: &mut Shard, id: Id) {
    shard.machines[id].drive = shard.machines[id].drive.copied();
}

#[test]
fn three_intact_disks_commit_beside_a_copied_fourth_with_the_longest_log() {
    for sync_time in [0, 1000].map(ms) {
        let mut shard = power_cut();
        copy_disk(&mut shard, A);
        shard.machines.iter_mut().for_each(|machine| machine.sync_time = sync_time);
        (A..=D).for_each(|id| shard.start(id));
        shard.commit();
        shard.until("the copy rejoins", |shard| shard.role(A) == Some(Role::Follower));
    }
}

#[test]
fn and_beside_a_fourth_that_reaches_only_one_of_them() {
    let mut shard = power_cut();
    shard.cut(&[A], &[C, D]);
    (A..=D).for_each(|id| shard.start(id));
    shard.commit();
}

#[test]
fn and_beside_a_fourth_that_is_heard_but_no_longer_hears() {
    let mut shard = power_cut();
    (A..=D).for_each(|id| shard.start(id));
    shard.run(ms(100));
    shard.cuts.extend([(B, A), (C, A), (D, A)]);
    shard.commit();
}

#[test]
fn and_when_only_one_of_the_three_has_restarted() {
    let mut shard = Shard::found(1, Config::new(0, 5));
    shard.crash(E);
    shard.cut(&[A], &[B, C, D]);
    shard.propose(A);
    shard.run(ms(10));
    shard.crash(B);
    shard.restart_with(A, shard.machines[A].drive.copied());
    shard.cuts.clear();
    shard.start(B);
    shard.commit();
}

/// A hears a majority, so it goes on leading, and B goes on hearing it.
#[test]
fn and_beside_a_leader_that_reaches_only_one_of_them_and_a_stuck_disk() {
    let mut shard = Shard::found(1, Config::new(0, 5));
    shard.machines[E].sync_time = ms(3_600_000);
    shard.cut(&[A, E], &[C, D]);
    shard.commit();
}

#[test]
fn a_handover_to_a_seat_that_reaches_only_the_leader_ends_no_term() {
    let mut shard = Shard::found(1, Config::new(0, 5));
    shard.cut(&[E], &[B, C, D]);
    shard.act(A, |process, now| process.consensus.hand_over(now, Some(4)));
    shard.run(ms(2000));
    assert_eq!((shard.leader(), shard.process(A).consensus.term()), (Some(A), 1));
}

/// An entry is committed on A, C and E, and none of their disks says so. E dies, A's folder is
/// copied, and C is rolled back without a trace. So only A has the entry, and A cannot lead.
fn only_a_copy_holds_a_commit() -> (Shard, u64) {
    let mut shard = Shard::format(1, Config::new(0, 5));
    shard.limits = Limits { append_bytes: 0, ..Limits::default() };
    shard.start_all();
    shard.commit();
    shard.run(ms(500));
    let before = shard.machines[C].drive.clone();
    shard.cut(&[A, C, E], &[B, D]);
    (0..20).for_each(|_| _ = shard.propose(A));
    let index = shard.commit();
    (A..=E).for_each(|id| shard.crash(id));
    shard.cuts.clear();
    copy_disk(&mut shard, A);
    shard.machines[C].drive = before;
    (shard, index)
}

/// The oracle objects to any leader that lacks the commit.
#[test]
fn a_commit_that_only_a_doubted_replica_holds_is_kept() {
    for cut_from in [&[][..], &[B, D], &[C, D]] {
        let (mut shard, index) = only_a_copy_holds_a_commit();
        shard.cut(&[A], cut_from);
        (A..=D).for_each(|id| shard.start(id));
        assert!(shard.commit() > index);
    }
}

#[test]
fn a_log_that_has_parted_from_the_longest_is_replaced_from_where_they_part() {
    let mut shard = Shard::found(1, Config::new(0, 5));
    shard.cut(&[A, B], &[C, D, E]);
    (0..30).for_each(|_| _ = shard.propose(A));
    shard.until("another leads", |shard| shard.leader().is_some_and(|id| id > B));
    let leader = shard.leader().unwrap();
    let others = Vec::from_iter((C..=E).filter(|id| *id != leader));
    shard.commit();
    shard.cut(&[leader], &others);
    shard.propose(leader);
    shard.run(ms(10));
    let longest = shard.process(leader).consensus.last_index();
    (A..=E).for_each(|id| shard.crash(id));
    shard.cuts.clear();
    shard.cut(&[leader], &others);
    copy_disk(&mut shard, leader);
    [B, leader, others[0], others[1]].into_iter().for_each(|id| shard.start(id));
    assert!(shard.try_commit(ms(3000)) > Some(longest + 1));
}

#[test]
fn a_replica_that_cannot_be_copied_from_still_keeps_what_it_knows_to_be_committed() {
    let mut shard = Shard::found(1, Config::new(0, 5));
    let before = shard.machines[C].drive.clone();
    shard.cut(&[A, C, E], &[B, D]);
    shard.commit();
    shard.snapshot(A);
    (A..=E).for_each(|id| shard.crash(id));
    shard.cuts.clear();
    copy_disk(&mut shard, A);
    shard.machines[C].drive = before;
    (A..=D).for_each(|id| shard.start(id));
    assert_eq!(shard.try_commit(ms(30_000)), None);
    assert_eq!(shard.process(B).consensus.recovering(), Some(Recovering::CatchingUp));
    shard.start(E);
    shard.commit();
}

/// B's log ends before every other begins, so it can copy from nobody.
#[test]
fn one_that_is_far_behind_does_not_wait_for_a_tail_that_only_it_has_heard_of() {
    let mut shard = Shard::found(1, Config::new(0, 5));
    shard.crash(B);
    (0..5).for_each(|_| _ = shard.commit());
    shard.run(ms(100));
    [A, C, D].into_iter().for_each(|id| shard.snapshot(id));
    shard.cut(&[A], &[C, D, E]);
    shard.propose(A);
    shard.run(ms(10));
    (A..=E).for_each(|id| shard.crash(id));
    (A..=D).for_each(|id| shard.start(id));
    shard.commit();
}

/// As above, but the tail is a commit that a rolled-back disk has forgotten. Only C hears A.
#[test]
fn and_passes_that_tail_on_so_that_a_commit_in_it_is_kept() {
    let mut shard = Shard::found(1, Config::new(0, 5));
    shard.crash(C);
    (0..5).for_each(|_| _ = shard.commit());
    shard.run(ms(100));
    [A, B, D].into_iter().for_each(|id| shard.snapshot(id));
    let before = shard.machines[B].drive.clone();
    shard.cut(&[A], &[D]);
    let index = shard.commit();
    (A..=E).for_each(|id| shard.crash(id));
    shard.machines[B].drive = before;
    shard.cut(&[A], &[B]);
    (A..=D).for_each(|id| shard.start(id));
    assert!(shard.commit() > index);
}
