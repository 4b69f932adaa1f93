//! What replicas say to each other.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tollgate_consensus::Position;
use tollgate_shard::{LinkMessage, Room};
use tollgate_wire::{Cluster, Node, Seat};

use crate::{
    echo::EchoMessage,
    fetch::CatchUp,
    joiner::{CopyReport, Heir},
    recovery::{
        Flood, Tunnel,
        messages::{Progress, Question, Testimony},
    },
    routing::RoutingMessage,
};

/// A message from one replica to another.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PeerMessage(pub(crate) Body);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Body {
    /// Within a shard. With the sender's clock, in Unix time.
    Consensus(tollgate_consensus::Message, u64),
    /// Within a shard: catching up on more than the log still holds.
    CatchUp(CatchUp),
    /// Within a shard: what the sender's books hashed to at a checkpoint, which it cut in the entry `at`.
    Digest { checkpoint: u64, at: Position, digest: tollgate_ledger::Digest },
    /// Within a shard: the leader is fleeing a slow machine. With the count of recent flights.
    Rebalancing(u32),
    /// Between the leaders of two shards.
    Link(LinkMessage),
    /// Among the replicas of two shards whose leaders cannot reach each other.
    Routing(RoutingMessage),
    /// From a replica that is rejoining, to another shard: how far had mine got? If that is part of an
    /// inquiry, the receiver passes it on to its peers. They pass a repeat on to their leader, and name it in `via`.
    /// To get round one-way paths, the sender may name one of its own peers as `asker`, and one of the receiver's in `via`.
    Summons { asker: Node, inquiry: Option<Question>, via: Option<Seat> },
    /// The answer, which goes back to the receiver of the question, and from there through `via` to the asker.
    Testimony(Box<Testimony>),
    /// Within a shard: which other shards have answered.
    Inquiry(Progress),
    /// Within a shard, during a grace: the latest of its commits that another shard has told of.
    Witnessed(Position),
    /// From a joiner to the seats of its shard.
    Copy(CopyReport),
    /// The leader's answer, if the copy from this position is too old.
    CopyAgain(Position),
    /// The digest and the epoch of the sender's cluster file.
    ClusterDigest { digest: u64, epoch: u64 },
    /// The sender's cluster file, which differs from the receiver's.
    Cluster(Arc<Cluster>),
    /// From a host that has been away: is this still the digest of the cluster file?
    FileCheck { number: u64, digest: u64 },
    /// The answer to that host, with the file if it differs.
    FileCheckAnswer { number: u64, file: Option<Arc<Cluster>> },
    /// Between two hosts, whichever of their replicas it names.
    Echo(EchoMessage),
    /// Within a shard: the sender's server has room for no more than this.
    Full(Room),
    /// To the leader: its first entry with an op that the sender's books have refused.
    Refused(Position),
    /// Among the replicas of two shards: a question or an answer that takes every route.
    Flood(Box<Flood>),
    /// From a leader to a shard whose channel with it has halted: the generations of
    /// that shard's seats that it has heard of.
    HeardOf(Vec<u32>),
    /// Between shard 0 and every other replica, from version 19.
    Doubling(Box<crate::doubling::Message>),
    /// From version 19, from a joiner to the other seats, and from them to the seat's holder: which process it is.
    Heir(Heir),
    /// From version 20, between two replicas of a shard without a leader, by way of any others.
    Tunnel(Box<Tunnel>),
}

impl PeerMessage {
    /// Whether it is a piece of the history or of the books, for a replica that is far behind.
    pub fn is_snapshot_piece(&self) -> bool {
        matches!(self.0, Body::CatchUp(CatchUp::Piece(_)))
    }

    /// Whether it is part of a search for a route, which every replica of two shards passes on.
    pub fn is_flood(&self) -> bool {
        matches!(self.0, Body::Routing(RoutingMessage::Discovery(_)) | Body::Flood(_))
            || matches!(&self.0, Body::Tunnel(it) if matches!(**it, Tunnel::Search(_)))
    }

    /// The cluster file inside, if that is all it is.
    pub fn cluster_file(&self) -> Option<&Arc<Cluster>> {
        if let Body::Cluster(file) = &self.0 { Some(file) } else { None }
    }

    /// Asks its receiver for the cluster file, unless that has this digest.
    pub fn file_check(number: u64, digest: u64) -> Self {
        Self(Body::FileCheck { number, digest })
    }

    /// Whether it is a [file check](Self::file_check).
    pub fn is_file_check(&self) -> bool {
        matches!(self.0, Body::FileCheck { .. })
    }

    /// The number of the file check that it answers, and its sender's file if that differs.
    pub fn answer_to_file_check(&self) -> Option<(u64, Option<&Arc<Cluster>>)> {
        match &self.0 {
            Body::FileCheckAnswer { number, file } => Some((*number, file.as_ref())),
            _ => None,
        }
    }

    /// The message inside, if it is for the host and belongs to an echo.
    pub fn echo(&self) -> Option<&EchoMessage> {
        if let Body::Echo(message) = &self.0 { Some(message) } else { None }
    }

    /// The message inside, if it belongs to consensus.
    pub fn consensus(&self) -> Option<&tollgate_consensus::Message> {
        match &self.0 {
            Body::Consensus(message, _) => Some(message),
            _ => None,
        }
    }
}

impl From<Body> for PeerMessage {
    fn from(body: Body) -> Self {
        Self(body)
    }
}

impl From<EchoMessage> for PeerMessage {
    fn from(message: EchoMessage) -> Self {
        Self(Body::Echo(message))
    }
}

impl From<LinkMessage> for PeerMessage {
    fn from(message: LinkMessage) -> Self {
        Self(Body::Link(message))
    }
}
