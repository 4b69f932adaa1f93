//! A doubling of the shards. From the decision on, the oracle has a log and books for each half.
//!
//! A replica whose server has yet to hear of it speaks for both: what it syncs or applies, its copies will have.

use std::iter::StepBy;
use std::ops::Range;

use tollgate_ledger::{ReshardStep, ShardId};
use tollgate_wire::{Cluster, Node, Refusal, Reply, ReshardOrder};

use super::{Check, Oracle, ensure};
use crate::paths::Path;

impl Oracle {
    /// The shards that descend from `shard` of so many `shards`, with that one itself.
    pub(super) fn heirs(&self, shard: ShardId, shards: u16) -> StepBy<Range<ShardId>> {
        (shard..self.logs.len() as ShardId).step_by(shards.into())
    }

    /// The new cluster file, if a doubling has been decided since the last call.
    pub fn take_doubling(&mut self) -> Option<Cluster> {
        self.doubling.take()
    }

    /// `shard` has committed an entry with this step.
    pub(super) fn follow_doubling(&mut self, shard: ShardId, step: &ReshardStep) -> Check {
        match *step {
            ReshardStep::Pause(..) => {}
            // A shard may withdraw before shard 0 has decided. A later `Double` then finds it not paused.
            ReshardStep::Resume(_) => {
                let is_whole = usize::from(self.truth.books(shard).shards()) == self.logs.len();
                ensure!(is_whole, "doubling", "shard {shard} has resumed after the doubling");
                self.paths.hit(Path::DoublingCalledOff);
            }
            ReshardStep::Double(attempt) => return self.double(attempt),
            ReshardStep::Halve { .. } => {
                let (books, shards) = (self.truth.books(shard), self.logs.len() as u16);
                let place = (books.shard(), books.shards());
                ensure!(place == (shard, shards), "doubling", "shard {shard} has become {place:?}");
                let stray = books.wallets().find(|it| self.truth.shard_of(it.0) != shard);
                ensure!(stray.is_none(), "doubling", "shard {shard} has kept {stray:?}");
                let other = self.truth.books((shard + shards / 2) % shards);
                let agree = other.shards() < shards || other.forks() == books.forks();
                ensure!(agree, "doubling", "the other half of shard {shard} has other forks");
            }
        }
        Ok(())
    }

    fn double(&mut self, attempt: u64) -> Check {
        let shards = self.logs.len() as ShardId;
        for shard in 0..shards {
            let books = self.truth.books(shard);
            let is_paused = books.is_paused() && books.reshard_attempt() == attempt;
            ensure!(is_paused, "doubling", "shard {shard} is doubled, and has not paused");
        }
        let unfinished = self.truth.unfinished();
        ensure!(unfinished.is_none(), "doubling", "the shards are doubled around {unfinished:?}");
        let plan = Cluster::from_stored(self.truth.books(0).reshard_plan());
        let plan = plan.expect("a leader has encoded it");
        for node in plan.nodes().filter(|node| node.shard < shards) {
            self.seats.copy(node, Node { shard: node.shard + shards, ..node });
        }
        let moved = plan.nodes().find(|&it| plan.generation(it) != Some(self.seats.generation(it)));
        ensure!(moved.is_none(), "doubling", "the new file has missed a move of {moved:?}");
        self.logs.extend_from_within(..);
        self.truth.double();
        self.paths.hit(if plan.doublings > 1 { Path::DoubledAgain } else { Path::Doubled });
        self.doubling = Some(plan);
        Ok(())
    }

    pub(super) fn check_answer_about_doubling(
        &self,
        order: &ReshardOrder,
        result: &Result<Reply, Refusal>,
    ) -> Check {
        let is_doubled = self.logs.len() > order.shards.into();
        ensure!(is_doubled || result.is_err(), "doubling", "{order:?} is not done");
        Ok(())
    }
}
