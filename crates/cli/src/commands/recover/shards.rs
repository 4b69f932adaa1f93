//! The restored cluster, as the recovery asks it.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use futures::future::try_join_all;
use tollgate_client::Client;
use tollgate_ledger::{Amount, Books, Recovered, ShardId, Tier, VERSION_20, Version, WalletId};
use tollgate_local::Remote;
use tollgate_recovery::{Plan, Shards};
use tollgate_wire::{Balance, Recovery, Refusal, Reply, Request};

use super::runs::PaidRows;
use crate::{commands::upgrade, output::note};

const PAUSE: Duration = Duration::from_millis(5);

pub struct Restored<'a> {
    client: &'a Client,
    started: Instant,
    pub paid_rows: PaidRows,
}

impl<'a> Restored<'a> {
    pub fn new(client: &'a Client) -> Self {
        Self { client, started: Instant::now(), paid_rows: PaidRows::default() }
    }

    /// Each shard's last event from before the recovery. It fails unless every shard is recovering.
    pub async fn through(&mut self) -> Result<Vec<u64>> {
        let replies = self.ask(vec![Vec::new(); self.client.shard_count().into()]).await?;
        Ok(replies.iter().map(|it| it.restored_through).collect())
    }

    /// The lowest version of a shard that is recovering.
    async fn version(&self) -> Result<Version> {
        let mut lowest = Version::MAX;
        for reply in self.client.ask_all(Request::Status).await {
            if let Reply::Status(it) = reply?
                && it.overridden.iter().any(|name| name == Books::RECOVERING)
            {
                lowest = lowest.min(it.versions.stage.active);
            }
        }
        Ok(lowest)
    }

    /// Finalizes the upgrade to version 20. The last run needs that, and so do a webhook's lasting IDs.
    pub async fn finalize_upgrade(&self, remote: &Remote) -> Result<()> {
        if self.version().await? < VERSION_20 {
            note(format_args!(
                "The backup is from before version 20, so the upgrade of this cluster is finalized first."
            ));
            upgrade::require_newest(self.client, &remote.options()?).await?;
        }
        Ok(())
    }

    pub async fn look_up_refunded(&self, plan: &mut Plan<'_>) -> Result<()> {
        for ((id, leg), paid) in plan.unknown_payments() {
            match self.client.lookup(id.clone(), None, Tier::Instant).await {
                Ok(found) => *paid = found.transfer.parts().nth((*leg).into()).map(|it| it.amount),
                Err(it) if matches!(it.refusal(), Some(Refusal::NotFound | Refusal::Expired)) => {}
                Err(error) => return Err(error.into()),
            }
        }
        Ok(())
    }
}

impl Shards for Restored<'_> {
    async fn ask(&mut self, requests: Vec<Vec<(Recovered, bool)>>) -> Result<Vec<Recovery>> {
        let ask = async |(shard, outcomes): (ShardId, _)| {
            let reply = self.client.insist(shard, Request::Recover(outcomes)).await;
            match reply.with_context(|| format!("cannot recover shard {shard}"))? {
                Reply::Recovery(recovery) => Ok(*recovery),
                _ => bail!("shard {shard} has answered another question"),
            }
        };
        try_join_all((0..).zip(requests).map(ask)).await
    }

    async fn debts(&mut self, wallets: &[WalletId]) -> Result<Vec<Amount>> {
        let debt = |it: Balance| {
            Amount::clamped(i128::from(it.held.0) - it.signed().0).beyond(it.bounds.overdraft())
        };
        let balances = self.client.balances(wallets.iter().copied()).await?;
        Ok(balances.into_iter().map(|it| it.map_or(Amount::ZERO, debt)).collect())
    }

    async fn pause(&mut self) {
        tokio::time::sleep(PAUSE).await;
    }

    fn now_ms(&self) -> u64 {
        self.started.elapsed().as_millis() as u64
    }

    fn note_recovered(&mut self, outcome: &Recovered) {
        self.paid_rows.note(outcome);
    }
}
