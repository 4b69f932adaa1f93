//! Naming a server process by the replicas that it runs, and what it tells other servers of itself.

use std::{collections::BTreeMap, fmt};

use serde::{Deserialize, Serialize};

use super::{Cluster, Introduction, LoopId, Machine, Node, Placement};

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

/// Random, and new each time that a server starts. It tells a server from its clone.
pub type ProcessId = u64;

/// What a server tells another when they connect, and again whenever it changes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ServerInfo {
    /// Which server it is.
    pub id: ServerId,
    /// Which start of that server.
    pub process: ProcessId,
    /// Which of its event loops is at this end of the connection.
    pub event_loop: LoopId,
    /// Its machine's entry in its own cluster file.
    pub machine: Machine,
    /// The version of that entry.
    pub machine_version: u32,
    /// The replicas that this loop is running, and whose ports it has bound.
    pub seats: Vec<(Node, Placement)>,
    /// How often each of its replicas has stopped, if it has.
    pub stops: BTreeMap<Node, u64>,
}

impl ServerInfo {
    /// What a server that runs only `node` would say, if there is such a replica.
    pub fn of_replica(cluster: &Cluster, node: Node, process: ProcessId) -> Option<Self> {
        let Introduction { placement, machine, machine_version, .. } =
            cluster.introduction(node)?;
        let (id, seats) = (ServerId::Replica(node), vec![(node, placement)]);
        let (event_loop, stops) = (LoopId::ONLY, BTreeMap::new());
        Some(Self { id, process, event_loop, machine, machine_version, seats, stops })
    }

    /// Names the present start of one of its replicas. No other start, in any process, has that name.
    pub fn start_of(&self, node: Node) -> u64 {
        self.process.wrapping_add(self.stops.get(&node).copied().unwrap_or(0))
    }

    /// Its loop, if the server is a shared one.
    pub fn shared_loop(&self) -> Option<LoopId> {
        self.id.is_shared().then_some(self.event_loop)
    }

    /// Whether a server with this ID could have these seats.
    pub fn is_consistent(&self) -> bool {
        let is_on_machine = self.seats.iter().all(|(_, seat)| seat.machine == self.machine.name);
        is_on_machine
            && self.event_loop.is_valid()
            && match &self.id {
                ServerId::Machine(name) => *name == self.machine.name,
                ServerId::Replica(own) => self.seats.iter().all(|(node, _)| node == own),
            }
    }

    /// The claim that it makes to each of its seats.
    pub fn introductions(&self) -> impl Iterator<Item = Introduction> {
        self.seats.iter().map(|(node, placement)| Introduction {
            node: *node,
            placement: placement.clone(),
            machine: self.machine.clone(),
            machine_version: self.machine_version,
        })
    }
}
