//! The event loops of one server: a [`Host`] for each, and the notes between them.
//!
//! A poll gives only one loop its turn, and they go round. So the others fall behind with their input
//! and their notes, and a crash or a pause can come between any two.

use std::{sync::Arc, time::Instant};

use tollgate_consensus::Write;
use tollgate_host::{Clock, Host, Note, Output, Shared};
use tollgate_replica::{self as replica, Replica};
use tollgate_wire::{Cluster, LoopId, Node};

use super::archive::FallibleArchive;

pub(super) struct Loops {
    shared: Arc<Shared>,
    loops: Vec<Loop>,
    /// The loop that had the last turn.
    last: usize,
    /// What any of them has made known of the cluster file.
    cluster: Arc<Cluster>,
    started_at: Instant,
    /// What the log has gone straight on to after a sync, until the next poll hands it out.
    next_batch: Vec<(Node, Write)>,
}

struct Loop {
    id: LoopId,
    host: Host<FallibleArchive>,
    notes: Vec<Note>,
    has_input: bool,
}

impl Loops {
    pub fn new(count: u8, shape: &super::Shape, cluster: Arc<Cluster>, now: Instant) -> Self {
        let shared = Shared::new(shape.pools());
        let new_loop = |id| {
            let host = Host::of_loop(id, shared.clone(), cluster.clone(), now);
            let host = if shape.shares_hub { host.with_shared_hub() } else { host };
            Loop { id, host, notes: Vec::new(), has_input: false }
        };
        let loops = LoopId::all(count).map(new_loop).collect();
        Self { shared, loops, last: 0, cluster, started_at: now, next_batch: Vec::new() }
    }

    fn index_of(&self, node: Node) -> usize {
        self.loops[0].id.for_shard(node.shard, self.cluster.shard_count()).index()
    }

    /// The host that has `node`, or would have it.
    pub fn of(&self, node: Node) -> &Host<FallibleArchive> {
        &self.loops[self.index_of(node)].host
    }

    /// The same, to give it input.
    pub fn to(&mut self, node: Node) -> &mut Host<FallibleArchive> {
        let index = self.index_of(node);
        self.loops[index].take_input()
    }

    /// Gives the same input to every host.
    pub fn tell_all(&mut self, tell: impl Fn(&mut Host<FallibleArchive>)) {
        self.loops.iter_mut().map(Loop::take_input).for_each(tell);
    }

    pub fn handle_synced(&mut self, now: Instant) {
        for id in self.shared.end_sync(now) {
            self.loops[id.index()].take_input().handle_log_progress();
        }
        self.next_batch = self.shared.begin_sync(now).unwrap_or_default();
    }

    pub fn note_read(&mut self, now: Instant) {
        self.loops.iter_mut().for_each(|it| it.host.note_read(now));
    }

    /// Polls the next loop that has something to do.
    pub fn poll(
        &mut self,
        now: Instant,
        clock: &impl Clock,
        out: &mut Output,
        observe: impl FnMut(&Replica<FallibleArchive>, &replica::Output),
    ) {
        let mut in_turn = (1..=self.loops.len()).map(|step| (self.last + step) % self.loops.len());
        let is_due = |it: &Loop| it.has_input || it.host.next_wake().is_some_and(|at| at <= now);
        self.last = in_turn.find(|&index| is_due(&self.loops[index])).unwrap_or(self.last);
        let Loop { host, notes, has_input, .. } = &mut self.loops[self.last];
        *has_input = false;
        notes.drain(..).for_each(|note| host.handle_note(note));
        out.batch.append(&mut self.next_batch);
        host.poll(clock, out, observe);
        if out.cluster_changed {
            self.cluster = host.cluster().merged(&self.cluster).into();
        }
        for (to, note) in out.notes.drain(..) {
            self.loops[to.index()].has_input = true;
            self.loops[to.index()].notes.push(note);
        }
    }

    pub fn next_wake(&self) -> Option<Instant> {
        let wake =
            |it: &Loop| if it.has_input { Some(self.started_at) } else { it.host.next_wake() };
        self.loops.iter().filter_map(wake).min()
    }

    pub fn cluster(&self) -> &Arc<Cluster> {
        &self.cluster
    }

    pub fn replica(&self, node: Node) -> Option<&Replica<FallibleArchive>> {
        self.of(node).replica(node)
    }

    pub fn replica_mut(&mut self, node: Node) -> Option<&mut Replica<FallibleArchive>> {
        let index = self.index_of(node);
        self.loops[index].host.replica_mut(node)
    }

    pub fn is_drained(&self) -> bool {
        self.loops.iter().all(|it| it.host.is_drained())
    }

    pub fn waiting_calls(&self) -> usize {
        self.loops.iter().map(|it| it.host.waiting_calls()).sum()
    }
}

impl Loop {
    fn take_input(&mut self) -> &mut Host<FallibleArchive> {
        self.has_input = true;
        &mut self.host
    }
}
