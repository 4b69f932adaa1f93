//! Freezing a wallet without reverting anybody's payment.
//!
//! A dependent debit has been acknowledged, and is not in the log yet. The books would refuse it after a
//! freeze. So the wallet first takes no new debits, and its freeze is proposed once each dependent one has
//! been proposed or reverted. That takes at most as long as a lot is shown.

use std::collections::BTreeMap;

use tollgate_ledger::{Books, Op, TokenId, WalletId};

use crate::Speculation;

/// The wallets that are being frozen or unfrozen.
pub(crate) type Freezes = BTreeMap<WalletId, Freeze>;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Freeze {
    /// The wallet will be frozen, for this token, once it has no dependent debits.
    Draining(TokenId),
    /// Whether it is frozen, once everything proposed has committed.
    Decided(bool),
}

impl Speculation {
    /// Whether a wallet is being frozen or unfrozen.
    pub fn is_freezing(&self, id: WalletId) -> bool {
        self.freezes.contains_key(&id)
    }

    /// Begins to freeze or unfreeze an open wallet, for which neither is [under way](Self::is_freezing).
    pub fn freeze(&mut self, id: WalletId, frozen: bool, by: TokenId) {
        let has_dependents = self.overlays.get(id).is_some_and(|overlay| overlay.dependent > 0);
        if frozen && has_dependents && !planted::bug("freeze-without-draining") {
            self.freezes.insert(id, Freeze::Draining(by));
        } else {
            self.freezes.insert(id, Freeze::Decided(frozen));
            self.effects.act_for(by);
            self.effects.ops.push(Op::Freeze(id, frozen));
        }
    }

    /// Proposes the freezes that no longer have to wait.
    pub fn resume_freezes(&mut self) {
        let draining = self.freezes.iter().filter_map(|(&id, it)| match *it {
            Freeze::Draining(by) => Some((id, by)),
            Freeze::Decided(_) => None,
        });
        Vec::from_iter(draining).into_iter().for_each(|(id, by)| self.freeze(id, true, by));
    }

    #[inline]
    pub(crate) fn freeze_of(&self, books: &Books, id: WalletId) -> Freeze {
        self.freezes.get(&id).copied().unwrap_or_else(|| Freeze::Decided(books.is_frozen(id)))
    }
}
