//! What a host asks of its replicas for an [echo](crate::echo).

use std::time::{Duration, Instant};

use tollgate_consensus::{UnconfirmedRead, View};
use tollgate_ledger::{Archive, ShardId};

use super::Replica;
use crate::echo::{EchoInput, Poll, PollRequest, Polling, RollCall};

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
