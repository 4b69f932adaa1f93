//! The audit: money is conserved, and all pending value is backed.
//!
//! Conservation is checked on a checkpoint's real balances and receipts. Lots are not part of a
//! cut, so each is checked by itself. Its source vouches for it or, since news of a revert takes
//! time to travel, it is gone once `pending_timeout` has passed.

use std::{collections::HashSet, time::Duration};

use futures::{StreamExt, stream};
use tokio::time::{Instant, sleep};
use tollgate_ledger::{ShardId, Status, Tier, Torn};
use tollgate_wire::{Lot, Reply, Request};

use crate::{Client, Error, Missing};

const LOOKUPS_AT_ONCE_MAX: usize = 1_024;

/// How long past `pending_timeout` a busy leader may take to drop a lot.
const SLACK: Duration = Duration::from_secs(1);

const RECHECK_INTERVAL: Duration = Duration::from_millis(100);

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
    /// The unspent part of all lots, just after the checkpoint. It is no part of the equation.
    pub pending: u128,
    /// How many lots were checked.
    pub lots: u64,
    /// Whether it passed: every shard answered, final and escrow add up to issued, every lot is
    /// backed, and no channel is torn or halted.
    pub balanced: bool,
    /// Two shards whose cuts contradict each other.
    pub torn: Option<Torn>,
    /// Lots that outlived their timeout with nothing behind them.
    pub unbacked: Vec<Lot>,
    /// Halted channels: the shard that says so, and its peer.
    pub halted: Vec<(ShardId, ShardId)>,
    /// The shards that did not answer, and why.
    pub unreachable: Vec<(ShardId, Error)>,
}

impl Client {
    /// Takes a checkpoint and checks it, and then all pending value. It needs the admin and read
    /// scopes; without them every shard counts as unreachable.
    pub async fn audit(&self) -> Audit {
        let mut audit = Audit::default();
        if let Err(Missing(unreachable)) = self.examine(&mut audit).await {
            audit.unreachable = unreachable;
        }
        audit
    }

    async fn examine(&self, audit: &mut Audit) -> Result<(), Missing> {
        let checkpoint = self.take_checkpoint().await?;
        let totals = checkpoint.totals();
        audit.checkpoint = checkpoint.number;
        audit.torn = totals.err();
        if let Ok(totals) = totals {
            (audit.issued, audit.r#final) = (totals.issued, totals.balances);
            (audit.escrow, audit.receipts) = (totals.escrow, totals.receipts);
        }

        let lots = self.lots().await?;
        let timeout = Duration::from_millis(self.cluster().settings.pending_timeout_ms);
        let gone_by = Instant::now() + timeout + SLACK;
        audit.lots = lots.len() as u64;
        audit.pending = lots.iter().map(|lot| u128::from(lot.unspent.0)).sum();
        audit.unbacked = self.outliving(self.unvouched(lots).await, gone_by).await?;

        for (shard, status) in (0..).zip(self.leaders().await?) {
            let peers = status.leader.into_iter().flat_map(|leader| leader.halted);
            audit.halted.extend(peers.map(|peer| (shard, peer)));
        }
        audit.balanced = totals.is_ok_and(|totals| totals.is_balanced())
            && audit.unbacked.is_empty()
            && audit.halted.is_empty();
        Ok(())
    }

    async fn lots(&self) -> Result<Vec<Lot>, Missing> {
        let lots = self.gather(Request::Lots, |reply| match reply {
            Reply::Lots(lots) => Ok(lots),
            _ => Err(Error::wrong_reply()),
        });
        Ok(lots.await?.into_iter().flatten().collect())
    }

    async fn unvouched(&self, lots: Vec<Lot>) -> Vec<Lot> {
        stream::iter(lots)
            .map(|lot| async move { (!self.is_vouched_for(&lot).await).then_some(lot) })
            .buffer_unordered(LOOKUPS_AT_ONCE_MAX)
            .filter_map(std::future::ready)
            .collect()
            .await
    }

    async fn is_vouched_for(&self, lot: &Lot) -> bool {
        let id = lot.transfer.id.clone();
        let shard = self.shard_of(id.wallet);
        let lookup = Request::Lookup { id, ticket: None, wait: Tier::Instant };
        let Ok(Reply::Answer(answer)) = self.insist(shard, lookup).await else { return false };
        matches!(answer.status, Status::Tentative | Status::Debited | Status::Completed)
            && answer.transfer.as_deref() == Some(&lot.transfer)
            && lot.unspent <= lot.transfer.amount
    }

    /// Those of `suspects` that are still shown to a request made after `gone_by`.
    async fn outliving(
        &self,
        mut suspects: Vec<Lot>,
        gone_by: Instant,
    ) -> Result<Vec<Lot>, Missing> {
        let mut overdue = false;
        while !suspects.is_empty() && !overdue {
            sleep(RECHECK_INTERVAL).await;
            overdue = Instant::now() >= gone_by;
            let shown = self.lots().await?;
            let shown: HashSet<_> = shown.iter().map(|lot| (&lot.transfer, lot.attempt)).collect();
            suspects.retain(|lot| shown.contains(&(&lot.transfer, lot.attempt)));
        }
        Ok(suspects)
    }
}
