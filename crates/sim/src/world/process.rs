//! One run of the server around one replica: its turns, its writes and its frames.

use std::{io, mem, time::Instant};

use tollgate_consensus::{Position, Record, Write};
use tollgate_ledger::{MemoryArchive, Status};
use tollgate_replica::{Output, PeerMessage, Replica, Session, Snapshot};
use tollgate_storage::{Folder, Log, Snapshots};
use tollgate_wire::{Call, Cluster, Introduction, Node, Recognition, Reply, Request, Role, frame};

use super::{
    Event, HostId, Moment, Stop, World,
    guard::guarded,
    host::{Host, HostEvent, RESTART_AFTER, generation},
    operator::OPERATOR,
    trace,
};
use crate::{
    agenda::{Alarm, FOREVER, Micros},
    paths::Path,
};

/// How long a turn takes, so that time moves on even for a replica that always has more to do.
const TURN_TIME: Micros = 20;
/// How many turns in a row a replica may ask for at once, with no input, before it is spinning.
const HASTY_TURNS_MAX: u32 = 1_000;

#[derive(Debug)]
pub(super) enum Input {
    Peer(Node, PeerMessage),
    PeerLost(Node),
    PeerGone(Node, u32),
    Call(Session, Call),
    SessionClosed(Session),
    Synced(u64),
    SnapshotSaved(Position),
    Cluster(Box<Cluster>),
    Newcomer(Box<Introduction>),
    Drain,
}

pub(super) enum ProcessEvent {
    Alarm,
    Synced,
    SnapshotSaved,
}

pub(super) struct Process {
    pub replica: Replica<MemoryArchive>,
    node: Node,
    log: Log,
    snapshots: Snapshots,
    folder: Folder,
    inbox: Vec<Input>,
    alarm: Alarm,
    hasty_turns: u32,
    pub paused_until: Micros,
    /// Set by SIGTERM: when it stops even if it has not drained, and for how long.
    pub terminating: Option<(Micros, Micros)>,
    joined: bool,
    /// The writes that are being synced, and those that wait for the next sync.
    syncing: Vec<Write>,
    waiting: Vec<Write>,
    saving: Option<Snapshot>,
    /// The digest of the cluster file that it last saved.
    cluster_digest: u64,
}

impl Process {
    pub fn new(
        node: Node,
        replica: Replica<MemoryArchive>,
        log: Log,
        snapshots: Snapshots,
        folder: Folder,
    ) -> Self {
        Self {
            cluster_digest: replica.cluster_digest(),
            replica,
            node,
            log,
            snapshots,
            folder,
            inbox: Vec::new(),
            alarm: Alarm::OFF,
            hasty_turns: 0,
            paused_until: 0,
            terminating: None,
            joined: false,
            syncing: Vec::new(),
            waiting: Vec::new(),
            saving: None,
        }
    }

    pub fn is_well(&self, now: Micros) -> bool {
        self.joined && self.paused_until <= now && self.terminating.is_none()
    }

    /// Gets as far with the disk's work under way as the disk allows, and tells nobody.
    pub fn abandon(mut self, snapshot_first: bool) {
        if snapshot_first {
            let _ = self.save_snapshot();
        }
        let writes = mem::take(&mut self.syncing);
        let _ = self.append(&writes);
        let _ = self.save_snapshot();
    }

    fn append(&mut self, writes: &[Write]) -> io::Result<()> {
        self.log.append(&writes.iter().map(|write| (self.node, write.clone())).collect::<Vec<_>>())
    }

    fn save_snapshot(&mut self) -> io::Result<Option<Position>> {
        let Some(Snapshot { position, books }) = self.saving.take() else { return Ok(None) };
        self.folder.save_archive(self.replica.archive())?;
        self.snapshots.save(position, &books)?;
        self.replica.archive_mut().forget(books.horizon());
        Ok(Some(position))
    }

    fn work(&mut self, now: Instant, wall_ms: u64) -> Output {
        let replica = &mut self.replica;
        for input in self.inbox.drain(..) {
            match input {
                Input::Peer(from, message) => replica.handle_peer(now, from, message),
                Input::PeerLost(node) => replica.handle_peer_lost(now, node),
                Input::PeerGone(node, generation) => {
                    replica.handle_peer_gone(now, node, generation)
                }
                Input::Call(session, call) => replica.handle_call(now, session, call),
                Input::SessionClosed(session) => replica.handle_session_closed(session),
                Input::Synced(number) => replica.handle_synced(number),
                Input::SnapshotSaved(position) => replica.handle_snapshot_saved(now, position),
                Input::Cluster(cluster) => _ = replica.handle_cluster(now, &cluster),
                Input::Newcomer(newcomer) => replica.handle_newcomer(now, &newcomer),
                Input::Drain => replica.drain(now),
            }
        }
        let mut out = Output::default();
        replica.poll(now, wall_ms, &mut out);
        out
    }
}

impl World {
    pub(super) fn handle_process_event(&mut self, id: HostId, event: ProcessEvent) {
        let host = &mut self.hosts[id];
        let process = host.process.as_mut().expect("it is running");
        if !matches!(event, ProcessEvent::Alarm) {
            host.disk.set_full(self.now < host.full_until);
        }
        match event {
            ProcessEvent::Alarm => match process.alarm.ring(self.now) {
                due if due <= self.now => self.take_turn(id),
                due => self.set_alarm(id, due),
            },
            ProcessEvent::Synced => {
                let writes = mem::take(&mut process.syncing);
                if process.append(&writes).is_err() {
                    return self.disk_failed(id);
                }
                self.oracle.synced(host.node, &writes);
                self.begin_sync(id);
                self.deliver(id, Input::Synced(writes.last().expect("no sync is empty").number));
            }
            ProcessEvent::SnapshotSaved => match process.save_snapshot() {
                Ok(saved) => self.deliver(id, Input::SnapshotSaved(saved.expect("one was begun"))),
                Err(_) => self.disk_failed(id),
            },
        }
    }

    pub(super) fn receive_frame(&mut self, id: HostId, from: HostId, frame: &[u8]) {
        if self.hosts[id].process.is_none() {
            return self.receive_dial(id, from);
        }
        let sender = self.hosts[from].node;
        if self.hosts[id].routes.get(&sender) != Some(&from) && !self.admit(id, from) {
            return;
        }
        let host = &self.hosts[id];
        match frame::decode(&mut &*frame, frame::FRAME_BYTES_MAX) {
            Ok(Some(message)) => self.deliver(id, Input::Peer(sender, message)),
            _ => self.oracle.fail("encoding", format!("{host} cannot read a frame from {sender}")),
        }
    }

    /// Does what the server does with a caller that is not the one whom it would dial for that seat.
    /// Says whether the replica gets the caller's frame.
    fn admit(&mut self, id: HostId, from: HostId) -> bool {
        let (host, caller) = (&self.hosts[id], &self.hosts[from]);
        let (node, is_own_shard) = (caller.node, caller.node.shard == host.node.shard);
        match host.cluster.recognise(&caller.introduction) {
            Recognition::Refused(_) => {
                let is_behind = caller.cluster.epoch() < host.cluster.epoch();
                if is_behind && let Some(at) = self.network.arrival(self.now, id, from) {
                    let refusal = HostEvent::TurnedAway(Box::new(host.cluster.clone()));
                    self.agenda.add(at, Event::Host(from, refusal));
                }
                // The server would not let this in either. Here the replica has to cope with it.
                caller.generation < generation(&host.cluster, node)
            }
            Recognition::Newcomer => {
                let introduction = Box::new(caller.introduction.clone());
                self.deliver(id, Input::Newcomer(introduction));
                if self.hosts[id].routes.get(&node) == Some(&from) {
                    self.oracle.paths.hit(Path::NewcomerBelieved);
                }
                false
            }
            // It is dialled back, and does not answer.
            Recognition::Holder if is_own_shard => false,
            Recognition::Holder | Recognition::Readdressed => {
                self.hosts[id].routes.insert(node, from);
                true
            }
        }
    }

    /// Lets `peer` find that its connection with host `id` is gone.
    pub(super) fn reset_connection(&mut self, id: HostId, peer: HostId) {
        if let Some(at) = self.network.arrival(self.now, id, peer) {
            self.agenda.add(at, Event::Host(peer, HostEvent::Reset(id)));
        }
    }

    /// A host finds its connection with `peer` reset, and dials again.
    pub(super) fn receive_reset(&mut self, id: HostId, peer: HostId) {
        let node = self.hosts[peer].node;
        self.deliver(id, Input::PeerLost(node));
        if node.shard == self.hosts[id].node.shard
            && let Some(at) = self.network.arrival(self.now, id, peer)
        {
            self.agenda.add(at, Event::Host(peer, HostEvent::Dial(id)));
        }
    }

    /// A host that has power and no process refuses whoever dials it.
    pub(super) fn receive_dial(&mut self, id: HostId, from: HostId) {
        let Host { node, generation, powered, ref process, .. } = self.hosts[id];
        if powered
            && process.is_none()
            && let Some(at) = self.network.arrival(self.now, id, from)
        {
            self.agenda.add(at, Event::Host(from, HostEvent::Refused(node, generation)));
        }
    }

    /// Gives a process some input. It takes its turn at once, or lets more gather.
    pub(super) fn deliver(&mut self, id: HostId, input: Input) {
        let Some(process) = &mut self.hosts[id].process else { return };
        process.inbox.push(input);
        process.hasty_turns = 0;
        if process.inbox.len() > 1 {
            // Its turn is coming.
        } else if self.dice.chance(self.shape.batching) {
            let wait = self.dice.scale(TURN_TIME..50 * TURN_TIME);
            self.set_alarm(id, self.now + wait);
        } else {
            self.take_turn(id);
        }
    }

    pub(super) fn set_alarm(&mut self, id: HostId, due: Micros) {
        let Some(process) = &mut self.hosts[id].process else { return };
        if let Some(at) = process.alarm.set(due) {
            self.add_process_event(id, at, ProcessEvent::Alarm);
        }
    }

    fn add_process_event(&mut self, id: HostId, at: Micros, event: ProcessEvent) {
        self.agenda.add(at, Event::Host(id, HostEvent::Process(self.hosts[id].starts, event)));
    }

    /// Hands the replica its input, polls it, and does all that it asks.
    pub(super) fn take_turn(&mut self, id: HostId) {
        let process = self.hosts[id].process.as_ref().expect("it is running");
        if self.now < process.paused_until {
            return self.set_alarm(id, process.paused_until);
        }
        let before = (process.replica.is_leader(), process.replica.books().checkpoint());
        self.note_input(id);

        let host = &mut self.hosts[id];
        let (now, wall_ms) = (host.clock.read(self.now), host.clock.wall_ms(self.now));
        let process = host.process.as_mut().expect("it is running");
        match guarded(|| process.work(now, wall_ms)) {
            Ok(out) if out.diverged => {
                let _ = process.folder.mark_damaged("it diverged");
                self.give_up(id, "agreement", "found that it had diverged");
            }
            Ok(out) => {
                self.oracle.turned(&self.hosts[id], now, &out);
                self.note_moments(id, before, &out);
                self.carry_out(id, out);
                self.end_turn(id, now);
            }
            Err(panic) => self.give_up(id, "assertion", &panic),
        }
    }

    fn give_up(&mut self, id: HostId, rule: &'static str, why: &str) {
        self.oracle.fail(rule, format!("{} {why}", self.hosts[id]));
        self.stop(id, Stop::Kill, RESTART_AFTER);
    }

    fn note_input(&mut self, id: HostId) {
        let host = &self.hosts[id];
        for input in host.process.iter().flat_map(|process| &process.inbox) {
            trace!(self, "{host} takes {input:?}");
            match input {
                Input::Call(_, Call::Request(_, Request::HandOver(_))) | Input::Drain => {
                    self.moments.push((Moment::Handover, id));
                }
                Input::Call(session, Call::Request(number, request)) => {
                    self.oracle.asked((*session, *number), request);
                }
                _ => {}
            }
        }
    }

    fn note_moments(&mut self, id: HostId, (led, checkpoint): (bool, u64), out: &Output) {
        let replica = self.hosts[id].replica().expect("it is running");
        let tells_of_revert = out.clients.iter().any(|(_, response, _)| {
            matches!(&response.result, Ok(Reply::Answer(it)) if matches!(it.status, Status::Reverted { .. }))
        });
        self.checkpoint = self.checkpoint.max(replica.books().checkpoint());
        let mut records = out.writes.iter().flat_map(|write| &write.records);
        let moments = [
            (Moment::Election, replica.is_leader() && !led),
            (Moment::Checkpoint, replica.is_leader() && replica.books().checkpoint() > checkpoint),
            (Moment::Snapshot, out.snapshot.is_some()),
            (Moment::Skip, records.any(|record| matches!(record, Record::Skip(_)))),
            (Moment::Cascade, tells_of_revert),
        ];
        self.moments.extend(moments.iter().filter(|it| it.1).map(|&(moment, _)| (moment, id)));
    }

    fn carry_out(&mut self, id: HostId, out: Output) {
        for (to, message) in &out.peers {
            self.send_frame(id, *to, message);
        }
        for (session, response, _) in &out.clients {
            trace!(self, "{} tells {session} {response:?}", self.hosts[id]);
            self.operator.was_refused |= *session == OPERATOR && response.result.is_err();
            self.respond(*session, response);
        }
        let process = self.hosts[id].process.as_mut().expect("it is running");
        process.waiting.extend(out.writes);
        if let Some(snapshot) = out.snapshot {
            process.saving = Some(snapshot);
            let at = self.now + self.disk_time(id) + self.shape.sync_time * self.dice.scale(1..100);
            self.add_process_event(id, at, ProcessEvent::SnapshotSaved);
        }
        self.begin_sync(id);
    }

    fn send_frame(&mut self, id: HostId, to: Node, message: &PeerMessage) {
        let Some(&peer) = self.hosts[id].routes.get(&to) else { return };
        if message.is_snapshot_piece() && self.now < self.hosts[peer].copy_stalled_until {
            return;
        }
        let mut frame = self.encode(message);
        self.network.garble(self.now, &mut frame);
        let [first, second] = self.network.carry(self.now, id, peer);
        if let Some(at) = second {
            self.agenda.add(at, Event::Host(peer, HostEvent::Frame(id, frame.clone())));
        }
        if let Some(at) = first {
            self.agenda.add(at, Event::Host(peer, HostEvent::Frame(id, frame)));
        }
    }

    fn begin_sync(&mut self, id: HostId) {
        let process = self.hosts[id].process.as_mut().expect("it is running");
        if process.syncing.is_empty() && !process.waiting.is_empty() {
            process.syncing = mem::take(&mut process.waiting);
            let at = self.now + self.disk_time(id);
            self.add_process_event(id, at, ProcessEvent::Synced);
        }
    }

    fn disk_time(&mut self, id: HostId) -> Micros {
        let (slow_until, slower_by) = self.hosts[id].slow;
        let usual = self.dice.within(self.shape.sync_time..2 * self.shape.sync_time);
        usual + slower_by.min(slow_until.saturating_sub(self.now))
    }

    /// Does what the server does between turns: it may stop, and otherwise sets its alarm.
    fn end_turn(&mut self, id: HostId, now: Instant) {
        self.follow_moves();
        self.note_rejoining(id, now);
        self.save_cluster_file(id);
        let host = &mut self.hosts[id];
        let process = host.process.as_mut().expect("it is running");
        let (deadline, down_for) = process.terminating.unwrap_or((FOREVER, 0));
        let drained = process.terminating.is_some() && process.replica.is_drained();
        let wake = host.clock.when(process.replica.next_wake()).min(deadline);
        process.hasty_turns = if wake <= self.now { process.hasty_turns + 1 } else { 0 };
        if process.hasty_turns > HASTY_TURNS_MAX {
            self.give_up(id, "P11", "spins");
        } else if drained || self.now >= deadline || host.has_left {
            self.stop(id, Stop::Kill, down_for);
        } else {
            let trouble = process.replica.trouble();
            self.set_alarm(id, wake.max(self.now + TURN_TIME));
            self.apply_remedy(id, trouble);
        }
    }

    fn save_cluster_file(&mut self, id: HostId) {
        let process = self.hosts[id].process.as_mut().expect("it is running");
        let digest = process.replica.cluster_digest();
        if mem::replace(&mut process.cluster_digest, digest) != digest {
            let (file, host) = (Cluster::clone(process.replica.cluster()), &self.hosts[id]);
            self.oracle.revised(host, &host.cluster, &file);
            self.set_cluster_file(id, file);
        }
    }

    fn note_rejoining(&mut self, id: HostId, now: Instant) {
        let host = &mut self.hosts[id];
        let process = host.process.as_mut().expect("it is running");
        if !process.joined && process.replica.status(now).role != Role::Rejoining {
            process.joined = true;
            if mem::take(&mut host.is_newcomer) {
                self.oracle.paths.hit(Path::HeirJoined);
            }
            self.oracle.joined(host, now);
            trace!(self, "{host} has rejoined");
        }
        // Only once its log says so would another restart find the disk above suspicion.
        if host.doubtful
            && !self.operator.is_unsettled(host.node)
            && host.process.as_ref().is_some_and(|it| it.joined && it.syncing.is_empty())
        {
            host.doubtful = false;
        }
    }
}
