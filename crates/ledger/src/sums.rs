//! What a checkpoint needs of the wallets: the sums of their balances, and of their hashes.
//!
//! A checkpoint starts from the sums of the one before. For each wallet in the [journal](crate::journal)
//! it takes off what the table held then, and adds what the table holds now. No amount of any op enters
//! into that, so an op that creates money shows at the next checkpoint.
//!
//! Faulty memory leaves no note. So each checkpoint also adds up some stripes of the buckets afresh.

use std::{
    collections::BTreeMap,
    sync::{Arc, OnceLock},
};

use crate::{
    Asset, Books, Cut, Signed, Wallet, WalletId,
    format::hash_wallet,
    journal::Trail,
    wallets::{BUCKETS, Wallets},
};

/// Every wallet is read at least once in so many checkpoints.
const STRIPES: usize = 16;
/// A checkpoint reads as many stripes as hold this many wallets, which takes about 10 ms.
const WALLETS_READ: usize = 1 << 20;

/// The sums at a checkpoint, once some thread has worked them out.
pub(crate) type SharedSums = Arc<OnceLock<WalletSums>>;

#[derive(Clone, Debug)]
pub(crate) struct WalletSums {
    /// By bucket.
    pub hashes: Vec<u64>,
    stripes: [Balances; STRIPES],
    /// The one that the next checkpoint reads.
    next_stripe: usize,
}

#[derive(Clone, Debug, Default)]
struct Balances {
    of_default_asset: i128,
    of_others: BTreeMap<Asset, i128>,
}

impl WalletSums {
    /// It reads every wallet.
    pub fn of(wallets: &Wallets) -> Self {
        Self::afresh(wallets, || {})
    }

    fn afresh(wallets: &Wallets, pause: fn()) -> Self {
        let mut sums =
            Self { hashes: vec![0; BUCKETS], stripes: Default::default(), next_stripe: 0 };
        (0..STRIPES).for_each(|_| sums.read_stripe(wallets, pause));
        sums
    }

    /// The same from the changes alone, if those are known, and the last checkpoint has been summed.
    fn carried_forward(wallets: &Wallets, stripes_read: usize, pause: fn()) -> Option<Self> {
        let trail = wallets.journal.unsummed.as_ref().filter(|_| stripes_read < STRIPES)?;
        let mut sums = trail.since.get()?.clone();
        for (bucket, changes) in wallets.changes(trail).enumerate() {
            for ((id, before), now) in changes {
                before.iter().for_each(|before| sums.count(bucket, id, before, -1));
                sums.count(bucket, id, now, 1);
            }
            pause();
        }
        (0..stripes_read).for_each(|_| sums.read_stripe(wallets, pause));
        Some(sums)
    }

    fn read_stripe(&mut self, wallets: &Wallets, pause: fn()) {
        self.stripes[self.next_stripe] = Balances::default();
        for bucket in (self.next_stripe..BUCKETS).step_by(STRIPES) {
            self.hashes[bucket] = 0;
            wallets.bucket(bucket).for_each(|(id, it)| self.count(bucket, id, it, 1));
            pause();
        }
        self.next_stripe = (self.next_stripe + 1) % STRIPES;
    }

    #[inline(always)]
    fn count(&mut self, bucket: usize, id: WalletId, wallet: &Wallet, sign: i64) {
        let hash = hash_wallet(id, wallet).wrapping_mul(sign.cast_unsigned());
        self.hashes[bucket] = self.hashes[bucket].wrapping_add(hash);
        let stripe = &mut self.stripes[bucket % STRIPES];
        let sum = match wallet.asset.named() {
            None => &mut stripe.of_default_asset,
            Some(_) if wallet.balance.is_zero() => return,
            Some(asset) => stripe.of_others.entry(asset).or_default(),
        };
        *sum += i128::from(sign) * i128::from(wallet.balance.0);
    }

    /// The sum of the stored balances of each asset that has one.
    pub fn balances(&self) -> BTreeMap<Asset, Signed> {
        let mut all = BTreeMap::<_, i128>::new();
        for Balances { of_default_asset, of_others } in &self.stripes {
            for (&asset, sum) in of_others.iter().chain([(&Asset::DEFAULT, of_default_asset)]) {
                *all.entry(asset).or_default() += sum;
            }
        }
        let positive = all.into_iter().filter(|&(_, sum)| sum > 0);
        positive.map(|(asset, sum)| (asset, Signed(sum))).collect()
    }
}

/// Books that are frozen at a checkpoint, and have yet to be added up.
#[derive(Debug)]
pub struct Unsummed {
    books: Books,
    /// Where the next checkpoint looks for the result.
    sums: SharedSums,
}

impl Unsummed {
    pub fn checkpoint(&self) -> u64 {
        self.books.checkpoint()
    }

    /// Gives what [`Books::cut`] would, at a cost that follows the changes.
    pub fn cut(&self) -> Cut {
        self.cut_reading(WALLETS_READ)
    }

    /// Does what [`Self::cut`] does, and calls `pause` after each bucket of wallets, so that others can have the core.
    pub fn cut_pausing(&self, pause: fn()) -> Cut {
        self.sum(WALLETS_READ, pause)
    }

    /// Does what [`Self::cut`] does, but reads at most so many wallets afresh, or one stripe.
    pub fn cut_reading(&self, wallets_max: usize) -> Cut {
        self.sum(wallets_max, || {})
    }

    fn sum(&self, wallets_max: usize, pause: fn()) -> Cut {
        let wallets = &self.books.wallets;
        let stripes = (STRIPES * wallets_max / wallets.len().max(1)).max(1);
        let sum = || {
            WalletSums::carried_forward(wallets, stripes, pause)
                .unwrap_or_else(|| WalletSums::afresh(wallets, pause))
        };
        self.books.cut_with(self.sums.get_or_init(sum))
    }
}

impl Books {
    /// Freezes a copy of books that have just been cut, and notes later changes for the next checkpoint.
    pub fn freeze_for_checkpoint(&mut self) -> Unsummed {
        self.wallets.journal.divide(self.last_event(), self.wallets.len());
        self.wallets.anticipate_clone();
        let frozen = Unsummed { books: self.clone(), sums: SharedSums::default() };
        self.wallets.journal.unsummed = Some(Trail::new(frozen.sums.clone()));
        frozen
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Amount, MemoryArchive, Op};

    fn summed_books() -> (Books, Vec<WalletId>) {
        let (mut books, ids) =
            (Books::new(0, 1), Vec::from_iter((1..100).filter_map(WalletId::new)));
        books.apply(&Op::Open(ids.clone()), 0, &mut MemoryArchive::default()).unwrap();
        books.freeze_for_checkpoint().cut();
        (books, ids)
    }

    #[test]
    fn money_that_an_op_creates_shows_at_the_next_checkpoint() {
        let (mut books, ids) = summed_books();
        for (created, id) in (1..).zip(ids) {
            books.wallets.get_mut(id).unwrap().balance = Amount(1);
            let cut = books.freeze_for_checkpoint().cut_reading(0);
            assert_eq!((cut.balances, cut.issued, cut.digest), (created, 0, books.cut().digest));
        }
    }

    #[test]
    fn money_that_faulty_memory_creates_shows_within_a_round_of_the_stripes() {
        let ((mut books, ids), mut seen_at_once) = (summed_books(), 0);
        for (created, id) in (1..).zip(ids) {
            let journal = books.wallets.journal.clone();
            books.wallets.get_mut(id).unwrap().balance = Amount(1);
            books.wallets.journal = journal;
            let cuts = [(); STRIPES].map(|()| books.freeze_for_checkpoint().cut_reading(0));
            assert_eq!((&cuts[STRIPES - 1], cuts[STRIPES - 1].balances), (&books.cut(), created));
            seen_at_once += usize::from(cuts[0].balances == created);
        }
        assert!(seen_at_once < 20, "checkpoints read wallets that have not changed");
    }
}
