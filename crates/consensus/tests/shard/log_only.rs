//! A replica that has skipped ahead, and cannot get a snapshot.

use tollgate_consensus::{Config, Limits, Role};

use crate::ms;
use crate::shard::{Id, Shard};

const A: Id = 0;
const B: Id = 1;
const C: Id = 2;

/// A leads, B is complete, and C is log-only.
fn with_one_log_only() -> Shard {
    let mut shard = Shard::format(1, Config::new(0, 3));
    shard.limits = Limits { kept_entries: 4, ..Limits::default() };
    shard.allows_skips = true;
    shard.withholds_snapshots = true;
    shard.start_all();
    shard.commit();
    shard.run(ms(500));
    shard.cut(&[C], &[A, B]);
    (0..20).for_each(|_| _ = shard.commit());
    shard.cuts.clear();
    shard.until("C skips", |shard| shard.process(C).consensus.is_log_only());
    shard.run(ms(500));
    shard
}

#[test]
fn a_candidate_that_has_lost_copies_the_longer_log_of_a_log_only_replica() {
    let mut shard = with_one_log_only();
    shard.act(A, |process, now| process.consensus.hand_over(now, Some(1)));
    shard.until("B stands", |shard| shard.process(B).consensus.term() > 1);
    shard.cut(&[B], &[A, C]);
    (0..20).for_each(|_| _ = shard.commit());
    assert_eq!(shard.role(B), Some(Role::Candidate));
    shard.crash(A);
    shard.cuts.clear();
    shard.commit();
    assert_eq!(shard.leader(), Some(B));
}

/// It may have to offer a skip before it has heard from any other complete replica.
#[test]
fn a_restarted_leader_still_knows_how_far_a_majority_was_complete() {
    let mut shard = with_one_log_only();
    shard.crash(C);
    (0..20).for_each(|_| _ = shard.commit());
    shard.run(ms(100));
    shard.snapshot(A);
    shard.run(ms(100));
    [A, B].into_iter().for_each(|id| shard.crash(id));
    [A, C].into_iter().for_each(|id| shard.start(id));
    shard.commit();
    assert!(shard.process(C).consensus.is_log_only());
}

#[test]
fn a_skip_that_a_crash_takes_back_does_not_make_the_disk_look_old() {
    let mut shard = with_one_log_only();
    shard.cut(&[C], &[A, B]);
    (0..20).for_each(|_| _ = shard.commit());
    let before = shard.machines[C].drive.clone();
    let least_index = shard.process(C).consensus.least_useful_snapshot();
    shard.machines[C].slowness = ms(5000);
    shard.cuts.clear();
    shard
        .until("C skips again", |it| it.process(C).consensus.least_useful_snapshot() > least_index);
    shard.run(ms(500));

    shard.crash(B);
    shard.machines[C].slowness = ms(0);
    shard.restart_with(C, before);
    shard.commit();
}
