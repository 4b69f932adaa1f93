//! The event loops of one server: a [`Host`] for each, and the notes between them.
//!
//! Only one loop has a turn at a time, and they go round. So the others fall behind with their input
//! and their notes, and a crash or a pause can come between any two.

use std::{sync::Arc, time::Instant};

use tollgate_consensus::Write;
use tollgate_host::{Host, Note, Shared};
use tollgate_replica::Replica;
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
    /// The loop that is making the present sync by itself, and has no turn until that ends.
    pub syncing_loop: Option<LoopId>,
}

struct Loop {
    id: LoopId,
    host: Host<FallibleArchive>,
    notes: Vec<Note>,
    has_input: bool,
    /// The cluster file that its network goes by.
    followed: Arc<Cluster>,
}

impl Loops {
    pub fn new(count: u8, shape: &super::Shape, cluster: Arc<Cluster>, now: Instant) -> Self {
        let shared = Shared::new(shape.pools());
        let new_loop = |id| {
            let host = Host::of_loop(id, shared.clone(), cluster.clone(), now);
            let host = if shape.shares_hub { host.with_shared_hub() } else { host };
            Loop { id, host, notes: Vec::new(), has_input: false, followed: cluster.clone() }
        };
        let loops = LoopId::all(count).map(new_loop).collect();
        Self { shared, loops, last: 0, cluster, started_at: now, syncing_loop: None }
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

    /// Gives the batch that the log's thread goes straight on to. A loop that has synced by itself
    /// goes back to its work instead.
    pub fn handle_synced(&mut self, now: Instant) -> Option<Vec<(Node, Write)>> {
        for id in self.shared.end_sync(now) {
            self.loops[id.index()].take_input().handle_log_progress();
        }
        match self.syncing_loop.take() {
            Some(id) => {
                self.loops[id.index()].has_input = true;
                None
            }
            None => self.shared.begin_sync(now),
        }
    }

    pub fn handle_cluster_saved(&mut self, id: LoopId) {
        self.loops[id.index()].take_input().handle_cluster_saved();
    }

    pub fn note_read(&mut self, now: Instant) {
        self.loops.iter_mut().for_each(|it| it.host.note_read(now));
    }

    /// Chooses the loop whose turn it is, unless all that could have one are syncing, and gives it its notes.
    pub fn next_turn(&mut self, now: Instant) -> Option<LoopId> {
        let in_turn = (1..=self.loops.len()).map(|step| (self.last + step) % self.loops.len());
        let is_due = |it: &Loop| it.has_input || it.host.next_wake().is_some_and(|at| at <= now);
        let due = in_turn.filter(|&index| is_due(&self.loops[index]));
        self.last = due.chain([self.last]).find(|&index| self.is_free(&self.loops[index]))?;
        let Loop { id, host, notes, has_input, .. } = &mut self.loops[self.last];
        *has_input = false;
        notes.drain(..).for_each(|note| host.handle_note(note));
        Some(*id)
    }

    fn is_free(&self, it: &Loop) -> bool {
        self.syncing_loop != Some(it.id)
    }

    /// Leaves the sync to the log's thread after all, if the loop that makes it has calls waiting.
    pub fn free_for_calls(&mut self) {
        self.syncing_loop.take_if(|id| self.loops[id.index()].host.waiting_calls() > 0);
    }

    pub fn host(&mut self, id: LoopId) -> &mut Host<FallibleArchive> {
        &mut self.loops[id.index()].host
    }

    pub fn followed(&self, id: LoopId) -> Arc<Cluster> {
        self.loops[id.index()].followed.clone()
    }

    pub fn send_notes(&mut self, to: LoopId, notes: Vec<Note>) {
        self.loops[to.index()].has_input = true;
        self.loops[to.index()].notes.extend(notes);
    }

    pub fn next_wake(&self) -> Option<Instant> {
        let wake =
            |it: &Loop| if it.has_input { Some(self.started_at) } else { it.host.next_wake() };
        self.loops.iter().filter(|it| self.is_free(it)).filter_map(wake).min()
    }

    /// Adds what one loop has made known of the cluster file, and gives what they all have.
    pub fn follow_cluster(&mut self, id: LoopId, file: &Arc<Cluster>) -> &Arc<Cluster> {
        self.loops[id.index()].followed = file.clone();
        self.cluster = file.merged(&self.cluster).into();
        &self.cluster
    }

    pub fn cluster(&self) -> &Arc<Cluster> {
        &self.cluster
    }

    pub fn doubled_cluster(&self) -> Option<&Arc<Cluster>> {
        self.loops.iter().find_map(|it| it.host.doubled_cluster())
    }

    pub fn replica(&self, node: Node) -> Option<&Replica<FallibleArchive>> {
        self.of(node).replica(node)
    }

    pub fn replica_mut(&mut self, node: Node) -> Option<&mut Replica<FallibleArchive>> {
        let index = self.index_of(node);
        self.loops[index].host.replica_mut(node)
    }

    pub fn is_drained(&self) -> bool {
        self.syncing_loop.is_none() && self.loops.iter().all(|it| it.host.is_drained())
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
