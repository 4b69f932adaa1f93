//! The search for a donor, while a replica waits for one of its server's few turns at fetching.
//!
//! A turn must not be spent on a donor that is dead or busy. So the replica keeps asking all its
//! peers whether they could lend, and it is in the server's queue only while one says so.

use std::{
    collections::BTreeSet,
    mem,
    time::{Duration, Instant},
};

use tollgate_wire::Seat;

/// How often the peers are asked. A donor's death is known after two rounds.
const ROUND: Duration = Duration::from_millis(100);

pub(super) struct Search {
    round_at: Instant,
    /// Those who said yes in the last round, and so far in this one.
    donors: BTreeSet<Seat>,
    answers: BTreeSet<Seat>,
}

impl Search {
    pub fn new(now: Instant) -> Self {
        Self { round_at: now, donors: BTreeSet::new(), answers: BTreeSet::new() }
    }

    pub fn donors(&self) -> &BTreeSet<Seat> {
        &self.donors
    }

    pub fn handle_can_lend(&mut self, from: Seat) {
        self.answers.insert(from);
    }

    /// Says whether to ask the peers again.
    pub fn poll(&mut self, now: Instant) -> bool {
        let is_due = now >= self.round_at;
        if is_due {
            (self.donors, self.round_at) = (mem::take(&mut self.answers), now + ROUND);
        }
        is_due
    }

    pub fn next_wake(&self) -> Instant {
        self.round_at
    }
}
