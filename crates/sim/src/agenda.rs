//! Simulated time, and what is due in it.

use std::{cmp::Ordering, collections::BinaryHeap};

/// A time since the start of a run, or a length of time.
pub type Micros = u64;

pub const MS: Micros = 1_000;
pub const SECOND: Micros = 1_000 * MS;
/// Longer than any run, and short enough to add to any time.
pub const FOREVER: Micros = 1_000_000 * SECOND;

/// Things to do in order of time and, at the same time, in the order added.
pub struct Agenda<T> {
    heap: BinaryHeap<Due<T>>,
    added: u64,
}

struct Due<T> {
    rank: (Micros, u64),
    item: T,
}

impl<T> Default for Agenda<T> {
    fn default() -> Self {
        Self { heap: BinaryHeap::new(), added: 0 }
    }
}

impl<T> Agenda<T> {
    pub fn add(&mut self, at: Micros, item: T) {
        self.added += 1;
        self.heap.push(Due { rank: (at, self.added), item });
    }

    pub fn next_at(&self) -> Micros {
        self.heap.peek().map_or(FOREVER, |due| due.rank.0)
    }

    /// The next thing and its time, if that is no later than `until`.
    pub fn pop(&mut self, until: Micros) -> Option<(Micros, T)> {
        self.heap.peek().filter(|due| due.rank.0 <= until)?;
        self.heap.pop().map(|due| (due.rank.0, due.item))
    }
}

impl<T> Ord for Due<T> {
    fn cmp(&self, other: &Self) -> Ordering {
        other.rank.cmp(&self.rank)
    }
}

impl<T> PartialOrd for Due<T> {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl<T> PartialEq for Due<T> {
    fn eq(&self, other: &Self) -> bool {
        self.rank == other.rank
    }
}

impl<T> Eq for Due<T> {}

/// A timer that is set far more often than it fires, and so adds to an agenda only when it must.
pub struct Alarm {
    due: Micros,
    /// The earliest of its entries in the agenda.
    booked: Micros,
}

impl Alarm {
    pub const OFF: Self = Self { due: FOREVER, booked: FOREVER };

    /// Sets the timer, and says for when the agenda needs an entry.
    pub fn set(&mut self, due: Micros) -> Option<Micros> {
        self.due = due;
        (due < self.booked).then(|| {
            self.booked = due;
            due
        })
    }

    /// One of its entries has come up. Says when it is due, to be set again if that is later.
    pub fn ring(&mut self, now: Micros) -> Micros {
        if now == self.booked {
            self.booked = FOREVER;
        }
        self.due
    }
}
