//! How much one poll hands out to be applied.

use std::time::Instant;

use tollgate_consensus::{Config, Consensus, Disk, Output, Position, Recovered, Role};

use crate::ms;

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
