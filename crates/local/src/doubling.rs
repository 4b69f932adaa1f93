//! Doubling a cluster's shards. Shard 0 sees it through, so this only orders it and looks on.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use futures::future::join_all;
use tokio::time::sleep;
use tollgate_client::{Client, Error};
use tollgate_wire::{Cluster, Node, Refusal, ReplicaStatus, Reply, Request, ReshardOrder};

use crate::{placement, ports::Ports};

/// A replica that takes longer counts as down.
const REPLICA_WAIT: Duration = Duration::from_secs(3);
/// How long the decision may take, and then each further shard that begins to serve.
const STEP_MAX: Duration = Duration::from_secs(300);
const POLL: Duration = Duration::from_millis(100);

/// Why a doubling would be refused. Nothing has been paused for it.
#[derive(Debug)]
pub struct Obstacle(pub String);

/// A doubling that has passed its checks.
pub struct Doubling {
    client: Client,
    order: ReshardOrder,
    /// Keeps other dev clusters off the new ports.
    _ports: Option<Ports>,
}

impl Doubling {
    /// Checks that so many `shards` can be doubled, and then again until there are `goal`.
    pub async fn prepare(
        client: &Client,
        shards: u16,
        goal: u16,
    ) -> Result<Result<Self, Obstacle>> {
        let client = client.current();
        let (cluster, statuses) = (client.cluster(), statuses(&client).await);
        if let Some(error) =
            statuses.iter().filter_map(|it| it.1.as_ref().err()).find(|it| it.is_about_token())
        {
            return Err(error.clone().into());
        } else if let Err(obstacle) = check(&cluster, &statuses, (shards, goal)) {
            return Ok(Err(Obstacle(obstacle.to_string())));
        }
        let near = Some(cluster.shards[0].seats[0].port);
        let claim =
            || Ports::claim(cluster.nodes().count(), near, cluster.machines[0].gateway_port);
        let claimed = cluster.dev.then(claim).transpose()?;
        let ports = claimed
            .as_ref()
            .map_or_else(|| placement::ports_of_halves(&cluster), |it| Ok(it.free.clone()))?;
        let order = ReshardOrder { shards, ports };
        Ok(Ok(Self { client, order, _ports: claimed }))
    }

    /// Returns once shard 0 has decided to double, which is for good, or not to.
    pub async fn order(&self) -> Result<Result<(), Obstacle>> {
        let request = Request::Reshard(self.order.clone());
        match self.client.with_deadline(STEP_MAX).insist(0, request).await {
            Ok(_) => Ok(Ok(())),
            Err(error) => match error.refusal() {
                Some(Refusal::Invalid(why)) => Ok(Err(Obstacle(why.clone()))),
                _ => Err(error).context("the shards may or may not be doubled; run this again"),
            },
        }
    }
}

fn check(
    cluster: &Cluster,
    statuses: &[(Node, Result<ReplicaStatus, Error>)],
    (shards, goal): (u16, u16),
) -> Result<()> {
    ensure!(cluster.shard_count() == shards, "they have just been doubled");
    for (node, status) in statuses {
        let Ok(status) = status else {
            bail!("replica {node} does not answer; bring it back, or replace its machine")
        };
        let families = status.settings.families(cluster.shard_count());
        ensure!(
            families.fit(goal),
            "{goal} shards do not divide the cluster's {families} families, so they would part wallets \
             that must stay together"
        );
    }
    Ok(())
}

async fn statuses(client: &Client) -> Vec<(Node, Result<ReplicaStatus, Error>)> {
    client.with_deadline(REPLICA_WAIT).status().await
}

/// Takes up what any replica knows of the cluster, and gives the number of shards.
pub async fn refresh(client: &Client) -> u16 {
    let (hasty, cluster) = (client.with_deadline(REPLICA_WAIT), client.cluster());
    join_all(cluster.nodes().filter(|it| it.shard == 0).map(|it| hasty.refresh_cluster(it))).await;
    client.current().shard_count()
}

/// Waits until there are at least so many `shards`, each with a leader that serves and reaches all others, and no
/// doubling is under way. `progress` is told how many of them do.
pub async fn await_shards(client: &Client, shards: u16, progress: impl Fn(usize)) -> Result<()> {
    let (mut most, mut risen_at) = (0, Instant::now());
    loop {
        let count = refresh(client).await;
        let replies = client.with_deadline(REPLICA_WAIT).ask_all(Request::Status).await;
        let serves = |reply: &Reply| {
            let Reply::Status(it) = reply else { return false };
            it.resharding.is_none() && it.leader.as_ref().is_some_and(|it| it.links_down.is_empty())
        };
        if let Some(error) =
            replies.iter().filter_map(|it| it.as_ref().err()).find(|it| it.is_about_token())
        {
            return Err(error.clone().into());
        }
        let serving = replies.iter().flatten().filter(|it| count >= shards && serves(it)).count();
        progress(serving);
        if serving == replies.len() && serving >= shards.into() {
            return Ok(());
        }
        if serving > most {
            (most, risen_at) = (serving, Instant::now());
        }
        ensure!(
            risen_at.elapsed() < STEP_MAX,
            "only {serving} of {shards} shards serve; `tollgate status` says why"
        );
        sleep(POLL).await;
    }
}

/// Whether a replica that answers is in the middle of a doubling.
pub async fn is_under_way(client: &Client) -> bool {
    statuses(client).await.iter().any(|(_, it)| it.as_ref().is_ok_and(|it| it.resharding.is_some()))
}
