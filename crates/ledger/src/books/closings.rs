//! The count of each wallet's refused closings, which keeps their late sendings from taking effect.

use super::Books;
use crate::{WalletId, restraints::Counted};

/// How many more counts than wallets a shard keeps. Anybody who may pay can ask to close unopened ones.
const SPARE_COUNTS_MAX: u64 = 16_384;

impl Books {
    /// How many closings of this wallet have been refused. A closing must name this number.
    pub fn close_version(&self, id: WalletId) -> u64 {
        // The sendings of those that were not counted all name 0.
        self.restraints
            .count(Counted::RefusedClosings, id)
            .max(self.front.has_uncounted_closings.into())
    }

    pub(super) fn count_refused_closing(&mut self, id: WalletId) {
        self.set_close_version(id, self.close_version(id) + 1);
    }

    pub(super) fn set_close_version(&mut self, id: WalletId, version: u64) {
        let counted = self.restraints.wallets_with(Counted::RefusedClosings);
        if self.wallet(id).is_some() || counted < self.wallet_count() + SPARE_COUNTS_MAX {
            self.restraints.set_count(Counted::RefusedClosings, id, version);
        } else {
            self.front.has_uncounted_closings = true;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Binder, MemoryArchive, Op, PAGES};

    fn reloaded(books: &Books) -> Books {
        let mut binder = Binder::default();
        (0..PAGES).for_each(|number| binder.add(&books.page(number)).unwrap());
        binder.finish().unwrap()
    }

    #[test]
    fn refused_closings_are_saved_and_take_bounded_room() {
        let (mut books, archive) = (Books::new(0, 1), &mut MemoryArchive::default());
        let id = |number| WalletId::new(number).unwrap();
        for number in [1, 1, 2] {
            books.apply(&Op::RefuseClose(id(number)), 0, archive).unwrap();
        }
        assert_eq!([1, 2, 3].map(|it| reloaded(&books).close_version(id(it))), [2, 1, 0]);

        let many = (3..2 * SPARE_COUNTS_MAX).map(id);
        many.clone().for_each(|it| books.apply(&Op::RefuseClose(it), 0, archive).unwrap());
        let books = reloaded(&books);
        assert_eq!(many.into_iter().find(|&it| books.close_version(it) == 0), None);
        assert_eq!(books.restraints.wallets_with(Counted::RefusedClosings), SPARE_COUNTS_MAX);
    }
}
