//! Which of a shard's events are from before version 20, and so have the [IDs](crate::ids) of earlier releases.

use std::time::Duration;

use anyhow::Result;
use tollgate_client::Client;
use tollgate_gateway::api::Problem;
use tollgate_ledger::ShardId;
use tollgate_wire::{FeedItem, ReplicaStatus, Reply, Request};

const RETRY_GAP: Duration = Duration::from_millis(200);

/// What is known of one shard's upgrade.
#[derive(Default)]
pub struct Upgrade {
    /// The events through this one are from before version 20.
    through: u64,
    /// Whether all later ones are not.
    is_finalized: bool,
}

impl Upgrade {
    /// A number that parts the events of `page` from before version 20 from the others. It waits for the shard.
    pub async fn last_event_of_19(
        &mut self,
        client: &Client,
        shard: ShardId,
        page: &[FeedItem],
    ) -> Result<u64> {
        let number = |item: &_| if let &FeedItem::Event(number, _) = item { number } else { 0 };
        let last = page.iter().map(number).max().unwrap_or(0);
        let is_known = |this: &Self| this.is_finalized || last <= this.through;
        while !is_known(self) {
            let status = ask_status(client, shard).await?;
            let found = status.versions.last_event_of_19;
            self.through = found.unwrap_or(status.last_event);
            self.is_finalized = found.is_some();
            if !is_known(self) {
                tokio::time::sleep(RETRY_GAP).await;
            }
        }
        Ok(self.through)
    }
}

/// The status of one of a shard's replicas. It waits for the shard.
pub async fn ask_status(client: &Client, shard: ShardId) -> Result<Box<ReplicaStatus>> {
    loop {
        let ask = |client: Client| async move { client.ask(shard, Request::Status).await };
        match client.across_doublings(ask).await.map_err(Problem::from) {
            Ok(Reply::Status(status)) => return Ok(status),
            Err(problem) if !problem.is_transient() => return Err(crate::explain(problem)),
            Ok(_) | Err(_) => tokio::time::sleep(RETRY_GAP).await,
        }
    }
}
