//! Freezing a wallet without reverting anybody's payment.
//!
//! A dependent debit has been acknowledged, and is not in the log yet. The books would refuse it after a
//! freeze. So the wallet first takes no new debits, and its freeze is proposed once each dependent one has
//! been proposed or reverted. Its caller keeps asking meanwhile. If it gives up, the wallet pays again.

use std::{collections::BTreeMap, time::Instant};

use tollgate_ledger::{Op, TokenId, WalletId};

use crate::Speculation;

/// The wallets that are being frozen or unfrozen.
pub(crate) type Freezes = BTreeMap<WalletId, Freeze>;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Freeze {
    /// The wallet takes no debits until then, because a freeze is waiting for its dependent ones.
    Draining(Instant),
    /// Whether it is frozen, once everything proposed has committed.
    Decided(bool),
}

impl Speculation {
    /// Whether a wallet's freeze or unfreeze has been proposed, and has not committed.
    pub fn is_freezing(&self, id: WalletId) -> bool {
        matches!(self.freezes.get(&id), Some(Freeze::Decided(_)))
    }

    /// Whether a freeze is waiting for the wallet's dependent debits.
    #[inline]
    pub fn is_draining(&self, id: WalletId) -> bool {
        matches!(self.freezes.get(&id), Some(Freeze::Draining(_)))
    }

    /// Says whether dependent debits keep a wallet from being frozen, or its floor from rising. If so, it takes no more `until` then.
    pub fn drain_for_freeze(&mut self, id: WalletId, until: Instant) -> bool {
        let has_dependents = self.overlays.get(id).is_some_and(|overlay| overlay.dependent > 0)
            && !planted::bug("freeze-without-draining");
        if has_dependents {
            self.freezes.insert(id, Freeze::Draining(until));
        }
        has_dependents
    }

    /// Proposes to unfreeze an open wallet, or to freeze one that is [drained](Self::drain_for_freeze).
    /// Neither may be [under way](Self::is_freezing).
    pub fn freeze(&mut self, id: WalletId, frozen: bool, by: TokenId) {
        self.freezes.insert(id, Freeze::Decided(frozen));
        self.effects.act_for(by);
        self.effects.ops.push(Op::Freeze(id, frozen));
    }

    /// Lets a drained wallet pay again, because what it was drained for has been proposed.
    pub(crate) fn end_drain(&mut self, id: WalletId) {
        if self.is_draining(id) {
            self.freezes.remove(&id);
        }
    }

    /// Lets the wallets pay again whose freezes nobody asks for any more.
    pub fn end_abandoned_drains(&mut self, now: Instant) {
        self.freezes.retain(|_, freeze| match *freeze {
            Freeze::Draining(until) => now < until,
            Freeze::Decided(_) => true,
        });
    }
}
