//! Hosts, network and clients, moved on one event at a time.
//!
//! The world does what the server and the client's driver do, and decides nothing: it carries
//! frames, finishes writes and rings alarms. It shows the oracle all that each replica takes in and
//! puts out.

mod clients;
mod guard;
mod host;
mod network;
mod operator;
mod process;
mod trouble;

use std::{collections::VecDeque, time::Instant};

use strum::EnumIter;
use tollgate_consensus::Limits;
use tollgate_ledger::{ShardId, WalletId};
use tollgate_wire::{Cluster, Machine, Node, Placement, ReplicaStatus, ServerId, Settings, Shard};
use xxhash_rust::xxh3::xxh3_64_with_seed;

pub use self::{
    clients::News,
    host::{EPOCH_MS, Host, HostId},
    network::{Ends, Weather},
    operator::Edit,
    trouble::{Damage, Stop},
};
use self::{
    clients::{ClientEvent, Clients},
    host::HostEvent,
    network::Network,
    operator::Operator,
};
use crate::{
    agenda::{Agenda, Micros},
    dice::Dice,
    oracle::Oracle,
};

/// What a world is made from.
#[derive(Clone, Debug)]
pub struct Shape {
    pub shards: u16,
    pub seats: u8,
    pub clients: usize,
    pub settings: Settings,
    pub limits: Limits,
    /// The least time that a message takes, and a sync. Each may take twice as long.
    pub latency: Micros,
    pub sync_time: Micros,
    /// The share of frames between replicas that is lost even when all is well.
    pub loss: f64,
    /// By how many thousandths a host's clock may run fast or slow.
    pub drift: u64,
    /// How often a host lets input gather before it takes a turn.
    pub batching: f64,
}

/// A moment at which a fault is most likely to find a bug.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, EnumIter)]
pub enum Moment {
    Election,
    Snapshot,
    Skip,
    Checkpoint,
    Cascade,
    Handover,
    Rejoin,
    Move,
}

enum Event {
    Host(HostId, HostEvent),
    Client(ClientEvent),
}

pub struct World {
    pub now: Micros,
    pub shape: Shape,
    /// The operator's cluster file, which is the latest.
    pub cluster: Cluster,
    /// Every host that there has been, the former holders of seats among them.
    pub hosts: Vec<Host>,
    pub oracle: Oracle,
    /// For whoever gives the clients orders, and for whoever makes the trouble.
    pub news: VecDeque<News>,
    pub moments: Vec<(Moment, HostId)>,
    /// A hash of every frame sent and its time, by which two runs are known to be the same.
    pub digest: u64,
    pub events: u64,
    /// The last checkpoint that any replica has cut.
    pub checkpoint: u64,
    pub tracing: bool,
    /// By shard and seat: its holders, oldest first.
    holders: Vec<Vec<Vec<HostId>>>,
    operator: Operator,
    clients: Clients,
    network: Network,
    agenda: Agenda<Event>,
    dice: Dice,
    /// Stands for time zero. Nothing may depend on which instant it is.
    origin: Instant,
}

/// Prints a line of the trace, if one is wanted.
macro_rules! trace {
    ($world:expr, $($line:tt)*) => {
        if $world.tracing {
            println!("{:>10.3} ms  {}", $world.now as f64 / 1e3, format_args!($($line)*));
        }
    };
}
pub(crate) use trace;

impl World {
    /// A cluster that has been founded, and whose hosts are about to start.
    pub fn new(shape: Shape, dice: Dice) -> Self {
        let oracle = Oracle::new(&cluster_file(&shape));
        Self::found(shape, oracle, dice)
    }

    /// A new cluster of the same shape, founded on a backup of this one at a checkpoint.
    pub fn restore(self, checkpoint: u64) -> Self {
        let oracle = self.oracle.restore(&self.cluster, checkpoint);
        let Self { digest, events, tracing, .. } = self;
        Self { digest, events, tracing, ..Self::found(self.shape, oracle, self.dice) }
    }

    fn found(shape: Shape, mut oracle: Oracle, mut dice: Dice) -> Self {
        oracle.limits = shape.limits;
        let mut world = Self {
            now: oracle.now,
            cluster: cluster_file(&shape),
            hosts: Vec::new(),
            oracle,
            news: VecDeque::new(),
            moments: Vec::new(),
            digest: 0,
            events: 0,
            checkpoint: 0,
            tracing: false,
            holders: vec![vec![Vec::new(); shape.seats.into()]; shape.shards.into()],
            operator: Operator::new(cluster_file(&shape)),
            clients: Clients::new(&shape),
            network: Network::new(&shape, dice.fork()),
            agenda: Agenda::default(),
            dice,
            origin: Instant::now(),
            shape,
        };
        for node in world.cluster.nodes() {
            let id = world.add_host(node, world.cluster.clone());
            let (position, books, archive) = world.oracle.foundation(node.shard);
            let (server, source) = (ServerId::Replica(node), |_| (books.clone(), archive.clone()));
            let founded =
                world.hosts[id].disk.found_from(&world.cluster, &server, position, source);
            founded.expect("a new disk can be formatted");
        }
        world
    }

    /// Does the next thing that is due by `until`. With none, moves the time there and says so.
    pub fn step(&mut self, until: Micros) -> bool {
        let Some((at, event)) = self.agenda.pop(until) else {
            self.now = self.now.max(until);
            return false;
        };
        self.now = at;
        self.oracle.now = at;
        self.events += 1;
        match event {
            Event::Host(id, event) => self.handle_host_event(id, event),
            Event::Client(event) => self.handle_client_event(event),
        }
        true
    }

    pub fn shard_of(&self, wallet: WalletId) -> ShardId {
        wallet.shard(self.shape.shards)
    }

    /// The present holders of a shard's seats.
    pub fn seated(&self, shard: ShardId) -> Vec<HostId> {
        (0..self.shape.seats).map(|seat| self.holder(Node { shard, seat })).collect()
    }

    /// The present holders of all seats.
    pub fn all_seated(&self) -> impl Iterator<Item = &Host> {
        self.cluster.nodes().map(|node| &self.hosts[self.holder(node)])
    }

    /// Of those that believe they lead a shard, the one with the latest term.
    pub fn leader(&self, shard: ShardId) -> Option<HostId> {
        let term = |id: HostId| {
            let replica = self.hosts[id].replica().filter(|replica| replica.is_leader())?;
            Some((replica.applied().term, id))
        };
        let holders = self.holders[usize::from(shard)].iter().flatten();
        holders.copied().filter_map(term).max().map(|(_, id)| id)
    }

    /// What a host's replica would tell an operator, if it is running.
    pub fn status(&self, id: HostId) -> Option<ReplicaStatus> {
        let host = &self.hosts[id];
        host.replica().map(|replica| replica.status(host.clock.read(self.now)))
    }

    /// What keeps the cluster from being at rest: escrow, or a leader's speculation or links.
    pub fn unrest(&self) -> Option<String> {
        if self.oracle.has_escrow() {
            return Some("escrow is left".into());
        }
        (0..self.shape.shards).find_map(|shard| {
            let Some(leader) = self.leader(shard).map(|id| &self.hosts[id]) else {
                return Some(format!("shard {shard} has no leader"));
            };
            let replica = leader.replica()?;
            let status = replica.status(leader.clock.read(self.now)).leader?;
            let at_rest = replica.lots().is_empty()
                && (status.exposure_count, status.held, status.escrow_count) == (0, 0, 0)
                && (status.halted.is_empty() && status.links_down.is_empty());
            (!at_rest).then(|| format!("shard {shard} is not at rest: {status:?}"))
        })
    }

    /// A replica that has not rejoined, or lacks some of its shard's events.
    pub fn laggard(&self) -> Option<String> {
        let events = |host: &Host| host.replica().map(|replica| replica.books().last_event());
        let laggard = self.all_seated().find(|host| {
            let leader = self.leader(host.node.shard).map(|id| &self.hosts[id]);
            !host.is_well(self.now) || events(host) != leader.and_then(events)
        });
        laggard.map(|host| format!("{host} has not caught up"))
    }

    fn holder(&self, node: Node) -> HostId {
        *self.holders_of(node).last().expect("every seat has a holder")
    }

    fn holders_of(&self, node: Node) -> &[HostId] {
        &self.holders[usize::from(node.shard)][usize::from(node.seat)]
    }

    fn add_host(&mut self, node: Node, file: Cluster) -> HostId {
        let id = self.hosts.len();
        let pace = 1_000 - self.shape.drift + self.dice.within(0..2 * self.shape.drift + 1);
        self.hosts.push(Host::new(id, node, file, self.origin, pace));
        self.holders[usize::from(node.shard)][usize::from(node.seat)].push(id);
        self.find_addresses();
        let wait = self.dice.within(0..4 * self.shape.latency);
        self.start_after(id, wait);
        id
    }

    /// Encodes a frame that is about to be sent.
    fn encode(&mut self, message: &impl serde::Serialize) -> Vec<u8> {
        let mut frame = Vec::with_capacity(128);
        tollgate_wire::frame::encode(message, &mut frame);
        self.digest = xxh3_64_with_seed(&frame, self.digest ^ self.now);
        frame
    }
}

fn cluster_file(shape: &Shape) -> Cluster {
    let count = usize::from(shape.shards) * usize::from(shape.seats);
    let machines: Vec<_> = (0..count).map(operator::machine).collect();
    let seat = |machine: &Machine| Placement::first(&machine.name, operator::PORT);
    let shard = |machines: &[Machine]| Shard { seats: machines.iter().map(seat).collect() };
    let cluster = Cluster {
        id: "simulated".into(),
        revision: 1,
        dev: true,
        root_token_hash: None,
        restored_from: None,
        machine_versions: Default::default(),
        settings: shape.settings.clone(),
        shards: machines.chunks(shape.seats.into()).map(shard).collect(),
        machines,
    };
    cluster.check().expect("the shape is one that an operator may choose");
    cluster
}
