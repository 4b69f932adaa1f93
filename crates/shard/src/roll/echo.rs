//! A leader's side of the *echo*, in which its host asks all other hosts at once for every shard's word.
//!
//! That takes one round trip, where a hub takes three. The echo may fail without a sign, so a call
//! that it has not ended in time goes to a hub as well.

use std::{
    collections::VecDeque,
    time::{Duration, Instant},
};

use serde::{Deserialize, Serialize};
use tollgate_ledger::Term;

use crate::peer::message::{PollRequest, RollCall};

/// Names a leader. After a rollback, one term can have had two.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LeaderId {
    pub term: Term,
    pub process: u64,
}

/// What an echo has shown of one shard.
#[derive(Clone, Copy, Debug)]
pub struct Word {
    /// It had no successor when the call was made.
    pub leader: LeaderId,
    /// Whether it may have money on its way to the call's wallets. It then flushes its link.
    pub is_paying: bool,
}

/// What an echo has found out for one call.
#[derive(Clone, Debug)]
pub struct EchoResult {
    pub call: RollCall,
    /// By shard.
    pub words: Vec<Word>,
}

/// The calls that have been left to the echo.
#[derive(Default)]
pub(super) struct EchoCalls {
    /// For how long a call is left to the echo alone. Without this, the echo is not used.
    pub patience: Option<Duration>,
    /// The latest call, until the host takes it.
    pub request: Option<PollRequest>,
    latest: u64,
    /// With their deadlines, oldest first.
    open: VecDeque<(u64, Instant)>,
    /// Through this call the echo has had its chance.
    expired: u64,
}

impl EchoCalls {
    /// Says whether the call with this number is new, and is to be given to the echo.
    pub fn begin(&mut self, now: Instant, number: u64, fits: bool) -> bool {
        if number <= std::mem::replace(&mut self.latest, number) {
            return false;
        }
        let Some(patience) = self.patience.filter(|_| fits) else {
            self.expired = number;
            return false;
        };
        self.open.push_back((number, now + patience));
        true
    }

    /// The latest call that needs a hub, given that those through `over` need nothing.
    pub fn expire(&mut self, now: Instant, over: u64) -> u64 {
        while self.open.pop_front_if(|(number, _)| *number <= over).is_some() {}
        while let Some((number, _)) = self.open.pop_front_if(|(_, deadline)| *deadline <= now) {
            self.expired = self.expired.max(number);
        }
        self.expired
    }

    pub fn next_deadline(&self) -> Option<Instant> {
        self.open.front().map(|&(_, deadline)| deadline)
    }
}
