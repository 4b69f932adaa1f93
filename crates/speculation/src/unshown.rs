//! Offers that are not shown as pending value, though their debits may still commit.
//!
//! A lot is dropped when it has waited too long, and an offer is not shown if it is stale, beyond
//! the cap, or for a wallet that is not open. Nobody can spend that money. But its payer was told
//! `tentative`, so a payment that it would cover must not be rejected either. An offer stays here until
//! its source settles the matter, with a receipt or by withdrawing it.
//!
//! An offer that its payee's ceiling has no room for will most likely come back. A busy wallet always has some, so
//! they do not count as money on its way. A decline only waits for those that it has to: see [`Unshown::heard`].

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::{Bound, RangeBounds},
};

use tollgate_ledger::{Amount, Posting, ShardId, Transfer, WalletId};

use crate::lots::LotId;

#[derive(Debug, Default)]
pub(crate) struct Unshown {
    offers: BTreeMap<LotId, Entry>,
    /// Their sums, by payee and source.
    sums: BTreeMap<(WalletId, ShardId), u128>,
    /// The same offers, by payee and by the room that they need.
    by_room: BTreeMap<(WalletId, Amount), BTreeSet<LotId>>,
    /// How many offers have been noted. Each has the next number.
    heard: u64,
}

#[derive(Clone, Copy, Debug)]
struct Entry {
    payee: WalletId,
    amount: Amount,
    /// The room that it needs under a ceiling.
    room: Amount,
    number: u64,
}

impl Unshown {
    /// Notes the payment or leg of an offer that has just come.
    pub fn insert(&mut self, id: LotId, part: &Transfer) {
        self.heard += 1;
        let number = self.offers.get(&id).map_or(self.heard, |it| it.number);
        self.insert_as(id, part, number);
    }

    /// Notes that of a lot, which may have come at any time.
    pub fn insert_hidden(&mut self, id: LotId, part: &Transfer) {
        self.insert_as(id, part, 0);
    }

    fn insert_as(&mut self, id: LotId, part: &Transfer, number: u64) {
        self.remove(id);
        let Posting { to, amount, .. } = part.carried();
        if let Some(payee) = to.wallet().filter(|_| !amount.is_zero()) {
            let room = if part.heeds_ceiling() { amount } else { Amount::ZERO };
            self.offers.insert(id, Entry { payee, amount, room, number });
            self.by_room.entry((payee, room)).or_default().insert(id);
            *self.sums.entry((payee, id.source)).or_default() += u128::from(amount.0);
        }
    }

    pub fn remove(&mut self, id: LotId) {
        let Some(Entry { payee, amount, room, .. }) = self.offers.remove(&id) else { return };
        let alike = self.by_room.get_mut(&(payee, room)).expect("every offer is listed");
        alike.remove(&id);
        if alike.is_empty() {
            self.by_room.remove(&(payee, room));
        }
        let sum = self.sums.get_mut(&(payee, id.source)).expect("every offer is summed");
        *sum -= u128::from(amount.0);
        if *sum == 0 {
            self.sums.remove(&(payee, id.source));
        }
    }

    /// Forgets the offers from `source` that are `dead`.
    pub fn remove_dead(&mut self, source: ShardId, dead: impl Fn(&LotId) -> bool) {
        let theirs = self.offers.range(LotId::all_from(source)).map(|(&id, _)| id);
        theirs.filter(dead).collect::<Vec<_>>().into_iter().for_each(|id| self.remove(id));
    }

    /// The number of the last offer. One that comes after a roll call is over was not acknowledged before that
    /// began, so the call's decline need not wait for it.
    pub fn heard(&self) -> u64 {
        self.heard
    }

    /// The sum of the offers to `payee` that would fit, if it has only so much `room`.
    pub fn fitting(&self, payee: WalletId, room: Option<Amount>) -> Amount {
        let add = Amount::saturating_add;
        match room.filter(|&room| self.beyond(payee, room).next().is_some()) {
            None => self.of(payee).map(|(_, sum)| sum).fold(Amount::ZERO, add),
            Some(room) => {
                let fitting = self.entries((payee, Amount::ZERO)..=(payee, room));
                fitting.map(|it| it.amount).fold(Amount::ZERO, add)
            }
        }
    }

    /// Whether any offer to `payee` up to the number `last` needs more than `room`.
    pub fn has_unfitting(&self, payee: WalletId, room: Amount, last: u64) -> bool {
        self.beyond(payee, room).any(|it| it.number <= last)
    }

    fn beyond(&self, payee: WalletId, room: Amount) -> impl Iterator<Item = &Entry> {
        self.entries((Bound::Excluded((payee, room)), Bound::Included((payee, Amount(u64::MAX)))))
    }

    fn entries(&self, range: impl RangeBounds<(WalletId, Amount)>) -> impl Iterator<Item = &Entry> {
        self.by_room.range(range).flat_map(|(_, ids)| ids).map(|id| &self.offers[id])
    }

    /// What each shard has offered to `payee`.
    pub fn of(&self, payee: WalletId) -> impl Iterator<Item = (ShardId, Amount)> {
        let sums = self.sums.range((payee, 0)..=(payee, ShardId::MAX));
        sums.map(|(&(_, source), &sum)| (source, Amount(u64::try_from(sum).unwrap_or(u64::MAX))))
    }
}
