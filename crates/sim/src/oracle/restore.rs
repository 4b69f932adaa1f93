//! The truth as it was at a checkpoint, for a cluster that is restored from a backup of it.

use tollgate_consensus::Position;
use tollgate_ledger::{Batch, Books, MemoryArchive, ShardId};
use tollgate_wire::Cluster;

use super::Oracle;
use crate::paths::Path;

impl Oracle {
    /// The checkpoints that caught money on its way between shards.
    pub fn checkpoints_with_escrow(&self) -> &[u64] {
        &self.truth.with_escrow
    }

    /// The oracle for a cluster restored from `checkpoint`. It remembers every ticket ever given.
    ///
    /// A cut is consistent, so the ops before it still make sense in the order of their commits.
    pub fn restore(self, cluster: &Cluster, checkpoint: u64) -> Self {
        // The restored cluster's logs start in the next epoch of terms.
        let start =
            Position { term: ((self.logs[0].last().term >> 32) + 1) << 32, index: 1, nonce: 0 };
        let mut paths = self.paths;
        let (attempts, submissions) = (self.attempts, self.submissions);
        let mut restored_oracle = Self { attempts, submissions, ..Self::new(cluster) };
        restored_oracle.truth.cancels = self.truth.cancels;
        restored_oracle.truth.bounds.asked = self.truth.bounds.asked;
        for (shard, term, at_ms, op) in &self.truth.journal {
            if restored_oracle.truth.books(*shard).checkpoint() < checkpoint {
                let position = Position { term: *term, ..start };
                restored_oracle
                    .check(|restored_oracle| restored_oracle.take_op(*shard, position, op, *at_ms));
            }
        }
        for shard in 0..cluster.shard_count() {
            restored_oracle.logs[usize::from(shard)].found(start);
            restored_oracle
                .check(|restored_oracle| restored_oracle.commit(shard, start, &Batch::default()));
        }
        if (0..cluster.shard_count())
            .any(|it| restored_oracle.truth.books(it).horizon().forgotten() > 0)
        {
            paths.hit(Path::RestoredAfterForgetting);
        }
        let violation = self.violation.or(restored_oracle.violation);
        Self { now: self.now, misled: self.misled, paths, violation, ..restored_oracle }
    }

    /// What a shard's replicas are founded on.
    pub fn foundation(&self, shard: ShardId) -> (Position, &Books, &MemoryArchive) {
        (self.logs[usize::from(shard)].last(), self.truth.books(shard), self.truth.archive(shard))
    }
}
