//! What some replicas say of themselves.

use futures::future::join_all;
use tollgate_client::Client;
use tollgate_wire::{Cluster, Node, ReplicaStatus, Reply, Request, Role};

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

/// The copies of the cluster file that replicas have, from those that answer.
pub(crate) async fn cluster_files(client: &Client) -> Vec<Cluster> {
    let ours = client.cluster();
    let ask = async |node| match client.ask_node(node, Request::Describe).await {
        Ok(Reply::Cluster(it)) if it.check().is_ok() && ours.is_same_cluster(&it) => Some(*it),
        _ => None,
    };
    join_all(ours.nodes().map(ask)).await.into_iter().flatten().collect()
}

/// A leader that is cut off may not know that it has been replaced, so the highest term decides.
pub(crate) fn leader_among(statuses: Vec<ReplicaStatus>) -> Option<ReplicaStatus> {
    let term = statuses.iter().map(|status| status.leadership.term).max()?;
    statuses
        .into_iter()
        .find(|status| status.role == Role::Leader && status.leadership.term == term)
}
