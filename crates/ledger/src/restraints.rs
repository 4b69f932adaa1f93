//! The table of what keeps wallets from spending: their holds, and whether they are frozen.
//!
//! Few wallets have either, so this stands beside the wallets, each of which only [says whether it has an
//! entry here](crate::Wallet::restrained). The maps are persistent B-trees. So a snapshot or a checkpoint
//! freezes them by copying a pointer, and a later write copies only the few nodes above its entry.
//!
//! Entries are in the order of a hash that is keyed by the shard's secret. Each [page](crate::Books::page)
//! has an equal range of hashes, and so an equal share of the holds, even if one wallet has them all.

use std::{ops::Bound, sync::Arc};

use imbl::OrdMap;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::{Amount, Hold, TransferId, WalletId, wallets::BUCKETS, with_encoding};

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

#[derive(Clone, Debug, Default, PartialEq)]
pub(crate) struct Restraints {
    seed: u64,
    /// By the hash of the ID, and then by the event, since two IDs can have one hash.
    holds: OrdMap<(u64, u64), Arc<Hold>>,
    /// The hash of each hold's ID.
    expiries: OrdMap<Expiry, u64>,
    /// By the hash of the number, and then by the number.
    wallets: OrdMap<(u64, u64), Restraint>,
}

impl Restraints {
    /// The same entries, in the order that `secret` gives them.
    pub fn keyed_by(&self, secret: &[u8; 32]) -> Self {
        let mut keyed = Self { seed: xxh3_64(secret), ..Self::default() };
        self.holds().for_each(|hold| keyed.insert(hold.clone()));
        self.wallets().for_each(|(id, it)| _ = keyed.set_frozen(id, it.frozen));
        keyed
    }

    #[inline]
    pub fn is_empty(&self) -> bool {
        self.wallets.is_empty()
    }

    pub fn of_wallet(&self, id: WalletId) -> Restraint {
        self.wallets.get(&self.place_of(id)).copied().unwrap_or_default()
    }

    pub fn wallets(&self) -> impl Iterator<Item = (WalletId, Restraint)> {
        self.wallets.iter().filter_map(|(&(_, id), it)| Some((WalletId::new(id)?, *it)))
    }

    pub fn hold(&self, id: &TransferId) -> Option<&Hold> {
        let hash = self.hash(id);
        let alike = self.holds.range((hash, 0)..=(hash, u64::MAX));
        alike.map(|(_, hold)| &**hold).find(|hold| hold.authorization.id == *id)
    }

    pub fn holds(&self) -> impl Iterator<Item = &Hold> {
        self.holds.values().map(|hold| &**hold)
    }

    pub fn hold_count(&self) -> usize {
        self.holds.len()
    }

    pub fn holds_by_expiry(&self, after: Option<Expiry>) -> impl Iterator<Item = &Hold> {
        let range = (after.map_or(Bound::Unbounded, Bound::Excluded), Bound::Unbounded);
        self.expiries.range(range).map(|(&(_, event), &hash)| &*self.holds[&(hash, event)])
    }

    /// The holds that share a page with this bucket of wallets.
    pub fn holds_beside(&self, bucket: usize) -> impl Iterator<Item = &Hold> {
        self.holds.range(share_of(bucket)).map(|(_, hold)| &**hold)
    }

    /// The frozen wallets that are listed on that page.
    pub fn frozen_beside(&self, bucket: usize) -> impl Iterator<Item = WalletId> {
        let frozen = self.wallets.range(share_of(bucket)).filter(|(_, it)| it.frozen);
        frozen.filter_map(|(&(_, id), _)| WalletId::new(id))
    }

    /// Adds a hold whose ID has none.
    pub fn insert(&mut self, hold: Hold) {
        let hash = self.hash(&hold.authorization.id);
        self.change(hold.authorization.id.wallet, |it| {
            it.held = it.held.saturating_add(hold.remaining)
        });
        self.expiries.insert(hold.expiry(), hash);
        self.holds.insert((hash, hold.event), Arc::new(hold));
    }

    /// Takes `amount` out of a hold, and removes it if that is all. Says whether its wallet still has an entry.
    pub fn reduce(&mut self, hold: &Hold, amount: Amount) -> bool {
        let place = (self.hash(&hold.authorization.id), hold.event);
        if amount == hold.remaining {
            self.holds.remove(&place);
            self.expiries.remove(&hold.expiry());
        } else {
            Arc::make_mut(&mut self.holds[&place]).remaining -= amount;
        }
        self.change(hold.authorization.id.wallet, |it| it.held -= amount)
    }

    /// Says whether the wallet then has an entry.
    pub fn set_frozen(&mut self, id: WalletId, frozen: bool) -> bool {
        self.change(id, |it| it.frozen = frozen)
    }

    fn change(&mut self, id: WalletId, change: impl FnOnce(&mut Restraint)) -> bool {
        let place = self.place_of(id);
        let restraint = self.wallets.entry(place).or_default();
        change(restraint);
        let is_restrained = *restraint != Restraint::default();
        if !is_restrained {
            self.wallets.remove(&place);
        }
        is_restrained
    }

    fn place_of(&self, id: WalletId) -> (u64, u64) {
        (self.hash(&id), id.get())
    }

    fn hash(&self, name: &impl serde::Serialize) -> u64 {
        with_encoding(name, |bytes| xxh3_64_with_seed(bytes, self.seed))
    }
}

/// The keys whose hashes fall to one bucket.
fn share_of(bucket: usize) -> std::ops::RangeInclusive<(u64, u64)> {
    let first = (bucket as u64) << (u64::BITS - BUCKETS.ilog2());
    (first, 0)..=(first | u64::MAX >> BUCKETS.ilog2(), u64::MAX)
}
