//! The authorisations that this leader has lately told to try again.
//!
//! A capture of an unknown hold is rejected, unless it names that hold in `after`. This spares most of
//! those that were sent right behind their authorisation without naming it. Nothing is promised of it.

use std::hash::BuildHasher;

use foldhash::{HashSet, fast::FixedState};
use tollgate_ledger::TransferId;

/// At least so many of the latest are remembered.
const GENERATION: usize = 28_000;

/// Fingerprints, in two generations. A collision can only turn a rejection into a refusal.
#[derive(Default)]
pub(crate) struct RefusedHolds([HashSet<u64>; 2]);

impl RefusedHolds {
    #[cold]
    pub fn insert(&mut self, hold: &TransferId) {
        let [newer, older] = &mut self.0;
        if newer.len() >= GENERATION {
            *older = std::mem::take(newer);
        }
        newer.insert(FixedState::default().hash_one(hold));
    }

    pub fn may_contain(&self, hold: &TransferId) -> bool {
        self.0.iter().any(|it| it.contains(&FixedState::default().hash_one(hold)))
    }
}
