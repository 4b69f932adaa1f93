//! The op that sets a wallet's [bounds](crate::bounds), and the credit that goes with them.

use super::{Books, Breach, require, view::NOT_OPEN};
use crate::{
    Amount, Archive, Bounds, Fact, Signed, Transfer, VERSION_19, Wallet, WalletId, bounds::Bounded,
};

impl Books {
    /// Whether any wallet here has had bounds, or has been forced below zero.
    #[inline]
    pub fn has_bounds(&self) -> bool {
        self.restraints.has_bounded()
    }

    #[inline]
    pub(super) fn bounded(&self, id: WalletId, wallet: &Wallet) -> Option<Bounded> {
        if wallet.is_restrained() { self.restraints.bounded(id) } else { None }
    }

    /// The bounds of `wallet`, which has this number, and their version. A change must name that version,
    /// so that a late one cannot undo those that came after it.
    #[inline]
    pub fn bounds(&self, id: WalletId, wallet: &Wallet) -> (Bounds, u64) {
        self.bounded(id, wallet).map(|it| (it.bounds, it.version)).unwrap_or_default()
    }

    /// Every wallet that has had bounds, with what [`Self::bounds`] gives, in no order.
    pub fn all_bounds(&self) -> impl Iterator<Item = (WalletId, Bounds, u64)> {
        let all = self.restraints.all_bounded().filter(|(_, it)| it.version > 0);
        all.map(|(id, it)| (id, it.bounds, it.version))
    }

    /// The final balance of `wallet`, which has this number, as users see it.
    #[inline]
    pub fn final_balance(&self, id: WalletId, wallet: &Wallet) -> Signed {
        let credit = self.bounded(id, wallet).map_or(Amount::ZERO, |it| it.credit);
        Signed(i128::from(wallet.checked_balance().0) - i128::from(credit.0))
    }

    /// Whether `wallet`, which has this number, can ever have been below zero.
    pub fn may_have_owed(&self, id: WalletId, wallet: &Wallet) -> bool {
        self.bounded(id, wallet).is_some()
    }

    /// Whether `wallet`, which has this number, has no money, owes none and holds none.
    pub fn is_empty(&self, id: WalletId, wallet: &Wallet) -> bool {
        self.final_balance(id, wallet).0 == 0 && self.restraint(id, wallet).held.is_zero()
    }

    /// Gives a wallet its bounds, and counts that. Only a change is an event.
    pub(super) fn bound(
        &mut self,
        id: WalletId,
        bounds: Bounds,
        least_version: u64,
        archive: &mut impl Archive,
    ) -> Result<(), Breach> {
        require(self.version() >= VERSION_19, "bounds before version 19")?;
        bounds.flaw().map_or(Ok(()), |flaw| Err(Breach(flaw)))?;
        let before = self.restraints.bounded(id).unwrap_or_default();
        let version = least_version.max(before.version + 1);
        self.lend(id, Bounded { bounds, version, ..before }, Amount::ZERO)?;
        if bounds != before.bounds {
            let number = self.last_event() + 1;
            let earlier = std::mem::replace(&mut self.open_wallet(id)?.last_event, number);
            self.emit(Fact::Bounded(id, bounds, earlier), archive);
        }
        Ok(())
    }

    /// Lends a wallet whatever it lacks for this debit, whose money cannot come from its holds.
    pub(super) fn lend_for(&mut self, id: WalletId, debit: Amount) -> Result<(), Breach> {
        let wallet = self.wallet(id).ok_or(NOT_OPEN)?;
        if debit <= wallet.checked_balance() - self.restraint(id, wallet).held {
            return Ok(());
        }
        self.lend(id, self.restraints.bounded(id).unwrap_or_default(), debit)
    }

    /// Whether a recovered debit stays within its wallet's overdraft, or needed no free money. A hold that has taken
    /// over a larger one needed none, and is recovered just after that one's end.
    pub(super) fn is_funded(&self, id: WalletId, debit: &Transfer, archive: &dyn Archive) -> bool {
        let entry = self.restraints.bounded(id).unwrap_or_default();
        let taken_over = debit.takeover().and_then(|it| self.hold_state(&it.hold, archive));
        taken_over.is_some_and(|it| debit.amount <= it.released)
            || self.credit_needed(id, entry, debit.amount) <= entry.bounds.overdraft().0.into()
    }

    /// Lends a wallet what it lacks for a recovered debit, and says whether it may ever have owed that much.
    pub(super) fn lend_for_recovered(
        &mut self,
        id: WalletId,
        debit: &Transfer,
    ) -> Result<bool, Breach> {
        let entry = self.restraints.bounded(id).unwrap_or_default();
        if debit.is_forced() {
            let recoverable = entry.recoverable.saturating_add(debit.amount);
            self.lend(id, Bounded { recoverable, ..entry }, debit.amount)?;
        } else if self.credit_needed(id, entry, debit.amount) <= entry.recoverable.0.into() {
            self.lend_for(id, debit.amount)?;
        } else {
            return Ok(false);
        }
        Ok(true)
    }

    /// Lends a wallet whatever it lacks for a recovered debit whose funding is lost, and notes that it has.
    pub(super) fn lend_for_unfunded(&mut self, id: WalletId, debit: Amount) -> Result<(), Breach> {
        let entry = self.restraints.bounded(id).unwrap_or_default();
        if self.credit_needed(id, entry, debit) <= entry.credit.0.into() {
            return Ok(());
        }
        self.lend(id, Bounded { recoverable: Bounded::UNFUNDED, ..entry }, debit)
    }

    /// A page of the wallets after this one that were [lent to](Self::lend_for_unfunded), and what they still lack.
    pub(crate) fn debts_from_recovery(&self, after: Option<WalletId>) -> Vec<(WalletId, Amount)> {
        const PAGE: usize = 4_096;
        let all = self.restraints.all_bounded();
        let unfunded =
            all.filter(|(id, it)| it.recoverable == Bounded::UNFUNDED && Some(*id) > after);
        let debt = |(id, it): (_, Bounded)| {
            let needed = self.credit_needed(id, it, Amount::ZERO);
            (id, Amount::clamped(needed).beyond(it.bounds.overdraft()))
        };
        let mut debts = Vec::from_iter(unfunded.map(debt).filter(|(_, it)| !it.is_zero()));
        debts.sort_unstable();
        debts.truncate(PAGE);
        debts
    }

    /// Records `entry` with just the credit that its wallet needs, if that is about to pay `debit`.
    fn lend(&mut self, id: WalletId, entry: Bounded, debit: Amount) -> Result<(), Breach> {
        let asset = self.open_wallet(id)?.asset;
        let needed = self.credit_needed(id, entry, debit);
        let is_allowed = needed - i128::from(entry.credit.0) <= self.issuable(asset).0.into();
        require(is_allowed, "credit beyond the supply limit")?;
        let credit = u64::try_from(needed).map_err(|_| Breach("credit beyond 64 bits"))?;
        self.set_credit(id, Bounded { asset, ..entry }, Amount(credit))
    }

    /// Takes back the credit beyond its overdraft that a wallet no longer needs, after a deposit.
    #[inline(never)]
    pub(super) fn collect_debt(&mut self, id: WalletId) {
        let Some(entry) = self.restraints.bounded(id) else { return };
        if entry.credit > entry.bounds.overdraft() {
            let needed = Amount::clamped(self.credit_needed(id, entry, Amount::ZERO));
            self.set_credit(id, entry, needed.min(entry.credit)).expect("it has just been paid");
        }
    }

    /// Takes back the credit of an empty wallet that is closing. It keeps its entry, for its past balances.
    pub(super) fn end_credit(&mut self, id: WalletId) -> Result<(), Breach> {
        let Some(entry) = self.restraints.bounded(id) else { return Ok(()) };
        self.set_credit(id, Bounded { bounds: Bounds::default(), ..entry }, Amount::ZERO)
    }

    fn credit_needed(&self, id: WalletId, entry: Bounded, debit: Amount) -> i128 {
        let [held, debit, overdraft] =
            [self.restraints.held(id), debit, entry.bounds.overdraft()].map(|it| i128::from(it.0));
        let balance = self.wallet(id).map_or(0, |it| self.final_balance(id, it).0);
        overdraft.max(held + debit - balance)
    }

    /// Changes the credit and the stored balance alike, so that the final balance stays as it is.
    fn set_credit(&mut self, id: WalletId, entry: Bounded, credit: Amount) -> Result<(), Breach> {
        let wallet = self.open_wallet(id)?;
        let stored = i128::from(wallet.checked_balance().0) - i128::from(entry.credit.0);
        let stored = u64::try_from(stored + i128::from(credit.0));
        *wallet = wallet.with_balance(Amount(stored.map_err(|_| Breach("money from nowhere"))?));
        wallet.set_restrained(true);
        let recoverable = entry.recoverable.max(credit);
        self.restraints.set_bounded(id, Bounded { credit, recoverable, ..entry });
        Ok(())
    }
}
