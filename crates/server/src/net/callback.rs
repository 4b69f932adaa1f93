//! Hearing only the process that listens at a seat's address.
//!
//! A clone of a replica has its certificate, its cluster file and its disk, so nothing that it says
//! gives it away. But clients look for the seat at one address, and only one process answers there.
//! So the first time that a process calls as a replica of our shard, we dial that replica back, and
//! read nothing from the caller until the same process has answered. That costs one dial for each
//! start of a peer. Replicas of other shards are not checked, since only their own can make them lead.

use std::time::Instant;

use serde::{Deserialize, Serialize};
use tollgate_wire::{Introduction, Node, Recognition, frame::ProcessId};

use super::{Hangup, Id, Message, Network, connection::Party, limits::GREETING_TIMEOUT};

/// How many dials may fail before the caller is turned away. The first may have begun before it did.
const DIALS_MAX: u32 = 3;

/// Why a caller is turned away, and what would help.
const ANOTHER_ANSWERS: (&str, &str) =
    ("another process answers", "the caller is a clone or an old copy, and should be stopped");
const NOBODY_ANSWERS: (&str, &str) = (
    "nobody answers",
    "stop the caller if it is an old copy, or else correct its host in the cluster file, or the firewall",
);

/// What follows the welcome to a replica of the same shard: one of each, in this order.
#[derive(Serialize, Deserialize)]
pub enum Step {
    /// It comes at once, because the caller may itself be checking on us.
    Listening(ProcessId),
    Verdict(Result<(), String>),
}

/// Which process holds one seat, as far as our dials have shown.
#[derive(Default)]
pub struct Callback {
    /// The last that answered at its address.
    listening: Option<ProcessId>,
    /// The last caller for which another process answered.
    impostor: Option<ProcessId>,
    caller: Option<Caller>,
}

struct Caller {
    connection: Id,
    process: ProcessId,
    failed_dials: u32,
}

impl Callback {
    /// The connection that waits for a verdict.
    pub fn caller(&self) -> Option<Id> {
        self.caller.as_ref().map(|caller| caller.connection)
    }
}

impl<M: Message> Network<M> {
    /// Accepts a replica that has just been welcomed, turns it away, or begins to dial it back.
    pub(super) fn receive_peer(
        &mut self,
        now: Instant,
        id: Id,
        caller: &Introduction,
        process: ProcessId,
    ) -> Result<(), Hangup> {
        let node = caller.node;
        if node.shard != self.node.shard {
            self.add_peer(now, id, node);
            return Ok(());
        }
        let listening = Step::Listening(self.process);
        self.connection(id).output.push_frame(&listening);
        // We have no address to dial until it has told us its new one, and then we hang up on it.
        let is_readdressed = self.cluster.recognise(caller) == Recognition::Readdressed;
        let route = self.routes.entry(node).or_default();
        if route.callback.listening == Some(process) || is_readdressed {
            self.confirm(now, id, node);
            return Ok(());
        }
        if route.callback.impostor == Some(process) && route.dialled.is_some() {
            return Err(self.refuse(id, node, ANOTHER_ANSWERS));
        }
        let dialled = route.dialled.filter(|id| self.connections[id].party != Party::Dialled(node));
        if let Some(earlier) = route.callback.caller() {
            self.close(now, earlier, Hangup::Superseded);
        }
        // The process at its other end may have lost power since it answered.
        if let Some(dialled) = dialled {
            self.close(now, dialled, Hangup::Superseded);
        }
        self.connection(id).deadline = Some(now + GREETING_TIMEOUT);
        let caller = Caller { connection: id, process, failed_dials: 0 };
        self.routes.entry(node).or_default().callback.caller = Some(caller);
        self.dial_back(now, node);
        Ok(())
    }

    /// Takes the next step from a replica that we have dialled.
    pub(super) fn handle_callback_step(&mut self, now: Instant, id: Id, node: Node, step: Step) {
        match step {
            Step::Listening(process) => self.note_listening(now, node, process),
            Step::Verdict(verdict) => self.finish_dial(now, id, node, verdict),
        }
    }

    /// Our dial to `node` has ended. If a caller waits on it, tries again or gives up.
    pub(super) fn retry_callback(&mut self, now: Instant, node: Node) {
        let Some(caller) = &mut self.routes.entry(node).or_default().callback.caller else {
            return;
        };
        caller.failed_dials += 1;
        if caller.failed_dials < DIALS_MAX {
            return self.dial_back(now, node);
        }
        let id = caller.connection;
        let hangup = self.refuse(id, node, NOBODY_ANSWERS);
        self.close(now, id, hangup);
    }

    /// Forgets an unconfirmed connection that has closed.
    pub(super) fn forget_caller(&mut self, id: Id, node: Node) {
        if let Some(route) = self.routes.get_mut(&node) {
            route.callback.caller.take_if(|caller| caller.connection == id);
        }
    }

    fn dial_back(&mut self, now: Instant, node: Node) {
        let route = self.routes.entry(node).or_default();
        if route.dialled.is_none() {
            route.dial_after = None;
            self.dial(now, node);
        }
    }

    fn note_listening(&mut self, now: Instant, node: Node, process: ProcessId) {
        let route = self.routes.entry(node).or_default();
        let is_another = route.callback.listening.replace(process).is_some_and(|it| it != process);
        let caller = route.callback.caller.take();
        if let Some(former) = route.accepted.filter(|_| is_another) {
            self.close(now, former, Hangup::Superseded);
        }
        match caller {
            Some(caller) if caller.process == process => self.confirm(now, caller.connection, node),
            Some(caller) => {
                self.routes.entry(node).or_default().callback.impostor = Some(caller.process);
                let hangup = self.refuse(caller.connection, node, ANOTHER_ANSWERS);
                self.close(now, caller.connection, hangup);
            }
            None => {}
        }
    }

    fn confirm(&mut self, now: Instant, id: Id, node: Node) {
        self.add_peer(now, id, node);
        let connection = self.connection(id);
        connection.output.push_frame(&Step::Verdict(Ok(())));
        connection.has_frames = true;
        self.plan_write(id);
        self.refile(id);
    }

    /// Tells a caller why it is not heard, as far as the socket takes that at once.
    fn refuse(&mut self, id: Id, node: Node, (finding, remedy): (&str, &str)) -> Hangup {
        let (host, port) = self.cluster.address(node).expect("the cluster has that seat");
        let why = format!("replica {node} belongs at {host}:{port}, where {finding}; {remedy}");
        let connection = self.connection(id);
        connection.output.push_frame(&Step::Verdict(Err(why.clone())));
        connection.write().ok();
        Hangup::TurnedAway(why)
    }
}
