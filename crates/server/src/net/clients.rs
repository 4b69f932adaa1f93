//! Reads calls and writes responses, so that no client can starve another or fill the memory.
//!
//! The [owners](super::owner) of connections take turns, and each turn's work is bounded. One that does not read its responses is
//! not read from, which pushes back through its own socket; if they pile up even so, it is dropped.
//! That loses nothing, since every request is safe to send again.

use std::time::{Duration, Instant};

use tollgate_replica::TokenId;
use tollgate_wire::{Call, Reply, Response, frame::CALL_BYTES_MAX};

use super::{
    Hangup, Id, Incoming, Message, Network,
    connection::{Connection, Party},
    limits::{
        self, CLIENT_BYTES_MAX, CLIENT_WORK_PER_TURN, CLIENTS_BYTES_MAX, HANDSHAKE_WORK,
        NEWCOMERS_ONE_IN, READ_WORK,
    },
    owner,
};

impl<M: Message> Network<M> {
    /// Queues a response. It leaves with the connection's next write, or after `patience`.
    pub fn respond(&mut self, now: Instant, id: Id, response: &Response, patience: Duration) {
        let Some(connection) = self.connections.get_mut(&id) else { return };
        if connection.unsent_bytes() >= CLIENT_BYTES_MAX {
            return self.close(now, id, Hangup::Slow);
        }
        if !matches!(response.result, Err(_) | Ok(Reply::Leadership(_) | Reply::Cluster(_))) {
            connection.party = Party::Client { known: true };
        }
        connection.push(now, self.simulated_rtt, response);
        if patience.is_zero() {
            self.plan_write(id);
        } else {
            connection.write_by(now + patience);
            self.refile(id);
        }
    }

    /// Takes note that a client has shown a valid token.
    pub fn note_token(&mut self, id: Id, token: TokenId) {
        self.connections.entry(id).and_modify(|client| client.owner = client.owner.with(token));
    }

    /// Finds room for one more.
    pub(super) fn add_client(
        &mut self,
        now: Instant,
        id: Id,
        name: Option<u128>,
    ) -> Result<Party, String> {
        if self.clients >= self.clients_max {
            let weakest = self.weakest_client().ok_or_else(|| {
                format!("this replica has {} clients already; share connections", self.clients)
            })?;
            self.close(now, weakest, Hangup::Displaced);
        }
        self.connection(id).name = name;
        self.clients += 1;
        Ok(Party::Client { known: false })
    }

    /// Who gives way to a newcomer: one that has shown no valid token, a spare, or a connection of
    /// the owner who has most. A few without a token are spared, since every newcomer starts so.
    fn weakest_client(&self) -> Option<Id> {
        let is_unknown = |it: &Connection| it.party == Party::Client { known: false };
        let unknown = || self.connections.iter().filter(|(_, it)| is_unknown(it));
        let oldest_unknown = unknown().map(|(id, _)| *id).min();
        if oldest_unknown.is_some() && unknown().count() >= self.clients_max / NEWCOMERS_ONE_IN {
            return oldest_unknown;
        }
        let spare = self.connections.values().find_map(|it| it.spare);
        let greediest = || owner::heaviest(&self.connections, |it| it.owner.has_token().into());
        spare.or_else(greediest).or(oldest_unknown)
    }

    /// One turn of a client, a spare or a stranger. Returns the work that it brought.
    pub(super) fn read_client(&mut self, now: Instant, id: Id) -> Result<usize, Hangup> {
        let connection = self.connections.get_mut(&id).expect("it is open");
        if !connection.has_frames {
            connection.stream.read(&mut self.scratch, &mut connection.input)?;
        }
        match connection.party {
            Party::Stranger => self.read_hello(now, id).map(|()| HANDSHAKE_WORK),
            Party::Spare(main) => Ok(READ_WORK + self.read_spare(now, id, main)?),
            _ => Ok(READ_WORK + self.take_calls(id)?),
        }
    }

    /// Takes a turn's worth of the calls that a client has sent. Returns their work.
    pub(super) fn take_calls(&mut self, id: Id) -> Result<usize, Hangup> {
        let connection = self.connections.get_mut(&id).expect("it is open");
        let mut work = 0;
        while work < CLIENT_WORK_PER_TURN {
            let before = connection.input.len();
            let call: Option<Call> = connection.input.pop_frame(CALL_BYTES_MAX)?;
            connection.has_frames = call.is_some();
            let Some(call) = call else { break };
            work += limits::work(&call, before - connection.input.len());
            self.incoming.push(Incoming::Call(id, call));
        }
        Ok(work)
    }

    /// Drops clients of the owner who holds the most memory, for as long as all together hold too much.
    pub(super) fn shed(&mut self, now: Instant) {
        while self.agenda.client_bytes > CLIENTS_BYTES_MAX {
            let largest = owner::heaviest(&self.connections, |it| it.filed.client_bytes);
            self.close(now, largest.expect("somebody holds it"), Hangup::Slow);
        }
    }
}
