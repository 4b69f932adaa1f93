//! A split that somebody is waiting for. News comes of one leg at a time, and clients hear of the whole.

use tollgate_ledger::{Amount, Status, Transfer, WalletId};
use tollgate_wire::Answer;

pub(crate) struct SplitProgress {
    transfer: Transfer,
    /// The committed status of each leg, once this leader may tell it.
    legs: Vec<Option<Status>>,
}

impl SplitProgress {
    /// Starts with no news of any leg. Gives nothing unless `transfer` is a split.
    #[inline]
    pub fn of(transfer: &Transfer) -> Option<Box<Self>> {
        Self::resume(transfer, transfer.legs().iter().map(|_| None))
    }

    /// The same, with what is known of each leg.
    #[inline]
    pub fn resume(
        transfer: &Transfer,
        legs: impl IntoIterator<Item = Option<Status>>,
    ) -> Option<Box<Self>> {
        let new = || Self { transfer: transfer.clone(), legs: legs.into_iter().collect() };
        (!transfer.legs().is_empty()).then(|| Box::new(new()))
    }

    pub fn transfer(&self) -> &Transfer {
        &self.transfer
    }

    /// What its legs pay to `payee`, if any does.
    pub fn paid_to(&self, payee: WalletId) -> Option<Amount> {
        let seen = if planted::bug("query-sees-first-leg") { 1 } else { usize::MAX };
        let legs = self.transfer.legs().iter().take(seen).filter(|leg| leg.to == payee);
        legs.map(|leg| leg.amount).reduce(|sum, amount| sum + amount)
    }

    /// Takes the status of one leg. Gives the answer for the whole, if its status has changed.
    pub fn advance(&mut self, leg: &Transfer, status: Status) -> Option<Answer> {
        let earlier = self.legs[usize::from(leg.leg()?.index)].replace(status);
        if self.legs.contains(&None) {
            return None;
        }
        let is_news =
            earlier.is_none() || Status::of_parts(self.legs.iter().flatten()).is_terminal();
        is_news.then(|| Answer::of_parts(self.legs.iter().flatten().cloned()))
    }
}
