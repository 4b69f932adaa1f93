//! What the hosts of one server have in common, and what they tell each other.
//!
//! A server has a host for each of its event loops. They share the memory budget and the queue of
//! writes for the log. Everything else that concerns another host travels as a [`Note`].

use std::{
    sync::{Arc, Mutex, MutexGuard},
    time::Instant,
};

use tollgate_consensus::Write;
use tollgate_replica::PeerMessage;
use tollgate_wire::{Cluster, Introduction, LoopId, Node};

use crate::{Pools, budget::Budget, group_commit::GroupCommit};

/// The state that all the hosts of a server share.
#[derive(Default)]
pub struct Shared {
    pub(crate) budget: Budget,
    log: Mutex<GroupCommit>,
}

impl Shared {
    /// For a server with these pools. A replica that is alone goes by its own limits instead.
    pub fn new(pools: Pools) -> Arc<Self> {
        Arc::new(Self { budget: Budget::new(pools), log: Mutex::default() })
    }

    /// The last [batch](crate::Output::batch) is on disk. Gives the loops whose hosts are to
    /// [hear of that](crate::Host::handle_log_progress).
    pub fn end_sync(&self, now: Instant) -> Vec<LoopId> {
        self.log().end(now)
    }

    /// The next [batch](crate::Output::batch), if one is due. Whoever has just ended a sync asks for
    /// it, so that the disk does not stand idle until some host's next poll.
    pub fn begin_sync(&self, now: Instant) -> Option<Vec<(Node, Write)>> {
        self.log().begin(now)
    }

    pub(crate) fn log(&self) -> MutexGuard<'_, GroupCommit> {
        self.log.lock().expect("no holder panics")
    }
}

/// What a host tells another of the same server. None may be lost or overtaken.
#[derive(Clone, Debug)]
pub enum Note {
    /// A message from the first replica to the second.
    Peer(Node, Node, Box<PeerMessage>),
    /// The replica that held this seat in this generation has stopped.
    Gone(Node, u32),
    /// The sender's cluster file has changed to this.
    Cluster(Arc<Cluster>),
    /// A caller claims a seat by a move that the sender has not heard of.
    Newcomer(Box<Introduction>),
    /// This replica's turn to fetch a snapshot has come, or has been taken away.
    FetchTurn(Node),
}
