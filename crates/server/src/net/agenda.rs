//! Which connections need attention, and how much memory they hold, known without looking at any.
//!
//! Each connection remembers how it was last [`Filed`], and is filed anew whenever it changes. So
//! it is in each queue at most once, and the sums are kept by differences.

use std::{
    collections::{BTreeSet, VecDeque},
    mem,
    time::Instant,
};

use tollgate_replica::FairQueue;

use super::{Id, connection::Connection, limits::QUANTUM_WORK, owner::Owner};

/// The queues may name connections that have closed since; `wakes` never does.
pub struct Agenda {
    pub peers_to_read: VecDeque<Id>,
    /// Unauthenticated callers too. Their owners take turns, and within an owner the [`Queue`]s do.
    pub clients_to_read: FairQueue<Owner, Queue, Id>,
    pub to_write: VecDeque<Id>,
    pub wakes: BTreeSet<(Instant, Id)>,
    /// All that is buffered for or from clients and unauthenticated callers.
    pub client_bytes: usize,
    /// All that is unsent to peers.
    pub peer_bytes: usize,
}

/// Callers without a token are one owner. These queues keep a newcomer from waiting for all of them.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum Queue {
    Greeting,
    Ordinary,
    /// It has brought more work than a newcomer needs to, and has shown no valid token.
    Costly,
}

/// How the agenda last saw a connection.
#[derive(Clone, Copy, Default)]
pub struct Filed {
    pub to_read: bool,
    pub to_write: bool,
    pub client_bytes: usize,
    peer_bytes: usize,
    wake: Option<Instant>,
}

impl Agenda {
    pub fn new() -> Self {
        Self {
            peers_to_read: VecDeque::new(),
            clients_to_read: FairQueue::new(QUANTUM_WORK),
            to_write: VecDeque::new(),
            wakes: BTreeSet::new(),
            client_bytes: 0,
            peer_bytes: 0,
        }
    }

    pub fn has_reads(&self) -> bool {
        !(self.peers_to_read.is_empty() && self.clients_to_read.is_empty())
    }

    /// Has the connection written to at the end of this turn.
    pub fn plan_write(&mut self, id: Id, connection: &mut Connection) {
        if !mem::replace(&mut connection.filed.to_write, true) {
            self.to_write.push_back(id);
        }
    }

    /// Takes note of a connection that has changed.
    pub fn refile(&mut self, id: Id, connection: &mut Connection) {
        let (old, unsent) = (connection.filed, connection.unsent_bytes());
        let is_peer = connection.party.is_server();
        let has_input = connection.has_frames || connection.socket.is_readable();
        let to_read = old.to_read || (has_input && !connection.is_paused());
        if to_read && !old.to_read {
            if is_peer {
                self.peers_to_read.push_back(id);
            } else {
                self.clients_to_read.push_back(connection.owner, connection.queue(), id);
            }
        }
        let (peer_bytes, client_bytes) = if is_peer {
            (unsent, 0)
        } else {
            (0, unsent + connection.input.len() + connection.calls.bytes())
        };
        let wake = connection.next_wake();
        connection.filed = Filed { to_read, wake, client_bytes, peer_bytes, ..old };
        self.replace(id, old, connection.filed);
    }

    /// Takes note of a connection that has closed.
    pub fn forget(&mut self, id: Id, filed: Filed) {
        self.replace(id, filed, Filed::default());
    }

    fn replace(&mut self, id: Id, old: Filed, new: Filed) {
        self.client_bytes = self.client_bytes + new.client_bytes - old.client_bytes;
        self.peer_bytes = self.peer_bytes + new.peer_bytes - old.peer_bytes;
        if old.wake != new.wake {
            if let Some(wake) = old.wake {
                self.wakes.remove(&(wake, id));
            }
            self.wakes.extend(new.wake.map(|wake| (wake, id)));
        }
    }
}
