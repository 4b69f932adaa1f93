//! The table of what keeps wallets from spending: their holds, and whether they are frozen.
//!
//! Few wallets have either, so this stands beside the wallets, each of which only [says whether it has
//! an entry](crate::Wallet::restrained). Its maps are [layered](crate::layered) tables and persistent
//! trees, so a snapshot or a checkpoint freezes them by copying pointers.
//!
//! An entry's [page](crate::Books::page) follows from a hash that is keyed by the shard's secret. So each
//! page has an equal share of the holds, even if one wallet has them all.

use std::{fmt, hint::black_box, mem::take, ops::Bound, thread};

use imbl::{OrdMap, OrdSet};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::{
    Amount, Hold, Transfer, TransferId, WalletId,
    layered::{Keyed, Layered},
    table::Seed,
    wallets::BUCKETS,
    with_encoding,
};

/// The high bits of a hash are its bucket.
const BUCKET_SHIFT: u32 = u64::BITS - BUCKETS.ilog2();
/// A table with more holds than this is freed on another thread.
const FREED_IN_PLACE_MAX: usize = 4_096;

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

impl Keyed for Hold {
    type Key = TransferId;

    fn key(&self) -> &TransferId {
        &self.authorization.id
    }

    fn hash(id: &TransferId, seed: u64) -> u64 {
        hash(id, seed)
    }
}

/// What a wallet's holds have left.
type Held = (WalletId, Amount);

impl Keyed for Held {
    type Key = WalletId;

    fn key(&self) -> &WalletId {
        &self.0
    }

    fn hash(&id: &WalletId, seed: u64) -> u64 {
        Seed(seed).hash(id).hash
    }
}

#[derive(Clone, Default)]
pub(crate) struct Restraints {
    seed: u64,
    holds: Layered<Hold>,
    /// The same holds.
    expiries: OrdMap<Expiry, TransferId>,
    /// Only of the wallets that have any.
    held: Layered<Held>,
    /// The number of each frozen wallet, behind its hash.
    frozen: OrdSet<(u64, u64)>,
}

impl PartialEq for Restraints {
    fn eq(&self, other: &Self) -> bool {
        (self.seed, &self.frozen) == (other.seed, &other.frozen)
            && self.holds_by_expiry(None).eq(other.holds_by_expiry(None))
            && self.all_held().all(|(id, held)| other.held(id) == held)
    }
}

impl fmt::Debug for Restraints {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_list().entries(self.holds_by_expiry(None)).entries(self.frozen()).finish()
    }
}

/// A frozen copy is the last owner of every node that has been written since. Freeing those one by one
/// can take a tenth of a second, and copies are dropped on their shard's own thread.
impl Drop for Restraints {
    fn drop(&mut self) {
        if self.hold_count() > FREED_IN_PLACE_MAX {
            let trees = (take(&mut self.holds), take(&mut self.expiries), take(&mut self.held));
            // If there is no thread to be had, this frees them here after all.
            _ = thread::Builder::new().name("free-holds".into()).spawn(|| drop(trees));
        }
    }
}

impl Restraints {
    /// The same entries, on the pages that `secret` picks for them.
    pub fn keyed_by(&self, secret: &[u8; 32]) -> Self {
        let mut keyed = Self::default();
        keyed.seed = xxh3_64(secret);
        keyed.holds = Layered::new(keyed.seed);
        keyed.held = Layered::new(keyed.seed);
        self.holds_by_expiry(None).for_each(|hold| keyed.insert(hold.clone()));
        self.frozen().for_each(|id| keyed.set_frozen(id, true));
        keyed
    }

    #[inline]
    pub fn is_empty(&self) -> bool {
        self.expiries.is_empty() && self.frozen.is_empty()
    }

    /// Looks up what the authorisations and captures among these will need. One lookup right after the
    /// other waits for memory together with it.
    #[inline(never)]
    pub fn anticipate<'a>(&self, transfers: impl Iterator<Item = &'a Transfer> + Clone) {
        let of_holds = transfers.filter(|it| it.is_hold() || it.capture().is_some());
        of_holds.clone().for_each(|it| _ = black_box(self.held(it.id.wallet)));
        of_holds
            .for_each(|it| _ = black_box(self.hold(it.captured_hold().as_ref().unwrap_or(&it.id))));
    }

    pub fn held(&self, id: WalletId) -> Amount {
        self.held.get(&id).map_or(Amount::ZERO, |&(_, held)| held)
    }

    /// Each wallet that has holds, with what they have left.
    pub fn all_held(&self) -> impl Iterator<Item = (WalletId, Amount)> {
        self.held.iter().copied()
    }

    pub fn hold(&self, id: &TransferId) -> Option<&Hold> {
        self.holds.get(id)
    }

    pub fn hold_count(&self) -> usize {
        self.expiries.len()
    }

    pub fn holds_by_expiry(&self, after: Option<Expiry>) -> impl Iterator<Item = &Hold> {
        let range = (after.map_or(Bound::Unbounded, Bound::Excluded), Bound::Unbounded);
        self.expiries.range(range).map(|(_, id)| self.hold(id).expect("it is active"))
    }

    /// The holds that share a page with this bucket of wallets, in the order of their hashes.
    pub fn holds_beside(&self, bucket: usize) -> Vec<&Hold> {
        let mut holds = Vec::from_iter(self.holds.bucket(bucket));
        holds.sort_by_cached_key(|hold| (hash(&hold.authorization.id, self.seed), hold.event));
        holds
    }

    /// Adds a hold whose ID has none.
    pub fn insert(&mut self, hold: Hold) {
        let id = hold.authorization.id.clone();
        let held = self.held(id.wallet).saturating_add(hold.remaining);
        self.held.set(&id.wallet, Some((id.wallet, held)));
        self.expiries.insert(hold.expiry(), id.clone());
        self.holds.set(&id, Some(hold));
    }

    /// Takes `amount` out of a hold, and removes it if that is all. Says whether its wallet still has any.
    pub fn reduce(&mut self, hold: &Hold, amount: Amount) -> bool {
        let (id, remaining) = (&hold.authorization.id, hold.remaining - amount);
        if remaining.is_zero() {
            self.expiries.remove(&hold.expiry());
        }
        self.holds.set(id, (!remaining.is_zero()).then(|| Hold { remaining, ..hold.clone() }));
        let held = self.held(id.wallet) - amount;
        self.held.set(&id.wallet, (!held.is_zero()).then_some((id.wallet, held)));
        !held.is_zero()
    }

    #[inline]
    pub fn has_frozen(&self) -> bool {
        !self.frozen.is_empty()
    }

    #[inline]
    pub fn is_frozen(&self, id: WalletId) -> bool {
        self.has_frozen() && self.frozen.contains(&(hash(&id, self.seed), id.get()))
    }

    pub fn set_frozen(&mut self, id: WalletId, frozen: bool) {
        let entry = (hash(&id, self.seed), id.get());
        if frozen {
            self.frozen.insert(entry)
        } else {
            self.frozen.remove(&entry)
        };
    }

    pub fn frozen(&self) -> impl Iterator<Item = WalletId> {
        (0..BUCKETS).flat_map(|bucket| self.frozen_beside(bucket))
    }

    /// The frozen wallets that are listed on the page of this bucket.
    pub fn frozen_beside(&self, bucket: usize) -> impl Iterator<Item = WalletId> {
        let first = (bucket as u64) << BUCKET_SHIFT;
        let last = first | ((1 << BUCKET_SHIFT) - 1);
        self.frozen.range((first, 0)..=(last, u64::MAX)).filter_map(|&(_, id)| WalletId::new(id))
    }
}

fn hash(name: &impl serde::Serialize, seed: u64) -> u64 {
    with_encoding(name, |bytes| xxh3_64_with_seed(bytes, seed))
}
