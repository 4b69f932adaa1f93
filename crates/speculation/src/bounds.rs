//! Floors and ceilings as they will stand once everything proposed has committed.
//!
//! **A floor.** A wallet that is below it spends no pending value, because what comes in repays its debt first.
//! A higher floor and a forced debit wait for the dependent debits, which the books would otherwise refuse.
//!
//! **A ceiling.** The books go by the final balance at a credit's place in the log, which is predicted exactly
//! here. Pending value takes no room from final money, so a lot that no longer fits is withdrawn.

use std::{collections::VecDeque, time::Instant};

use foldhash::HashMap;
use tollgate_ledger::{
    Amount, Books, Bounds, Op, TokenId, Transfer, TransferId, WalletId,
    rules::{self, Payer, Plan, ReturnedLegs, View},
};

use crate::{Mode, Obstacle, Speculation, admit::Funding, assets::Issuing};

#[derive(Debug, Default)]
pub(crate) struct Bounding {
    /// Each wallet whose change has not committed: its new bounds, and how much more it may then owe.
    proposed: HashMap<WalletId, (Bounds, Amount)>,
    /// The most credit that those changes and the proposed forced debits can add.
    pub lending: Issuing,
    /// The part of that for each of those debits, in log order.
    forced: VecDeque<Amount>,
    /// What holds, captures and returned legs will add to a final balance, beyond what its overlay says.
    corrections: HashMap<WalletId, i128>,
    /// The proposed transfers that have legs which come straight back.
    pub returned: HashMap<TransferId, ReturnedLegs>,
    /// The wallets whose lots may have stopped fitting.
    crowded: Vec<WalletId>,
}

impl Bounding {
    /// Adds a correction as its op is proposed, or takes it off again as that commits.
    pub fn correct(&mut self, id: WalletId, by: i128) {
        let correction = self.corrections.entry(id).or_default();
        *correction += by;
        if *correction == 0 {
            self.corrections.remove(&id);
        }
    }

    #[inline(always)]
    pub fn proposed(&self, id: WalletId) -> Option<Bounds> {
        if self.proposed.is_empty() { None } else { self.proposed.get(&id).map(|it| it.0) }
    }
}

impl Speculation {
    /// Whether a change of a wallet's bounds has been proposed, and has not committed.
    pub fn is_bounding(&self, id: WalletId) -> bool {
        self.bounding.proposed.contains_key(&id)
    }

    /// Proposes new bounds for an open wallet, unless their credit would pass the supply limit. No change of
    /// them may be [under way](Self::is_bounding), and for a higher floor the wallet must be
    /// [drained](Self::drain_for_freeze).
    #[must_use]
    pub fn bound(
        &mut self,
        now: Instant,
        books: &Books,
        (id, bounds): (WalletId, Bounds),
        by: TokenId,
    ) -> bool {
        let ahead = self.ahead(now, books);
        let payer = ahead.payer(id).expect("it is open");
        // The wallet has been lent its overdraft, and whatever it owes beyond that.
        let debt = -(payer.unheld + ahead.proposed_gain(id) + i128::from(payer.floor));
        let lent = bounds.overdraft().beyond(Amount::clamped(payer.overdraft().max(debt)));
        if lent > ahead.issuable(payer.asset) {
            return false;
        }
        self.bounding.lending.propose(payer.asset, lent);
        self.bounding.proposed.insert(id, (bounds, lent));
        self.bounding.crowded.push(id);
        self.end_drain(id);
        self.effects.act_for(by);
        self.effects.ops.push(Op::Bound(id, bounds));
        true
    }

    pub(crate) fn bounded(&mut self, books: &Books, id: WalletId) {
        let (_, lent) = self.bounding.proposed.remove(&id).expect("it was proposed");
        self.bounding.lending.commit(books.wallet(id).expect("it is open").asset, lent);
    }

    /// Counts the new debt of a forced debit that is being proposed, before its money is taken.
    #[cold]
    pub(crate) fn lend_by_force(&mut self, now: Instant, books: &Books, debit: &Transfer) {
        let lent = rules::lent_by_force(&self.ahead(now, books), debit);
        self.bounding.lending.propose(self.asset_of(books, debit), lent);
        self.bounding.forced.push_back(lent);
    }

    /// The oldest forced debit has committed, so the books count its debt.
    #[cold]
    pub(crate) fn lent_by_force(&mut self, books: &Books, debit: &Transfer) {
        let lent = self.bounding.forced.pop_front().expect("it was proposed");
        self.bounding.lending.commit(books.asset_of(debit), lent);
    }

    /// What the books say of a payer, with the floor that it will have.
    #[inline(always)]
    pub(crate) fn with_proposed_floor(&self, books: &Books, id: WalletId, payer: Payer) -> Payer {
        let Some(bounds) = self.bounding.proposed(id) else { return payer };
        let present = books.wallet(id).map_or(0, |it| books.bounds(id, it).0.min);
        let unheld = payer.unheld + i128::from(present) - i128::from(bounds.min);
        Payer { unheld, floor: bounds.min, ..payer }
    }

    #[inline(always)]
    fn may_have_ceilings(&self, books: &Books) -> bool {
        books.has_bounds() || !self.bounding.proposed.is_empty()
    }

    /// What [`View::room`] will say.
    #[inline(always)]
    pub(crate) fn room(&self, books: &Books, id: WalletId) -> Option<i128> {
        if self.may_have_ceilings(books) { self.find_room(books, id) } else { None }
    }

    #[inline(never)]
    fn find_room(&self, books: &Books, id: WalletId) -> Option<i128> {
        let wallet = books.wallet(id)?;
        let max = self.bounding.proposed(id).unwrap_or_else(|| books.bounds(id, wallet).0).max?;
        let proposed = self.overlays.get(id).map_or(0, |it| it.credits_less_debits());
        let correction = self.bounding.corrections.get(&id).copied().unwrap_or(0);
        let correction = if planted::bug("room-counts-holds") { 0 } else { correction };
        Some(i128::from(max.0) - books.final_balance(id, wallet).0 - proposed - correction)
    }

    /// The room that a wallet's lots leave, if it has a ceiling.
    #[inline(always)]
    fn room_beside_lots(&self, books: &Books, id: WalletId) -> Option<i128> {
        let room = self.room(books, id)?;
        let shown = self.overlays.get(id).map(|it| [it.pending, it.drawn]).unwrap_or_default();
        Some(room - shown.iter().map(|it| i128::from(it.face_value().0)).sum::<i128>())
    }

    /// Whether this payment or leg would fit under its payee's ceiling even if all other lots became final.
    #[inline(always)]
    pub(crate) fn has_room_for_lot(&self, books: &Books, part: &Transfer) -> bool {
        let room = part.payee().and_then(|payee| self.room_beside_lots(books, payee));
        room.is_none_or(|room| i128::from(part.amount.0) <= room || !part.heeds_ceiling())
            || planted::bug("pending-beyond-ceiling")
    }

    /// Notes that a wallet may have less room for its lots than it had.
    #[inline(always)]
    pub(crate) fn note_crowded(&mut self, books: &Books, id: WalletId) {
        if self.may_have_ceilings(books)
            && self.overlays.get(id).is_some_and(|it| !it.lots.is_empty())
        {
            self.bounding.crowded.push(id);
        }
    }

    /// Stops showing the lots that no longer fit. One that is partly spent stays while it would fit by itself.
    pub(crate) fn shed_lots(&mut self, books: &Books) {
        while let Some(wallet) = self.bounding.crowded.pop() {
            let is_crowded =
                |it: &Self| it.room_beside_lots(books, wallet).is_some_and(|it| it < 0);
            let Some(overlay) = self.overlays.get(wallet).filter(|_| is_crowded(self)) else {
                continue;
            };
            for id in Vec::from_iter(overlay.lots.iter()).into_iter().rev() {
                let (part, unspent) = (&self.lots[&id].transfer, self.lots[&id].unspent);
                let fits_alone = self.room(books, wallet) >= Some(part.amount.0.into());
                let is_spent = unspent.face_value() < part.amount;
                if is_crowded(self) && part.heeds_ceiling() && !(is_spent && fits_alone) {
                    self.hide_lot(books, id);
                }
            }
        }
    }

    /// A forced debit needs money only for what the shard cannot lend, and waits for that as any debit does.
    /// What it takes beyond the floor, it must not take from earlier debits.
    #[cold]
    pub(crate) fn cover_by_force(
        &self,
        now: Instant,
        books: &Books,
        debit: &Transfer,
        plan: Plan,
        mode: Mode,
    ) -> Funding {
        let (overlay, balance) = (self.overlays.get(debit.id.wallet), plan.unheld);
        let free = overlay.map_or(balance, |it| it.ahead(balance) - i128::from(it.reserved.0));
        if free < plan.need() {
            return self.cover(now, books, debit, plan, Mode { instant: false, ..mode });
        }
        let takes_theirs = free < i128::from(debit.amount.0) + i128::from(mode.reserved_by_line.0);
        let has_dependents = overlay.is_some_and(|it| it.dependent > 0);
        let starves_refund = mode.starves_refund(overlay, balance, debit.amount.0.into());
        if starves_refund || takes_theirs && !mode.reserved_by_line.is_zero() {
            Funding::Blocked(Obstacle::Turn)
        } else if takes_theirs && has_dependents && !planted::bug("force-without-draining") {
            Funding::Blocked(Obstacle::ReservedFunds)
        } else {
            Funding::Firm(debit.amount)
        }
    }

    /// What has been offered to a wallet and is not shown, without what its ceiling would now keep out.
    pub fn expected(&self, books: &Books, id: WalletId) -> Amount {
        self.unshown.fitting(id, self.room(books, id).map(Amount::clamped))
    }

    /// How many offers have come that were not shown.
    pub fn offers_heard(&self) -> u64 {
        self.unshown.heard()
    }

    /// Whether any of the first so many of [those](Self::offers_heard) is for this wallet, and is not
    /// [expected](Self::expected). It is still credited if the wallet has room by then.
    pub fn has_unfitting_offers(&self, books: &Books, id: WalletId, heard: u64) -> bool {
        let room = self.room(books, id).map(Amount::clamped);
        room.is_some_and(|room| self.unshown.has_unfitting(id, room, heard))
    }

    /// The most that a payment [up to](Transfer::up_to) an amount can hope to take from this wallet. That
    /// counts no overdraft, and the money which is on its way unless the payment [is impatient](Mode::is_impatient).
    #[cold]
    pub fn obtainable(
        &self,
        now: Instant,
        books: &Books,
        id: WalletId,
        is_impatient: bool,
    ) -> Amount {
        let Some(payer) = self.ahead(now, books).payer(id) else { return Amount::ZERO };
        let overlay = self.overlays.get(id);
        let lots =
            overlay.into_iter().flat_map(|it| [it.pending, it.drawn]).map(|it| it.face_value());
        let hoped = lots.chain([self.expected(books, id)]).filter(|_| !is_impatient);
        let hoped = hoped.chain([self.maybe_overdue(now, books, id)]).map(|it| i128::from(it.0));
        let ahead = overlay.map_or(payer.unheld, |it| it.ahead(payer.unheld));
        Amount::clamped(ahead + hoped.sum::<i128>() - payer.overdraft())
    }
}
