//! One wallet's waiting transfers in order of arrival, and the money that they reserve.
//!
//! Each reserves its amount if the wallet's expected money, less the reservations before it, covers that.
//! One that could not be paid anyway reserves nothing, so an overdraft holds up nobody. Reservations come
//! out of final funds, because pending value may be withdrawn. A later transfer waits until final
//! funds cover every reservation, and may then take only what is left.
//!
//! So a later transfer can overtake one that reserves nothing. Its sender may count on money that
//! the earlier one's roll call has missed, so that one is not rejected for want of what it took.
//!
//! A review visits every waiter once. On a long line it takes several steps, in different turns of
//! the leader, so that a flood of overdrafts does not hold up the payments of other wallets.

use std::{
    collections::VecDeque,
    time::{Duration, Instant},
};

use tollgate_ledger::{Amount, TransferId};

use super::{fundings::Fundings, waiter::Waiter};

/// A review visits the whole line, so the pause after it grows with the line's length.
const PAUSE_EACH: Duration = Duration::from_micros(20);
const PAUSE_MAX: Duration = Duration::from_millis(20);

pub(super) struct Line {
    /// The front of the line: those that the review under way has visited, and that wait on.
    visited: VecDeque<Waiter>,
    /// The rest of the line, and how many of them that review has yet to visit.
    rest: VecDeque<Waiter>,
    unvisited: usize,
    /// During a step of a review, the line seems to end at the waiter that is being visited.
    is_in_step: bool,
    /// The reservations of the first so many waiters.
    reservations: Reservations,
    /// What the wallet's transfers have taken since the line formed, and the part of it that waiters
    /// have taken in this review. Those were ahead of all that it has yet to visit.
    taken: u128,
    taken_in_review: u128,
    /// The [`Waiter::taken_before`] of the one that is being visited.
    taken_before_visit: u128,
    pub fundings: Fundings,
    /// Whether something has happened since the last review that may free a waiter.
    pub has_news: bool,
    /// When it is on the agenda.
    pub due: Option<Instant>,
    pub paused_until: Instant,
}

/// A sum of reservations, with the range of expected money for which it holds. Payments that leave the
/// reservations alone stay within that range, so they do not cost a walk along the line each.
struct Reservations {
    counted: usize,
    total: u128,
    holds_from: u128,
    holds_below: u128,
}

impl Reservations {
    const NONE: Self = Self { counted: 0, total: 0, holds_from: 0, holds_below: u128::MAX };

    fn count(&mut self, waiter: &Waiter, expected: u128) {
        let transfer = &waiter.submission.transfer;
        let with_it = self.total + u128::from(transfer.amount.0);
        self.counted += 1;
        if transfer.capture().is_some() {
            // Its hold has the money.
            return;
        }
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
            visited: VecDeque::with_capacity(1),
            rest: VecDeque::with_capacity(1),
            unvisited: 0,
            is_in_step: false,
            reservations: Reservations::NONE,
            taken: 0,
            taken_in_review: 0,
            taken_before_visit: 0,
            fundings: Fundings::default(),
            has_news: false,
            due: None,
            paused_until: now,
        }
    }

    pub fn join(&mut self, mut waiter: Waiter) {
        waiter.taken_before = self.taken;
        self.push(waiter);
    }

    /// A transfer from this wallet has been accepted.
    pub fn note_taken(&mut self, amount: Amount) {
        self.taken += u128::from(amount.0);
    }

    /// That transfer was the waiter that is being visited.
    pub fn note_taken_in_turn(&mut self, amount: Amount) {
        self.taken_in_review += u128::from(amount.0);
    }

    /// What later transfers have taken while the one that is being visited has waited.
    pub fn overtaken_by(&self) -> Amount {
        let taken = if self.is_in_step { self.taken - self.taken_before_visit } else { 0 };
        Amount(u64::try_from(taken).unwrap_or(u64::MAX))
    }

    pub fn push(&mut self, waiter: Waiter) {
        if self.is_in_step { &mut self.visited } else { &mut self.rest }.push_back(waiter);
    }

    pub fn remove(&mut self, id: &TransferId) -> Option<Waiter> {
        let is_it = |waiter: &Waiter| waiter.submission.transfer.id == *id;
        self.reservations = Reservations::NONE;
        if let Some(place) = self.visited.iter().position(is_it) {
            return self.visited.remove(place);
        }
        let place = self.rest.iter().position(is_it)?;
        self.unvisited -= usize::from(place < self.unvisited);
        self.rest.remove(place)
    }

    /// The sum of the reservations, given the wallet's `expected` money.
    pub fn reserved(&mut self, expected: Amount) -> Amount {
        let expected = u128::from(expected.0);
        if !(self.reservations.holds_from..self.reservations.holds_below).contains(&expected) {
            self.reservations = Reservations::NONE;
        }
        let rest = self.rest.range(..if self.is_in_step { 0 } else { self.rest.len() });
        for waiter in self.visited.iter().chain(rest).skip(self.reservations.counted) {
            self.reservations.count(waiter, expected);
        }
        if planted::bug("no-claims") {
            return Amount::ZERO;
        }
        Amount(u64::try_from(self.reservations.total).unwrap_or(u64::MAX))
    }

    /// Goes on with the review under way, or begins one. If there is news, every waiter is due in it.
    pub fn begin_step(&mut self, now: Instant) {
        if self.unvisited == 0 && self.visited.is_empty() {
            self.unvisited = self.rest.len();
            self.taken_in_review = 0;
            if std::mem::take(&mut self.has_news) {
                self.rest.iter_mut().for_each(|waiter| waiter.retry_at = now);
            }
        }
        self.is_in_step = true;
        self.reservations = Reservations::NONE;
    }

    pub fn visit(&mut self) -> Option<Waiter> {
        self.unvisited = self.unvisited.checked_sub(1)?;
        let mut waiter = self.rest.pop_front()?;
        waiter.taken_before += self.taken_in_review;
        self.taken_before_visit = waiter.taken_before;
        Some(waiter)
    }

    /// Says when the next step is wanted, unless nobody waits any more.
    pub fn end_step(&mut self, now: Instant) -> Option<Instant> {
        self.is_in_step = false;
        if self.unvisited > 0 {
            return Some(now);
        }
        self.visited.append(&mut self.rest);
        std::mem::swap(&mut self.visited, &mut self.rest);
        self.paused_until = now + PAUSE_MAX.min(PAUSE_EACH * self.rest.len() as u32);
        let retry_at = self.rest.iter().map(|waiter| waiter.retry_at).min()?;
        Some(if self.has_news { now } else { retry_at })
    }

    pub fn into_waiters(self) -> impl Iterator<Item = Waiter> {
        self.visited.into_iter().chain(self.rest)
    }
}
