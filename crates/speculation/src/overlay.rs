//! Wallets that have something under way. A wallet at rest has no wallet overlay.
//!
//! Nearly every transfer makes two wallet overlays and ends them a moment later, so that must be cheap. They
//! live in a ring, and an ordinary one allocates nothing:
//! the credits of all wallet overlays share one queue, since they commit in the order proposed.
//! A wallet overlay holds only differences from the books, so making one needs no visit to them.

use std::{collections::VecDeque, mem, ops, time::Instant};

use tollgate_ledger::{Amount, TransferId, WalletId, prefetch};
use tollgate_slots::{AHEAD, RingMap};

use crate::{Speculation, lot_set::LotSet};

/// The most transfers named in one `depends_on`.
pub const DEPENDS_ON_MAX: usize = 64;
/// A payment that is not instant follows the chains of so many credits, and beyond that assumes the worst.
const FOLLOWED_MAX: u32 = 256;
/// Room for this many credits is never given back.
const ROOM_KEPT: usize = 256;

/// Value that may still be withdrawn. It does not add to an [`Amount`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Pending(pub(crate) Amount);

impl Pending {
    /// What it will be worth if it becomes final.
    pub fn face_value(self) -> Amount {
        self.0
    }
}

impl ops::AddAssign for Pending {
    fn add_assign(&mut self, other: Self) {
        self.0 += other.0;
    }
}

impl ops::SubAssign for Pending {
    fn sub_assign(&mut self, other: Self) {
        self.0 -= other.0;
    }
}

/// A sum of amounts, which may be more than exists: the same money can pass through many times.
#[derive(Clone, Copy, Debug, Default)]
#[repr(Rust, packed(8))]
struct Sum(u128);

impl Sum {
    fn get(self) -> u128 {
        self.0
    }

    #[inline(always)]
    fn add(&mut self, amount: Amount) {
        self.0 += u128::from(amount.0);
    }

    #[inline(always)]
    fn take(&mut self, amount: Amount) {
        self.0 -= u128::from(amount.0);
    }
}

#[derive(Debug, Default)]
pub(crate) struct WalletOverlay {
    /// What has been proposed: debits, credits, and the ends of holds.
    debiting: Sum,
    crediting: Sum,
    releasing: Sum,
    /// The part of the balance [ahead](Self::ahead) that dependent debits have been promised.
    pub reserved: Amount,
    /// How many debits are dependent.
    pub dependent: u32,
    /// How many credits have been proposed, and the numbers of the first and the last.
    credit_count: u32,
    first_credit: CreditNumber,
    last_credit: CreditNumber,
    /// The lots that are not all spent.
    pub lots: LotSet,
    /// Their unspent parts.
    pub pending: Pending,
    /// What dependent debits have drawn from lots that are still shown. A revert would give it back.
    pub drawn: Pending,
}

impl WalletOverlay {
    /// What the final, unheld `balance` will be once everything proposed has committed. A deposed
    /// leader can be paid money that it thinks it still has, so this may be more than exists.
    #[inline]
    pub fn ahead(&self, balance: i128) -> i128 {
        balance + self.credits_less_debits() + self.releasing.get().cast_signed()
    }

    #[inline]
    pub fn credits_less_debits(&self) -> i128 {
        self.crediting.get().cast_signed() - self.debiting.get().cast_signed()
    }

    /// What uncommitted debits have been promised.
    #[inline]
    fn promised(&self) -> i128 {
        self.debiting.get().cast_signed() + i128::from(self.reserved.0)
    }

    #[inline(always)]
    pub fn only_shows_lots(&self) -> bool {
        self.debiting.get() | self.releasing.get() | u128::from(self.dependent | self.credit_count)
            == 0
    }

    /// The part of the final, unheld `balance` that no uncommitted debit has been promised.
    #[inline]
    pub fn unpromised(&self, balance: i128) -> Amount {
        Amount::clamped(balance - self.promised())
    }

    /// The same with the money that is being released, which is final too.
    #[inline]
    pub fn unpromised_once_released(&self, balance: i128) -> Amount {
        self.unpromised(balance + self.releasing.get().cast_signed())
    }
}

/// Credits are numbered in log order, and the numbers wrap.
type CreditNumber = u32;

/// The longest chain of uncommitted transfers that begins with a tentative one, and ends with a credit.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Chain {
    depth: u8,
    /// Nothing in it is tentative once this credit has committed. None is the credit at its end.
    until: Option<CreditNumber>,
}

impl Chain {
    pub fn of_instant(depth: u8) -> Self {
        Self { depth, until: None }
    }
}

/// A credit that has been proposed, and has not committed.
#[derive(Debug)]
pub(crate) struct Credit {
    pub id: TransferId,
    chain: Chain,
    /// Since when its value has been pending.
    pub since: Instant,
    /// The same wallet's next, if it has one.
    next: CreditNumber,
}

#[derive(Debug, Default)]
pub(crate) struct WalletOverlays {
    by_wallet: RingMap<WalletId, WalletOverlay>,
    /// In log order.
    credits: VecDeque<Credit>,
    /// How many credits have committed, which is the number of the first that has not.
    credited: CreditNumber,
    /// The slot of each proposed debit's and credit's wallet overlay, in log order. It is only a guess.
    slots: VecDeque<u32>,
}

impl WalletOverlays {
    #[inline]
    pub fn get(&self, id: WalletId) -> Option<&WalletOverlay> {
        self.by_wallet.get(&id)
    }

    #[inline(always)]
    pub fn prefetch(&self, id: WalletId) {
        self.by_wallet.prefetch(&id);
    }

    #[inline]
    pub fn prefetch_entry(&self, id: WalletId) {
        self.by_wallet.prefetch_entry(&id);
    }

    pub fn trim(&mut self) {
        self.slots.shrink_to(4 * self.slots.len() + ROOM_KEPT);
        self.by_wallet.trim();
        self.credits.shrink_to(4 * self.credits.len() + ROOM_KEPT);
    }

    /// A wallet overlay's credits, in log order.
    pub fn credits(&self, overlay: &WalletOverlay) -> impl Iterator<Item = &Credit> {
        let mut number = overlay.first_credit;
        (0..overlay.credit_count).map(move |_| {
            let credit = &self.credits[number.wrapping_sub(self.credited) as usize];
            number = credit.next;
            credit
        })
    }

    /// How many uncommitted credits are ahead of this one, unless it has committed.
    fn place(&self, number: CreditNumber) -> Option<u32> {
        Some(number.wrapping_sub(self.credited)).filter(|&it| (it as usize) < self.credits.len())
    }

    /// The length of a credit's [`Chain`].
    #[inline]
    pub fn depth(&self, Credit { chain, .. }: &Credit) -> u8 {
        if chain.until.is_none_or(|it| self.place(it).is_some()) { chain.depth } else { 0 }
    }

    /// The chain of a payment that is not instant, and needs this overlay's credits.
    pub fn extend_chain(&self, overlay: &WalletOverlay) -> Chain {
        if overlay.credit_count > FOLLOWED_MAX {
            return Chain { depth: u8::MAX, until: Some(overlay.last_credit) };
        }
        let (mut number, mut depth, mut last) = (overlay.first_credit, 0, None);
        for credit in self.credits(overlay) {
            if let beneath @ 1.. = self.depth(credit) {
                depth = beneath.saturating_add(1).max(depth);
                last = last.max(self.place(credit.chain.until.unwrap_or(number)));
            }
            number = credit.next;
        }
        Chain { depth, until: last.map(|place| self.credited.wrapping_add(place)) }
    }

    /// Changes a wallet's wallet overlay, which exists for just as long as it has something to say.
    pub fn change(&mut self, id: WalletId, change: impl FnOnce(&mut WalletOverlay)) {
        let slot = self.by_wallet.slot_or_insert_with(id, WalletOverlay::default);
        self.change_at(slot, change);
    }

    /// The wallet overlay for a debit or a credit that is being proposed.
    #[inline(always)]
    fn propose(&mut self, id: WalletId) -> &mut WalletOverlay {
        let slot = self.by_wallet.slot_or_insert_with(id, WalletOverlay::default);
        self.slots.push_back(slot as u32);
        &mut self.by_wallet[slot]
    }

    /// Changes that of the oldest of those, which has committed.
    #[inline(always)]
    fn commit(&mut self, id: WalletId, change: impl FnOnce(&mut WalletOverlay)) {
        let guess = self.slots.pop_front().expect("it was proposed") as usize;
        self.slots.get(2 * AHEAD).inspect(|&&later| self.by_wallet.prefetch_slot(later as usize));
        let slot =
            self.by_wallet.slot_by_guess(&id, guess).expect("it has kept its wallet overlay");
        self.change_at(slot, change);
    }

    #[inline(always)]
    fn change_at(&mut self, slot: usize, change: impl FnOnce(&mut WalletOverlay)) {
        let overlay = &mut self.by_wallet[slot];
        change(overlay);
        if overlay.only_shows_lots() && overlay.lots.is_empty() {
            self.by_wallet.free(slot);
        }
    }

    #[inline(always)]
    pub fn debit(&mut self, id: WalletId, amount: Amount) {
        self.propose(id).debiting.add(amount);
    }

    #[inline(always)]
    pub fn credit(
        &mut self,
        id: WalletId,
        transfer: &TransferId,
        amount: Amount,
        chain: Chain,
        since: Instant,
    ) {
        let number = self.credited.wrapping_add(self.credits.len() as CreditNumber);
        self.credits.push_back(Credit { id: transfer.clone(), chain, since, next: number });
        let overlay = self.propose(id);
        overlay.crediting.add(amount);
        overlay.credit_count += 1;
        let before = mem::replace(&mut overlay.last_credit, number);
        if overlay.credit_count == 1 {
            overlay.first_credit = number;
        } else {
            self.credits[before.wrapping_sub(self.credited) as usize].next = number;
        }
    }

    /// The value of this wallet's last credit was pending before, as a lot.
    pub fn backdate(&mut self, id: WalletId, since: Instant) {
        if let Some(overlay) = self.by_wallet.get(&id).filter(|it| it.credit_count > 0) {
            self.credits[overlay.last_credit.wrapping_sub(self.credited) as usize].since = since;
        }
    }

    pub fn release(&mut self, id: WalletId, amount: Amount) {
        self.change(id, |overlay| overlay.releasing.add(amount));
    }

    pub fn released(&mut self, id: WalletId, amount: Amount) {
        self.change(id, |overlay| overlay.releasing.take(amount));
    }

    #[inline]
    pub fn debited(&mut self, id: WalletId, amount: Amount) {
        self.commit(id, |overlay| overlay.debiting.take(amount));
    }

    #[inline(always)]
    pub fn credited(&mut self, id: WalletId, amount: Amount) {
        let (number, next) =
            (self.credited, self.credits.pop_front().expect("it was proposed").next);
        self.credited = number.wrapping_add(1);
        self.credits.get(2 * AHEAD).into_iter().for_each(prefetch);
        self.commit(id, |overlay| {
            assert!(overlay.first_credit == number, "credits commit in the order proposed");
            overlay.crediting.take(amount);
            overlay.credit_count -= 1;
            overlay.first_credit = next;
        });
    }
}

/// What speculation adds to a wallet's final balance.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct View {
    /// The part of the balance that is promised to debits that have not committed.
    pub reserved: Amount,
    /// Lots and proposed credits, less what has been spent of them.
    pub pending: Pending,
    /// The transfers behind `pending`.
    pub depends_on: Vec<TransferId>,
}

impl Speculation {
    /// How a wallet whose final, unheld balance is `balance` looks from here, naming at most
    /// `depends_on_max` of the transfers behind its pending value.
    pub fn view(&self, id: WalletId, balance: Amount, depends_on_max: usize) -> View {
        let Some(overlay) = self.overlays.get(id) else { return View::default() };
        let unpromised = overlay.unpromised(balance.0.into());
        // Money that is being released is final already, and shows as held until that commits.
        let spent = (overlay.promised() - i128::from(balance.0)).max(0);
        let proposed = Amount::clamped(overlay.crediting.get().cast_signed() - spent);
        let credits = self.overlays.credits(overlay).filter(|_| !proposed.is_zero());
        let lots = overlay.lots.iter().map(|lot| &self.lots[&lot].transfer.id);
        View {
            reserved: balance - unpromised,
            pending: Pending(Amount(proposed.0.saturating_add(overlay.pending.0.0))),
            depends_on: credits
                .map(|credit| &credit.id)
                .chain(lots)
                .take(depends_on_max)
                .cloned()
                .collect(),
        }
    }
}
