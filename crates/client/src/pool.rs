//! Gives each replica that is in use a stream, on as few connections as the servers allow.
//!
//! A machine runs either one shared server or one for each replica. Only a welcome says which, and a
//! restart may change it, so the pool goes by the connections that it has to that machine now:
//!
//! - If one is to the event loop of a shared server that serves its shard, a new stream opens on it.
//! - If a dial is under way that may reach that loop, the stream waits for what it finds.
//! - Otherwise the stream's own port is dialled.
//!
//! Busy connections to the loops of one server also share a [trunk](trunks).
//!
//! A dial may have reached a paused process, which must not hold up its neighbours. So streams
//! that wait send *probes*: dials to their own ports, which carry no calls and so can be dropped if
//! the server turns out to be shared. The time between probes doubles, which bounds how many a paused
//! shared server gets. A dial that fails speaks only of the replica that was dialled.

mod trunks;

use std::{
    mem,
    sync::{Arc, Mutex, PoisonError},
    task::{Context, Poll, Wake, Waker},
    time::{Duration, Instant},
};

use futures::task::AtomicWaker;
use rand::seq::IteratorRandom;
use slab::Slab;
use tollgate_wire::{Call, Cluster, LoopId, Node, Refusal, Response, frame::StreamId};

use self::trunks::{TRUNK, Trunk};
use crate::{
    Options,
    agenda::Agenda,
    connection::{Connection, Incoming},
    dial::{Dialer, Target},
    router::{Loss, SILENCE_MAX},
    spacing::Spacing,
};

/// The most reads from one connection in a turn, so that writing gets its turn too.
const READS_PER_TURN_MAX: usize = 8;

/// How long streams wait for another's dial before the first probe.
const PROBE_AFTER: Duration = Duration::from_millis(20);

/// An index into [`Pool::connections`].
type Key = usize;

pub(crate) struct Pool {
    dialer: Arc<Dialer>,
    /// The first file that it went by. It takes no other that has more shards.
    founded_on: Arc<Cluster>,
    write_gap: Duration,
    hurries_nearby: bool,
    seats: usize,
    /// By shard, and then by seat.
    streams: Vec<Stream>,
    /// The replicas whose streams may be [`Stream::Lost`].
    lost: Vec<Node>,
    machines: Vec<Machine>,
    connections: Slab<Pooled>,
    woken: Arc<Woken>,
    /// The machines whose waiting streams may be able to go on.
    to_dispatch: Agenda,
    /// The connections that may have something to write.
    to_write: Agenda,
}

#[derive(Default)]
enum Stream {
    #[default]
    Closed,
    Waiting(Box<Waiting>),
    Open(Key, StreamId),
    /// Calls are dropped until the loss has been reported, since they belong to the old stream.
    Lost(Loss),
}

/// A stream that has no connection yet.
struct Waiting {
    target: Target,
    machine: usize,
    since: Instant,
    calls: Vec<Call>,
    probe: Option<Key>,
}

/// A machine that has changed its host counts as another.
struct Machine {
    name: String,
    host: String,
    /// Each has a stream, or is a probe.
    connections: Vec<Key>,
    /// Oldest first.
    waiting: Vec<Node>,
    trunk: Option<Trunk>,
}

struct Pooled {
    connection: Connection,
    machine: usize,
    waker: Waker,
}

/// The connections whose sockets have woken the task, so that it need not poll the others.
#[derive(Default)]
struct Woken {
    keys: Mutex<Vec<Key>>,
    task: AtomicWaker,
}

struct ConnectionWaker(Key, Arc<Woken>);

impl Wake for ConnectionWaker {
    fn wake(self: Arc<Self>) {
        let Self(key, woken) = &*self;
        woken.keys.lock().unwrap_or_else(PoisonError::into_inner).push(*key);
        woken.task.wake();
    }
}

impl Pool {
    pub fn new(dialer: &Arc<Dialer>, cluster: &Arc<Cluster>, options: &Options) -> Self {
        Self {
            dialer: dialer.clone(),
            founded_on: cluster.clone(),
            write_gap: options.write_gap,
            hurries_nearby: options.hurries_nearby,
            seats: cluster.seat_count().into(),
            streams: cluster.nodes().map(|_| Stream::Closed).collect(),
            lost: Vec::new(),
            machines: Vec::new(),
            connections: Slab::new(),
            woken: Arc::default(),
            to_dispatch: Agenda::default(),
            to_write: Agenda::default(),
        }
    }

    /// Whether it serves the shards of this file. After a doubling there is a new pool.
    pub fn is_for(&self, cluster: &Cluster) -> bool {
        cluster.shard_map() == self.founded_on.shard_map()
    }

    /// Whether `node` has a stream on a connection that has been welcomed.
    pub fn is_welcomed(&self, node: Node) -> bool {
        let Stream::Open(key, _) = self.stream(node) else { return false };
        self.connections[*key].connection.is_welcomed()
    }

    /// The refusal that stands in for `call`, if the server of `node` would hang up on it.
    #[inline]
    pub fn refusal(&self, node: Node, call: &Call) -> Option<Response> {
        let Call::Request(number, request) = call else { return None };
        let version = Some(request.needs().version).filter(|&it| it > 0)?;
        let is_too_old =
            self.connections[self.connection_of(node)?].connection.is_older_than(version);
        is_too_old
            .then(|| Response { request: *number, result: Err(Refusal::needs_version(version)) })
    }

    /// The cluster file whose address was used for the stream to `node`, if there is one.
    pub fn cluster_of(&self, node: Node) -> Option<&Arc<Cluster>> {
        match self.stream(node) {
            Stream::Waiting(waiting) => Some(&waiting.target.cluster),
            Stream::Open(key, id) => Some(&self.connections[*key].connection.target(*id).cluster),
            Stream::Closed | Stream::Lost(_) => None,
        }
    }

    /// A number for the socket that would take a busy stream to `node`, if that stream is open.
    pub fn socket_of(&self, node: Node) -> Option<Key> {
        let key = self.connection_of(node)?;
        let Pooled { connection, machine, .. } = &self.connections[key];
        Some(if connection.can_have_trunk() { TRUNK | machine } else { key })
    }

    fn connection_of(&self, node: Node) -> Option<Key> {
        if let Stream::Open(key, _) = self.stream(node) { Some(*key) } else { None }
    }

    /// When a part of a large reply last arrived on that connection, for any of its streams.
    pub fn busy_at(&self, node: Node) -> Option<Instant> {
        self.connections[self.connection_of(node)?].connection.busy_at
    }

    /// Queues a call, and opens a stream first if there is none.
    pub fn send(&mut self, now: Instant, node: Node, call: Call) {
        match self.stream_mut(node) {
            Stream::Closed => {
                let cluster = Some(self.dialer.cluster()).filter(|it| self.is_for(it));
                let cluster = cluster.unwrap_or_else(|| self.founded_on.clone());
                self.open(now, Target { node, cluster });
                self.send(now, node, call);
            }
            Stream::Waiting(waiting) => waiting.calls.push(call),
            &mut Stream::Open(key, id) => {
                self.to_write.mark_ready(key);
                if let Err(loss) = self.connections[key].connection.queue(id, &call) {
                    self.lose(node, loss);
                }
            }
            Stream::Lost(_) => {}
        }
    }

    /// Opens a stream to a replica that has none.
    pub fn open(&mut self, now: Instant, target: Target) {
        let (node, machine) = (target.node, self.machine_of(&target));
        let waiting = Waiting { target, machine, since: now, calls: Vec::new(), probe: None };
        *self.stream_mut(node) = Stream::Waiting(Box::new(waiting));
        self.machines[machine].waiting.push(node);
        self.to_dispatch.mark_ready(machine);
    }

    /// Closes the stream to `node`, if there is one, and its connection if it was the last there.
    pub fn close(&mut self, node: Node) {
        match mem::take(self.stream_mut(node)) {
            Stream::Waiting(waiting) => {
                self.machines[waiting.machine].waiting.retain(|&other| other != node);
                if let Some(probe) = waiting.probe {
                    self.remove(probe);
                }
            }
            Stream::Open(key, id) => {
                let connection = &mut self.connections[key].connection;
                connection.close(id);
                self.to_write.mark_ready(key);
                if connection.nodes().len() == 0 {
                    self.remove(key);
                }
            }
            Stream::Closed | Stream::Lost(_) => {}
        }
    }

    /// Closes the stream to a silent replica. If its whole server is as silent, the other streams
    /// there are lost, since a machine that lost power closes nothing.
    pub fn hang_up(&mut self, now: Instant, node: Node) {
        if let Stream::Open(key, _) = *self.stream(node)
            && self.connections[key].connection.heard_at() + SILENCE_MAX <= now
        {
            self.fail(key, &Loss::Broken("its server does not answer".into()));
        }
        self.close(node);
    }

    /// Takes the news of a stream that has ended. The next call to its replica opens another.
    pub fn pop_lost(&mut self) -> Option<(Node, Loss)> {
        while let Some(node) = self.lost.pop() {
            match mem::take(self.stream_mut(node)) {
                Stream::Lost(loss) => return Some((node, loss)),
                other => *self.stream_mut(node) = other,
            }
        }
        None
    }

    /// Reads the connections that are ready, and has `cx` woken when any is ready again.
    pub fn read(&mut self, cx: &Context<'_>, now: Instant, mut take: impl FnMut(Node, Incoming)) {
        self.woken.task.register(cx.waker());
        let mut keys =
            mem::take(&mut *self.woken.keys.lock().unwrap_or_else(PoisonError::into_inner));
        keys.sort_unstable();
        keys.dedup();
        for key in keys {
            match key & TRUNK {
                0 => self.read_connection(now, key, &mut take),
                _ => self.read_trunk(now, key & !TRUNK, &mut take),
            }
        }
    }

    /// Finds connections for the streams that wait, and writes to each connection that has calls.
    pub fn write(&mut self, cx: &Context<'_>, now: Instant) {
        self.to_dispatch.advance(now);
        while let Some(machine) = self.to_dispatch.pop_ready() {
            self.dispatch(now, machine);
        }
        self.to_write.advance(now);
        while let Some(key) = self.to_write.pop_ready() {
            let Some(Pooled { connection, waker, machine }) = self.connections.get_mut(key) else {
                continue;
            };
            if connection.is_on_trunk() {
                let machine = *machine;
                self.write_trunk(now, machine);
                continue;
            }
            match connection.poll_write(&mut Context::from_waker(waker), now) {
                Poll::Ready(Err(loss)) => self.fail(key, &loss),
                _ => {
                    self.to_write.schedule(key, connection.next_wake(now));
                    if connection.wants_trunk(now) {
                        self.seek_trunk(now, key);
                    }
                }
            }
        }
        if !self.lost.is_empty() {
            cx.waker().wake_by_ref();
        }
    }

    pub fn next_wake(&self) -> Option<Instant> {
        self.to_write.next_wake().into_iter().chain(self.to_dispatch.next_wake()).min()
    }

    fn read_connection(&mut self, now: Instant, key: Key, mut take: impl FnMut(Node, Incoming)) {
        let Some(Pooled { connection, machine, waker }) = self.connections.get_mut(key) else {
            return;
        };
        let (mut cx, mut closed) = (Context::from_waker(waker), Vec::new());
        let was_welcomed = connection.is_welcomed();
        let reads = (0..READS_PER_TURN_MAX)
            .map(|_| connection.poll_read(&mut cx, now, &mut closed, &mut take));
        let end = { reads }.find(|read| *read != Poll::Ready(Ok(())));
        if end.is_none() {
            waker.wake_by_ref();
        }
        if !was_welcomed {
            self.to_dispatch.mark_ready(*machine);
        }
        // The socket may have woken us because it has room again.
        self.to_write.mark_ready(key);
        let is_deserted = !closed.is_empty() && connection.nodes().len() == 0;
        for node in closed {
            self.mark_lost(node, Loss::Broken("it has stopped, or its seat has moved".into()));
        }
        match end {
            Some(Poll::Ready(Err(loss))) => self.fail(key, &loss),
            _ if is_deserted => _ = self.remove(key),
            _ => {}
        }
    }

    /// Applies the rules at the top of this file to the streams that wait for `machine`.
    fn dispatch(&mut self, now: Instant, machine: usize) {
        let (shards, mut place) = ((self.streams.len() / self.seats) as u16, 0);
        while let Some(&node) = self.machines[machine].waiting.get(place) {
            let keys = self.machines[machine].connections.iter();
            let all = keys.map(|&key| (key, &self.connections[key].connection));
            let serves = |id: LoopId| id.serves(node.shard, shards);
            let shared = all.clone().filter(|(_, it)| it.shared_loop().is_some_and(serves));
            let shared = shared.max_by_key(|(_, it)| it.nodes().len()).map(|(key, _)| key);
            let welcomed = all.clone().find(|(_, it)| it.is_welcomed());
            let may_reach = |dial: &Connection| {
                let its_loop = |id: LoopId| id.for_shard(dial.dialled().shard, shards);
                welcomed.is_none_or(|(_, it)| it.shared_loop().map(its_loop).is_some_and(serves))
            };
            let mut dials = all.filter(|(_, it)| !it.is_welcomed() && it.nodes().len() > 0);
            if shared.is_none() && dials.any(|(_, it)| may_reach(it)) {
                place += 1;
                continue;
            }
            self.machines[machine].waiting.remove(place);
            let Stream::Waiting(waiting) = mem::take(self.stream_mut(node)) else {
                unreachable!("only streams that wait are listed");
            };
            let Waiting { target, calls, probe, .. } = *waiting;
            let key = shared.or(probe).unwrap_or_else(|| self.dial(now, machine, &target));
            if let Some(probe) = probe.filter(|&probe| probe != key) {
                self.remove(probe);
            }
            // A connection with a stream is closed with it, so no other stream may count on it as its probe.
            self.take_probe(self.connections[key].connection.dialled(), key);
            *self.stream_mut(node) =
                Stream::Open(key, self.connections[key].connection.open(target));
            self.to_write.mark_ready(key);
            calls.into_iter().for_each(|call| self.send(now, node, call));
        }
        self.probe(now, machine);
    }

    /// Sends a probe if one is due. It is for a stream drawn at random, so that no run of paused
    /// processes can stay ahead of a healthy one.
    fn probe(&mut self, now: Instant, machine: usize) {
        let Machine { connections, waiting, .. } = &self.machines[machine];
        let unprobed = waiting.iter().filter_map(|&node| match self.stream(node) {
            Stream::Waiting(waiting) if waiting.probe.is_none() => Some(waiting),
            _ => None,
        });
        let Some(oldest) = unprobed.clone().next() else { return };
        let due = oldest.since + PROBE_AFTER * 2u32.saturating_pow(connections.len() as u32 - 1);
        if now < due {
            return self.to_dispatch.schedule(machine, Some(due));
        }
        let target = unprobed.choose(&mut rand::rng()).unwrap_or(oldest).target.clone();
        let key = self.dial(now, machine, &target);
        if let Stream::Waiting(waiting) = self.stream_mut(target.node) {
            waiting.probe = Some(key);
        }
        self.to_dispatch.mark_ready(machine);
    }

    fn dial(&mut self, now: Instant, machine: usize, target: &Target) -> Key {
        let key = self.connections.vacant_key();
        let spacing = Spacing::new(self.write_gap).hurrying_nearby(self.hurries_nearby);
        let connection = Connection::new(now, &self.dialer, target, spacing);
        let waker = Waker::from(Arc::new(ConnectionWaker(key, self.woken.clone())));
        self.machines[machine].connections.push(key);
        self.to_write.mark_ready(key);
        self.connections.insert(Pooled { connection, machine, waker })
    }

    /// Drops a connection, and loses its streams, or the stream whose probe it is.
    fn fail(&mut self, key: Key, loss: &Loss) {
        let connection = self.remove(key);
        connection.nodes().for_each(|node| self.mark_lost(node, loss.clone()));
        if self.take_probe(connection.dialled(), key) {
            self.lose(connection.dialled(), loss.clone());
        }
    }

    /// Says whether `key` was the probe of the stream to `node`.
    fn take_probe(&mut self, node: Node, key: Key) -> bool {
        let Stream::Waiting(waiting) = self.stream_mut(node) else { return false };
        waiting.probe.take_if(|probe| *probe == key).is_some()
    }

    fn remove(&mut self, key: Key) -> Connection {
        let Pooled { connection, machine, .. } = self.connections.remove(key);
        self.machines[machine].connections.retain(|&other| other != key);
        self.to_dispatch.mark_ready(machine);
        let mut others = self.machines[machine].connections.iter();
        if !others.any(|&it| self.connections[it].connection.has_branch()) {
            self.machines[machine].trunk = None;
        }
        connection
    }

    fn lose(&mut self, node: Node, loss: Loss) {
        self.close(node);
        self.mark_lost(node, loss);
    }

    fn mark_lost(&mut self, node: Node, loss: Loss) {
        *self.stream_mut(node) = Stream::Lost(loss);
        self.lost.push(node);
    }

    fn machine_of(&mut self, target: &Target) -> usize {
        let listed = target.cluster.machine_of(target.node).expect("the cluster file was checked");
        let is_it = |known: &Machine| known.name == listed.name && known.host == listed.host;
        self.machines.iter().position(is_it).unwrap_or_else(|| {
            let (name, host) = (listed.name.clone(), listed.host.clone());
            self.machines.push(Machine {
                name,
                host,
                connections: vec![],
                waiting: vec![],
                trunk: None,
            });
            self.machines.len() - 1
        })
    }

    fn stream(&self, node: Node) -> &Stream {
        &self.streams[usize::from(node.shard) * self.seats + usize::from(node.seat)]
    }

    fn stream_mut(&mut self, node: Node) -> &mut Stream {
        &mut self.streams[usize::from(node.shard) * self.seats + usize::from(node.seat)]
    }
}
