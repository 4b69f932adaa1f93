//! The audit: at a fresh checkpoint, money is conserved and pending value is backed.

use std::collections::BTreeMap;

use tollgate_ledger::{Asset, AssetTotals, ShardId, Torn, Totals};

use crate::{Backing, Client, Error, Missing};

/// What an audit found. It stops at the first step that some shard does not answer, and leaves the
/// figures that it did not get to at zero.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Audit {
    /// The number of the checkpoint.
    pub checkpoint: u64,
    /// Issued less redeemed. This sum and the next two are those of the default asset.
    pub issued: i128,
    /// The sum of all final balances.
    pub r#final: i128,
    /// The sum of the receipts on their way.
    pub escrow: u128,
    /// How many such receipts there were, of all assets.
    pub receipts: u64,
    /// The sums of each other asset.
    pub assets: BTreeMap<Asset, AssetTotals>,
    /// The pending value, which is no part of the equation, and what stood behind it.
    pub backing: Backing,
    /// Whether it passed: every shard answered, final and escrow add up to issued in every asset, no unbacked lot
    /// is overdue, and no channel is torn or halted.
    pub balanced: bool,
    /// Two shards whose cuts contradict each other. The escrow of such channels is left out.
    pub torn: Option<Torn>,
    /// Halted channels: the shard that says so, and its peer.
    pub halted: Vec<(ShardId, ShardId)>,
    /// The shards that gave no figures, and why. See [`Self::refused_token`].
    pub unreachable: Vec<(ShardId, Error)>,
}

impl Audit {
    /// Why there was no audit, if that is the caller's token and not a shard.
    pub fn refused_token(&self) -> Option<&Error> {
        self.unreachable.iter().map(|(_, error)| error).find(|error| error.is_about_token())
    }

    /// The sums that it found.
    pub fn totals(&self) -> Totals {
        let &Self { issued, r#final: balances, escrow, receipts, .. } = self;
        Totals { issued, balances, escrow, receipts, assets: self.assets.clone() }
    }
}

impl Client {
    /// Takes a checkpoint and checks it. It needs the audit scope.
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
        audit.assets = totals.assets;
        for (shard, status) in (0..).zip(self.leaders().await?) {
            let peers = status.leader.into_iter().flat_map(|leader| leader.halted);
            audit.halted.extend(peers.map(|peer| (shard, peer)));
        }
        audit.balanced = checkpoint.is_balanced() && audit.halted.is_empty();
        Ok(())
    }
}
