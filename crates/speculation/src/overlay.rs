//! Wallets that have something under way. A wallet at rest has no wallet overlay.
//!
//! Nearly every transfer makes two wallet overlays and ends them a moment later, so that must be cheap. They
//! live in a ring, and an ordinary one allocates nothing:
//! the credits of all wallet overlays share one queue, since they commit in the order proposed.

use std::{collections::VecDeque, iter, ops};

use tollgate_ledger::{Amount, Books, TransferId, WalletId};
use tollgate_slots::RingMap;

use crate::{Speculation, lot_set::LotSet};

/// The most transfers named in one `depends_on`.
pub const DEPENDS_ON_MAX: usize = 64;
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

#[derive(Debug, Default)]
pub(crate) struct WalletOverlay {
    /// The unheld balance once everything proposed has committed. A deposed leader can be paid money
    /// that it thinks it still has, so this may be more than exists.
    ahead: u128,
    /// What the proposed ends of holds have added to `ahead`.
    releasing: u128,
    /// The part of `ahead` that dependent debits have been promised.
    pub reserved: Amount,
    /// How many debits are dependent.
    pub dependent: u32,
    /// The sum of the debits proposed. The same money can pass through many times.
    debits: u128,
    /// The numbers of the first and the last of the credits proposed.
    credits: Option<(u64, u64)>,
    /// The lots that are not all spent.
    pub lots: LotSet,
    /// Their unspent parts.
    pub pending: Pending,
    /// What dependent debits have drawn from lots that are still shown. A revert would give it back.
    pub drawn: Pending,
}

impl WalletOverlay {
    pub fn ahead(&self) -> Amount {
        Amount(u64::try_from(self.ahead).unwrap_or(u64::MAX))
    }

    pub fn only_shows_lots(&self) -> bool {
        self.dependent == 0 && self.debits == 0 && self.releasing == 0 && self.credits.is_none()
    }

    /// The part of the final, unheld `balance` that no uncommitted debit has been promised.
    pub fn unpromised(&self, balance: Amount) -> Amount {
        let promised = self.debits + u128::from(self.reserved.0);
        balance.beyond(Amount(u64::try_from(promised).unwrap_or(u64::MAX)))
    }
}

/// A credit that has been proposed, and has not committed.
#[derive(Debug)]
pub(crate) struct Credit {
    pub id: TransferId,
    /// The longest chain of tentative transfers that ends with it.
    pub depth: u8,
    /// The number of the same wallet's next.
    next: Option<u64>,
}

#[derive(Debug, Default)]
pub(crate) struct WalletOverlays {
    by_wallet: RingMap<WalletId, WalletOverlay>,
    /// In log order.
    credits: VecDeque<Credit>,
    /// How many credits have committed, which is the number of the first that has not.
    credited: u64,
    /// The slot of each proposed debit's and credit's wallet overlay, in log order. It is only a guess.
    slots: VecDeque<u32>,
}

impl WalletOverlays {
    #[inline]
    pub fn get(&self, id: WalletId) -> Option<&WalletOverlay> {
        self.by_wallet.get(&id)
    }

    #[inline]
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
        let credit = |number: u64| &self.credits[(number - self.credited) as usize];
        let first = overlay.credits.map(|(first, _)| credit(first));
        iter::successors(first, move |earlier| earlier.next.map(credit))
    }

    /// Changes a wallet's wallet overlay, which exists for just as long as it has something to say.
    pub fn change(&mut self, books: &Books, id: WalletId, change: impl FnOnce(&mut WalletOverlay)) {
        let slot = self.slot(books, id);
        self.change_at(slot, change);
    }

    /// The same for a debit or a credit that is being proposed.
    #[inline]
    fn propose(&mut self, books: &Books, id: WalletId, change: impl FnOnce(&mut WalletOverlay)) {
        let slot = self.slot(books, id);
        self.slots.push_back(slot as u32);
        change(&mut self.by_wallet[slot]);
    }

    /// The same for the oldest of those, which has committed.
    #[inline]
    fn commit(&mut self, id: WalletId, change: impl FnOnce(&mut WalletOverlay)) {
        let guess = self.slots.pop_front().expect("it was proposed") as usize;
        let slot = self.by_wallet.slot_in_turn(&id, guess).expect("it has kept its wallet overlay");
        self.change_at(slot, change);
    }

    fn slot(&mut self, books: &Books, id: WalletId) -> usize {
        self.by_wallet.slot_or_insert_with(id, || {
            let ahead = books.unheld(id).0.into();
            WalletOverlay { ahead, ..WalletOverlay::default() }
        })
    }

    #[inline]
    fn change_at(&mut self, slot: usize, change: impl FnOnce(&mut WalletOverlay)) {
        let overlay = &mut self.by_wallet[slot];
        change(overlay);
        if overlay.only_shows_lots() && overlay.lots.is_empty() {
            self.by_wallet.free(slot);
        }
    }

    pub fn debit(&mut self, books: &Books, id: WalletId, amount: Amount) {
        self.propose(books, id, |overlay| {
            overlay.ahead -= u128::from(amount.0);
            overlay.debits += u128::from(amount.0);
        });
    }

    pub fn credit(
        &mut self,
        books: &Books,
        id: WalletId,
        transfer: &TransferId,
        amount: Amount,
        depth: u8,
    ) {
        let (number, mut before) = (self.credited + self.credits.len() as u64, None);
        self.propose(books, id, |overlay| {
            overlay.ahead += u128::from(amount.0);
            before = overlay.credits;
            overlay.credits = Some((before.map_or(number, |(first, _)| first), number));
        });
        if let Some((_, last)) = before {
            self.credits[(last - self.credited) as usize].next = Some(number);
        }
        self.credits.push_back(Credit { id: transfer.clone(), depth, next: None });
    }

    pub fn release(&mut self, books: &Books, id: WalletId, amount: Amount) {
        self.change(books, id, |overlay| {
            overlay.ahead += u128::from(amount.0);
            overlay.releasing += u128::from(amount.0);
        });
    }

    pub fn released(&mut self, books: &Books, id: WalletId, amount: Amount) {
        self.change(books, id, |overlay| overlay.releasing -= u128::from(amount.0));
    }

    pub fn debited(&mut self, id: WalletId, amount: Amount) {
        self.commit(id, |overlay| overlay.debits -= u128::from(amount.0));
    }

    pub fn credited(&mut self, id: WalletId) {
        let (number, credit) = (self.credited, self.credits.pop_front().expect("it was proposed"));
        self.credited += 1;
        self.commit(id, |overlay| {
            let (first, last) = overlay.credits.expect("it was proposed for this wallet");
            assert_eq!(first, number, "credits commit in the order proposed");
            overlay.credits = credit.next.map(|next| (next, last));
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
        let unpromised = overlay.unpromised(balance);
        // Money that is being released is final already, and shows as held until that commits.
        let releasing = Amount(u64::try_from(overlay.releasing).unwrap_or(u64::MAX));
        let proposed = (overlay.ahead() - overlay.reserved - unpromised).beyond(releasing);
        let credits = self.overlays.credits(overlay).filter(|_| !proposed.is_zero());
        let lots = overlay.lots.iter().map(|lot| &self.lots[lot].transfer.id);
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
