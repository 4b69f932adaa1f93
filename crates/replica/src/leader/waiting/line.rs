//! One wallet's waiting transfers in order of arrival, and the money that they claim.
//!
//! Each claims its amount if the wallet's expected money, less the claims before it, covers that.
//! One that could not be paid anyway claims nothing, so an overdraft holds up nobody. A later
//! transfer may take only what is unclaimed.

use std::{
    collections::VecDeque,
    time::{Duration, Instant},
};

use tollgate_ledger::{Amount, TransferId};

use super::{Waiter, fundings::Fundings};

/// A review visits the whole line, so the pause after it grows with the line's length.
const PAUSE_EACH: Duration = Duration::from_micros(20);
const PAUSE_MAX: Duration = Duration::from_millis(20);

pub(super) struct Line {
    waiters: VecDeque<Waiter>,
    /// The claims of the first so many waiters.
    claims: Claims,
    pub fundings: Fundings,
    /// Whether something has happened since the last review that may free a waiter.
    pub has_news: bool,
    /// When it is on the agenda.
    pub due: Option<Instant>,
    pub paused_until: Instant,
}

/// A sum of claims, with the range of expected money for which it holds. Payments that leave the
/// claims alone stay within that range, so they do not cost a walk along the line each.
struct Claims {
    counted: usize,
    total: u128,
    holds_from: u128,
    holds_below: u128,
}

impl Claims {
    const NONE: Self = Self { counted: 0, total: 0, holds_from: 0, holds_below: u128::MAX };

    fn count(&mut self, waiter: &Waiter, expected: u128) {
        let with_it = self.total + u128::from(waiter.submission.transfer.amount.0);
        self.counted += 1;
        if waiter.unanswered {
            self.total = with_it;
        } else if with_it <= expected {
            (self.total, self.holds_from) = (with_it, with_it);
        } else {
            self.holds_below = self.holds_below.min(with_it);
        }
    }
}

impl Line {
    pub fn new(now: Instant) -> Self {
        Self {
            waiters: VecDeque::with_capacity(1),
            claims: Claims::NONE,
            fundings: Fundings::default(),
            has_news: false,
            due: None,
            paused_until: now,
        }
    }

    pub fn push(&mut self, waiter: Waiter) {
        self.waiters.push_back(waiter);
    }

    pub fn remove(&mut self, id: &TransferId) -> Option<Waiter> {
        let place = self.waiters.iter().position(|waiter| waiter.submission.transfer.id == *id)?;
        self.claims = Claims::NONE;
        self.waiters.remove(place)
    }

    /// What is left of the `expected` money after every claim.
    pub fn unclaimed(&mut self, expected: Amount) -> Amount {
        let expected = u128::from(expected.0);
        if !(self.claims.holds_from..self.claims.holds_below).contains(&expected) {
            self.claims = Claims::NONE;
        }
        for waiter in self.waiters.range(self.claims.counted..) {
            self.claims.count(waiter, expected);
        }
        Amount(expected.saturating_sub(self.claims.total) as u64)
    }

    /// Takes out all the waiters. If there is news, each of them is due.
    pub fn begin_review(&mut self, now: Instant) -> VecDeque<Waiter> {
        let mut waiters = std::mem::take(&mut self.waiters);
        self.waiters.reserve_exact(waiters.len());
        if std::mem::take(&mut self.has_news) {
            waiters.iter_mut().for_each(|waiter| waiter.retry_at = now);
        }
        self.claims = Claims::NONE;
        self.due = None;
        self.paused_until = now + PAUSE_MAX.min(PAUSE_EACH * waiters.len() as u32);
        waiters
    }

    pub fn next_retry(&self) -> Option<Instant> {
        self.waiters.iter().map(|waiter| waiter.retry_at).min()
    }

    pub fn into_waiters(self) -> VecDeque<Waiter> {
        self.waiters
    }
}
