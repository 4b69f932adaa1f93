//! Settings that change while a shard runs.

use tollgate_wire::{Call, Request};

use super::{
    trio::{Shard, *},
    *,
};

impl Shard {
    fn revise(&mut self, seat: usize, edit: impl FnOnce(&mut Settings)) {
        let (mut file, now) = (Cluster::clone(self.replicas[seat].cluster()), self.now());
        file.revision += 1;
        edit(&mut file.settings);
        assert!(self.replicas[seat].handle_cluster(now, &file));
        self.pass(200);
    }

    fn assert_forgets_nothing(&mut self) {
        let horizon_ms = self.replicas[0].books().horizon().at_ms();
        for _ in 0..2 * RETENTION_MS / 200 {
            assert!(self.issue(0));
        }
        assert_eq!(self.replicas[0].books().horizon().at_ms(), horizon_ms);
    }

    /// Asks twice, as a client must, and does not wait for the commit.
    fn set_weights(&mut self, assets: std::ops::Range<usize>) {
        let changes = assets.map(|it| (format!("cap_weights.A{it}"), Some(5))).collect();
        let (request, now) = (Request::Set(changes), self.now());
        for number in 0..2 {
            self.replicas[0].handle_call(now, 1, Call::Request(number, request.clone()));
        }
    }
}

#[test]
fn a_leader_that_hears_of_a_longer_retention_goes_by_it_without_a_restart() {
    let mut shard = Shard::new(0);
    assert!(shard.issue(0));
    shard.revise(1, |settings| settings.retention_hours = Some(720.0));
    shard.assert_forgets_nothing();
}

#[test]
fn so_does_its_successor_although_it_has_never_seen_that_file() {
    let mut shard = Shard::new(0);
    assert!(shard.issue(0));
    shard.loses_files = true;
    shard.revise(0, |settings| {
        settings.retention_hours = Some(720.0);
        settings.holds_max = 7;
    });
    shard.send(Request::HandOver(Some(1)));
    assert!(shard.replicas[1].is_leader() && shard.replicas[1].cluster().revision == 1);
    shard.assert_forgets_nothing();
    assert_eq!(shard.replicas[1].settings().holds_max, 7);
}

#[test]
fn a_running_replica_becomes_more_cautious_about_disks_and_never_less() {
    let mut shard = Shard::new(0);
    shard.revise(1, |settings| {
        *settings = Settings { strict: false, rejoin_grace_ms: 9_000, ..Settings::default() };
    });
    let settings = shard.replicas[2].settings();
    assert_eq!((settings.strict, settings.rejoin_grace_ms), (true, 9_000));
}

#[test]
fn weights_that_do_not_fit_are_refused_even_while_others_are_uncommitted() {
    let mut shard = Shard::new(0);
    for first in (0..980).step_by(20) {
        shard.set_weights(first..first + 20);
        shard.pass(50);
    }
    shard.set_weights(2_000..2_021);
    shard.set_weights(980..1_000);
    shard.set_weights(3_000..3_001);
    shard.pass(50);
    let leader = &shard.replicas[0];
    assert_eq!(leader.books().overrides().len(), Settings::WEIGHTS_MAX);
    assert_eq!(leader.settings().cap_weights.0.len(), Settings::WEIGHTS_MAX);
}

#[test]
fn two_files_with_one_revision_end_as_the_one_that_keeps_more() {
    for hours in [[24.0, 24.0, 720.0], [720.0, 24.0, 48.0]] {
        for replica in &after_a_tie(hours.map(Some)).replicas {
            assert_eq!(replica.settings().retention_hours, Some(720.0));
        }
    }
}

/// Bug 341. A shard may have begun the retention before the tie is noticed, and cannot end it.
#[test]
fn a_tie_drops_no_retention() {
    let mut without = Cluster::clone(Shard::new(0).replicas[0].cluster());
    (without.revision, without.settings.retention_hours) = (2, None);
    let mut with = without.clone();
    with.settings.retention_hours = Some(24.0);
    let next = with.merged(&without);
    assert!(next.settings.retention_hours.is_some(), "the retention was dropped");
    assert_eq!(without.merged(&with), next);
}

/// The file without one may be the later edit, which removed it.
#[test]
fn nor_does_it_bring_a_short_one_back() {
    let day = Some(24.0);
    for hours in [[None, day, day], [day, None, None], [None, None, day]] {
        for replica in &after_a_tie(hours).replicas {
            assert_eq!(replica.settings().retention_hours, Some(Settings::RETENTION_HOURS_MAX));
            assert_eq!(replica.books().horizon().at_ms(), 1, "it bars undated keys, and no others");
        }
    }
}

#[test]
fn a_tie_of_three_edits_keeps_the_longest_retention_whichever_two_meet_first() {
    for (third, longest) in [(Some(720.0), 720.0), (None, Settings::RETENTION_HOURS_MAX)] {
        let mut hours = [Some(24.0), Some(48.0), third];
        for _ in 0..3 {
            for replica in &after_a_tie(hours).replicas {
                assert_eq!(
                    replica.settings().retention_hours,
                    Some(longest),
                    "the longest has lost"
                );
            }
            hours.rotate_left(1);
        }
    }
}

#[test]
fn a_successor_goes_by_every_tied_edit_that_was_logged_and_logs_its_own() {
    let mut shard = Shard::new(0);
    shard.loses_files = true;
    shard.revise(0, |settings| settings.retention_hours = Some(48.0));
    shard.revise(1, |settings| settings.retention_hours = Some(720.0));
    shard.revise(2, |settings| settings.retention_hours = Some(24.0));
    shard.send(Request::HandOver(Some(1)));
    shard.pass(200);
    for replica in &shard.replicas {
        assert_eq!(replica.settings().retention_hours, Some(720.0));
    }
}

fn after_a_tie(hours: [Option<f64>; 3]) -> Shard {
    let mut shard = Shard::new(0);
    let (mut file, now) = (Cluster::clone(shard.replicas[0].cluster()), shard.now());
    file.revision += 1;
    for (replica, hours) in shard.replicas.iter_mut().zip(hours) {
        file.settings.retention_hours = hours;
        assert!(replica.handle_cluster(now, &file));
    }
    shard.pass(10_000);
    for replica in &shard.replicas {
        assert_eq!(replica.cluster(), shard.replicas[0].cluster());
        assert_eq!(replica.cluster().revision, 2);
    }
    shard
}
