//! Offers, and credit-based flow control for them.
//!
//! A destination's cap on pending value must hold without a round trip, so it is split into
//! allowances that sources spend locally. Half of it is split equally. The other half is lent to
//! whichever sources are busy, because equal parts waste nearly all the room when traffic is uneven.

use std::{
    collections::VecDeque,
    time::{Duration, Instant},
};

use tollgate_ledger::{Amount, Attempt};
use tollgate_speculation::Offer;

use super::message::{ControlItem, OfferItem};

/// For how long an offer is shown again on each new link. That starts its lot's timeout again, and a
/// deposed leader would otherwise keep a dead debit on show for as long as links keep opening.
const OFFER_FRESH: Duration = Duration::from_millis(500);
/// The least time between two requests for a larger allowance.
const ASK_PAUSE: Duration = Duration::from_millis(20);
/// Room for this many offers is never given back.
const ROOM_KEPT: usize = 64;

/// An offer, when it was made, and what it takes of the allowance.
type Made = (Offer, Instant, Amount);

/// What this shard has offered to one other, and how much more it may.
pub(crate) struct Offers {
    /// The offers whose debits have not committed, in the order of their attempts' numbers.
    /// One that ends out of turn leaves a gap.
    live: VecDeque<(u64, Option<Made>)>,
    gaps: usize,
    /// The offers whose receipts have not been reported: sequence number and value.
    unreported: VecDeque<(u64, Amount)>,
    /// It is zero without a live link.
    allowance: Amount,
    used: Amount,
    used_peak: Amount,
    asked_at: Instant,
}

impl Offers {
    pub(super) fn new(now: Instant) -> Self {
        Self {
            live: VecDeque::new(),
            gaps: 0,
            unreported: VecDeque::new(),
            allowance: Amount::ZERO,
            used: Amount::ZERO,
            used_peak: Amount::ZERO,
            asked_at: now,
        }
    }

    /// The offers whose debits have not committed.
    pub fn live(&self) -> impl Iterator<Item = &Offer> {
        self.made().map(|(offer, ..)| offer)
    }

    fn made(&self) -> impl Iterator<Item = &Made> {
        self.live.iter().filter_map(|(_, made)| made.as_ref())
    }

    /// What a new link must say of them: first the list, and then each offer.
    pub(super) fn opening(&self, now: Instant) -> impl Iterator<Item = OfferItem> {
        let list = OfferItem::Live(self.live().map(|offer| offer.attempt).collect());
        let each = self.made().cloned().map(move |(offer, made_at, _)| {
            if now < made_at + OFFER_FRESH {
                OfferItem::Fresh(offer)
            } else {
                OfferItem::Stale(offer)
            }
        });
        [list].into_iter().chain(each)
    }

    pub(super) fn add(&mut self, now: Instant, offer: Offer, value: Amount) {
        self.used += value;
        self.used_peak = self.used_peak.max(self.used);
        self.live.push_back((offer.attempt.number, Some((offer, now, value))));
    }

    /// An offer's debit has committed, as the receipt with this sequence number.
    pub(super) fn commit(&mut self, attempt: Attempt, sequence: u64) {
        let amount = self.remove(attempt);
        self.unreported.push_back((sequence, amount));
    }

    pub(super) fn withdraw(&mut self, attempt: Attempt) {
        let amount = self.remove(attempt);
        self.used -= amount;
    }

    fn remove(&mut self, attempt: Attempt) -> Amount {
        let place = match self.live.front() {
            Some(&(first, _)) if first == attempt.number => Ok(0),
            _ => self.live.binary_search_by_key(&attempt.number, |&(number, _)| number),
        };
        let (.., value) =
            place.ok().and_then(|it| self.live[it].1.take()).expect("an offer ends once");
        self.gaps += 1;
        while self.live.pop_front_if(|(_, made)| made.is_none()).is_some() {
            self.gaps -= 1;
        }
        if self.gaps > self.live.len() / 2 {
            self.live.retain(|(_, made)| made.is_some());
            self.gaps = 0;
        }
        value
    }

    /// The peer has reported our receipts through this one, which frees their allowance.
    pub(super) fn release(&mut self, sequence: u64) {
        while let Some((_, amount)) = self.unreported.pop_front_if(|(each, _)| *each <= sequence) {
            self.used -= amount;
        }
    }

    pub(super) fn set_allowance(&mut self, allowance: Amount) {
        self.allowance = allowance;
    }

    pub(super) fn has_allowance(&self) -> bool {
        !self.allowance.is_zero()
    }

    pub(super) fn allowance_left(&self) -> Amount {
        self.allowance.beyond(self.used)
    }

    /// Asks for twice the allowance, if it is running out.
    pub(super) fn ask_for_more(&mut self, now: Instant) -> Option<ControlItem> {
        let is_running_out = self.has_allowance() && self.used.0 > self.allowance.0 / 2;
        if !is_running_out || now < self.asked_at + ASK_PAUSE {
            return None;
        }
        self.asked_at = now;
        Some(ControlItem::Ask(Amount(self.allowance.0.saturating_mul(2))))
    }

    /// Gives half of the allowance up, if it has hardly been used since the last call and is more
    /// than `floor`.
    pub(super) fn give_back(&mut self, floor: Amount) -> Option<ControlItem> {
        self.live.shrink_to(4 * self.live.len() + ROOM_KEPT);
        let peak = std::mem::replace(&mut self.used_peak, self.used);
        if peak.0 >= self.allowance.0 / 8 || self.allowance <= floor {
            return None;
        }
        self.allowance = floor.max(Amount(self.allowance.0 / 2));
        Some(ControlItem::Ask(self.allowance))
    }
}

/// This shard's cap on incoming pending value, from which it grants allowances.
pub(super) struct AllowancePool {
    floor: Amount,
    unlent: Amount,
}

impl AllowancePool {
    /// Shares `cap` among the other shards.
    pub fn new(cap: Amount, shards: u16) -> Self {
        let sources = u64::from(shards - 1).max(1);
        let floor = cap.0 / 2 / sources;
        Self { floor: Amount(floor), unlent: Amount(cap.0 - floor * sources) }
    }

    /// The allowance that every source has without asking.
    pub fn floor(&self) -> Amount {
        self.floor
    }

    /// Brings what a source has been `granted` as near to `wanted` as can be.
    pub fn resize(&mut self, granted: &mut Amount, wanted: Amount) {
        self.unlent += *granted - self.floor;
        let lent = wanted.beyond(self.floor).min(self.unlent);
        self.unlent -= lent;
        *granted = self.floor + lent;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_busy_source_borrows_and_the_cap_still_holds() {
        let mut pool = AllowancePool::new(Amount(600), 4);
        let mut granted = [pool.floor(); 3];
        pool.resize(&mut granted[0], Amount(10_000));
        pool.resize(&mut granted[1], Amount(10_000));
        assert_eq!(granted, [400, 100, 100].map(Amount));

        pool.resize(&mut granted[0], Amount(200));
        pool.resize(&mut granted[1], Amount(10_000));
        assert_eq!(granted, [200, 300, 100].map(Amount));
    }
}
