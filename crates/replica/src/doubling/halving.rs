//! After the decision: the first leader of each half drops the other's wallets.
//!
//! Only books that have drained in the doubling's pause can be halved. Every honest majority has those. A disk from
//! before the pause has not, and never will, since the other shards have long ended the payments in its escrow.

use tollgate_consensus::{Consensus, Position};
use tollgate_ledger::{Batch, Books, Op, ReshardStep, ShardId};
use tollgate_wire::Cluster;

/// Whether the shards have been doubled, and these books are still those from before.
pub(crate) fn awaits_halving(cluster: &Cluster, books: &Books) -> bool {
    cluster.doublings > 0 && books.shards() < cluster.shard_count()
}

/// Whether they also cannot be halved as they are.
pub(crate) fn cannot_halve(cluster: &Cluster, books: &Books) -> bool {
    awaits_halving(cluster, books) && !books.may_be_halved_to(cluster.shard_count())
}

/// The op with which a leader then begins.
pub(crate) fn halving(cluster: &Cluster, books: &Books, shard: ShardId) -> Option<Op> {
    let step = ReshardStep::Halve { shard, shards: cluster.shard_count() };
    awaits_halving(cluster, books).then_some(Op::Reshard(step))
}

/// Whether a replica's log ends before the last doubling's pause. It says no if some of its log after `applied`
/// is not in memory.
pub(crate) fn log_predates_doubling(
    cluster: &Cluster,
    (applied, books): (Position, &Books),
    consensus: &Consensus,
) -> bool {
    if !awaits_halving(cluster, books) {
        return false;
    }
    let (mut index, mut shards) = (applied.index, books.shards());
    let mut pause = books.is_paused().then(|| books.reshard_attempt());
    for entry in consensus.unapplied_after(applied) {
        index += 1;
        for op in Batch::decode(&entry.data).into_iter().flat_map(|batch| batch.ops) {
            match op {
                Op::Reshard(ReshardStep::Pause(attempt, ..)) => pause = Some(attempt),
                Op::Reshard(ReshardStep::Resume(attempt)) if pause == Some(attempt) => pause = None,
                Op::Reshard(ReshardStep::Halve { shards: doubled, .. })
                    if pause.is_some() && doubled > shards =>
                {
                    (shards, pause) = (doubled, None)
                }
                _ => {}
            }
        }
    }
    let reachable = u32::from(shards) << u32::from(pause.is_some());
    index == consensus.last_index() && reachable < cluster.shard_count().into()
}

/// Keeps a log from before a doubling out of elections. Its leader could never serve, and its first commit would
/// outrank every later disk that is brought back.
#[derive(Default)]
pub(crate) struct Eligibility {
    /// The end of the log and the number of shards for which the log was last read.
    read_for: Option<(Position, u16)>,
    is_barred: bool,
    /// Whether it has been barred ever since it was rejoining.
    was_barred_at_start: bool,
}

impl Eligibility {
    /// Runs before each poll of `consensus`.
    pub fn review(
        &mut self,
        cluster: &Cluster,
        books: (Position, &Books),
        consensus: &mut Consensus,
    ) {
        if consensus.leader().is_some() || !awaits_halving(cluster, books.1) {
            *self = Self::default();
        } else {
            let read_for = (consensus.last_position(), cluster.shard_count());
            if self.read_for.replace(read_for) != Some(read_for) {
                self.is_barred = log_predates_doubling(cluster, books, consensus);
            }
            self.was_barred_at_start =
                self.is_barred && (self.was_barred_at_start || consensus.recovering().is_some());
        }
        consensus.set_barred(self.is_barred);
    }

    /// Whether it has rejoined with such a log, so that a majority had no better one.
    pub fn has_rejoined_barred(&self, consensus: &Consensus) -> bool {
        self.was_barred_at_start && consensus.recovering().is_none()
    }
}
