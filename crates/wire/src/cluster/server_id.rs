//! Naming a server process by the replicas that it runs.

use std::fmt;

use serde::{Deserialize, Serialize};

use super::{Cluster, Node};

/// Names a server. A machine runs either one server for all its replicas, or one for each.
///
/// The cluster file does not say which. Every seat has a port of its own in both layouts, so each
/// machine may choose for itself, and whoever connects to it is told.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum ServerId {
    /// The shared server of the machine with this name.
    Machine(String),
    /// The server that runs this replica alone.
    Replica(Node),
}

impl ServerId {
    /// Whether this is a server for all of a machine's replicas.
    pub fn is_shared(&self) -> bool {
        matches!(self, Self::Machine(_))
    }

    /// Whether `cluster` gives the seat of `node` to this server.
    pub fn runs(&self, cluster: &Cluster, node: Node) -> bool {
        match self {
            Self::Machine(name) => cluster.is_on(node, name),
            Self::Replica(own) => *own == node && cluster.placement(node).is_some(),
        }
    }

    /// The replicas that `cluster` gives to this server.
    pub fn nodes(&self, cluster: &Cluster) -> Vec<Node> {
        cluster.nodes().filter(|&node| self.runs(cluster, node)).collect()
    }
}

impl fmt::Display for ServerId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Machine(name) => write!(f, "the server of machine {name}"),
            Self::Replica(node) => write!(f, "replica {node}"),
        }
    }
}
