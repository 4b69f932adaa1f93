//! The balances that a volume's entries show.

use foldhash::{HashMap, HashMapExt};
use tollgate_ledger::{Books, WalletId};
use tollgate_storage::let_others_run;

/// Nearly every wallet misses the cache. So changes are made this many at a time, and those misses overlap.
pub const CHANGES_AT_ONCE: usize = 256;

/// Those of all of a shard's wallets. As bytes they need no padding, so a wallet takes 29 to 57 bytes.
pub struct Balances(HashMap<WalletId, [u8; 16]>);

impl Balances {
    /// It lets go of the books at once, since they cost a second copy of each wallet that changes meanwhile.
    pub fn of(books: Books) -> Self {
        let mut all = HashMap::with_capacity(books.wallet_count() as usize);
        let balance = |(id, it)| (id, books.final_balance(id, it).0.to_ne_bytes());
        let (mut rest, mut some) = (books.wallets().map(balance), Vec::new());
        loop {
            some.extend(rest.by_ref().take(CHANGES_AT_ONCE));
            if some.is_empty() {
                return Self(all);
            }
            all.extend(some.drain(..));
            let_others_run();
        }
    }

    /// Makes these changes in their order, and replaces each by the new balance.
    pub fn add(&mut self, changes: &mut [(WalletId, i128)]) {
        for (wallet, change) in changes {
            match self.0.get_mut(wallet) {
                Some(bytes) => {
                    *change += i128::from_ne_bytes(*bytes);
                    *bytes = change.to_ne_bytes();
                }
                // A wallet that was never opened has events too, but they change nothing.
                None if *change == 0 => {}
                None => _ = self.0.insert(*wallet, change.to_ne_bytes()),
            }
        }
    }
}
