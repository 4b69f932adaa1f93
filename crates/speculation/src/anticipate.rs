//! [Prefetching](tollgate_ledger::prefetch) what a block of transfers, offers or receipts will need.

use tollgate_ledger::{Attempt, Books, ShardId, Transfer, WalletId};

use crate::{Speculation, lots::LotId};

impl Speculation {
    /// A hint that these transfers are about to be submitted. Other prefetching can go on `meanwhile`.
    #[inline]
    pub fn anticipate(&self, transfers: &[&Transfer], meanwhile: impl FnOnce()) {
        let wallets = |it: &&Transfer| [it.id.wallet, it.payee().unwrap_or(it.id.wallet)];
        transfers.iter().for_each(|it| _ = wallets(it).map(|id| self.overlays.prefetch(id)));
        meanwhile();
        transfers.iter().for_each(|it| _ = wallets(it).map(|id| self.overlays.prefetch_entry(id)));
    }

    /// A hint that these wallets are about to be read.
    pub fn anticipate_reads(&self, books: &Books, ids: impl Iterator<Item = WalletId> + Clone) {
        ids.clone().for_each(|id| self.overlays.prefetch(id));
        books.anticipate_wallets(ids);
    }

    /// A hint that the offers or receipts of these payments have come from `source`.
    pub fn anticipate_arrivals<'a>(
        &self,
        books: &Books,
        source: ShardId,
        payments: impl Iterator<Item = (&'a Transfer, Option<Attempt>)> + Clone,
    ) {
        let payees = payments.clone().filter_map(|(transfer, _)| transfer.payee());
        let lots = payments.filter_map(|(_, attempt)| Some(LotId { source, attempt: attempt? }));
        payees.clone().for_each(|payee| self.overlays.prefetch(payee));
        lots.clone().for_each(|lot| self.lots.prefetch(&lot));
        books.anticipate_wallets(payees.clone());
        payees.for_each(|payee| self.overlays.prefetch_entry(payee));
        lots.for_each(|lot| self.lots.prefetch_entry(&lot));
    }
}
