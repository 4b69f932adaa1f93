//! A set of replicas that share a thread and a log, as one state machine without I/O.
//!
//! A [`Host`] does for its replicas all that needs no socket, file or clock of its own. It routes
//! messages among them, keeps their timers, gathers their writes into one batch, holds their copy
//! of the cluster file, divides memory among them, and contains the failure of any one. The server and
//! the simulator both drive it. A server has a host for each of its event loops, and those have a few
//! things [in common](Shared). A process that runs a single replica is one host with a set of one.
//!
//! A server makes any number of `handle_*` calls, which only queue their input, and then calls
//! [`Host::ready`]. That gives a turn to each replica that has input or a timer due, and looks at no
//! other. [`Ready::carry_out`] then does their work through the server's [`Effects`], in the one
//! order that there is. The replicas do not know that they have neighbours.

mod budget;
mod cluster_saves;
mod driver;
mod echo;
mod effects;
mod file_check;
mod gossip;
mod group_commit;
mod host;
mod idle_work;
mod member;
mod members;
mod shared;
mod slack;
mod strides;
mod tick;

use std::time::{Duration, Instant};

use tollgate_consensus::{Read, Write};
use tollgate_ledger::Unsummed;
use tollgate_replica::{PeerMessage, Session, Snapshot, TokenId};
use tollgate_wire::{Cluster, LoopId, Node};

pub use self::{
    budget::{FROZEN_MAX, Pools},
    driver::Ready,
    effects::{Effects, Responses},
    gossip::GossipFilter,
    host::Host,
    shared::{Note, Shared},
};

/// The time, which a host reads anew for each replica. With one reading for a whole turn, a leader
/// that was paused in the middle of it could act on a lease that has expired.
pub trait Clock {
    /// The monotonic time.
    fn now(&self) -> Instant;

    /// Milliseconds since 1970.
    fn wall_ms(&self) -> u64;
}

/// The work of one poll. The order of its fields means nothing: a server gets it only as a [`Ready`].
#[derive(Debug, Default)]
pub struct Output {
    /// The cluster file has changed.
    pub cluster_changed: bool,
    /// The cluster files of moves that have committed, which the host is given once they are saved.
    pub moves: Vec<Cluster>,
    /// Some books have accepted this version.
    pub accepted: Option<tollgate_ledger::Version>,
    /// From now on the mark is to vouch for these replicas.
    pub vouched_for: Vec<Node>,
    /// For the hosts of these other loops of the same server.
    pub notes: Vec<(LoopId, Note)>,
    /// For replicas on other servers. Any may be lost, repeated or overtaken.
    pub peers: Vec<Envelope>,
    /// For clients. Only one that waits for the cluster file may be overtaken.
    pub clients: Responses,
    /// The valid tokens with which clients have just called.
    pub tokens: Vec<(Session, TokenId)>,
    /// Tokens that a replica has just learnt are revoked.
    pub revoked: Vec<TokenId>,
    /// A fault of dev clusters: from now on, each sync is to take this much longer.
    pub disk_slowness: Option<Duration>,
    /// To append with one sync. A server has one batch at a time, with the writes of all its hosts.
    pub batch: Vec<(Node, Write)>,
    /// To read from the log. A replica has one at a time.
    pub reads: Vec<(Node, Read)>,
    /// To save. A replica has one at a time.
    pub snapshots: Vec<SnapshotOrder>,
    /// To add up on another thread.
    pub books_to_sum: Vec<(Node, Unsummed)>,
    /// To keep in those replicas' folders.
    pub tails: Vec<(Node, tollgate_replica::SavedTail)>,
    /// These replicas have been dropped.
    pub stopped: Vec<(Node, Stop)>,
}

/// A message on its way between two replicas.
#[derive(Debug)]
pub struct Envelope {
    /// The sender. A joiner gives the name of its seat, and the receiver's network knows it for a joiner.
    pub from: Node,
    /// The receiver.
    pub to: Node,
    /// What it says.
    pub message: PeerMessage,
}

/// A snapshot that a replica wants saved.
#[derive(Debug)]
pub struct SnapshotOrder {
    /// The replica.
    pub node: Node,
    /// Its books.
    pub snapshot: Snapshot,
    /// Whether the replica applies nothing until it is saved.
    pub is_awaited: bool,
}

/// Why a host has dropped a replica.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Stop {
    /// The cluster file gives its seat to another holder, or to another address.
    Moved,
    /// The cluster file gives its seat to the joiner that its own log has named. Its folder holds
    /// nothing beyond the log that ends here.
    Replaced(tollgate_wire::LogEnd),
    /// Its books differ from its shard's. Mark its folder as damaged before it is started again.
    Diverged,
    /// Another disk has claimed its seat, and that disk's process may be dead. Start it again, so that
    /// it can claim the seat in its turn.
    Superseded,
    /// Its copy of the history does not fit on the disk. Delete that before it is started again.
    /// It would have needed at least so many bytes more.
    OutOfRoom(u64),
    /// Its server has [ordered](tollgate_replica::KinOrder::Restart) that, in order to replace its copy of the history.
    ForKin,
    /// It has broken an invariant, or its archive has failed. It may be started again from its disk.
    Failed(String),
}
