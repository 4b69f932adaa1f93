//! Telling of an [`Outage`] in the log of `up`.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use futures::{StreamExt, future::join_all, stream};
use tokio::time::sleep;
use tollgate_client::Client;
use tollgate_wire::{Node, Outage, Presence, Reply, Request};

use crate::{Launch, survey};

/// How often `up` looks, until its own shards have leaders. An ordinary start is over by then.
const WATCH_INTERVAL: Duration = Duration::from_secs(3);

/// Logs each outage that holds up this machine's start, once. It ends when its shards have leaders.
pub(crate) async fn watch(launch: &Launch, client: &Client) {
    let (mut told, mut was_missing) = (BTreeSet::new(), false);
    loop {
        sleep(WATCH_INTERVAL).await;
        let cluster = client.cluster();
        let own = cluster.nodes().filter(|&node| cluster.is_on(node, &launch.machine));
        if look_at(client, own).await.values().all(|&it| it == Presence::Led) {
            return;
        }
        // A slow start must not be made slower, so it calls every replica only if a machine stays missing.
        let is_missing = async |nodes: Vec<Node>| {
            let is_down = |node| async move { presence(client, node).await == Presence::Down };
            stream::iter(nodes).take(survey::SAMPLE_PER_MACHINE).all(is_down).await
        };
        let machines = survey::by_machine(&cluster, cluster.nodes());
        let is_missing = join_all(machines.into_iter().map(is_missing)).await.contains(&true);
        if !(std::mem::replace(&mut was_missing, is_missing) && is_missing) {
            continue;
        }
        let mut seen = look_at(client, cluster.nodes()).await;
        let runs =
            async |it| client.ask_gateway_of(it, "/healthz").await.is_ok().then_some(&it.name);
        for name in join_all(cluster.machines.iter().map(runs)).await.into_iter().flatten() {
            let down =
                seen.iter_mut().filter(|it| *it.1 == Presence::Down && cluster.is_on(*it.0, name));
            down.for_each(|(_, it)| *it = Presence::Starting);
        }
        let outage = Outage::find(&cluster, Some(&launch.machine), |node| seen[&node]);
        // This machine looks missing too while it loads its books.
        let is_news = |it: &Outage| it.missing != told && !it.missing.contains(&launch.machine);
        if let Some(outage) = outage.filter(is_news) {
            outage.advice(launch.folder.path()).lines().for_each(|line| tracing::warn!("{line}"));
            told = outage.missing;
        }
    }
}

async fn look_at(client: &Client, nodes: impl Iterator<Item = Node>) -> BTreeMap<Node, Presence> {
    BTreeMap::from_iter(
        join_all(nodes.map(async |node| (node, presence(client, node).await))).await,
    )
}

/// Without a token it cannot tell whether a replica has rejoined.
async fn presence(client: &Client, node: Node) -> Presence {
    match client.ask_node(node, Request::Ping).await {
        Ok(Reply::Leadership(known)) if known.leader.is_some() => Presence::Led,
        Ok(_) => Presence::Waiting,
        Err(_) => Presence::Down,
    }
}
