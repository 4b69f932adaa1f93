//! How a machine's replicas are divided among processes.

use std::net::Ipv4Addr;

use tollgate_wire::{Cluster, Homes, Machine, Node, ServerId};

/// The one machine of a dev cluster that has a process for each replica.
const DEV_MACHINE: &str = "local";

/// Each machine chooses its own layout, and keeps it for as long as it keeps its data.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Layout {
    /// One server runs all the machine's replicas.
    Shared,
    /// Each replica has a server of its own.
    ProcessPerReplica,
}

impl Layout {
    /// The layout of a dev cluster, which shows in the names of its machines.
    pub fn of_dev(cluster: &Cluster) -> Self {
        if cluster.machine(DEV_MACHINE).is_some() { Self::ProcessPerReplica } else { Self::Shared }
    }

    /// The servers that run in the folder of `machine`. A dev cluster has one folder for all its
    /// machines. A shared server runs even if it has no seat yet.
    pub fn servers(self, cluster: &Cluster, machine: &str) -> Vec<ServerId> {
        let is_here = |name: &str| cluster.dev || name == machine;
        match self {
            Self::Shared => {
                let here = cluster.machines.iter().filter(|it| is_here(&it.name));
                here.map(|it| ServerId::Machine(it.name.clone())).collect()
            }
            Self::ProcessPerReplica => {
                let is_ours = |&node: &Node| is_here(machine_name(cluster, node));
                cluster.nodes().filter(is_ours).map(ServerId::Replica).collect()
            }
        }
    }

    /// The server that runs `node`, if its machine has this layout.
    ///
    /// # Panics
    /// If the cluster has no such replica.
    pub fn server_of(self, cluster: &Cluster, node: Node) -> ServerId {
        match self {
            Self::Shared => ServerId::Machine(machine_name(cluster, node).into()),
            Self::ProcessPerReplica => ServerId::Replica(node),
        }
    }
}

fn machine_name(cluster: &Cluster, node: Node) -> &str {
    &cluster.placement(node).expect("the cluster has that replica").machine
}

/// The machines of a dev cluster with this many shared servers, or else with a process for each
/// replica. They are all on loopback, and have one gateway between them. They take the `homes` in turn.
pub fn dev_machines(count: Option<u16>, homes: &Homes, gateway_port: u16) -> Vec<Machine> {
    let machine = |number, name: String| Machine {
        zone: homes.of_shard(number).unwrap_or(&name).into(),
        name,
        host: Ipv4Addr::LOCALHOST.to_string(),
        gateway_port,
    };
    match count {
        Some(count) => (0..count).map(|number| machine(number, format!("m{number}"))).collect(),
        None => vec![machine(0, DEV_MACHINE.into())],
    }
}
