//! The audit: at a fresh checkpoint, money is conserved and pending value is backed.

use tollgate_ledger::{ShardId, Torn, Totals};

use crate::{Backing, Client, Error, Missing};

/// What an audit found. It stops at the first step that some shard does not answer, and leaves the
/// figures that it did not get to at zero.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Audit {
    /// The number of the checkpoint.
    pub checkpoint: u64,
    /// Issued less redeemed.
    pub issued: i128,
    /// The sum of all final balances.
    pub r#final: u128,
    /// The sum of the receipts on their way.
    pub escrow: u128,
    /// How many such receipts there were.
    pub receipts: u64,
    /// The pending value, which is no part of the equation, and what stood behind it.
    pub backing: Backing,
    /// Whether it passed: every shard answered, final and escrow add up to issued, no unbacked lot
    /// is overdue, and no channel is torn or halted.
    pub balanced: bool,
    /// Two shards whose cuts contradict each other. The escrow of such channels is left out.
    pub torn: Option<Torn>,
    /// Halted channels: the shard that says so, and its peer.
    pub halted: Vec<(ShardId, ShardId)>,
    /// The shards that did not answer, and why.
    pub unreachable: Vec<(ShardId, Error)>,
}

impl Client {
    /// Takes a checkpoint and checks it. It needs the admin and read scopes; without them every
    /// shard counts as unreachable.
    pub async fn audit(&self) -> Audit {
        let mut audit = Audit::default();
        if let Err(Missing(unreachable)) = self.examine(&mut audit).await {
            audit.unreachable = unreachable;
        }
        audit
    }

    async fn examine(&self, audit: &mut Audit) -> Result<(), Missing> {
        let (checkpoint, backing) = self.take_checkpoint_with_backing().await?;
        let (totals, torn) = Totals::without_torn(&checkpoint.cuts);
        (audit.checkpoint, audit.backing, audit.torn) = (checkpoint.number, backing, torn);
        (audit.issued, audit.r#final) = (totals.issued, totals.balances);
        (audit.escrow, audit.receipts) = (totals.escrow, totals.receipts);
        for (shard, status) in (0..).zip(self.leaders().await?) {
            let peers = status.leader.into_iter().flat_map(|leader| leader.halted);
            audit.halted.extend(peers.map(|peer| (shard, peer)));
        }
        audit.balanced = checkpoint.is_balanced() && audit.halted.is_empty();
        Ok(())
    }
}
