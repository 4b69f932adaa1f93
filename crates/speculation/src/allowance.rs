//! How shards share each other's room: the window for receipts, and allowances for offers.
//!
//! A destination's cap must hold without a round trip, so it is split into allowances that sources
//! spend locally. Half of it is split equally. The other half is lent to whichever sources are
//! busy, because equal parts waste nearly all the room when traffic is uneven.

use std::{
    collections::{BTreeMap, VecDeque},
    time::{Duration, Instant},
};

use tollgate_ledger::{Amount, Attempt, Channel, Receipt, Return, ShardId};

use crate::Offer;

/// For how long an offer is shown again on each new link. That starts its lot's timeout again, and a
/// deposed leader would otherwise keep a dead debit on show for as long as links keep opening.
const OFFER_FRESH: Duration = Duration::from_millis(500);

/// What this shard has under way towards one other.
#[derive(Debug, Default)]
pub struct Outlet {
    /// Transfers accepted whose receipts are not written yet.
    unwritten: u64,
    /// The sequence number of the last receipt that the peer is known to have committed.
    reported: u64,
    /// The sequence number of the last receipt whose refund has been proposed.
    refunded: u64,
    /// The offers whose debits have not committed and when each was made, by attempt number.
    offers: BTreeMap<u64, (Offer, Instant)>,
    /// The offers whose receipts have not been reported: sequence number and amount.
    unreported: VecDeque<(u64, Amount)>,
    allowance: Amount,
    used: Amount,
    used_peak: Amount,
}

impl Outlet {
    pub(crate) fn new(channel: &Channel) -> Self {
        Self { reported: channel.settled(), ..Self::default() }
    }

    /// The sequence number of the last receipt that the peer is known to have committed.
    pub fn reported(&self) -> u64 {
        self.reported
    }

    /// The attempts that were offered, and whose debits have not committed.
    pub fn live_attempts(&self) -> Vec<Attempt> {
        self.offers.values().map(|(offer, _)| offer.attempt).collect()
    }

    /// Their offers.
    pub fn live_offers(&self) -> impl Iterator<Item = &Offer> {
        self.offers.values().map(|(offer, _)| offer)
    }

    /// The same, each with whether it is fresh enough to be shown again.
    pub fn offers(&self, now: Instant) -> impl Iterator<Item = (Offer, bool)> {
        (self.offers.values()).map(move |(offer, at)| (offer.clone(), now < *at + OFFER_FRESH))
    }

    /// Takes the peer's report, which frees window and allowance.
    pub fn report(&mut self, sequence: u64) {
        self.reported = sequence;
        while let Some((_, amount)) = self.unreported.pop_front_if(|(each, _)| *each <= sequence) {
            self.used -= amount;
        }
    }

    /// Takes the peer's word on the allowance. Without a live link it is zero.
    pub fn allow(&mut self, allowance: Amount) {
        self.allowance = allowance;
    }

    /// Whether there is a live link to the peer, which is when there is an allowance.
    pub(crate) fn is_linked(&self) -> bool {
        !self.allowance.is_zero()
    }

    /// The larger allowance to ask for, if this one is running out.
    pub fn wanted(&self) -> Option<Amount> {
        (self.used.0 > self.allowance.0 / 2 && !self.allowance.is_zero())
            .then_some(Amount(self.allowance.0.saturating_mul(2)))
    }

    /// Gives half of the allowance up, if it has hardly been used since the last call and is more
    /// than `floor`. Says what is left, for the peer to be told.
    pub fn give_back(&mut self, floor: Amount) -> Option<Amount> {
        let peak = std::mem::replace(&mut self.used_peak, self.used);
        (peak.0 < self.allowance.0 / 8 && self.allowance > floor).then(|| {
            self.allowance = floor.max(Amount(self.allowance.0 / 2));
            self.allowance
        })
    }

    /// Takes note if a receipt from the peer is a refund. Says no to one that returns nothing which
    /// we sent, since the books would.
    pub(crate) fn take_return(&mut self, channel: &Channel, receipt: &Receipt) -> bool {
        let Some(Return { of, .. }) = receipt.returned else { return true };
        let sent = channel.after(of.saturating_sub(1)).next().filter(|sent| !sent.refunded);
        let genuine = of > self.reported.max(self.refunded)
            && sent.is_some_and(|sent| sent.receipt.transfer == receipt.transfer);
        if genuine {
            self.refunded = of;
        }
        genuine
    }

    pub(crate) fn backlog(&self, channel: &Channel) -> u64 {
        self.unwritten + channel.sent.sequence - self.reported
    }

    pub(crate) fn room(&self) -> Amount {
        self.allowance.beyond(self.used)
    }

    pub(crate) fn accepted(&mut self, now: Instant, offer: Option<Offer>) {
        self.unwritten += 1;
        if let Some(offer) = offer {
            self.used += offer.transfer.amount;
            self.used_peak = self.used_peak.max(self.used);
            self.offers.insert(offer.attempt.number, (offer, now));
        }
    }

    pub(crate) fn committed(&mut self, channel: &Channel, attempt: Option<Attempt>) {
        self.unwritten -= 1;
        if let Some(attempt) = attempt {
            let amount = self.take_offer(attempt);
            self.unreported.push_back((channel.sent.sequence, amount));
        }
    }

    pub(crate) fn reverted(&mut self, attempt: Attempt) {
        self.unwritten -= 1;
        let amount = self.take_offer(attempt);
        self.used -= amount;
    }

    fn take_offer(&mut self, attempt: Attempt) -> Amount {
        self.offers.remove(&attempt.number).expect("an offer ends once").0.transfer.amount
    }
}

/// How this shard's cap on incoming pending value is shared out.
#[derive(Debug)]
pub struct Inlets {
    floor: Amount,
    unlent: Amount,
    /// By source.
    lent: Vec<Amount>,
}

impl Inlets {
    /// Shares `cap` among the other shards.
    pub fn new(cap: Amount, shards: u16) -> Self {
        let sources = u64::from(shards - 1).max(1);
        let floor = cap.0 / 2 / sources;
        let lent = vec![Amount::ZERO; shards.into()];
        Self { floor: Amount(floor), unlent: Amount(cap.0 - floor * sources), lent }
    }

    /// The allowance that every source has without asking.
    pub fn floor(&self) -> Amount {
        self.floor
    }

    /// What `source` may have outstanding here.
    pub fn allowance(&self, source: ShardId) -> Amount {
        self.floor + self.lent[usize::from(source)]
    }

    /// Brings `source`'s allowance as near to `wanted` as can be.
    pub fn resize(&mut self, source: ShardId, wanted: Amount) {
        let lent = &mut self.lent[usize::from(source)];
        self.unlent += *lent;
        *lent = wanted.beyond(self.floor).min(self.unlent);
        self.unlent -= *lent;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_busy_source_borrows_and_the_cap_still_holds() {
        let mut inlets = Inlets::new(Amount(600), 4);
        inlets.resize(1, Amount(10_000));
        inlets.resize(2, Amount(10_000));
        assert_eq!([1, 2, 3].map(|source| inlets.allowance(source).0), [400, 100, 100]);

        inlets.resize(1, Amount(200));
        inlets.resize(2, Amount(10_000));
        assert_eq!([1, 2, 3].map(|source| inlets.allowance(source).0), [200, 300, 100]);
    }
}
