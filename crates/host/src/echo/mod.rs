//! The echo: one round trip between hosts, for the read indexes and roll calls of all their leaders.
//!
//! A host gathers what its leaders ask for, and begins a [`Round`] by pinging other hosts. Each answers
//! between two turns, with the [views](tollgate_consensus::View) of its replicas, and with those of its
//! leaders that may be paying a wallet which the ping names. No replica has a turn for that.
//!
//! A round serves only what was asked before it began, and counts only the echoes that name it. So
//! every view in it was taken after the question, in whatever order messages arrive. Clocks decide
//! only when a round begins, whom it pings, and when it is given up.

mod directory;
mod pace;
mod round;

use std::{
    collections::{BTreeMap, VecDeque},
    mem,
    sync::Arc,
    time::{Duration, Instant},
};

use tollgate_consensus::UnconfirmedRead;
use tollgate_ledger::ShardId;
use tollgate_replica::echo::{Echo, EchoInput, HostId, Ping, Poll, PollRequest, Polling, Serial};
use tollgate_wire::{Cluster, LoopId, Node};

use self::{
    directory::{Directory, Target},
    pace::Pace,
    round::Round,
};

/// A roll call pings every host. Among more than this many, all leaders share the rounds of one hub.
const OWN_POLL_HOSTS_MAX: usize = 20;
/// An append confirms a read only after a sync. A host with this many leaders spares its reads that
/// wait, since they share the price of a round.
const SHARING_LEADERS_MIN: usize = 3;
/// One round in so many pings every follower, to find out which have become the quickest.
const SURVEY_ROUNDS: u64 = 61;
/// How many rounds are remembered. An older one is given up.
const ROUNDS_MAX: usize = 256;
/// A round is overdue after so many times what one usually takes, within bounds. A read then causes a
/// heartbeat, which costs little. A call goes directly to each shard that has not been heard.
const PATIENCE_ROUNDS: u32 = 2;
const READ_PATIENCE_MIN: Duration = Duration::from_millis(4);
const CALL_PATIENCE_MIN: Duration = Duration::from_millis(50);
const PATIENCE_MAX: Duration = Duration::from_millis(100);

/// The rounds that one host has begun, and those that it is about to.
pub(crate) struct Rounds {
    last: Serial,
    /// Its loop, unless it is a process with one replica.
    own_loop: Option<LoopId>,
    /// About how many hosts the cluster has, and how many leaders this one.
    hosts: usize,
    leaders: usize,
    pub own_poll_hosts_max: usize,
    reads: BTreeMap<Node, UnconfirmedRead>,
    /// By the hub, and the shard that has called it.
    calls: BTreeMap<(Node, ShardId), PollRequest>,
    pace: Pace,
    /// Oldest first.
    open: VecDeque<Round>,
    /// When the latest rounds began, newest first.
    beginnings: VecDeque<Instant>,
    directory: Directory,
    usual_time: Duration,
}

impl Rounds {
    pub fn new(now: Instant, cluster: &Cluster) -> Self {
        Self {
            last: Serial::default(),
            own_loop: None,
            hosts: 0,
            leaders: 0,
            own_poll_hosts_max: OWN_POLL_HOSTS_MAX,
            reads: BTreeMap::new(),
            calls: BTreeMap::new(),
            pace: Pace::new(now, Duration::from_micros(cluster.settings.read_wait_us)),
            open: VecDeque::new(),
            beginnings: VecDeque::new(),
            directory: Directory::new(cluster.shard_count()),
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

    pub fn set_layout(&mut self, cluster: &Cluster, own_loop: Option<LoopId>, leaders: usize) {
        let loops = own_loop.map_or(1, |it| 1 + it.siblings().count());
        self.own_loop = own_loop;
        self.hosts = self.directory.len().max(cluster.machines.len() * loops);
        self.leaders = leaders;
    }

    /// How its leaders are to make their roll calls.
    pub fn polling(&self) -> Polling {
        match self.own_loop {
            None => Polling::Links,
            Some(_) if self.hosts > self.own_poll_hosts_max => Polling::SharedEcho,
            Some(_) => Polling::OwnEcho,
        }
    }

    /// For how long a leader should leave a read to the echo.
    pub fn read_patience(&self) -> Duration {
        self.pace.read_gap + self.patience(READ_PATIENCE_MIN)
    }

    fn patience(&self, least: Duration) -> Duration {
        (self.usual_time * PATIENCE_ROUNDS).clamp(least, PATIENCE_MAX)
    }

    /// A leader's latest unconfirmed read index has changed. It covers the earlier ones.
    pub fn set_read(
        &mut self,
        now: Instant,
        leader: Node,
        read: Option<UnconfirmedRead>,
        is_new: bool,
    ) {
        let Some(read) = read else {
            self.reads.remove(&leader);
            return;
        };
        if is_new && (!self.reads.is_empty() || self.open.back().is_some_and(Round::has_reads)) {
            self.pace.note_overlap(now);
        }
        if is_new || self.reads.contains_key(&leader) {
            self.reads.insert(leader, read);
        }
    }

    /// A caller's later call covers its earlier one.
    pub fn add_call(&mut self, hub: Node, caller: ShardId, request: PollRequest) {
        self.calls.insert((hub, caller), request);
    }

    /// A replica has stopped. Its next start may lead in the same term, and number its questions afresh.
    pub fn forget(&mut self, node: Node) {
        self.reads.remove(&node);
        self.calls.retain(|(hub, _), _| *hub != node);
        self.open.iter_mut().for_each(|round| round.forget(node));
    }

    /// Seats may have moved, so every host must say again which it has.
    pub fn reconfigure(&mut self, cluster: &Cluster) {
        self.directory = Directory::new(cluster.shard_count());
    }

    fn reads_due(&self) -> Option<Instant> {
        let is_shared = self.leaders >= SHARING_LEADERS_MIN;
        self.reads.values().any(|it| is_shared || !it.is_carried).then(|| self.pace.reads_due())
    }

    fn calls_due(&self) -> Option<Instant> {
        (!self.calls.is_empty()).then_some(self.pace.calls_due)
    }

    pub fn next_wake(&self) -> Option<Instant> {
        let deadline = self.open.front().map(|it| it.began + self.patience(CALL_PATIENCE_MIN));
        [self.reads_due(), self.calls_due(), deadline].into_iter().flatten().min()
    }

    /// Ends the rounds that are overdue.
    pub fn expire(&mut self, now: Instant, mut deliver: impl FnMut(Node, EchoInput)) {
        while let Some(round) = self.open.front()
            && (self.open.len() > ROUNDS_MAX
                || now >= round.began + self.patience(CALL_PATIENCE_MIN))
        {
            self.open.pop_front().expect("it is the first").end(&mut deliver);
        }
    }

    /// Begins a round if one is due. Its ping must first be [answered](Self::take_own) by this host.
    pub fn begin(&mut self, now: Instant, cluster: &Cluster) -> Option<Ping> {
        let has_calls = self.calls_due().is_some_and(|due| due <= now);
        if !has_calls && self.reads_due().is_none_or(|due| now < due) {
            return None;
        }
        self.last.number += 1;
        self.pace.note_round(now);
        self.beginnings.push_front(now);
        self.beginnings.truncate(ROUNDS_MAX);
        let mut round =
            Round::new(now, self.last, mem::take(&mut self.reads).into_iter().collect());
        let poll = has_calls.then(|| {
            self.pace.note_calls(self.hosts);
            let requests = mem::take(&mut self.calls);
            let calls = requests.iter().map(|(&(hub, caller), it)| (hub, caller, it.call));
            round.set_calls(calls.collect(), cluster.shard_count());
            Poll::of(self.last.number, requests.iter().map(|(&(_, caller), it)| (caller, it)))
        });
        self.open.push_back(round);
        Some(Ping { round: self.last, known: None, poll: poll.map(Arc::new) })
    }

    /// Takes this host's own echo for the round just begun. Returns whom to ping.
    pub fn take_own(
        &mut self,
        now: Instant,
        cluster: &Cluster,
        echo: Echo,
        deliver: impl FnMut(Node, EchoInput),
    ) -> Vec<Target> {
        let (layout, patience) = ((cluster, self.own_loop), self.patience(CALL_PATIENCE_MIN));
        let mut round = self.open.pop_back().expect("it has just begun");
        self.directory.learn(echo.version, echo.views.as_ref().expect("its ping knew none"));
        let targets = if round.has_calls() {
            self.directory.ping(now, layout, self.last, cluster.nodes())
        } else {
            let seats = round.readers().flat_map(|it| self.quickest_followers(now, cluster, it));
            let seats = Vec::from_iter(seats);
            self.directory.ping(now, layout, self.last, seats)
        };
        // A host that has let a round run out is still pinged, but delays no later one.
        let awaited = targets.iter().filter(|it| now < it.owes_since + patience);
        round.awaited = awaited.map(|it| it.to).collect();
        self.open.push_back(round);
        self.count(now, cluster, None, echo, deliver);
        targets
    }

    fn quickest_followers(&self, now: Instant, cluster: &Cluster, leader: Node) -> Vec<Node> {
        let seats = (0..cluster.seat_count()).filter(|&seat| seat != leader.seat);
        let mut followers = Vec::from_iter(seats.map(|seat| Node { seat, ..leader }));
        let wanted = usize::from(cluster.settings.eager_followers.max(cluster.seat_count() / 2));
        let delay = |node: &Node| self.directory.delay(now, *node);
        followers.sort_by_key(delay);
        let are_enough = followers.iter().take(wanted).all(|it| delay(it) < Duration::MAX);
        if are_enough && !self.last.number.is_multiple_of(SURVEY_ROUNDS) {
            followers.truncate(wanted);
        }
        followers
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
        let began = self.beginnings.get(self.last.number.wrapping_sub(echo.round.number) as usize);
        self.directory.note_echo(echo.version.host, began.map_or(PATIENCE_MAX, |at| now - *at));
        self.count(now, cluster, Some(from), echo, deliver);
    }

    fn count(
        &mut self,
        now: Instant,
        cluster: &Cluster,
        from: Option<Node>,
        echo: Echo,
        mut deliver: impl FnMut(Node, EchoInput),
    ) {
        let is_named = |it: &Round| it.serial == echo.round || planted::bug("echo-of-any-round");
        let Some(at) = self.open.iter().rposition(is_named) else { return };
        let round = &mut self.open[at];
        round.awaited.retain(|it| Some(*it) != from);
        round.add(cluster.seat_count(), echo, &mut deliver);
        if round.is_complete() || round.awaited.is_empty() {
            self.usual_time = (self.usual_time * 7 + (now - round.began)) / 8;
            self.open.remove(at).expect("it was found").end(deliver);
        }
    }
}
