//! Wallets that have something under way. A wallet at rest has no purse.

use std::{
    collections::{BTreeSet, VecDeque, hash_map::Entry},
    ops,
};

use foldhash::HashMap;
use tollgate_ledger::{Amount, Books, Transfer, TransferId, WalletId};

use crate::{Speculation, lots::LotId};

/// The most transfers named in one `depends_on`.
pub(crate) const DEPENDS_ON_MAX: usize = 64;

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
pub(crate) struct Purse {
    /// The balance once everything proposed has committed. A deposed leader can be paid money that
    /// it thinks it still has, so this may be more than exists.
    ahead: u128,
    /// The part of `ahead` that held debits have been promised.
    pub reserved: Amount,
    /// How many debits are held.
    pub held: u32,
    /// The sum of the debits proposed. The same money can pass through many times.
    debits: u128,
    /// The credits proposed, in log order, with the depth of those that are tentative.
    credits: VecDeque<(TransferId, u8)>,
    /// The lots that are not all spent.
    pub lots: BTreeSet<LotId>,
    /// Their unspent parts.
    pub pending: Pending,
}

impl Purse {
    pub fn ahead(&self) -> Amount {
        Amount(u64::try_from(self.ahead).unwrap_or(u64::MAX))
    }

    pub fn only_shows_lots(&self) -> bool {
        self.held == 0 && self.debits == 0 && self.credits.is_empty()
    }

    /// The part of the final `balance` that no uncommitted debit has been promised.
    pub fn unpromised(&self, balance: Amount) -> Amount {
        let promised = self.debits + u128::from(self.reserved.0);
        balance.beyond(Amount(u64::try_from(promised).unwrap_or(u64::MAX)))
    }

    pub fn credits(&self) -> impl Iterator<Item = &TransferId> {
        self.credits.iter().map(|(id, _)| id)
    }

    /// The longest chain of tentative transfers that ends with one of the credits.
    pub fn credits_depth(&self) -> u8 {
        self.credits.iter().map(|&(_, depth)| depth).max().unwrap_or(0)
    }
}

#[derive(Debug, Default)]
pub(crate) struct Purses(HashMap<WalletId, Purse>);

impl Purses {
    pub fn get(&self, id: WalletId) -> Option<&Purse> {
        self.0.get(&id)
    }

    /// Changes a wallet's purse, which exists for just as long as it has something to say.
    pub fn change(&mut self, books: &Books, id: WalletId, change: impl FnOnce(&mut Purse)) {
        match self.0.entry(id) {
            Entry::Occupied(mut purse) => {
                change(purse.get_mut());
                if purse.get().only_shows_lots() && purse.get().lots.is_empty() {
                    purse.remove();
                }
            }
            Entry::Vacant(place) => {
                let ahead = books.wallet(id).map_or(0, |wallet| wallet.balance.0.into());
                change(place.insert(Purse { ahead, ..Purse::default() }));
            }
        }
    }

    pub fn debit(&mut self, books: &Books, id: WalletId, amount: Amount) {
        self.change(books, id, |purse| {
            purse.ahead -= u128::from(amount.0);
            purse.debits += u128::from(amount.0);
        });
    }

    pub fn credit(&mut self, books: &Books, id: WalletId, transfer: &Transfer, depth: u8) {
        self.change(books, id, |purse| {
            purse.ahead += u128::from(transfer.amount.0);
            purse.credits.push_back((transfer.id.clone(), depth));
        });
    }

    pub fn debited(&mut self, books: &Books, id: WalletId, amount: Amount) {
        self.change(books, id, |purse| purse.debits -= u128::from(amount.0));
    }

    pub fn credited(&mut self, books: &Books, id: WalletId) {
        self.change(books, id, |purse| _ = purse.credits.pop_front().expect("it was proposed"));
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
    /// How a wallet whose final balance is `balance` looks from here.
    pub fn view(&self, id: WalletId, balance: Amount) -> View {
        let Some(purse) = self.purses.get(id) else { return View::default() };
        let unpromised = purse.unpromised(balance);
        let proposed = purse.ahead() - purse.reserved - unpromised;
        let credits = purse.credits().filter(|_| !proposed.is_zero());
        let lots = purse.lots.iter().map(|lot| &self.lots[lot].transfer.id);
        View {
            reserved: balance - unpromised,
            pending: Pending(Amount(proposed.0.saturating_add(purse.pending.0.0))),
            depends_on: credits.chain(lots).take(DEPENDS_ON_MAX).cloned().collect(),
        }
    }
}
