//! The echo: one round trip between hosts, for the read indexes and roll calls of all their leaders.
//!
//! A host gathers what its leaders ask for, and begins a [`Round`] by pinging other hosts. Each answers
//! between two turns, with the [views](tollgate_consensus::View) of its replicas, and with those of its
//! leaders that may be paying a wallet which the ping names. No replica has a turn for that.
//!
//! A round serves only what was asked before it began, and counts only the echoes that name it. So
//! every view in it was taken after the question, in whatever order messages arrive. Clocks decide
//! only when a round begins, and when a leader also tries its own heartbeats or a hub.

mod directory;
mod round;

use std::{
    collections::{BTreeMap, VecDeque},
    mem,
    sync::Arc,
    time::{Duration, Instant},
};

use tollgate_ledger::Term;
use tollgate_replica::echo::{
    Ask, Echo, EchoInput, HostId, Patience, Ping, Poll, PollRequest, Serial,
};
use tollgate_wire::{Cluster, Node};

use self::{directory::Directory, round::Round};

/// A roll call pings every host, so in a cluster of more hosts it is left to a hub, which all callers
/// share. `journal/echo.md` has the arithmetic.
const CALL_HOSTS_MAX: usize = 20;
/// How many rounds may wait for echoes. The oldest is then given up.
const ROUNDS_MAX: usize = 256;
/// A leader leaves a question to the echo for so many times what a round usually takes, within bounds.
const PATIENCE_ROUNDS: u32 = 3;
const PATIENCE_MIN: Duration = Duration::from_millis(4);
const PATIENCE_MAX: Duration = Duration::from_millis(100);

/// The rounds that one host has begun, and those that it is about to.
pub(crate) struct Rounds {
    last: Serial,
    reads: BTreeMap<Node, (Term, u64)>,
    calls: BTreeMap<Node, PollRequest>,
    next_at: Instant,
    gap: Duration,
    /// Oldest first.
    open: VecDeque<Round>,
    directory: Directory,
    /// When the latest round began that has served all its reads, and the same for calls.
    reads_served: Option<Instant>,
    calls_served: Option<Instant>,
    usual_time: Duration,
}

impl Rounds {
    pub fn new(now: Instant, cluster: &Cluster) -> Self {
        Self {
            last: Serial::default(),
            reads: BTreeMap::new(),
            calls: BTreeMap::new(),
            next_at: now,
            gap: Duration::from_micros(cluster.settings.read_wait_us),
            open: VecDeque::new(),
            directory: Directory::new(cluster),
            reads_served: None,
            calls_served: None,
            usual_time: Duration::ZERO,
        }
    }

    /// Takes this name, unless it has one. Returns the name that it has.
    pub fn name(&mut self, random: HostId) -> HostId {
        if self.last.host == HostId::default() {
            self.last.host = random;
        }
        self.last.host
    }

    /// What leaders may expect of a host among about so many `hosts`.
    pub fn patience(&self, now: Instant, is_alone: bool, hosts: usize) -> Patience {
        // A replica that is alone has nobody to share a ping with, and its appends carry most reads.
        if is_alone {
            return Patience::default();
        }
        let limit = (self.usual_time * PATIENCE_ROUNDS).clamp(PATIENCE_MIN, PATIENCE_MAX);
        let patience = |served: Option<Instant>, waits: fn(&Round) -> bool| {
            let mut later = self.open.iter().rev().take_while(|it| Some(it.began) > served);
            let is_failing =
                served.is_none() || later.any(|it| waits(it) && it.began + limit <= now);
            if is_failing { Duration::ZERO } else { self.gap + limit }
        };
        let are_few = hosts.max(self.directory.len()) <= CALL_HOSTS_MAX;
        Patience {
            reads: Some(patience(self.reads_served, Round::has_reads)),
            calls: are_few.then(|| patience(self.calls_served, Round::has_calls)),
        }
    }

    /// A leader's later question covers its earlier one.
    pub fn ask(&mut self, leader: Node, Ask { term, read_index, call }: Ask) {
        self.reads.extend(read_index.map(|number| (leader, (term, number))));
        self.calls.extend(call.map(|call| (leader, call)));
    }

    /// A replica has stopped. Its next start may lead in the same term, and number its questions afresh.
    pub fn forget(&mut self, node: Node) {
        self.reads.remove(&node);
        self.calls.remove(&node);
        self.open.iter_mut().for_each(|round| round.forget(node));
    }

    /// Seats may have moved, so every host must say again which it has.
    pub fn reconfigure(&mut self, cluster: &Cluster) {
        self.directory = Directory::new(cluster);
        self.reads_served = None;
        self.calls_served = None;
    }

    pub fn next_wake(&self) -> Option<Instant> {
        (!self.reads.is_empty() || !self.calls.is_empty()).then_some(self.next_at)
    }

    /// Begins a round if one is due. Its ping must first be [answered](Self::take_own) by this host.
    pub fn begin(&mut self, now: Instant) -> Option<Ping> {
        self.next_wake().filter(|due| *due <= now)?;
        self.next_at = now + self.gap;
        self.last.number += 1;
        let requests = mem::take(&mut self.calls);
        let by_shard = requests.iter().map(|(node, request)| (node.shard, request));
        let poll = (!requests.is_empty()).then(|| Arc::new(Poll::of(self.last.number, by_shard)));
        let calls = requests.iter().map(|(&node, request)| (node, request.call)).collect();
        let reads = mem::take(&mut self.reads).into_iter().collect();
        if self.open.len() == ROUNDS_MAX {
            self.open.pop_front();
        }
        self.open.push_back(Round::new(now, self.last, reads, calls));
        Some(Ping { round: self.last, known: None, poll })
    }

    /// Takes this host's own echo for the round just begun. Returns a replica of each host that is
    /// to be pinged, with the version of that host's views that we have.
    pub fn take_own(
        &mut self,
        now: Instant,
        cluster: &Cluster,
        echo: Echo,
        deliver: impl FnMut(Node, EchoInput),
    ) -> Vec<(Node, Option<Serial>)> {
        let (round, views) = self.open.back().zip(echo.views.as_ref()).expect("it has just begun");
        self.directory.learn(echo.version, views);
        let seats = cluster.nodes().filter(|node| round.needs(node.shard));
        let targets = self.directory.targets(cluster, self.last, seats);
        self.count(now, cluster, echo, deliver);
        targets
    }

    /// Takes an echo from the host of the replica `from`.
    pub fn take(
        &mut self,
        now: Instant,
        cluster: &Cluster,
        (from, mut echo): (Node, Echo),
        deliver: impl FnMut(Node, EchoInput),
    ) {
        if let Some(views) = &echo.views {
            // The network has only shown that the sender is on the machine of `from`.
            let Some(sender) = cluster.placement(from) else { return };
            if !views.iter().all(|(node, _)| cluster.is_on(*node, &sender.machine)) {
                return;
            }
            self.directory.learn(echo.version, views);
        } else {
            echo.views = self.directory.views(echo.version, from);
        }
        self.count(now, cluster, echo, deliver);
    }

    fn count(
        &mut self,
        now: Instant,
        cluster: &Cluster,
        echo: Echo,
        mut deliver: impl FnMut(Node, EchoInput),
    ) {
        let is_named = |it: &Round| it.serial == echo.round || planted::bug("echo-of-any-round");
        let Some((at, views)) = self.open.iter().rposition(is_named).zip(echo.views) else {
            return;
        };
        let round = &mut self.open[at];
        round.add(echo.version.host, views, echo.paying);
        if round.serve_reads(cluster, &mut deliver) {
            self.reads_served = self.reads_served.max(Some(round.began));
        }
        if round.serve_calls(cluster, &mut deliver) {
            self.calls_served = self.calls_served.max(Some(round.began));
        }
        if !round.has_reads() && !round.has_calls() {
            self.usual_time = (self.usual_time * 7 + (now - round.began).min(PATIENCE_MAX)) / 8;
            self.open.remove(at);
        }
    }
}
