//! The [spare connections](tollgate_wire::spare) of busy clients, and of servers whose path loses packets.
//!
//! A spare is a favour: it may be refused or dropped at any time, and its main connection loses nothing.
//! Between two servers, the one that has dialled the main connection also dials and drops its spare.

use std::time::Instant;

use mio::net::TcpStream;
use tollgate_wire::{
    frame::{Hello, Welcome},
    spare::{PATCH_BYTES_MAX, PEER_PATCH_BYTES_MAX, Patch, Purpose, SPARE_RETRY_GAP, Turn, Turns},
};

use super::{
    Hangup, Id, Message, Network,
    connection::Party,
    directory::PeerId,
    limits::{GREETING_BYTES_MAX, GREETING_TIMEOUT, PATCHED_BYTES_MAX},
};

/// What a spare can call a connection that we dial.
pub(super) fn new_name() -> Option<u128> {
    let mut name = [0; 16];
    getrandom::fill(&mut name).ok().map(|()| u128::from_le_bytes(name))
}

impl<M: Message> Network<M> {
    /// Lets a connection with another server have a spare.
    pub(super) fn name_peer(&mut self, id: Id, name: u128) {
        let connection = self.connection(id);
        (connection.name, connection.turns) = (Some(name), Turns::between_servers());
    }

    /// Dials or drops the spare of a connection that we have dialled, as its losses require. A process
    /// for each replica has too many connections, and too thin ones, to double their packets.
    fn tend_spare(&mut self, now: Instant, id: Id) {
        let main = &self.connections[&id];
        let (Party::Peer(PeerId::Machine(..)), Some(due)) = (main.party, main.spare_dial_at) else {
            return;
        };
        if !main.turns.is_lossy {
            self.close_spare(now, main.spare);
        } else if main.spare.is_none() && now >= due {
            let spare = (!self.is_crowded()).then(|| self.dial_spare(now, id).ok()).flatten();
            let main = self.connection(id);
            (main.spare, main.spare_dial_at) = (spare, Some(now + SPARE_RETRY_GAP));
        }
    }

    fn dial_spare(&mut self, now: Instant, id: Id) -> Result<Id, Hangup> {
        let main = &self.connections[&id];
        let hello = Hello {
            versions: self.callers.among_servers,
            cluster: Some(self.cluster.id.clone()),
            to: None,
            from: None,
            epoch: self.cluster.epoch(),
            purpose: main.name.map(Purpose::Spare),
        };
        let machine = main.remote.as_ref().map(|it| it.info.machine.name.as_str());
        let (address, tls) = (main.address, self.dial_tls(machine)?);
        let (socket, deadline) = (TcpStream::connect(address)?, now + GREETING_TIMEOUT);
        let spare = self.open(socket, tls, address, Party::Spare(id), deadline)?;
        self.connection(spare).output.push_frame(&hello);
        self.connection(spare).socket.limit_kernel_queue();
        self.clients += 1;
        Ok(spare)
    }

    pub(super) fn close_spare(&mut self, now: Instant, spare: Option<Id>) {
        spare.into_iter().for_each(|spare| self.close(now, spare, Hangup::Closed));
    }

    pub(super) fn is_crowded(&self) -> bool {
        self.clients >= self.clients_max / 2
    }

    /// Takes `id` as the spare of the client or server that has given this `name`.
    pub(super) fn add_spare(&mut self, id: Id, name: u128) -> Result<Party, String> {
        let is_crowded = self.is_crowded();
        let is_named = |party, given| {
            matches!(party, Party::Client { known: true } | Party::Peer(_)) && given == Some(name)
        };
        let main = self.connections.iter_mut().find(|(_, each)| is_named(each.party, each.name));
        let (&main, connection) = main
            .filter(|(_, main)| main.spare.is_none() && main.on_trunk.is_none() && !is_crowded)
            .ok_or("there is no room for a spare, or no client that it could belong to")?;
        connection.spare = Some(id);
        let (owner, is_servers) = (connection.owner, connection.party.is_server());
        if is_servers {
            self.connection(id).socket.limit_kernel_queue();
        }
        self.connection(id).owner = owner;
        self.clients += 1;
        Ok(Party::Spare(main))
    }

    /// One turn of a spare. Returns the work that it brought.
    pub(super) fn read_spare(&mut self, now: Instant, id: Id, main: Id) -> Result<usize, Hangup> {
        let [Some(spare), Some(client)] = self.connections.get_disjoint_mut([&id, &main]) else {
            unreachable!("a spare closes with its client");
        };
        let mut work = 0;
        spare.has_frames = false;
        if spare.deadline.is_some() {
            let Some(welcome) = spare.input.pop_frame::<Welcome>(GREETING_BYTES_MAX)? else {
                return Ok(work);
            };
            welcome.map_err(|_| Hangup::Unwanted)?;
            spare.deadline = None;
        }
        let is_servers = client.party.is_server();
        let limit = if is_servers { PEER_PATCH_BYTES_MAX } else { PATCH_BYTES_MAX };
        while let Some(Patch { offset, bytes }) = spare.input.pop_frame(limit)? {
            work += 1;
            if client.input.len() < PATCHED_BYTES_MAX {
                client.input.merge(offset, &bytes);
            }
        }
        if client.has_frames || client.is_paused() {
            client.has_frames = true;
        } else {
            let take = |network: &mut Self| {
                while is_servers && network.read_peer_frame(now, main)? {}
                if is_servers { Ok(0) } else { network.take_calls(now, main) }
            };
            match take(self) {
                Ok(calls) => work += calls,
                Err(hangup) => {
                    self.connection(main).spare = None;
                    self.close(now, main, hangup);
                    return Err(Hangup::Closed);
                }
            }
        }
        self.refile(main);
        Ok(work)
    }

    /// Whether a connection's output should be written now. If not, it has gone by the spare.
    pub(super) fn take_turn(&mut self, now: Instant, id: Id) -> bool {
        // The two share a path, and each sees only some of its losses.
        let sockets = [Some(id), self.connections[&id].spare];
        let is_lossy = sockets.iter().flatten().any(|id| self.connections[id].losses.is_lossy());
        self.connection(id).turns.is_lossy = is_lossy;
        self.tend_spare(now, id);
        let main = &self.connections[&id];
        let spare = main.spare.filter(|spare| {
            let spare = &self.connections[spare];
            spare.deadline.is_none() && spare.is_written() && main.has_no_backlog()
        });
        let main = self.connection(id);
        let is_repeat = main.output.is_empty();
        match main.turns.take(now, &main.output, spare.is_some()) {
            Turn::Main => true,
            Turn::Neither => false,
            Turn::Spare(patch) => {
                let spare = spare.expect("it was ready");
                self.connection(spare).output.push_frame(&patch);
                self.plan_write(spare);
                is_repeat
            }
        }
    }
}
