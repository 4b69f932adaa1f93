//! The hash table of one [batch](super::batch)'s keys, and a way to ask the newest without the archive's lock.

use std::{
    iter,
    sync::{
        Arc,
        atomic::{AtomicU32, Ordering::Relaxed},
    },
};

use tollgate_ledger::prefetch;

use super::key::IndexKey;

/// The bits of a slot that hold an event's place in its batch. The others come from the key's hash.
pub(super) const PLACE: u32 = (1 << 17) - 1;
const FREE: u32 = u32::MAX;

/// It is probed linearly, so that it is known beforehand what to fetch. Clones share their slots, which
/// only the archive's owner writes.
#[derive(Clone, Default)]
pub(super) struct BatchIndex(Arc<[AtomicU32]>);

impl BatchIndex {
    pub fn with_room_for(keys: usize) -> Self {
        Self(iter::repeat_with(|| AtomicU32::new(FREE)).take(2 * keys).collect())
    }

    /// Its memory with no key in it, unless a clone still relies on them.
    pub fn cleared(mut self) -> Option<Self> {
        Arc::get_mut(&mut self.0)?.iter_mut().for_each(|slot| *slot.get_mut() = FREE);
        Some(self)
    }

    pub fn has_memory(&self) -> bool {
        !self.0.is_empty()
    }

    #[inline]
    pub fn insert(&mut self, hash: u64, place: u32) {
        let mut at = self.home(hash);
        while self.0[at].load(Relaxed) != FREE {
            at = self.after(at);
        }
        self.0[at].store(tag(hash) | place, Relaxed);
    }

    /// The places of the events that may have a key with this hash.
    #[inline(always)]
    pub fn candidates(&self, hash: u64) -> impl Iterator<Item = u32> {
        let mut at = self.home(hash);
        let used = iter::from_fn(move || {
            let slot = Some(self.0.get(at)?.load(Relaxed)).filter(|&slot| slot != FREE)?;
            at = self.after(at);
            Some(slot)
        });
        used.filter(move |slot| slot & !PLACE == tag(hash)).map(|slot| slot & PLACE)
    }

    /// Prefetches the slot at which the search for a key starts.
    #[inline(always)]
    pub fn anticipate(&self, hash: u64) {
        self.0.get(self.home(hash)).into_iter().for_each(prefetch);
    }

    #[inline(always)]
    fn home(&self, hash: u64) -> usize {
        ((hash >> 32).wrapping_mul(self.0.len() as u64) >> 32) as usize
    }

    /// About half of the slots are free, so every search ends.
    #[inline(always)]
    fn after(&self, at: usize) -> usize {
        if at + 1 < self.0.len() { at + 1 } else { 0 }
    }
}

fn tag(hash: u64) -> u32 {
    hash as u32 & !PLACE
}

/// The index of the batch that took the last event. Every dated key of the archive is in it, or is at most
/// `earlier_high`. Only an append can change that, whatever other threads seal or write meanwhile.
pub(super) struct NewestKeys {
    index: BatchIndex,
    earlier_high: u128,
}

impl NewestKeys {
    /// For an archive that has taken no event since it was opened. It rules nothing out.
    pub fn unknown() -> Self {
        Self { index: BatchIndex::default(), earlier_high: u128::MAX }
    }

    /// Must follow each append, with the index that took it.
    #[inline]
    pub fn follow(&mut self, index: &BatchIndex, earlier_high: impl FnOnce() -> Option<u128>) {
        if !Arc::ptr_eq(&self.index.0, &index.0) {
            *self = Self { index: index.clone(), earlier_high: earlier_high().unwrap_or(0) };
        }
    }

    /// Whether the key is surely neither in memory nor on disk.
    #[inline(always)]
    pub fn rules_out(&self, key: &IndexKey) -> bool {
        key.date.is_some_and(|date| date > self.earlier_high)
            && self.index.candidates(key.hash()).next().is_none()
    }
}
