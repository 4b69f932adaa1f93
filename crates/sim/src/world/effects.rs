//! A host's effects on the simulated world. The host's driver decides their order, as in a server.
//!
//! A process that is doomed can die before any of them, and each is checked against its [debts].

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use tollgate_consensus::{Read, Write};
use tollgate_host::{self as host, Effects, Envelope, Host, Note, Responses, SnapshotOrder};
use tollgate_ledger::{Unsummed, Version};
use tollgate_replica::{SavedTail, Session, TokenId};
use tollgate_wire::{Cluster, LoopId, Node};

use super::{
    ServerIndex, World,
    archive::FallibleArchive,
    debts::{self, Debts},
    process::{Process, ProcessEvent, TURN_TIME},
};
use crate::{agenda::Micros, paths::Path};

/// The longest that another thread takes to add up a cut.
const SUM_TIME_MAX: Micros = 100_000;
/// How likely a doomed process is to die before each effect but the first of a turn.
const DEATH_CHANCE: f64 = 0.3;

/// One turn of one of a server's loops.
pub(super) struct Turn<'a> {
    world: &'a mut World,
    index: ServerIndex,
    id: LoopId,
    has_had_effect: bool,
    /// Once it is set, no effect reaches the world.
    pub has_died: bool,
}

/// Why a turn has ended early.
pub(super) enum Halt {
    DiskFailed,
    /// The server has stopped with its only replica.
    Stopped,
}

impl<'a> Turn<'a> {
    pub fn new(world: &'a mut World, index: ServerIndex, id: LoopId) -> Self {
        Self { world, index, id, has_had_effect: false, has_died: false }
    }

    fn process(&mut self) -> &mut Process {
        self.world.process(self.index)
    }

    /// Whether the process lives to have one more effect.
    fn goes_on(&mut self) -> bool {
        let may_die = self.has_had_effect && self.process().doom.is_some();
        self.has_died |= may_die && self.world.dice.chance(DEATH_CHANCE);
        self.has_had_effect = true;
        !self.has_died
    }

    /// The same for an effect that leaves the loop, which it `does`.
    fn lets_out(&mut self, does: &str) -> bool {
        let goes_on = self.goes_on();
        if goes_on {
            self.check(does, |debts, _| debts.before_leaving());
        }
        goes_on
    }

    /// Shows `rule` the process's debts and the cluster file on its disk.
    fn check(
        &mut self,
        does: &str,
        rule: impl FnOnce(&mut Debts, &Cluster) -> Result<(), &'static str>,
    ) {
        let server = &mut self.world.servers[self.index];
        let debts = &mut server.process.as_mut().expect("it is running").debts;
        if let Err(owed) = rule(debts, &server.saved_cluster) {
            self.world.oracle.fail(debts::RULE, format!("{server} {does} before {owed}"));
        }
    }

    /// A server has closed the folder and the port of a replica that has stopped.
    fn check_open(&mut self, does: &str, node: Node) {
        let id = self.process().runs[&node].holder;
        let holder = &self.world.holders[id];
        if !holder.is_running {
            self.world.oracle.fail(debts::RULE, format!("{holder} {does} after it was closed"));
        }
    }

    /// Gives the cluster file that a save would write now.
    fn staged(&mut self, does: &str) -> Arc<Cluster> {
        let staged = self.process().staged.clone();
        self.check(does, |debts, _| debts.before_saving_cluster(&staged));
        staged
    }

    fn add_event(&mut self, after: Micros, event: ProcessEvent) {
        self.world.add_process_event(self.index, self.world.now + after, event);
    }
}

impl Effects for Turn<'_> {
    type Archive = FallibleArchive;
    type Error = Halt;

    fn host(&mut self) -> &mut Host<FallibleArchive> {
        self.world.process(self.index).host.host(self.id)
    }

    fn now(&self) -> Instant {
        self.world.servers[self.index].clock.read(self.world.now)
    }

    fn stage_cluster(&mut self, file: &Arc<Cluster>) {
        if self.goes_on() {
            let process = self.process();
            process.staged = file.merged(&process.staged).into();
        }
    }

    fn save_cluster(&mut self) {
        if self.goes_on() {
            let file = self.staged("saves its cluster file");
            let time = self.world.disk_time(self.index) + self.world.disk_time(self.index);
            self.add_event(time, ProcessEvent::ClusterSaved(self.id, file));
        }
    }

    fn follow_cluster(&mut self, file: &Arc<Cluster>) {
        if self.goes_on() {
            let (index, process) = (self.index, self.world.process(self.index));
            process.debts.file = None;
            let file = Cluster::clone(process.host.follow_cluster(self.id, file));
            let server = &self.world.servers[index];
            self.world.oracle.revised(&server.to_string(), &server.cluster, &file);
            self.world.revise_cluster_file(index, file);
        }
    }

    fn accept(&mut self, version: Version) -> Result<(), Halt> {
        if self.goes_on() {
            self.process().store.accept(version).map_err(|_| Halt::DiskFailed)?;
            self.process().debts.format.take_if(|owed| *owed <= version);
            let accepted = &mut self.world.servers[self.index].accepted;
            *accepted = version.max(*accepted);
        }
        Ok(())
    }

    fn vouch_for(&mut self, nodes: &[Node]) -> Result<(), Halt> {
        if self.goes_on() {
            self.process().store.vouch_for(nodes).expect("memory does not fail");
            for node in nodes {
                self.process().debts.marks.remove(node);
                let id = self.process().runs[node].holder;
                self.world.holders[id].is_marked = true;
            }
        }
        Ok(())
    }

    fn send_notes(&mut self, to: LoopId, notes: Vec<Note>) {
        if self.lets_out("tells another loop") {
            self.process().host.send_notes(to, notes);
        }
    }

    fn send_to_peers(&mut self, _: Instant, envelopes: impl Iterator<Item = Envelope>) {
        for envelope in envelopes {
            if self.lets_out("sends a frame") {
                self.check_open("sends a frame", envelope.from);
                self.world.send_frame(self.index, &envelope);
            }
        }
    }

    // Its clients show no tokens, and its disks are slowed from outside.
    fn note_token(&mut self, _: Session, _: TokenId) {}

    fn note_revoked(&mut self, _: Instant, _: Vec<TokenId>) {}

    fn slow_disk(&mut self, _: Duration) {}

    fn respond(&mut self, _: Instant, responses: &mut Responses, _: bool) {
        for (session, response, _) in responses.drain(..) {
            if self.lets_out("answers") {
                self.check("answers", |debts, saved| {
                    debts.before_answer(session, &response, saved)
                });
                self.world.operator.note_response(session, &response);
                self.world.respond(session, &response);
            }
        }
    }

    fn sum(&mut self, node: Node, books: Unsummed) {
        if self.goes_on() {
            let time = self.world.dice.scale(TURN_TIME..SUM_TIME_MAX);
            // Books this small would otherwise be read whole.
            self.add_event(time, ProcessEvent::Summed(node, Box::new(books.cut_reading(0))));
        }
    }

    fn save_tail(&mut self, node: Node, tail: &SavedTail) -> Result<(), Halt> {
        if self.goes_on() {
            let process = self.process();
            let run = &process.runs[&node];
            run.folder.save_tail(tail.end, &tail.text).map_err(|_| Halt::DiskFailed)?;
            process.debts.tails.remove(&node);
            let id = run.holder;
            self.world.holders[id].saved_transfers = tail.text.lines().count();
            self.world.oracle.paths.hit(Path::SavedTail);
        }
        Ok(())
    }

    fn read(&mut self, node: Node, read: Read) {
        if self.goes_on() {
            self.add_event(self.world.read_time(self.index), ProcessEvent::LogRead(node, read));
        }
    }

    fn save_snapshot(&mut self, SnapshotOrder { node, snapshot, .. }: SnapshotOrder) {
        if self.lets_out("begins a snapshot") {
            self.check_open("begins a snapshot", node);
            let file = self.staged("begins a snapshot");
            self.world.note_cluster_saved(self.index, &file);
            let run = self.process().runs.get_mut(&node).expect("it was started");
            run.saving = Some(snapshot);
            let (holder, world) = (run.holder, &mut *self.world);
            let time = world.disk_time(self.index)
                + world.shape.sync_time * world.dice.scale(1..100)
                + world.holders[holder].snapshot_delay;
            self.add_event(time, ProcessEvent::SnapshotSaved(node));
        }
    }

    /// A loop that syncs by itself is left out of turns until the sync ends.
    fn append(&mut self, batch: Vec<(Node, Write)>, can_wait: bool) -> Result<bool, Halt> {
        if self.lets_out("writes") {
            self.check("writes", |debts, _| debts.before_writes(batch.iter().map(|it| it.0)));
            // A server does not wait for a disk that has been slow.
            if can_wait && self.world.servers[self.index].slow.0 <= self.world.now {
                self.process().host.syncing_loop = Some(self.id);
                self.world.oracle.paths.hit(Path::LoopSyncedByItself);
            }
            self.world.begin_sync(self.index, batch);
        }
        Ok(false)
    }

    fn close(&mut self, node: Node, stop: host::Stop) -> Result<(), Halt> {
        if self.goes_on() {
            let id = self.process().runs[&node].holder;
            self.world.handle_stopped(id, &stop);
        }
        self.world.servers[self.index].process.as_ref().map(drop).ok_or(Halt::Stopped)
    }
}
