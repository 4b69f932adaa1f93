//! A slab that hands out its slots in turn, as a ring does, and skips those still in use.
//!
//! Answers come in about the order of their requests, so they then walk through memory, and the
//! processor fetches ahead. An ordinary slab reuses the slot that was freed last, which soon
//! scatters the requests, and each answer then waits for its own miss of the cache.

use std::ops::{Index, IndexMut};

use tollgate_ledger::prefetch_whole;

use crate::AHEAD;

/// Requests under way, each under a small number. It has at most half as many slots again as it has
/// ever held requests. Using a slot that is free panics.
#[derive(Debug)]
pub struct Slots<T> {
    slots: Vec<Option<T>>,
    len: usize,
    next: usize,
}

impl<T> Default for Slots<T> {
    fn default() -> Self {
        Self { slots: Vec::new(), len: 0, next: 0 }
    }
}

impl<T> Slots<T> {
    /// How many slots are in use.
    pub fn len(&self) -> usize {
        self.len
    }

    /// Whether no slot is in use.
    pub fn is_empty(&self) -> bool {
        self.len == 0
    }

    /// Puts a value in the next free slot, and gives its number.
    #[inline]
    pub fn insert(&mut self, value: T) -> usize {
        loop {
            // A third of the slots up to there are free, so on average the search is short.
            let slot = if self.next > self.len + self.len / 2 { 0 } else { self.next };
            self.next = slot + 1;
            if slot == self.slots.len() {
                self.slots.push(None);
            }
            if self.slots[slot].is_none() {
                self.slots[slot] = Some(value);
                self.prefetch(slot + AHEAD);
                self.len += 1;
                return slot;
            }
        }
    }

    /// Frees a slot, and gives its value.
    #[inline]
    pub fn remove(&mut self, slot: usize) -> T {
        self.len -= 1;
        self.slots[slot].take().expect("it is in use")
    }

    /// Begins to bring a slot into the cache.
    #[inline]
    pub fn prefetch(&self, slot: usize) {
        self.slots.get(slot).into_iter().for_each(prefetch_whole);
    }

    /// A slot's value, if it is in use.
    pub fn get(&self, slot: usize) -> Option<&T> {
        self.slots.get(slot)?.as_ref()
    }

    /// The slots in use, with their values.
    pub fn iter(&self) -> impl Iterator<Item = (usize, &T)> {
        self.slots.iter().enumerate().filter_map(|(slot, value)| Some((slot, value.as_ref()?)))
    }

    /// Frees every slot, and gives the values.
    pub fn drain(&mut self) -> impl Iterator<Item = T> + use<T> {
        std::mem::take(self).slots.into_iter().flatten()
    }
}

impl<T> Index<usize> for Slots<T> {
    type Output = T;

    fn index(&self, slot: usize) -> &T {
        self.get(slot).expect("it is in use")
    }
}

impl<T> IndexMut<usize> for Slots<T> {
    fn index_mut(&mut self, slot: usize) -> &mut T {
        self.slots[slot].as_mut().expect("it is in use")
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;

    #[test]
    fn requests_that_linger_keep_their_slots_and_do_not_make_the_ring_grow() {
        let (mut slots, mut recent, mut lingering) = (Slots::default(), VecDeque::new(), vec![]);
        for value in 0..10_000 {
            let slot = slots.insert(value);
            assert!(slot <= 165, "{slot}");
            if value % 1_000 == 0 {
                lingering.push((slot, value));
            } else {
                recent.push_back((slot, value));
            }
            if recent.len() > 100 {
                let (slot, value) = recent.pop_front().unwrap();
                assert_eq!((slots.remove(slot), slots.get(slot)), (value, None));
            }
        }
        assert!(lingering.iter().all(|&(slot, value)| slots[slot] == value));
        assert_eq!([slots.len(), slots.iter().count(), slots.drain().count()], [110; 3]);
    }
}
