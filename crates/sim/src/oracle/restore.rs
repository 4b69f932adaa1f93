//! The truth as it was at a checkpoint, for a cluster that is restored from a backup of it.

use tollgate_consensus::Position;
use tollgate_ledger::{Batch, Books, MemoryArchive, ShardId};
use tollgate_wire::Cluster;

use super::Oracle;
use crate::paths::Path;

/// Where the logs of a cluster's first heir start: in the next epoch of terms.
const START: Position = Position { term: 1 << 32, index: 1 };

impl Oracle {
    /// The checkpoints that caught money on its way between shards.
    pub fn checkpoints_with_escrow(&self) -> &[u64] {
        &self.truth.with_escrow
    }

    /// The oracle for a cluster restored from `checkpoint`. It remembers every ticket ever given.
    ///
    /// A cut is consistent, so the ops before it still make sense in the order of their commits.
    pub fn restore(self, cluster: &Cluster, checkpoint: u64) -> Self {
        let mut paths = self.paths;
        let mut heir = Self { attempts: self.attempts, ..Self::new(cluster) };
        for (shard, term, at_ms, op) in &self.truth.journal {
            if heir.truth.books(*shard).checkpoint() < checkpoint {
                let position = Position { term: *term, ..START };
                heir.check(|heir| heir.take_op(*shard, position, op, *at_ms));
            }
        }
        for shard in 0..cluster.shard_count() {
            heir.logs[usize::from(shard)].found(START);
            heir.check(|heir| heir.commit(shard, START, &Batch::default()));
        }
        if (0..cluster.shard_count()).any(|it| heir.truth.books(it).horizon().forgotten() > 0) {
            paths.hit(Path::RestoredAfterForgetting);
        }
        let violation = self.violation.or(heir.violation);
        Self { now: self.now, paths, violation, ..heir }
    }

    /// What a shard's replicas are founded on.
    pub fn foundation(&self, shard: ShardId) -> (Position, &Books, &MemoryArchive) {
        (self.logs[usize::from(shard)].last(), self.truth.books(shard), self.truth.archive(shard))
    }
}
