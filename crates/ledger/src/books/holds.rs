//! The ops on holds and on frozen wallets, and what can be asked about them.
//!
//! Held money stays in its wallet's balance, which is never less than the sum of the wallet's holds. So
//! conservation and closing need no rule for it. The books read no clock to end a hold: its expiry is an op,
//! and the order of the log settles every race.

use super::{Books, Breach, require, view::NOT_ACTIVE};
use crate::{
    Amount, Archive, Expiry, Fact, Hold, HoldEnd, HoldState, Mark, Release, Restraint, Step,
    Transfer, TransferId, VERSION_18, Wallet, WalletId,
    restraints::Counted,
    rules::{HoldChange, View},
};

impl Books {
    /// The hold with this ID, if it is active.
    pub fn hold(&self, id: &TransferId) -> Option<&Hold> {
        self.restraints.hold(id)
    }

    /// Every frozen wallet, in no order.
    pub fn frozen(&self) -> impl Iterator<Item = WalletId> {
        self.restraints.frozen()
    }

    /// How many holds are active.
    pub fn hold_count(&self) -> u64 {
        self.restraints.hold_count() as u64
    }

    /// The active holds in the order in which they expire, from the first or after a given one.
    pub fn holds_by_expiry(&self, after: Option<Expiry>) -> impl Iterator<Item = &Hold> {
        self.restraints.holds_by_expiry(after)
    }

    /// One wallet's active holds in the order in which they expire, from the first or after a given one.
    pub fn holds_of(&self, id: WalletId, after: Option<Expiry>) -> impl Iterator<Item = &Hold> {
        self.restraints.holds_of(id, after)
    }

    /// What has become of the hold with this ID, unless there was none, or it has ended and is forgotten.
    pub fn hold_state(&self, id: &TransferId, archive: &dyn Archive) -> Option<HoldState> {
        self.hold(id).map(HoldState::from).or_else(|| {
            let (_, step, _) = self.marked(Mark::Returned, id, archive)?;
            step.release().map(HoldState::from)
        })
    }

    /// What keeps `wallet`, which has this number, from spending.
    #[inline]
    pub fn restraint(&self, id: WalletId, wallet: &Wallet) -> Restraint {
        Restraint {
            held: self.held(id, wallet),
            frozen: wallet.is_restrained() && self.restraints.is_frozen(id),
        }
    }

    #[inline]
    fn held(&self, id: WalletId, wallet: &Wallet) -> Amount {
        if wallet.is_restrained() { self.restraints.held(id) } else { Amount::ZERO }
    }

    /// What a wallet can spend: its final balance, less its holds and its floor.
    #[inline]
    pub fn unheld(&self, id: WalletId) -> Amount {
        View::payer(self, id).map_or(Amount::ZERO, |it| Amount::clamped(it.unheld))
    }

    #[inline]
    pub fn is_frozen(&self, id: WalletId) -> bool {
        self.restraints.has_frozen()
            && self.wallet(id).is_some_and(|wallet| wallet.is_restrained())
            && self.restraints.is_frozen(id)
    }

    /// How many freezes and unfreezes a wallet has had since version 18, even if they changed nothing.
    /// A request names this number, so that a late one cannot undo those that came after it.
    #[inline]
    pub fn freeze_version(&self, id: WalletId) -> u64 {
        // The requests from before version 18 all name 0.
        let first = if self.front.has_uncounted_freezes {
            crate::version::UPGRADED_FREEZE_VERSION
        } else {
            0
        };
        self.restraints.count(Counted::Freezes, id).max(first)
    }

    /// Grants a hold that has been planned, in place of any that it has `taken_over`.
    pub(super) fn authorize(
        &mut self,
        authorization: &Transfer,
        expires_in_ms: u64,
        taken_over: Option<HoldChange>,
        archive: &mut impl Archive,
    ) -> Result<(), Breach> {
        let (id, remaining) = (authorization.id.wallet, authorization.amount);
        if let Some(change) = taken_over {
            require(self.version() >= VERSION_18, "a takeover before version 18")?;
            self.draw_on_hold(authorization, change, HoldEnd::Voided, archive);
        }
        self.open_wallet(id)?.set_restrained(true);
        let expires_at_ms = self.clock_ms().saturating_add(expires_in_ms);
        self.decide(authorization, Step::Held(expires_at_ms), None, archive);
        let (authorization, event) = (authorization.clone(), self.last_event());
        self.restraints.insert(Hold { authorization, event, expires_at_ms, remaining });
        Ok(())
    }

    /// Makes the planned change to the hold that a transfer captures or takes over.
    pub(super) fn draw_on_hold(
        &mut self,
        transfer: &Transfer,
        HoldChange { kept, released }: HoldChange,
        end: HoldEnd,
        archive: &mut impl Archive,
    ) {
        let hold = transfer.drawn_hold().and_then(|id| self.hold(&id).cloned());
        let hold = hold.expect("the plan has found it active");
        if kept.is_zero() {
            self.end_hold(&hold, end, released, archive);
        } else {
            self.restraints.reduce(&hold, hold.remaining - kept);
        }
    }

    /// Voids a hold, or expires it.
    pub(super) fn release(
        &mut self,
        id: &TransferId,
        end: HoldEnd,
        archive: &mut impl Archive,
    ) -> Result<(), Breach> {
        require(end != HoldEnd::Captured, "a capture without a payment")?;
        let hold = self.hold(id).cloned().ok_or(NOT_ACTIVE)?;
        self.end_hold(&hold, end, hold.remaining, archive);
        Ok(())
    }

    fn end_hold(&mut self, hold: &Hold, end: HoldEnd, amount: Amount, archive: &mut impl Archive) {
        let id = hold.authorization.id.wallet;
        let restrained = self.restraints.reduce(hold, hold.remaining)
            || self.restraints.is_frozen(id)
            || self.restraints.bounded(id).is_some();
        let wallet = self.open_wallet(id);
        wallet.expect("a wallet with a hold has money, and so is open").set_restrained(restrained);
        let release = Release { end, amount, expires_at_ms: hold.expires_at_ms };
        self.record(&hold.authorization, Step::Released(release.into()), None, archive);
    }

    /// Freezes a wallet, or unfreezes it. Only a change is an event.
    pub(super) fn freeze(
        &mut self,
        id: WalletId,
        frozen: bool,
        archive: &mut impl Archive,
    ) -> Result<(), Breach> {
        self.open_wallet(id)?;
        if self.version() >= VERSION_18 {
            self.restraints.set_count(Counted::Freezes, id, self.freeze_version(id) + 1);
        }
        if self.is_frozen(id) != frozen {
            self.restraints.set_frozen(id, frozen);
            let restrained = frozen
                || !self.restraints.held(id).is_zero()
                || self.restraints.bounded(id).is_some();
            let number = self.last_event() + 1;
            let wallet = self.open_wallet(id)?;
            wallet.set_restrained(restrained);
            let earlier = std::mem::replace(&mut wallet.last_event, number);
            self.emit(Fact::Freeze(id, frozen, earlier), archive);
        }
        Ok(())
    }

    /// Marks the wallets that have restraints, in books that have just been read from their pages. Says
    /// whether each of them exists, and has the money that it holds.
    pub(crate) fn mark_restrained(&mut self) -> bool {
        let bounded = self.restraints.all_bounded().map(|(id, _)| id);
        let others = self.restraints.frozen().chain(bounded).map(|id| (id, Amount::ZERO));
        self.restraints.all_held().chain(others).all(|(id, held)| {
            let wallet = self.wallets.get_mut(id).filter(|it| held <= it.balance);
            wallet.map(|it| it.set_restrained(true)).is_some()
        })
    }
}
