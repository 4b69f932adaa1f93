//! Which server runs each replica.
//!
//! The cluster file gives the machine, and not whether it runs one server or one for each replica.
//! Until a machine has answered a dial, we assume that it does as we do. A wrong guess costs that
//! one dial.

use foldhash::HashMap;
use tollgate_wire::{Cluster, Node, ServerId};

/// A [`ServerId`] that is cheap to copy and to hash.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum PeerId {
    Machine(usize),
    Replica(Node),
}

pub struct Directory {
    /// The numbers of machines. None is used twice.
    numbers: HashMap<String, usize>,
    /// By machine's number.
    is_shared: Vec<bool>,
    is_own_shared: bool,
    machines: HashMap<Node, usize>,
}

impl Directory {
    pub fn new(cluster: &Cluster, own: &ServerId) -> Self {
        let (numbers, is_shared, machines) = Default::default();
        let mut directory = Self { numbers, is_shared, is_own_shared: own.is_shared(), machines };
        directory.reconfigure(cluster);
        directory
    }

    pub fn reconfigure(&mut self, cluster: &Cluster) {
        self.machines.clear();
        for node in cluster.peers() {
            let number = self.number(&cluster.locate(node).expect("it is listed").1.name);
            self.machines.insert(node, number);
        }
    }

    /// The server that runs `node`, as far as we know.
    pub fn find(&self, node: Node) -> Option<PeerId> {
        let machine = *self.machines.get(&node)?;
        Some(if self.is_shared[machine] { PeerId::Machine(machine) } else { PeerId::Replica(node) })
    }

    /// The replicas and joiners that a server runs by the cluster file, in order.
    pub fn nodes(&self, peer: PeerId) -> Vec<Node> {
        let mut nodes: Vec<_> = match peer {
            PeerId::Replica(node) => return vec![node],
            PeerId::Machine(number) => {
                self.machines.iter().filter(|(_, at)| **at == number).map(|(it, _)| *it).collect()
            }
        };
        nodes.sort_unstable();
        nodes
    }

    pub fn peer_id(&mut self, server: &ServerId) -> PeerId {
        match server {
            ServerId::Machine(name) => PeerId::Machine(self.number(name)),
            ServerId::Replica(node) => PeerId::Replica(*node),
        }
    }

    /// Takes note of the layout of a machine that we have dialled. A caller could be a stale clone.
    pub fn learn(&mut self, machine: &str, is_shared: bool) {
        let number = self.number(machine);
        self.is_shared[number] = is_shared;
    }

    fn number(&mut self, machine: &str) -> usize {
        self.numbers.get(machine).copied().unwrap_or_else(|| {
            self.numbers.insert(machine.into(), self.is_shared.len());
            self.is_shared.push(self.is_own_shared);
            self.is_shared.len() - 1
        })
    }
}
