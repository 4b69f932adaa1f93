//! Servers, network and clients, moved on one event at a time.
//!
//! The world drives each server's real `Host` and log, and each client's real router. It decides
//! nothing: it carries frames, finishes writes and rings alarms. It shows the oracle all that each
//! replica takes in and puts out.
//!
//! A *server* is a machine with one process, and a *holder* is one replica's stay on one server.
//! Trouble is aimed at a holder. Most kinds then hit its whole server.

mod archive;
mod clients;
mod debts;
mod doubling;
mod effects;
mod guard;
mod holder;
mod joiners;
mod layout;
mod loops;
mod lost;
mod network;
mod operator;
mod peers;
mod process;
mod regions;
mod server;
mod shelf;
mod store;
mod trouble;
mod upgrade;

use std::{collections::VecDeque, time::Instant};

use strum::EnumIter;
use tollgate_consensus::Limits;
use tollgate_host::Pools;
use tollgate_ledger::{ShardId, ShardMap, Versions, WalletId};
use tollgate_wire::{Cluster, Node, Placement, ReplicaStatus, ServerId, Settings, Shard};
use xxhash_rust::xxh3::xxh3_64_with_seed;

pub use self::{
    clients::ClientUpdate,
    holder::{Holder, HolderId, Running},
    layout::Layout,
    network::{Ends, Weather},
    operator::Edit,
    regions::REGIONS,
    server::{EPOCH_MS, ServerIndex},
    store::ObjectStore,
    trouble::{Breakdown, Damage, FolderDamage, Stop},
};
use self::{
    clients::{ClientEvent, Clients},
    network::Network,
    operator::Operator,
    server::{Server, ServerEvent},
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
    pub layout: Layout,
    /// The program that founds the cluster, and with which each machine comes.
    pub release: Versions,
    /// The most event loops that a shared server has.
    pub loops_max: u32,
    /// Whether the leaders of shared servers share a hub, as they do in a far larger cluster.
    pub shares_hub: bool,
    pub clients: usize,
    pub settings: Settings,
    pub limits: Limits,
    /// The least time that a message takes, and a sync. Each may take twice as long.
    pub latency: Micros,
    pub sync_time: Micros,
    /// The share of frames between replicas that is lost even when all is well.
    pub loss: f64,
    /// By how many thousandths a machine's clock may run fast or slow.
    pub drift: u64,
    /// How often a server lets input gather before it takes a turn.
    pub batching: f64,
}

impl Shape {
    /// A world has few shards. Where their logs are short, their servers' pools are tight too.
    fn pools(&self) -> Pools {
        let (usual, log_only_bytes) = (Pools::default(), self.limits.log_only_bytes);
        if log_only_bytes == Limits::default().log_only_bytes {
            return usual;
        }
        Pools { log_bytes: 4 * log_only_bytes, copies: 1, ..usual }
    }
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
    /// A leader begins to leave a slow machine.
    Balancing,
    Rejoin,
    Copy,
    Move,
    /// A shard pauses, or a server starts again with twice the shards.
    Doubling,
}

enum Event {
    Server(ServerIndex, ServerEvent),
    Client(ClientEvent),
}

pub struct World {
    pub now: Micros,
    pub shape: Shape,
    /// The operator's cluster file, which is the latest.
    pub cluster: Cluster,
    /// Every holder of a seat that there has been.
    pub holders: Vec<Holder>,
    pub oracle: Oracle,
    /// For whoever gives the clients orders, and for whoever makes the trouble.
    pub news: VecDeque<ClientUpdate>,
    pub moments: Vec<(Moment, HolderId)>,
    /// A hash of every frame sent and its time, by which two runs are known to be the same.
    pub digest: u64,
    pub events: u64,
    /// The last checkpoint that any replica has cut.
    pub checkpoint: u64,
    pub tracing: bool,
    pub store: Option<ObjectStore>,
    /// If the history is in a store.
    pub keepers: Option<shelf::Keepers>,
    /// By shard and seat: its holders, oldest first.
    seats: Vec<Vec<Vec<HolderId>>>,
    servers: Vec<Server>,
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
    /// A cluster that has been founded, and whose servers are about to start.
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
            holders: Vec::new(),
            oracle,
            news: VecDeque::new(),
            moments: Vec::new(),
            digest: 0,
            events: 0,
            checkpoint: 0,
            tracing: false,
            store: None,
            keepers: None,
            servers: Vec::new(),
            seats: vec![vec![Vec::new(); shape.seats.into()]; shape.shards.into()],
            operator: Operator::new(cluster_file(&shape)),
            clients: Clients::new(&shape),
            network: Network::new(&shape, dice.fork()),
            agenda: Agenda::default(),
            dice,
            origin: Instant::now(),
            shape,
        };
        let file = world.cluster.clone();
        for name in file.machines.iter().map(|machine| &machine.name) {
            let first = file.nodes().find(|&node| file.is_on(node, name)).expect("it has a seat");
            let id = match world.shape.layout.shared_server(first, world.shape.seats) {
                Some(_) => ServerId::Machine(name.clone()),
                None => ServerId::Replica(first),
            };
            let index = world.add_server(id.clone(), name, file.clone());
            for node in id.nodes(&file) {
                world.add_holder(index, file.introduction(node).expect("it has a seat"));
            }
            world.found_disk(index);
        }
        world.find_addresses();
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
            Event::Server(index, event) => self.handle_server_event(index, event),
            Event::Client(event) => self.handle_client_event(event),
        }
        true
    }

    pub fn shard_of(&self, wallet: WalletId) -> ShardId {
        ShardMap::first(self.shape.shards).shard_of(wallet)
    }

    /// The present holders of a shard's seats.
    pub fn seated(&self, shard: ShardId) -> Vec<HolderId> {
        (0..self.shape.seats).map(|seat| self.holder(Node { shard, seat })).collect()
    }

    /// The holder that this one has replaced, if no replica of its shard knows that the move has
    /// committed. They all take that holder for their peer, and this one for a joiner.
    pub fn holder_before_unknown_move(&self, id: HolderId) -> Option<HolderId> {
        let node = self.holders[id].node;
        let is_known = self.seated(node.shard).into_iter().any(|peer| self.knows(peer, id));
        self.holders_of(node).iter().rev().nth(1).copied().filter(|_| !is_known)
    }

    /// The present holders of all seats.
    pub fn all_seated(&self) -> impl Iterator<Item = &Holder> {
        self.cluster.nodes().map(|node| &self.holders[self.holder(node)])
    }

    /// The holders on the same server as this one that have not left it, and this one.
    pub fn housemates(&self, id: HolderId) -> Vec<HolderId> {
        let all = self.servers[self.holders[id].server].holders.iter().copied();
        all.filter(|&other| other == id || !self.holders[other].has_left).collect()
    }

    /// One holder from each server.
    pub fn one_of_each_server(&self) -> Vec<HolderId> {
        self.servers.iter().map(|server| server.holders[0]).collect()
    }

    /// The servers of these holders, as ends of the network.
    pub fn ends(&self, holders: impl IntoIterator<Item = HolderId>) -> Ends {
        Ends::of(holders.into_iter().map(|id| self.holders[id].server))
    }

    /// Of those that believe they lead a shard, the one with the latest term.
    pub fn leader(&self, shard: ShardId) -> Option<HolderId> {
        let term = |id: HolderId| {
            let replica = self.replica(id).filter(|replica| replica.is_leader())?;
            Some((replica.applied().term, id))
        };
        let holders = self.seats[usize::from(shard)].iter().flatten();
        holders.copied().filter_map(term).max().map(|(_, id)| id)
    }

    /// What a holder's replica would tell an operator, if it is running.
    pub fn status(&self, id: HolderId) -> Option<ReplicaStatus> {
        let clock = &self.servers[self.holders[id].server].clock;
        self.replica(id).map(|replica| replica.status(clock.read(self.now)))
    }

    /// How often a holder has begun to leave a slow machine since it started.
    pub fn flights(&self, id: HolderId) -> u64 {
        self.status(id).map_or(0, |status| status.counters.flights)
    }

    /// What keeps the cluster from being at rest: escrow, or a leader's speculation or links.
    pub fn unrest(&self) -> Option<String> {
        if self.oracle.has_escrow() {
            return Some("escrow is left".into());
        }
        (0..self.shape.shards).find_map(|shard| {
            let Some(leader) = self.leader(shard) else {
                return Some(format!("shard {shard} has no leader"));
            };
            let (replica, status) = (self.replica(leader)?, self.status(leader)?.leader?);
            let at_rest = replica.lots().is_empty()
                && !replica.books().is_paused()
                && (status.exposure_count, status.dependent, status.escrow_count) == (0, 0, 0)
                && (status.halted.is_empty() && status.links_down.is_empty());
            (!at_rest).then(|| format!("shard {shard} is not at rest: {status:?}"))
        })
    }

    /// A replica that has not rejoined, or lacks some of its shard's events.
    pub fn laggard(&self) -> Option<String> {
        let events = |id| self.replica(id).map(|replica| replica.books().last_event());
        let laggard = self.all_seated().find(|holder| {
            !self.is_well(holder.id)
                || events(holder.id) != self.leader(holder.node.shard).and_then(events)
        });
        let joiner = (0..self.shape.shards).find_map(|shard| self.joiner(shard));
        let joiner = joiner.map(|id| format!("{} has not got its seat", self.holders[id]));
        laggard.map(|holder| format!("{holder} has not caught up")).or(joiner)
    }

    fn holder(&self, node: Node) -> HolderId {
        *self.holders_of(node).last().expect("every seat has a holder")
    }

    fn holders_of(&self, node: Node) -> &[HolderId] {
        &self.seats[usize::from(node.shard)][usize::from(node.seat)]
    }

    /// The holders on a server that have not left it.
    fn residents(&self, index: ServerIndex) -> Vec<HolderId> {
        let all = self.servers[index].holders.iter().copied();
        all.filter(|&id| !self.holders[id].has_left).collect()
    }

    fn found_disk(&mut self, index: ServerIndex) {
        let Server { disk, id, cluster, .. } = &self.servers[index];
        let (position, ..) = self.oracle.foundation(0);
        let source = |node: Node| {
            let (_, books, archive) = self.oracle.foundation(node.shard);
            (books.clone(), archive.clone())
        };
        disk.found_from(cluster, id, position, source).expect("a new disk can be formatted");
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
    // By machine: the number of its shared server, if it has one.
    let (mut shared_servers, mut machines) = (Vec::new(), Vec::new());
    let mut place = |node: Node| {
        let server = shape.layout.shared_server(node, shape.seats);
        let known = shared_servers.iter().position(|other| server.is_some() && *other == server);
        let number = known.unwrap_or_else(|| {
            let mut machine = operator::machine(machines.len());
            machine.zone = regions::founding_region(shape, node).map_or(machine.zone, Into::into);
            machines.push(machine);
            shared_servers.push(server);
            shared_servers.len() - 1
        });
        let port = 1 + node.shard * u16::from(shape.seats) + u16::from(node.seat);
        Placement::first(&operator::machine(number).name, port)
    };
    let shard =
        |shard| Shard::new((0..shape.seats).map(|seat| place(Node { shard, seat })).collect());
    let shards = (0..shape.shards).map(shard).collect();
    let cluster = Cluster {
        id: "simulated".into(),
        revision: 1,
        dev: true,
        root_token_hash: None,
        restored_from: None,
        first_version: Some(shape.release.newest),
        doublings: 0,
        machine_versions: Default::default(),
        settings: shape.settings.clone(),
        shards,
        machines,
    };
    cluster.check().expect("the shape is one that an operator may choose");
    cluster
}
