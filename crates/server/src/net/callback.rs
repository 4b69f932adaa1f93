//! Hearing only the process that listens at a seat's address.
//!
//! A clone of a server has its certificate, its cluster file and its disk, so nothing that it says
//! gives it away. But clients look for a seat at one address, and only one process answers there.
//! So the first time that a process calls with a replica of one of our shards, we dial it back, and
//! read nothing from the caller until the same process has answered. That costs one dial for each
//! start of a server, however many replicas it runs. Replicas of other shards are not checked, since
//! only their own can make them lead, until they send a message that speaks for their shard.

use std::time::Instant;

use tollgate_wire::{Node, ProcessId};

use super::{
    Hangup, Id, Message, Network, connection::Party, directory::PeerId, limits::GREETING_TIMEOUT,
    peers::PeerFrame, seats::Remote,
};

/// How many dials may fail before the caller is turned away. The first may have begun before it did.
const DIALS_MAX: u32 = 3;

/// Why a caller is turned away, and what would help.
const ANOTHER_ANSWERS: (&str, &str) =
    ("another process answers", "the caller is a clone or an old copy, and should be stopped");
const NOBODY_ANSWERS: (&str, &str) = (
    "nobody answers",
    "stop the caller if it is an old copy, or else correct its host in the cluster file, or the firewall",
);

/// Which process is one server, as far as our dials have shown.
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
    /// Accepts a server that has just been welcomed, turns it away, or begins to dial it back.
    pub(super) fn receive_peer(
        &mut self,
        now: Instant,
        id: Id,
        peer: PeerId,
    ) -> Result<(), Hangup> {
        // This goes at once, because the caller may itself be checking on us.
        let own = PeerFrame::<M>::Info(Box::new(self.own.clone()));
        self.connection(id).output.push_frame(&own);
        self.connection(id).socket.limit_kernel_queue();
        let (process, is_readdressed) =
            (self.remote(id).info.process, self.remote(id).is_readdressed);
        let shares_shard = self.shares_shard_with(peer);
        let route = self.routes.entry(peer).or_default();
        // We have no address to dial until it has told us its new one, and then we hang up on it.
        let is_confirmed = route.callback.listening == Some(process) || is_readdressed;
        if is_confirmed || !shares_shard {
            self.accept_peer(now, id, peer, is_confirmed);
            return Ok(());
        }
        if route.callback.impostor == Some(process) && route.dialled.is_some() {
            return Err(self.refuse(id, ANOTHER_ANSWERS));
        }
        let dialled = route.dialled.filter(|id| self.connections[id].remote.is_some());
        if let Some(earlier) = route.callback.caller() {
            self.close(now, earlier, Hangup::Superseded);
        }
        // The process at its other end may have lost power since it answered.
        if let Some(dialled) = dialled {
            self.close(now, dialled, Hangup::Superseded);
        }
        self.connection(id).deadline = Some(now + GREETING_TIMEOUT);
        let caller = Caller { connection: id, process, failed_dials: 0 };
        self.routes.entry(peer).or_default().callback.caller = Some(caller);
        self.dial_back(now, peer, id);
        Ok(())
    }

    /// Our dial to `peer` has ended. If a caller waits on it, tries again or gives up.
    pub(super) fn retry_callback(&mut self, now: Instant, peer: PeerId) {
        let Some(caller) = &mut self.routes.entry(peer).or_default().callback.caller else {
            return;
        };
        caller.failed_dials += 1;
        let id = caller.connection;
        if caller.failed_dials < DIALS_MAX {
            return self.dial_back(now, peer, id);
        }
        let hangup = self.refuse(id, NOBODY_ANSWERS);
        self.close(now, id, hangup);
    }

    /// Forgets an unconfirmed connection that has closed.
    pub(super) fn forget_caller(&mut self, id: Id, peer: PeerId) {
        if let Some(route) = self.routes.get_mut(&peer) {
            route.callback.caller.take_if(|caller| caller.connection == id);
        }
    }

    /// This process has answered our dial to `peer`.
    pub(super) fn note_listening(&mut self, now: Instant, peer: PeerId, process: ProcessId) {
        self.forget_other_layouts(now, peer);
        let route = self.routes.entry(peer).or_default();
        let is_another = route.callback.listening.replace(process).is_some_and(|it| it != process);
        let caller = route.callback.caller.take();
        let (accepted, retired) = (route.accepted, route.retired);
        if let Some(retired) = retired.filter(|_| is_another) {
            self.close(now, retired, Hangup::Superseded);
        }
        if let Some(accepted) = accepted {
            let remote = self.remote(accepted);
            if remote.info.process == process {
                remote.is_confirmed = true;
            } else if is_another || !remote.is_confirmed {
                self.close(now, accepted, Hangup::Superseded);
            }
        }
        match caller {
            Some(caller) if caller.process == process => {
                self.accept_peer(now, caller.connection, peer, true);
            }
            Some(caller) => {
                self.routes.entry(peer).or_default().callback.impostor = Some(caller.process);
                let hangup = self.refuse(caller.connection, ANOTHER_ANSWERS);
                self.close(now, caller.connection, hangup);
            }
            None => {}
        }
    }

    /// Once a process is heard in a seat, no earlier one may be. If that had another layout, its
    /// connections are on other routes than the one to `peer`.
    fn forget_other_layouts(&mut self, now: Instant, peer: PeerId) {
        let is_stale = |other: &PeerId| self.directory.are_of_two_layouts(peer, *other);
        self.forget_routes(now, &Vec::from_iter(self.routes.keys().copied().filter(is_stale)));
    }

    pub(super) fn dial_back(&mut self, now: Instant, peer: PeerId, caller: Id) {
        if self.routes.entry(peer).or_default().dialled.is_none() {
            let node = self.seat_of(caller);
            self.dial_seat(now, peer, node);
        }
    }

    /// Takes `id` as the connection that `peer` has dialled. It would not have, had it another.
    fn accept_peer(&mut self, now: Instant, id: Id, peer: PeerId, is_confirmed: bool) {
        self.forget_other_layouts(now, peer);
        self.remote(id).is_confirmed = is_confirmed;
        let connection = self.connection(id);
        (connection.party, connection.deadline) = (Party::Peer(peer), None);
        connection.output.push_frame(&PeerFrame::<M>::Verdict(Ok(())));
        connection.has_frames = true;
        self.plan_write(id);
        self.refile(id);
        self.tune_keepalive(id, peer);
        let route = self.routes.entry(peer).or_default();
        route.failures = 0;
        if let Some(earlier) = route.accepted.replace(id) {
            self.close(now, earlier, Hangup::Superseded);
        }
    }

    /// Tells a caller why it is not heard, as far as the socket takes that at once.
    fn refuse(&mut self, id: Id, (finding, remedy): (&str, &str)) -> Hangup {
        let peer = self.seat_of(id);
        let (node, machine, placement) = self.cluster.locate(peer).expect("it was admitted");
        let (host, port) = (&machine.host, placement.port);
        let why = format!("replica {node} belongs at {host}:{port}, where {finding}; {remedy}");
        let connection = self.connections.get_mut(&id).expect("it is open");
        connection.output.push_frame(&PeerFrame::<M>::Verdict(Err(why.clone())));
        connection.write(&mut self.write_thread).ok();
        Hangup::TurnedAway(why)
    }

    /// One of the seats that a caller holds.
    fn seat_of(&mut self, id: Id) -> Node {
        *self.remote(id).admitted.iter().min().expect("a server with no seat is hung up on")
    }

    fn remote(&mut self, id: Id) -> &mut Remote {
        self.connection(id).remote.as_mut().expect("it is a server that has greeted us")
    }
}
