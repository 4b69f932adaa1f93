//! What hosts say to each other in an echo, and what they ask of their replicas for it.
//!
//! The protocol is the host's. Its messages are here because they travel as those of replicas do.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tollgate_consensus::View;
use tollgate_ledger::{ShardId, Term};
pub use tollgate_shard::{LeaderId, Poll, PollRequest, PollResult, Polling, RollCall};
use tollgate_wire::Node;

/// Names one start of one host. It is random.
pub type HostId = u64;

/// A number that one host has counted. No other host, and no other start, gives out the same.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Serial {
    #[serde(with = "postcard::fixint::le")]
    pub host: HostId,
    pub number: u64,
}

/// All the replicas of a host that hold seats, in order. One that follows no leader has no view.
pub type Views = Arc<[(Node, Option<View>)]>;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum EchoMessage {
    Ping(Ping),
    Echo(Echo),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Ping {
    pub round: Serial,
    /// The version of the receiver's views that the sender has.
    pub known: Option<Serial>,
    /// The roll calls that it serves.
    pub poll: Option<Arc<Poll>>,
}

/// The state of a host at one moment after a ping had arrived.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Echo {
    pub round: Serial,
    pub version: Serial,
    /// They are left out if the ping named this version.
    pub views: Option<Views>,
    /// Each leader that may have money on its way to a polled wallet, with that wallet's shard.
    pub paying: Vec<(Node, ShardId)>,
}

/// What an echo brings a leader.
pub enum EchoInput {
    /// The read index with this number, in this term, is confirmed.
    Confirmed(Term, u64),
    /// For this shard, which has called it as a hub.
    Result(ShardId, Box<PollResult>),
    /// Its host has said that it is paying these callers.
    Flush(Vec<(ShardId, RollCall)>),
}
