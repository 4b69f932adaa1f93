//! The transfers that this leader has seen and not decided. Each may yet be paid, so a spend that names
//! one, or a capture of one, must not be rejected.

use std::{
    hash::BuildHasher,
    time::{Duration, Instant},
};

use foldhash::{HashMap, HashSet, fast::FixedState};
use tollgate_ledger::{Books, Transfer, TransferId, WalletId};

use crate::request::PATIENCE;

/// At least so many of the latest refusals are remembered, however long ago they were.
const GENERATION: usize = 28_000;
/// How long a refusal that this leader cannot know of is given to be sent again.
const RESEND_TIME: Duration = PATIENCE;

/// Why a transfer may yet bring money to a wallet, although it has not been accepted.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Hope {
    /// It waits in its line, or may be about to join that again.
    Waiting,
    /// It has been told to try again.
    Refused,
}

pub(super) struct Undecided {
    /// With their payees.
    waiting: HashMap<TransferId, Vec<WalletId>>,
    /// Fingerprints, in two generations, of which some have been decided since.
    refused: [HashSet<u64>; 2],
    /// When the older generation was complete.
    rotated_at: Instant,
    /// Until then any transfer may have been refused: by an earlier leader, or in a generation that is gone.
    unsure_until: Instant,
}

impl Undecided {
    pub fn new(now: Instant, books: &Books) -> Self {
        let may_have_served = books.wallet_count() > 0;
        Self {
            waiting: HashMap::default(),
            refused: Default::default(),
            rotated_at: now,
            unsure_until: if may_have_served { now + RESEND_TIME } else { now },
        }
    }

    pub fn note_waiting(&mut self, transfer: &Transfer) {
        self.waiting.insert(transfer.id.clone(), transfer.payees().collect());
    }

    pub fn note_left(&mut self, id: &TransferId) {
        self.waiting.remove(id);
    }

    /// Remembers it for its payees, or for its captures if it is a hold.
    #[cold]
    pub fn note_refused(&mut self, now: Instant, transfer: &Transfer) {
        let [newer, older] = &mut self.refused;
        if newer.len() >= GENERATION {
            if !older.is_empty() {
                self.unsure_until = self.unsure_until.max(self.rotated_at + RESEND_TIME);
            }
            (*older, self.rotated_at) = (std::mem::take(newer), now);
        }
        let payees = transfer.payees().map(Some).chain(transfer.is_hold().then_some(None));
        newer.extend(payees.map(|payee| fingerprint(&transfer.id, payee)));
    }

    pub fn is_waiting(&self, id: &TransferId) -> bool {
        self.waiting.contains_key(id)
    }

    /// What `payee`, or else a capture, can hope for from this ID, provided that it has not been decided.
    pub fn hope(&self, now: Instant, id: &TransferId, payee: Option<WalletId>) -> Option<Hope> {
        if payee.zip(self.waiting.get(id)).is_some_and(|(payee, paid)| paid.contains(&payee)) {
            Some(Hope::Waiting)
        } else if self.refused.iter().any(|it| it.contains(&fingerprint(id, payee))) {
            Some(Hope::Refused)
        } else {
            (now < self.unsure_until).then_some(Hope::Waiting)
        }
    }

    pub fn trim(&mut self) {
        self.waiting.shrink_to(2 * self.waiting.len());
    }
}

/// A collision can only turn a rejection into a refusal.
fn fingerprint(id: &TransferId, payee: Option<WalletId>) -> u64 {
    FixedState::default().hash_one((id, payee))
}

#[cfg(test)]
mod tests {
    use tollgate_ledger::{Amount, Kind};

    use super::*;

    #[test]
    fn a_flood_of_refusals_does_not_make_one_look_unknown_before_its_resend() {
        let (now, bob) = (Instant::now(), "2".parse().unwrap());
        let payment = |key: usize| {
            Transfer::new(format!("1:{key}").parse().unwrap(), Kind::Payment(bob), Amount(1))
        };
        let mut undecided = Undecided::new(now, &Books::new(0, 1));
        assert_eq!(undecided.hope(now, &payment(0).id, Some(bob)), None);
        (0..3 * GENERATION).for_each(|key| undecided.note_refused(now, &payment(key)));
        let hope = |key, at| undecided.hope(at, &payment(key).id, Some(bob));
        assert_eq!(hope(0, now), Some(Hope::Waiting));
        assert_eq!(hope(0, now + RESEND_TIME), None);
        assert_eq!(hope(GENERATION, now + 1_000 * RESEND_TIME), Some(Hope::Refused));
    }
}
