//! The authorisations that have just been told to try again. Their captures must hear the same, since
//! a rejection is for good.

use std::time::Instant;

use foldhash::HashMap;
use tollgate_ledger::TransferId;

use crate::request::PATIENCE;

/// So many are remembered by their IDs.
const NAMED_MAX: usize = 16_384;

/// Each with the time until which its resend is expected.
#[derive(Default)]
pub(crate) struct RefusedHolds {
    named: HashMap<TransferId, Instant>,
    /// Stands for all that found no room.
    others: Option<Instant>,
}

impl RefusedHolds {
    #[cold]
    pub fn note(&mut self, now: Instant, id: &TransferId) {
        if self.named.len() < NAMED_MAX {
            self.named.insert(id.clone(), now + PATIENCE);
        } else {
            self.others = Some(now + PATIENCE);
        }
    }

    pub fn may_contain(&self, id: &TransferId) -> bool {
        self.others.is_some() || self.named.contains_key(id)
    }

    pub fn trim(&mut self, now: Instant) {
        self.others.take_if(|until| *until <= now);
        self.named.retain(|_, until| now < *until);
        self.named.shrink_to(2 * self.named.len());
    }
}
