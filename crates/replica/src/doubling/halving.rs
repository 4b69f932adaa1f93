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

/// Whether a replica that waits to rejoin has the longest log that it knows of, and even that ends before the last
/// doubling's pause. It says no if some of its log after `applied` is not in memory.
pub(crate) fn longest_log_predates_doubling(
    cluster: &Cluster,
    (applied, books): (Position, &Books),
    consensus: &Consensus,
) -> bool {
    if !awaits_halving(cluster, books) || !consensus.waits_with_longest_log() {
        return false;
    }
    let (mut index, mut shards, mut is_paused) = (applied.index, books.shards(), books.is_paused());
    for entry in consensus.unapplied_after(applied) {
        index += 1;
        for op in Batch::decode(&entry.data).into_iter().flat_map(|batch| batch.ops) {
            match op {
                Op::Reshard(ReshardStep::Pause(..)) => is_paused = true,
                Op::Reshard(ReshardStep::Resume(_)) => is_paused = false,
                Op::Reshard(ReshardStep::Halve { shards: doubled, .. }) if is_paused => {
                    (shards, is_paused) = (doubled, false)
                }
                _ => {}
            }
        }
    }
    let reachable = u32::from(shards) << u32::from(is_paused);
    index == consensus.last_index() && reachable < cluster.shard_count().into()
}
