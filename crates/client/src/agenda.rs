//! Which of many things need attention, so that a turn costs nothing for those that do not.

use std::{collections::VecDeque, time::Instant};

/// Things are known by small numbers. Each can be ready now, and can be due at some time.
#[derive(Default)]
pub(crate) struct Agenda {
    entries: Vec<Entry>,
    ready: VecDeque<usize>,
    /// Nothing is due before this. Under load most times move later on every turn, so it is cheaper
    /// to leave this early, and to look at all entries when it passes, than to keep them sorted.
    earliest: Option<Instant>,
}

#[derive(Clone, Copy, Default)]
struct Entry {
    is_ready: bool,
    due: Option<Instant>,
}

impl Agenda {
    pub fn mark_ready(&mut self, key: usize) {
        if !std::mem::replace(&mut self.entry(key).is_ready, true) {
            self.ready.push_back(key);
        }
    }

    /// Replaces the time at which `key` becomes ready.
    pub fn schedule(&mut self, key: usize, due: Option<Instant>) {
        self.entry(key).due = due;
        self.earliest = self.earliest.into_iter().chain(due).min();
    }

    /// Makes ready all that are due.
    pub fn advance(&mut self, now: Instant) {
        if self.earliest.is_none_or(|earliest| now < earliest) {
            return;
        }
        for key in 0..self.entries.len() {
            if self.entries[key].due.take_if(|due| *due <= now).is_some() {
                self.mark_ready(key);
            }
        }
        self.earliest = self.entries.iter().filter_map(|entry| entry.due).min();
    }

    pub fn pop_ready(&mut self) -> Option<usize> {
        let key = self.ready.pop_front()?;
        self.entries[key].is_ready = false;
        Some(key)
    }

    pub fn next_wake(&self) -> Option<Instant> {
        self.earliest
    }

    fn entry(&mut self, key: usize) -> &mut Entry {
        if key >= self.entries.len() {
            self.entries.resize(key + 1, Entry::default());
        }
        &mut self.entries[key]
    }
}
