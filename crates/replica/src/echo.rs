//! What hosts say to each other in an echo, and what they ask of their replicas for it.
//!
//! The protocol is the host's. Its messages are here because they travel as those of replicas do.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use serde::{Deserialize, Serialize};
use tollgate_consensus::{UnconfirmedRead, View};
use tollgate_ledger::{Archive, ShardId, Term};
pub use tollgate_shard::{LeaderId, Poll, PollRequest, PollResult, Polling, RollCall};
use tollgate_wire::Node;

use crate::Replica;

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

impl<A: Archive> Replica<A> {
    /// Its view as of its last poll. One that has won an election has none until it serves, for it
    /// cannot say yet what its predecessors have paid.
    pub fn view(&self) -> Option<View> {
        let view = self.consensus.view()?;
        let serves = || self.leader.as_ref().is_some_and(|it| it.term() == view.term());
        (view.leader() != self.node.seat || serves()).then_some(view)
    }

    /// A random number that names this start of the replica.
    pub fn process(&self) -> u64 {
        self.consensus.incarnations()[usize::from(self.node.seat)]
    }

    /// Says how it is to make roll calls, and for how long it should leave a read to the echo.
    pub fn rely_on_echo(&mut self, now: Instant, polling: Polling, patience: Duration) {
        let Some(leader) = &mut self.leader else { return };
        leader.set_polling(polling);
        // An echo renews no lease, so a leader that lacks one sends its heartbeats at once.
        self.consensus.set_read_patience(if leader.has_lease(now) {
            patience
        } else {
            Duration::ZERO
        });
    }

    pub fn unconfirmed_read(&self) -> Option<UnconfirmedRead> {
        self.consensus.unconfirmed_read()
    }

    /// The roll calls that it has got as a hub, each with its caller.
    pub fn drain_roll_calls(&mut self) -> impl Iterator<Item = (ShardId, PollRequest)> {
        self.leader.iter_mut().flat_map(|leader| leader.drain_roll_calls())
    }

    /// The calls in a poll to whose wallets it may have money on its way.
    pub fn calls_paid(&self, poll: &Poll) -> Vec<(ShardId, RollCall)> {
        self.leader.as_ref().map_or_else(Vec::new, |leader| leader.calls_paid(self.books(), poll))
    }

    pub fn handle_echo(&mut self, now: Instant, input: EchoInput) {
        let process = self.process();
        let Some(leader) = &mut self.leader else { return };
        match input {
            EchoInput::Confirmed(term, number) if term == self.consensus.term() => {
                self.state.counters.echoed_read_indexes += 1;
                self.consensus.confirm_read_index(number);
            }
            EchoInput::Confirmed(..) => {}
            EchoInput::Result(caller, result) => {
                self.state.counters.echoed_roll_calls += 1;
                leader.handle_echo_result(now, caller, *result);
            }
            EchoInput::Flush(calls) => leader.flush_for(now, process, &calls),
        }
    }
}
