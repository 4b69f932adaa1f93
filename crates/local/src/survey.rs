//! What some replicas say of themselves.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use anyhow::{Result, bail, ensure};
use futures::{
    StreamExt,
    future::{join_all, ready, select_all},
    stream,
};
use rand::seq::SliceRandom;
use tokio::time::sleep;
use tollgate_client::{Client, Options};
use tollgate_ledger::Versions;
use tollgate_wire::{Cluster, Node, Placement, ReplicaStatus, Reply, Request, Role, upgrade};

use crate::placement::nodes_on;

/// With a process for each replica, some of a machine's may be down while others run.
pub(crate) const SAMPLE_PER_MACHINE: usize = 3;
const DISK_WATCH_INTERVAL: Duration = Duration::from_millis(200);

/// The statuses of those of `nodes` that answer.
pub(crate) async fn statuses(
    client: &Client,
    nodes: impl IntoIterator<Item = Node>,
) -> Vec<ReplicaStatus> {
    let ask = async |node| match client.ask_node(node, Request::Status).await {
        Ok(Reply::Status(status)) => Some(*status),
        _ => None,
    };
    join_all(nodes.into_iter().map(ask)).await.into_iter().flatten().collect()
}

/// Waits until some machine's disk is down to its reserve, and gives its name.
pub async fn machine_at_its_reserve(client: &Client) -> String {
    let cluster = client.cluster();
    let watch = async |name: &String| {
        for node in nodes_on(&cluster, name).into_iter().cycle() {
            let room = statuses(client, [node]).await.pop().and_then(|it| it.room);
            if room.is_some_and(|it| it.disk.free_bytes < it.disk.reserve_bytes) {
                return name.clone();
            }
            sleep(DISK_WATCH_INTERVAL).await;
        }
        std::future::pending().await
    };
    select_all(cluster.machines.iter().map(|it| Box::pin(watch(&it.name)))).await.0
}

/// The status of the joiner for `node`, if there is one and it answers. It knows only the root token.
pub(crate) async fn joiner_status(
    cluster: &Cluster,
    options: &Options,
    node: Node,
) -> Option<ReplicaStatus> {
    let (joiner, mut view) = (cluster.joiner_of(node)?, cluster.clone());
    // A client dials only seats, and this one never shows its file to anybody.
    let shard = &mut view.shards[usize::from(node.shard)];
    shard.seats[usize::from(node.seat)] = Placement::first(&joiner.machine, joiner.port);
    shard.joining = None;
    let client = Client::new(view, Options { follows_moves: false, ..options.clone() }).ok()?;
    statuses(&client, [node]).await.pop()
}

/// Fails if this program is too old or too new for the cluster. A new folder cannot tell that, so it
/// goes by the cluster file, and by a majority of the first shard.
pub(crate) async fn check_version(client: &Client) -> Result<()> {
    let cluster = client.cluster();
    let (ours, first) = (Versions::OURS, cluster.first_stage());
    ensure!(first.accepted <= ours.newest, "this program {}", upgrade::misfit(ours, first));
    let seats = cluster.nodes().filter(|node| node.shard == 0);
    let replies = join_all(seats.map(|node| client.ask_node(node, Request::Ping))).await;
    let mut refusals = replies.into_iter().filter_map(Result::err).filter(|it| it.is_of_version());
    match refusals.nth(usize::from(cluster.seat_count() / 2)) {
        Some(refusal) => bail!("this program cannot join the cluster: {}", refusal.kind),
        None => Ok(()),
    }
}

/// The copies of the cluster file that `nodes` have, from those that answer. An old file may lead
/// to a machine that has been removed, and its copy is left out if any other knows of that.
///
/// A client with such a file must not [follow moves](tollgate_client::Options::follows_moves), or
/// that machine could answer for the others.
pub(crate) async fn cluster_files(
    client: &Client,
    nodes: impl IntoIterator<Item = Node>,
) -> Result<Vec<Cluster>> {
    let ours = client.cluster();
    let copies = join_all(nodes.into_iter().map(|node| copy_of(client, &ours, node))).await;
    without_removed(copies.into_iter().flatten().collect())
}

/// The same from only a few of `nodes` on each machine, and within the client's deadline. In an old
/// file most of a machine's seats may have left it, so each that fails gives its turn to another.
pub(crate) async fn sample_cluster_files(
    client: &Client,
    nodes: impl IntoIterator<Item = Node>,
) -> Result<Vec<Cluster>> {
    let ours = client.cluster();
    let sample = async |nodes: Vec<Node>| {
        let asks = stream::iter(nodes).map(|node| copy_of(client, &ours, node));
        let copies = asks.buffer_unordered(SAMPLE_PER_MACHINE).filter_map(ready);
        let copies = copies.take(SAMPLE_PER_MACHINE).take_until(sleep(client.deadline()));
        copies.collect::<Vec<_>>().await
    };
    without_removed(join_all(by_machine(&ours, nodes).into_iter().map(sample)).await.concat())
}

/// The cluster file that the client was given, with all that the machines which answer know.
pub async fn latest_cluster(client: &Client) -> Result<Cluster> {
    let given = client.cluster();
    let copies = sample_cluster_files(client, given.nodes()).await?;
    Ok(copies.iter().fold(Cluster::clone(&given), |all, copy| all.merged(copy)))
}

/// Groups `nodes` by their machines. The groups, and the nodes of each, are in a random order.
pub(crate) fn by_machine(
    cluster: &Cluster,
    nodes: impl IntoIterator<Item = Node>,
) -> Vec<Vec<Node>> {
    let mut groups = BTreeMap::<_, Vec<_>>::new();
    for node in nodes {
        groups.entry(cluster.placement(node).map(|it| &it.machine)).or_default().push(node);
    }
    let mut groups = Vec::from_iter(groups.into_values());
    groups.iter_mut().for_each(|nodes| nodes.shuffle(&mut rand::rng()));
    groups.shuffle(&mut rand::rng());
    groups
}

/// The copy that `node` has, with the name of its machine.
async fn copy_of<'a>(client: &Client, ours: &'a Cluster, node: Node) -> Option<(&'a str, Cluster)> {
    match client.ask_node(node, Request::Describe).await {
        Ok(Reply::Cluster(it)) if it.check().is_ok() && ours.is_same_cluster(&it) => {
            Some((ours.placement(node)?.machine.as_str(), *it))
        }
        _ => None,
    }
}

/// Takes copies with the names of the machines that they came from.
fn without_removed(copies: Vec<(&str, Cluster)>) -> Result<Vec<Cluster>> {
    let mut removals = BTreeSet::new();
    for &(source, ref copy) in &copies {
        let removed = copy.machine_versions.keys().filter(|name| copy.has_removed(name));
        removals.extend(removed.map(|name| (source, name.clone())));
    }
    for (source, removed) in &removals {
        ensure!(
            source == removed || !removals.contains(&(removed, source.to_string())),
            "machines {source} and {removed} each say that the other has been removed; use the \
             latest cluster file"
        );
    }
    // A machine that admits its own removal is only telling the news.
    let is_removed = |name| removals.iter().any(|(source, it)| *source != name && it == name);
    Ok(copies.into_iter().filter(|(source, _)| !is_removed(*source)).map(|it| it.1).collect())
}

/// A leader that is cut off may not know that it has been replaced, so the highest term decides.
pub(crate) fn leader_among(statuses: Vec<ReplicaStatus>) -> Option<ReplicaStatus> {
    let term = statuses.iter().map(|status| status.leadership.term).max()?;
    statuses
        .into_iter()
        .find(|status| status.role == Role::Leader && status.leadership.term == term)
}

#[cfg(test)]
mod tests {
    use tollgate_wire::Machine;

    use super::*;

    #[test]
    fn the_copy_of_a_machine_that_another_knows_to_be_removed_is_not_believed() {
        let machine = |name: &str| Machine {
            name: name.into(),
            host: "h".into(),
            zone: "z".into(),
            gateway_port: 1,
        };
        let first = crate::birth::cluster(
            ["a", "b", "c"].map(machine).into(),
            Vec::new(),
            Default::default(),
        );
        let without = |name| {
            let mut copy = first.clone();
            copy.remove_machine(name);
            copy
        };
        let copies = vec![("c", first.clone()), ("b", first.clone()), ("a", without("c"))];
        assert_eq!(without_removed(copies).unwrap(), [first.clone(), without("c")]);
        assert!(without_removed(vec![("c", without("a")), ("a", without("c"))]).is_err());
    }
}
