//! The ops on holds and on frozen wallets, and what can be asked about them.
//!
//! Held money stays in its wallet's balance, which is never less than the sum of the wallet's holds. So
//! conservation and closing need no rule for it. The books read no clock to end a hold: its expiry is an op,
//! and the order of the log settles every race.

use super::{Books, Breach, require};
use crate::{
    Amount, Archive, Expiry, Fact, Hold, HoldEnd, HoldState, Mark, Release, Restraint, Step,
    Takeover, Transfer, TransferId, VERSION_18, Wallet, WalletId, restraints::Counted,
};

const NOT_ACTIVE: Breach = Breach("no such active hold");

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

    /// How many wallets would take about as much memory as these wallets and holds do.
    pub fn size_in_wallets(&self) -> u64 {
        // With the longest key and reference, a hold takes about 680 bytes.
        const WALLETS_PER_HOLD: u64 = 11;
        self.wallet_count() + WALLETS_PER_HOLD * self.hold_count()
    }

    /// The active holds in the order in which they expire, from the first or after a given one.
    pub fn holds_by_expiry(&self, after: Option<Expiry>) -> impl Iterator<Item = &Hold> {
        self.restraints.holds_by_expiry(after)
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

    /// A wallet's balance, less its holds.
    #[inline]
    pub fn unheld(&self, id: WalletId) -> Amount {
        self.wallet(id).map_or(Amount::ZERO, |it| it.checked_balance() - self.held(id, it))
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

    /// Fails if a freeze or a hold forbids this debit. Gives the hold that it captures.
    #[inline]
    pub(super) fn check_restraints(&self, transfer: &Transfer) -> Result<Option<Hold>, Breach> {
        match transfer.payer() {
            Some(payer) if !self.restraints.is_empty() || transfer.capture().is_some() => {
                self.check_restraints_of(payer, transfer)
            }
            Some(_) | None => Ok(None),
        }
    }

    fn check_restraints_of(&self, id: WalletId, debit: &Transfer) -> Result<Option<Hold>, Breach> {
        let wallet = self.wallet(id).copied().unwrap_or_default();
        let Restraint { held, frozen } = self.restraint(id, &wallet);
        require(!frozen, "a debit of a frozen wallet")?;
        let Some(hold) = debit.captured_hold() else {
            let spares_holds = held <= wallet.balance.beyond(debit.amount);
            require(spares_holds, "a debit of held money")?;
            return Ok(None);
        };
        let hold = self.hold(&hold).ok_or(NOT_ACTIVE)?;
        require(debit.amount <= hold.remaining, "a capture above its hold")?;
        Ok(Some(hold.clone()))
    }

    pub(super) fn authorize(
        &mut self,
        authorization: &Transfer,
        expires_in_ms: u64,
        archive: &mut impl Archive,
    ) -> Result<(), Breach> {
        let (id, remaining) = (authorization.id.wallet, authorization.amount);
        require(!self.is_frozen(id) || authorization.only_renews(), "a hold on a frozen wallet")?;
        let (old, available) = match authorization.takeover() {
            None => (None, self.unheld(id)),
            Some(Takeover { hold, may_grow }) => {
                require(self.version() >= VERSION_18, "a takeover before version 18")?;
                let old = self.hold(&hold).ok_or(NOT_ACTIVE)?;
                let free = if may_grow { self.unheld(id) } else { Amount::ZERO };
                (Some(old.clone()), old.remaining.saturating_add(free))
            }
        };
        require(remaining <= available, "a hold on money that is not there")?;
        if let Some(old) = old {
            self.end_hold(&old, HoldEnd::Voided, old.remaining, archive);
        }
        self.open_wallet(id)?.set_restrained(true);
        let expires_at_ms = self.clock_ms().saturating_add(expires_in_ms);
        self.decide(authorization, Step::Held(expires_at_ms), None, archive);
        let (authorization, event) = (authorization.clone(), self.last_event());
        self.restraints.insert(Hold { authorization, event, expires_at_ms, remaining });
        Ok(())
    }

    /// Takes a payment that has just been debited out of the hold that it captures.
    pub(super) fn capture(&mut self, hold: &Hold, payment: &Transfer, archive: &mut impl Archive) {
        let rest = hold.remaining - payment.amount;
        let keeps =
            payment.capture().is_some_and(|it| it.keep || planted::bug("every-capture-keeps"));
        if keeps && !rest.is_zero() {
            self.restraints.reduce(hold, payment.amount);
        } else {
            self.end_hold(hold, HoldEnd::Captured, rest, archive);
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
        let restrained =
            self.restraints.reduce(hold, hold.remaining) || self.restraints.is_frozen(id);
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
            let restrained = frozen || !self.restraints.held(id).is_zero();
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
        let frozen = self.restraints.frozen().map(|id| (id, Amount::ZERO));
        self.restraints.all_held().chain(frozen).all(|(id, held)| {
            let wallet = self.wallets.get_mut(id).filter(|it| held <= it.balance);
            wallet.map(|it| it.set_restrained(true)).is_some()
        })
    }
}
