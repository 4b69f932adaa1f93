//! Which event loop of which server runs each replica.
//!
//! The cluster file gives the machine, and not whether it runs one server or one for each replica,
//! or how many loops a server has. Until a machine has answered a dial, we assume that it does as we
//! do. A wrong guess costs that one dial.

use foldhash::HashMap;
use tollgate_wire::{Cluster, LoopId, Node, ServerId};

/// The other end of a connection: a [`ServerId`] that is cheap to copy and to hash, and its loop.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum PeerId {
    Machine(usize, LoopId),
    Replica(Node),
}

/// Any one loop of a shared server, or none if each replica has a server of its own.
type Layout = Option<LoopId>;

pub struct Directory {
    /// The numbers of machines. None is used twice.
    numbers: HashMap<String, usize>,
    /// By machine's number.
    layouts: Vec<Layout>,
    own_layout: Layout,
    shards: u16,
    machines: HashMap<Node, usize>,
}

impl Directory {
    pub fn new(cluster: &Cluster, own_layout: Layout) -> Self {
        let (numbers, layouts, machines) = Default::default();
        let mut directory =
            Self { numbers, layouts, own_layout, shards: cluster.shard_count(), machines };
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
        let shared = |id: LoopId| PeerId::Machine(machine, id.for_shard(node.shard, self.shards));
        Some(self.layouts[machine].map_or(PeerId::Replica(node), shared))
    }

    /// The replicas and joiners that a peer runs by the cluster file, in order.
    pub fn nodes(&self, peer: PeerId) -> Vec<Node> {
        let mut nodes: Vec<_> = match peer {
            PeerId::Replica(node) => return vec![node],
            PeerId::Machine(number, id) => {
                let on_machine =
                    self.machines.iter().filter(|(_, at)| **at == number).map(|(it, _)| *it);
                on_machine.filter(|it| id.serves(it.shard, self.shards)).collect()
            }
        };
        nodes.sort_unstable();
        nodes
    }

    pub fn peer_id(&mut self, server: &ServerId, event_loop: LoopId) -> PeerId {
        match server {
            ServerId::Machine(name) => PeerId::Machine(self.number(name), event_loop),
            ServerId::Replica(node) => PeerId::Replica(*node),
        }
    }

    /// Takes note of the layout of a machine that we have dialled. A caller could be a stale clone.
    pub fn learn(&mut self, machine: &str, layout: Layout) {
        let number = self.number(machine);
        self.layouts[number] = layout;
    }

    /// Whether these are on one machine, and belong to two ways of dividing its seats among processes
    /// and loops. One of them is then of an earlier start.
    pub fn are_of_two_layouts(&self, one: PeerId, other: PeerId) -> bool {
        let [one, other] = [one, other].map(|peer| match peer {
            PeerId::Machine(number, id) => (Some(number), Some(id.siblings().count())),
            PeerId::Replica(node) => (self.machines.get(&node).copied(), None),
        });
        one.0 == other.0 && one.1 != other.1
    }

    pub fn number(&mut self, machine: &str) -> usize {
        self.numbers.get(machine).copied().unwrap_or_else(|| {
            self.numbers.insert(machine.into(), self.layouts.len());
            self.layouts.push(self.own_layout);
            self.layouts.len() - 1
        })
    }
}
