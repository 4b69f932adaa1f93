//! The table of what keeps wallets from spending: their holds, their bounds, and whether they are frozen.
//!
//! Few wallets have any, so this stands beside the wallets, each of which only [says whether it has
//! an entry](crate::Wallet::is_restrained). The maps are persistent trees. So a snapshot or a checkpoint freezes
//! them by copying pointers, and a later write copies only the few nodes above its entry.
//!
//! An entry's [page](crate::Books::page) follows from a hash that is keyed by the shard's secret. So each
//! page has an equal share of the holds, even if one wallet has them all.

use std::{
    borrow::Borrow,
    collections::BTreeMap,
    hash::{Hash, Hasher},
    mem::take,
    ops::{Bound, RangeInclusive},
    sync::Arc,
    thread,
};

use foldhash::{HashMap, quality::RandomState};
use imbl::{GenericHashMap, OrdMap, OrdSet, shared_ptr::DefaultSharedPtr};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::{
    Amount, Asset, Hold, TransferId, WalletId, bounds::Bounded, wallets::BUCKETS, with_encoding,
};

/// The high bits of a hash are its bucket.
const BUCKET_SHIFT: u32 = u64::BITS - BUCKETS.ilog2();
/// A table with more holds than this is freed on another thread.
const FREED_IN_PLACE_MAX: usize = 4_096;

const CHANGED_EXPIRY: &str = "a hold's expiry has changed in memory; test this machine's memory";

type Trie<K, V> = GenericHashMap<K, V, RandomState, DefaultSharedPtr>;

/// The requests without a key that are counted for each wallet, so that a late one can be told.
#[derive(Clone, Copy)]
pub(crate) enum Counted {
    Freezes,
    RefusedClosings,
}

impl Counted {
    pub const ALL: [Self; 2] = [Self::Freezes, Self::RefusedClosings];
}

/// What keeps one wallet from spending.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Restraint {
    /// The part of its balance that its holds have left.
    pub held: Amount,
    pub frozen: bool,
}

/// A hold's place in the order of expiry: when it expires, and then its event.
pub type Expiry = (u64, u64);

impl Hold {
    pub fn expiry(&self) -> Expiry {
        (self.expires_at_ms, self.event)
    }
}

/// A hold that a map finds by its ID.
#[derive(Clone, Debug)]
struct ById(Arc<Hold>);

impl Borrow<TransferId> for ById {
    fn borrow(&self) -> &TransferId {
        &self.0.authorization.id
    }
}

impl Hash for ById {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        self.0.authorization.id.hash(hasher);
    }
}

impl PartialEq for ById {
    fn eq(&self, other: &Self) -> bool {
        self.0.authorization.id == other.0.authorization.id
    }
}

impl Eq for ById {}

#[derive(Clone, Debug, Default, PartialEq)]
pub(crate) struct Restraints {
    seed: u64,
    /// By the bucket of wallets that they share a page with. None is empty.
    holds: HashMap<usize, Trie<ById, ()>>,
    /// The same holds.
    expiries: OrdMap<Expiry, Arc<Hold>>,
    /// The keys of `expiries`, each behind its hold's wallet.
    by_wallet: OrdSet<(WalletId, Expiry)>,
    /// What each wallet's holds have left, if it has any.
    held: Trie<WalletId, Amount>,
    /// The number of each frozen wallet, behind its hash.
    frozen: OrdSet<(u64, u64)>,
    /// For each thing [`Counted`], the counts that are not 0, under the same kind of key.
    counts: [OrdMap<(u64, u64), u64>; Counted::ALL.len()],
    /// Under the same kind of key. None is ever removed.
    bounded: OrdMap<(u64, u64), Bounded>,
    /// The sum of their credit, in each asset that has any.
    credit: BTreeMap<Asset, i128>,
}

/// A frozen copy is the last owner of every node that has been written since. Freeing those one by one
/// can take a tenth of a second, and copies are dropped on their shard's own thread.
impl Drop for Restraints {
    fn drop(&mut self) {
        if self.hold_count() > FREED_IN_PLACE_MAX {
            let trees = (take(&mut self.holds), take(&mut self.expiries), take(&mut self.held));
            let trees = (trees, take(&mut self.by_wallet));
            // If there is no thread to be had, this frees them here after all.
            _ = thread::Builder::new().name("free-holds".into()).spawn(|| drop(trees));
        }
    }
}

impl Restraints {
    /// The same entries, on the pages that `secret` picks for them.
    pub fn keyed_by(&self, secret: &[u8; 32]) -> Self {
        self.copy(xxh3_64(secret), |_| true)
    }

    /// The entries of the wallets that are kept.
    pub fn only(&self, is_kept: impl Fn(WalletId) -> bool) -> Self {
        self.copy(self.seed, is_kept)
    }

    fn copy(&self, seed: u64, is_kept: impl Fn(WalletId) -> bool) -> Self {
        // A new table must be copied below, or a doubling would lose it.
        let Self {
            seed: _,
            holds: _,
            expiries: _,
            by_wallet: _,
            held: _,
            frozen: _,
            counts: _,
            bounded: _,
            credit: _,
        } = self;
        let mut copy = Self::default();
        copy.seed = seed;
        let holds = self.holds_by_expiry(None).filter(|it| is_kept(it.authorization.id.wallet));
        holds.for_each(|hold| copy.insert(hold.clone()));
        self.frozen().filter(|&id| is_kept(id)).for_each(|id| copy.set_frozen(id, true));
        self.all_bounded()
            .filter(|&(id, _)| is_kept(id))
            .for_each(|(id, it)| copy.set_bounded(id, it));
        for what in Counted::ALL {
            let counts = (0..BUCKETS).flat_map(|bucket| self.counts_beside(what, bucket));
            for (id, count) in counts.filter(|&(id, _)| is_kept(id)) {
                copy.set_count(what, id, count);
            }
        }
        copy
    }

    pub fn held(&self, id: WalletId) -> Amount {
        self.held.get(&id).copied().unwrap_or_default()
    }

    /// Each wallet that has holds, with what they have left.
    pub fn all_held(&self) -> impl Iterator<Item = (WalletId, Amount)> {
        self.held.iter().map(|(&id, &held)| (id, held))
    }

    pub fn hold(&self, id: &TransferId) -> Option<&Hold> {
        self.holds.get(&self.bucket_of(id))?.get_key_value(id).map(|(it, ())| self.checked(&it.0))
    }

    /// Panics if faulty memory has changed a hold's expiry, of which its key is a second copy.
    fn checked<'a>(&self, hold: &'a Hold) -> &'a Hold {
        assert!(self.expiries.contains_key(&hold.expiry()), "{CHANGED_EXPIRY}");
        hold
    }

    pub fn hold_count(&self) -> usize {
        self.expiries.len()
    }

    /// The holds in an order that says nothing of them.
    pub fn holds_by_hash(&self) -> impl Iterator<Item = &Hold> {
        self.holds.values().flat_map(Trie::keys).map(|it| &*it.0)
    }

    pub fn holds_by_expiry(&self, after: Option<Expiry>) -> impl Iterator<Item = &Hold> {
        let range = (after.map_or(Bound::Unbounded, Bound::Excluded), Bound::Unbounded);
        self.expiries.range(range).map(|(expiry, hold)| {
            assert!(*expiry == hold.expiry(), "{CHANGED_EXPIRY}");
            &**hold
        })
    }

    /// One wallet's holds in the order in which they expire, from the first or after a given one.
    pub fn holds_of(&self, id: WalletId, after: Option<Expiry>) -> impl Iterator<Item = &Hold> {
        let start = after.map_or(Bound::Included((id, (0, 0))), |it| Bound::Excluded((id, it)));
        let keys = self.by_wallet.range((start, Bound::Unbounded)).take_while(move |it| it.0 == id);
        keys.map(|(_, expiry)| self.checked(self.expiries.get(expiry).expect(CHANGED_EXPIRY)))
    }

    /// The holds that share a page with this bucket of wallets, in the order of their hashes.
    pub fn holds_beside(&self, bucket: usize) -> Vec<&Hold> {
        let mut holds = Vec::from_iter(
            self.holds.get(&bucket).into_iter().flat_map(Trie::keys).map(|it| self.checked(&it.0)),
        );
        holds.sort_by_cached_key(|hold| (self.hash(&hold.authorization.id), hold.event));
        holds
    }

    /// Adds a hold whose ID has none.
    pub fn insert(&mut self, hold: Hold) {
        let held = self.held.entry(hold.authorization.id.wallet).or_default();
        *held = held.saturating_add(hold.remaining);
        self.by_wallet.insert((hold.authorization.id.wallet, hold.expiry()));
        self.put(hold);
    }

    /// Takes `amount` out of a hold, and removes it if that is all. Says whether its wallet still has any.
    pub fn reduce(&mut self, hold: &Hold, amount: Amount) -> bool {
        let id = &hold.authorization.id;
        let bucket = self.bucket_of(id);
        let beside = self.holds.get_mut(&bucket).expect("the hold is active");
        beside.remove(id);
        if beside.is_empty() {
            self.holds.remove(&bucket);
        }
        if amount == hold.remaining {
            self.expiries.remove(&hold.expiry());
            self.by_wallet.remove(&(id.wallet, hold.expiry()));
        } else {
            self.put(Hold { remaining: hold.remaining - amount, ..hold.clone() });
        }
        let held = self.held.get_mut(&id.wallet).expect("the hold is active");
        *held -= amount;
        let has_holds = !held.is_zero();
        if !has_holds {
            self.held.remove(&id.wallet);
        }
        has_holds
    }

    fn put(&mut self, hold: Hold) {
        let (bucket, hold) = (self.bucket_of(&hold.authorization.id), Arc::new(hold));
        self.holds.entry(bucket).or_default().insert(ById(hold.clone()), ());
        self.expiries.insert(hold.expiry(), hold);
    }

    #[inline]
    pub fn has_frozen(&self) -> bool {
        !self.frozen.is_empty()
    }

    #[inline]
    pub fn is_frozen(&self, id: WalletId) -> bool {
        self.has_frozen() && self.frozen.contains(&(self.hash(&id), id.get()))
    }

    pub fn set_frozen(&mut self, id: WalletId, frozen: bool) {
        let entry = (self.hash(&id), id.get());
        if frozen {
            self.frozen.insert(entry)
        } else {
            self.frozen.remove(&entry)
        };
    }

    pub fn frozen_count(&self) -> u64 {
        self.frozen.len() as u64
    }

    pub fn frozen(&self) -> impl Iterator<Item = WalletId> {
        (0..BUCKETS).flat_map(|bucket| self.frozen_beside(bucket))
    }

    /// The frozen wallets that are listed on the page of this bucket.
    pub fn frozen_beside(&self, bucket: usize) -> impl Iterator<Item = WalletId> {
        self.frozen.range(wallet_keys(bucket)).filter_map(|&(_, id)| WalletId::new(id))
    }

    #[inline]
    pub fn count(&self, what: Counted, id: WalletId) -> u64 {
        let counts = &self.counts[what as usize];
        if counts.is_empty() {
            return 0;
        }
        counts.get(&(self.hash(&id), id.get())).copied().unwrap_or(0)
    }

    pub fn set_count(&mut self, what: Counted, id: WalletId, count: u64) {
        let key = (self.hash(&id), id.get());
        self.counts[what as usize].insert(key, count);
    }

    pub fn wallets_with(&self, what: Counted) -> u64 {
        self.counts[what as usize].len() as u64
    }

    /// The counts that are listed on the page of this bucket.
    pub fn counts_beside(
        &self,
        what: Counted,
        bucket: usize,
    ) -> impl Iterator<Item = (WalletId, u64)> {
        let entries = self.counts[what as usize].range(wallet_keys(bucket));
        entries.filter_map(|(&(_, id), &count)| Some((WalletId::new(id)?, count)))
    }

    #[inline]
    pub fn has_bounded(&self) -> bool {
        !self.bounded.is_empty()
    }

    pub fn bounded_count(&self) -> u64 {
        self.bounded.len() as u64
    }

    pub fn bounded(&self, id: WalletId) -> Option<Bounded> {
        if self.has_bounded() {
            self.bounded.get(&(self.hash(&id), id.get())).copied()
        } else {
            None
        }
    }

    pub fn set_bounded(&mut self, id: WalletId, entry: Bounded) {
        let before = self.bounded.insert((self.hash(&id), id.get()), entry).unwrap_or_default();
        let sum = self.credit.entry(entry.asset).or_default();
        *sum += i128::from(entry.credit.0) - i128::from(before.credit.0);
        if *sum == 0 {
            self.credit.remove(&entry.asset);
        }
    }

    pub fn all_bounded(&self) -> impl Iterator<Item = (WalletId, Bounded)> {
        (0..BUCKETS).flat_map(|bucket| self.bounded_beside(bucket))
    }

    /// The entries of bounded wallets that are listed on the page of this bucket.
    pub fn bounded_beside(&self, bucket: usize) -> impl Iterator<Item = (WalletId, Bounded)> {
        let entries = self.bounded.range(wallet_keys(bucket));
        entries.filter_map(|(&(_, id), &entry)| Some((WalletId::new(id)?, entry)))
    }

    pub fn all_credit(&self) -> &BTreeMap<Asset, i128> {
        &self.credit
    }

    /// What has been lent to wallets in this asset.
    pub fn credit(&self, asset: Asset) -> i128 {
        self.credit.get(&asset).copied().unwrap_or(0)
    }

    fn bucket_of(&self, id: &TransferId) -> usize {
        (self.hash(id) >> BUCKET_SHIFT) as usize
    }

    fn hash(&self, name: &impl serde::Serialize) -> u64 {
        with_encoding(name, |bytes| xxh3_64_with_seed(bytes, self.seed))
    }
}

/// The keys, each a wallet's hash and number, that belong on the page of this bucket.
fn wallet_keys(bucket: usize) -> RangeInclusive<(u64, u64)> {
    let first = (bucket as u64) << BUCKET_SHIFT;
    let last = first | ((1 << BUCKET_SHIFT) - 1);
    (first, 0)..=(last, u64::MAX)
}

#[cfg(test)]
mod tests {
    use std::panic::{AssertUnwindSafe, catch_unwind};

    use super::*;

    #[test]
    fn an_expiry_with_a_flipped_bit_is_neither_used_nor_saved() {
        let (id, remaining) = ("1:a".parse::<TransferId>().unwrap(), Amount(5));
        let authorization =
            crate::Transfer::new(id.clone(), crate::Kind::Hold { expires_in_ms: 9 }, remaining);
        let hold = Hold { authorization, event: 1, expires_at_ms: 9, remaining };
        let mut all = Restraints::default();
        all.insert(Hold { expires_at_ms: 9 ^ 1 << 40, ..hold.clone() });
        all.expiries = all.expiries.values().map(|it| (hold.expiry(), it.clone())).collect();
        assert!(catch_unwind(AssertUnwindSafe(|| all.hold(&id))).is_err());
        assert!(catch_unwind(AssertUnwindSafe(|| all.holds_by_expiry(None).next())).is_err());
        assert!(catch_unwind(AssertUnwindSafe(|| all.holds_beside(all.bucket_of(&id)))).is_err());
    }
}
