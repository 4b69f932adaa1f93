//! Offers that are not shown as pending value, though their debits may still commit.
//!
//! A lot is dropped when it has waited too long, and an offer is not shown if it is stale, beyond
//! the cap, or for a wallet that is not open. Nobody can spend that money. But its payer was told
//! `tentative`, so a payment that it would cover must not be rejected either. An offer stays here until
//! its source settles the matter, with a receipt or by withdrawing it.

use std::collections::BTreeMap;

use tollgate_ledger::{Amount, ShardId, WalletId};

use crate::lots::LotId;

#[derive(Debug, Default)]
pub(crate) struct Unshown {
    offers: BTreeMap<LotId, (WalletId, Amount)>,
    /// Their sums, by payee and source.
    sums: BTreeMap<(WalletId, ShardId), u128>,
}

impl Unshown {
    pub fn insert(&mut self, id: LotId, payee: Option<WalletId>, amount: Amount) {
        self.remove(id);
        if let Some(payee) = payee.filter(|_| !amount.is_zero()) {
            self.offers.insert(id, (payee, amount));
            *self.sums.entry((payee, id.source)).or_default() += u128::from(amount.0);
        }
    }

    pub fn remove(&mut self, id: LotId) {
        let Some((payee, amount)) = self.offers.remove(&id) else { return };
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

    /// What each shard has offered to `payee`.
    pub fn of(&self, payee: WalletId) -> impl Iterator<Item = (ShardId, Amount)> {
        let sums = self.sums.range((payee, 0)..=(payee, ShardId::MAX));
        sums.map(|(&(_, source), &sum)| (source, Amount(u64::try_from(sum).unwrap_or(u64::MAX))))
    }
}
