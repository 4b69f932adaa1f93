//! A machine that holds a seat: its disk, its clock, and the starts and stops of its process.

use std::{
    collections::{BTreeMap, VecDeque},
    time::{Duration, Instant},
};

use tollgate_consensus::Disk;
use tollgate_ledger::MemoryArchive;
use tollgate_replica::{Boot, Replica};
use tollgate_storage::{Error, MemoryDisk};
use tollgate_wire::{Cluster, Introduction, Node, ServerId};

use super::{
    Event, Moment, Stop, World,
    guard::guarded,
    process::{Input, Process, ProcessEvent},
    trace,
};
use crate::{
    agenda::{FOREVER, MS, Micros},
    paths::Path,
};

/// A host's place in [`World::hosts`].
pub type HostId = usize;

/// How long the supervisor waits before it restarts a process that stopped by itself.
pub(super) const RESTART_AFTER: Micros = 100 * MS;

/// The wall clock at time zero.
pub const EPOCH_MS: u64 = 1_800_000_000_000;

pub(super) enum HostEvent {
    Start,
    /// A frame from another replica.
    Frame(HostId, Vec<u8>),
    /// The connection with that host was reset.
    Reset(HostId),
    /// That host tries to connect.
    Dial(HostId),
    /// Nothing listened at that replica's address.
    Refused(Node, u32),
    /// A peer has refused it as the former holder of its seat, and sent this file to say why.
    TurnedAway(Box<Cluster>),
    /// For the process of the start with this number, and no later one.
    Process(u32, ProcessEvent),
}

pub struct Host {
    pub id: HostId,
    pub node: Node,
    pub generation: u32,
    /// Whether its disk has been tampered with, or is new, and it has not caught up since.
    pub doubtful: bool,
    /// Whether a move has brought it, and it has never joined.
    pub(super) is_newcomer: bool,
    /// Its own part of the cluster file, as it was first started.
    pub(super) introduction: Introduction,
    /// Its own copy of the cluster file.
    pub(super) cluster: Cluster,
    /// Whether that says that its seat is elsewhere, or an operator has stopped it for good.
    pub(super) has_left: bool,
    /// The host that its frames for each replica go to.
    pub(super) routes: BTreeMap<Node, HostId>,
    pub(super) disk: MemoryDisk,
    /// Older states of the disk.
    pub(super) backups: VecDeque<MemoryDisk>,
    /// Until when its disk is full, and until when and by how much it is slow.
    pub(super) full_until: Micros,
    pub(super) slow: (Micros, Micros),
    /// Until when no piece of a peer's snapshot reaches it.
    pub(super) copy_stalled_until: Micros,
    /// Whether its disk is about to fail.
    pub(super) failing: bool,
    pub(super) clock: Clock,
    pub(super) process: Option<Process>,
    pub(super) starts: u32,
    pub(super) start_at: Micros,
    /// A host without power refuses no connection: it is just silent.
    pub(super) powered: bool,
}

pub(super) struct Clock {
    origin: Instant,
    /// In thousandths of true time.
    pace: u64,
    /// How far each of its two readings has jumped. Only the wall clock may go back.
    pub leapt: Micros,
    pub wall_leapt_ms: i64,
}

impl Clock {
    pub fn read(&self, now: Micros) -> Instant {
        self.origin + Duration::from_micros(now * self.pace / 1_000 + self.leapt)
    }

    pub fn wall_ms(&self, now: Micros) -> u64 {
        (EPOCH_MS + now * self.pace / 1_000 / MS).saturating_add_signed(self.wall_leapt_ms)
    }

    /// The first time at which it reads `instant` or later.
    pub fn when(&self, instant: Instant) -> Micros {
        let own = (instant - self.origin).as_nanos().div_ceil(1_000).min(FOREVER.into()) as u64;
        (own.saturating_sub(self.leapt) * 1_000).div_ceil(self.pace)
    }
}

impl Host {
    pub(super) fn new(
        id: HostId,
        node: Node,
        cluster: Cluster,
        origin: Instant,
        pace: u64,
    ) -> Self {
        Self {
            id,
            node,
            generation: generation(&cluster, node),
            doubtful: false,
            is_newcomer: false,
            introduction: cluster.introduction(node).expect("it has a seat"),
            cluster,
            has_left: false,
            routes: BTreeMap::new(),
            disk: MemoryDisk::default(),
            backups: VecDeque::new(),
            full_until: 0,
            slow: (0, 0),
            copy_stalled_until: 0,
            failing: false,
            clock: Clock { origin, pace, leapt: 0, wall_leapt_ms: 0 },
            process: None,
            starts: 0,
            start_at: FOREVER,
            powered: true,
        }
    }

    pub fn replica(&self) -> Option<&Replica<MemoryArchive>> {
        self.process.as_ref().map(|process| &process.replica)
    }

    /// Whether it is running, has rejoined, and is in no trouble of its own.
    pub fn is_well(&self, now: Micros) -> bool {
        self.process.as_ref().is_some_and(|process| process.is_well(now))
            && !self.replica().is_some_and(Replica::is_log_only)
            && !(self.doubtful || self.failing)
            && self.full_until.max(self.slow.0) <= now
    }

    /// Whether it is running, and not paused.
    pub(super) fn is_awake(&self, now: Micros) -> bool {
        self.process.as_ref().is_some_and(|process| process.paused_until <= now)
    }
}

impl std::fmt::Display for Host {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "{}{}#{}", self.node, "'".repeat(self.generation as usize), self.id)
    }
}

pub(super) fn generation(cluster: &Cluster, node: Node) -> u32 {
    cluster.placement(node).map_or(0, |placement| placement.generation)
}

impl World {
    pub(super) fn handle_host_event(&mut self, id: HostId, event: HostEvent) {
        let host = &self.hosts[id];
        match event {
            HostEvent::Start if host.start_at == self.now && host.process.is_none() => {
                self.start(id);
            }
            HostEvent::Frame(from, frame) => self.receive_frame(id, from, &frame),
            HostEvent::Reset(peer) => self.receive_reset(id, peer),
            HostEvent::Dial(from) => self.receive_dial(id, from),
            HostEvent::Refused(node, generation) => {
                self.deliver(id, Input::PeerGone(node, generation))
            }
            HostEvent::TurnedAway(cluster) => self.deliver(id, Input::Cluster(cluster)),
            HostEvent::Process(start, event) if start == host.starts && host.process.is_some() => {
                self.handle_process_event(id, event);
            }
            HostEvent::Start | HostEvent::Process(..) => {}
        }
    }

    /// Saves a host's copy of the cluster file.
    pub(super) fn set_cluster_file(&mut self, id: HostId, file: Cluster) {
        let host = &mut self.hosts[id];
        let own = file.introduction(host.node).expect("it has a seat");
        let is_old_copy = own.machine.host != host.introduction.machine.host;
        if is_old_copy && !host.has_left && own.placement == host.introduction.placement {
            self.oracle.paths.hit(Path::OldCopyLeft);
        }
        host.has_left |= is_old_copy || own.placement != host.introduction.placement;
        host.cluster = file;
        self.find_addresses_for(id);
    }

    /// Works out again where every host's frames go.
    pub(super) fn find_addresses(&mut self) {
        (0..self.hosts.len()).for_each(|id| self.find_addresses_for(id));
    }

    fn find_addresses_for(&mut self, id: HostId) {
        let route = |node| Some((node, self.find_address(id, node)?));
        self.hosts[id].routes = self.cluster.nodes().filter_map(route).collect();
    }

    /// Replaces any earlier plan to start the host.
    pub(super) fn start_after(&mut self, id: HostId, wait: Micros) {
        self.hosts[id].start_at = self.now + wait;
        self.agenda.add(self.now + wait, Event::Host(id, HostEvent::Start));
    }

    fn start(&mut self, id: HostId) {
        let host = &mut self.hosts[id];
        if host.has_left {
            return;
        }
        host.powered = true;
        host.disk.set_full(self.now < host.full_until);
        let opened = (host.disk.open(&host.cluster, &ServerId::Replica(host.node)))
            .and_then(|(store, log)| Ok((store.open_replica(&host.cluster, host.node)?, log)));
        let (opened, log) = match opened {
            Ok(opened) => opened,
            Err(Error::Io(_)) => return self.stop(id, Stop::Kill, RESTART_AFTER),
            Err(error) => return self.oracle.fail("P12", format!("{host} cannot start: {error}")),
        };
        trace!(self, "{host} starts: {:?} {:?} {:?}", opened.disk, opened.snapshot, opened.damage);
        self.oracle.started(host, &opened);
        if opened.disk != Disk::Founding {
            self.moments.push((Moment::Rejoin, id));
        }
        let boot = Boot {
            cluster: host.cluster.clone().into(),
            node: host.node,
            books: opened.books,
            snapshot: opened.snapshot,
            recovered: opened.recovered,
            entropy: self.dice.bytes(),
        };
        match guarded(|| Replica::new(boot, opened.archive, host.clock.read(self.now))) {
            Ok(replica) => {
                let replica = replica.with_limits(self.shape.limits);
                host.process =
                    Some(Process::new(host.node, replica, log, opened.snapshots, opened.folder));
                host.starts += 1;
                self.take_turn(id);
            }
            Err(panic) => self.oracle.fail("assertion", format!("{host} could not start: {panic}")),
        }
    }

    /// Stops a process whose disk has returned an error, as the server does.
    pub(super) fn disk_failed(&mut self, id: HostId) {
        self.oracle.paths.hit(Path::StoppedByDiskFailure);
        let how = self.dice.pick(&[Stop::Kill, Stop::PowerCut]);
        self.stop(id, how, RESTART_AFTER);
    }
}
