//! Asking whether a replica that is not running could be rebuilt from its peers.

use std::{path::PathBuf, time::Duration};

use anyhow::Result;
use futures::future::join_all;
use tollgate_client::{Client, Error, Options};
use tollgate_ledger::ShardId;
use tollgate_wire::{Cluster, Node, Refusal, Request, tls::SecretsDir};

/// A start whose peers are away is held up for this long.
const DEADLINE: Duration = Duration::from_secs(2);

/// Asks as any client could, since the server has no connections of its own until it has read its log.
#[derive(Clone)]
pub struct Donors {
    pub secrets: Option<PathBuf>,
}

impl Donors {
    /// Whether each of these replicas' shards has a majority without it, all running on intact disks. This blocks.
    /// A machine without seats may still have the records of any shard, so then every shard needs one.
    pub fn can_rebuild(&self, cluster: &Cluster, nodes: &[Node]) -> bool {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build();
        let answer =
            runtime.map_err(Into::into).and_then(|it| it.block_on(self.ask(cluster, nodes)));
        answer
            .inspect_err(|error| tracing::error!("cannot ask the peers: {error:#}"))
            .unwrap_or(false)
    }

    async fn ask(&self, cluster: &Cluster, nodes: &[Node]) -> Result<bool> {
        let secrets = self.secrets.as_ref().filter(|_| cluster.root_token().is_some());
        let ca_pem = secrets.map(|dir| SecretsDir::new(dir).ca_pem()).transpose()?;
        let options = Options { ca_pem, deadline: DEADLINE, ..Options::default() };
        let client = Client::new(cluster.clone(), options)?;
        let is_needed = |&shard: &_| nodes.is_empty() || nodes.iter().any(|it| it.shard == shard);
        let shards = (0..cluster.shard_count()).filter(is_needed);
        let answers = join_all(shards.map(|it| has_majority_without(&client, it, nodes))).await;
        Ok(!answers.contains(&false))
    }
}

async fn has_majority_without(client: &Client, shard: ShardId, own: &[Node]) -> bool {
    let seats = client.cluster().seat_count();
    let peers = (0..seats).map(|seat| Node { shard, seat }).filter(|it| !own.contains(it));
    let replies = join_all(peers.map(|peer| client.ask_node(peer, Request::Ready))).await;
    // After a power cut, sound peers serve only once they have heard from us.
    let only_waits = |error: &Error| error.refusal() == Some(&Refusal::not_ready(true));
    replies.iter().filter(|it| it.as_ref().err().is_none_or(only_waits)).count()
        > usize::from(seats / 2)
}
