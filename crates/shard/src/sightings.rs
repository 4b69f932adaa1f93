//! When a replica has first had its shard's latest revisions of runs.
//!
//! That tells a revision's age by one monotonic clock. The dates of events would be off by as much as the
//! leaders' clocks differ, or have been set since.

use std::{
    collections::VecDeque,
    time::{Duration, Instant},
};

use tollgate_ledger::{Books, Op, RunEntry};

/// An earlier revision counts as only as old as the first of so many later ones.
const SIGHTINGS_MAX: usize = 4_096;

/// Pairs of an event's number, and a time at which the books had it. Both rise.
#[derive(Clone, Default)]
pub struct Sightings(VecDeque<(u64, Instant)>);

impl Sightings {
    /// The `books` have just applied this op.
    #[inline]
    pub fn note(&mut self, op: &Op, books: &Books, now: Instant) {
        let is_revision = matches!(op, Op::Run(facts)
            if facts.iter().any(|it| matches!(it.entry, RunEntry::Revision { .. })));
        if is_revision || self.0.is_empty() {
            self.push(books.last_event(), now);
        }
    }

    pub(crate) fn push(&mut self, last_event: u64, now: Instant) {
        // Books that have been replaced may have fewer events.
        while self.0.pop_back_if(|it| it.0 > last_event).is_some() {}
        if self.0.len() == SIGHTINGS_MAX {
            self.0.pop_front();
        }
        self.0.push_back((last_event, now));
    }

    /// How old an `event` is at least.
    pub(crate) fn age(&self, event: u64, now: Instant) -> Duration {
        let first = self.0.get(self.0.partition_point(|it| it.0 < event));
        first.map_or(Duration::ZERO, |it| now.saturating_duration_since(it.1))
    }
}
