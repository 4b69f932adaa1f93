//! A shard with a retention, whose leader's clock is wrong while its followers' are right.

use super::{trio::*, *};

impl Shard {
    /// For ten retentions every payment is taken and dated right, and about one retention is kept.
    fn assert_keeps_time(&mut self) {
        for _ in 0..10 * RETENTION_MS / 200 {
            assert!(self.replicas[0].is_leader());
            assert!(self.issue(0), "a right key was refused");
            let archive = self.replicas[0].archive();
            let at_ms = archive.read(archive.last(), 1)[0].at_ms;
            assert!(at_ms.abs_diff(START_MS + self.elapsed_ms) < 300, "an event was misdated");
        }
        let leader = &self.replicas[0];
        let oldest = leader.archive().read(leader.books().horizon().forgotten() + 1, 1).remove(0);
        let kept_ms = START_MS + self.elapsed_ms - oldest.at_ms;
        assert!((RETENTION_MS..2 * RETENTION_MS).contains(&kept_ms), "{kept_ms} ms are kept");
    }
}

#[test]
fn a_leader_whose_clock_goes_wrong_keeps_the_time_of_its_followers() {
    for error_ms in [YEAR_MS, -YEAR_MS] {
        let mut shard = Shard::new(0);
        shard.assert_keeps_time();
        shard.error_ms = error_ms;
        shard.pass(STEP_MS);
        assert!(!shard.issue(error_ms), "it took a key from a client with the same wrong clock");
        shard.assert_keeps_time();
    }
}

#[test]
fn so_does_one_whose_clock_is_wrong_when_the_retention_begins() {
    for error_ms in [YEAR_MS, -YEAR_MS] {
        Shard::new(error_ms).assert_keeps_time();
    }
}
