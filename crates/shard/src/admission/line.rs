//! One wallet's waiting transfers in order of arrival, and the money that they reserve.
//!
//! Each reserves its whole amount, even if it looks like an overdraft: until its roll call is over,
//! nobody here knows what other shards have acknowledged to its wallet. Reservations come out of final
//! funds, because pending value may be withdrawn. A later transfer waits until final funds cover every
//! reservation, and may then take only what is left. A capture reserves from its hold in the same way,
//! and a sweep reserves everything.
//!
//! A transfer that is told to try again keeps its place and its reservation for a while, so that a
//! prompt resend finds its money.
//!
//! A review visits every place once. On a long line it takes several steps, in different turns of
//! the leader, so that a flood of overdrafts does not hold up the payments of other wallets.

use std::{
    collections::{BTreeSet, VecDeque},
    time::{Duration, Instant},
};

use foldhash::HashMap;
use tollgate_ledger::{Key, TokenId, Transfer, TransferId};
use tollgate_speculation::{Mode, Obstacle};

use super::{
    fundings::Fundings,
    reservations::Reservations,
    waiter::{Delay, Waiter},
};
use crate::budgets::Permit;

/// A review visits the whole line, so the pause after it grows with the line's length. It must stay
/// well below the time between two payments of a hot payer, or each pause lengthens the next.
const PAUSE_EACH: Duration = Duration::from_micros(4);
const PAUSE_MAX: Duration = Duration::from_millis(20);

pub(super) struct Line {
    /// The front of the line: the places that the review under way has visited. Their numbers rise
    /// along the whole line.
    visited: VecDeque<(u64, Place)>,
    /// The rest of the line, and how many of them that review has yet to visit.
    rest: VecDeque<(u64, Place)>,
    unvisited: usize,
    /// The number of the last place, and of the one that is being visited.
    last: u64,
    visiting: u64,
    /// During a step of a review, the line seems to end at the place that is being visited.
    is_in_step: bool,
    reserved_by_all: Reservations,
    reserved_by_visited: Reservations,
    /// The number of the place that is kept for each refused transfer.
    kept: HashMap<Transfer, u64>,
    /// When the places of the newest chain of rows that has come here would end by themselves.
    pub rows_until: Instant,
    /// Whether the place that is being visited is that of a trial from an older chain.
    pub has_newer_chain: bool,
    /// The tokens of funded transfers that found no room, until all that were ahead of them have left.
    pub overflowed_by: BTreeSet<TokenId>,
    pub fundings: Fundings,
    /// Whether something has happened since the last review that may free a waiter.
    pub has_news: bool,
    /// Whether a place has been given up in this review, so that all behind it are due.
    pub has_moved: bool,
    /// Whether a row has been paid in this review, in the place that was kept for it.
    pub has_paid_row: bool,
    /// When it is on the agenda.
    pub due: Option<Instant>,
    pub paused_until: Instant,
}

enum Place {
    Taken(Waiter),
    Kept(Kept),
}

/// What is left in the line of a transfer that has been refused, and may be sent again.
pub(super) struct Kept {
    pub transfer: Transfer,
    /// What it was waiting for, and since when it has had the place.
    pub delay: Delay,
    pub placed_at: Instant,
    pub until: Instant,
    /// Whether it is a batch's [row](super::rows).
    pub is_for_row: bool,
    pub permit: Permit,
}

impl Kept {
    pub fn for_row(row: &Transfer, placed_at: Instant, until: Instant, permit: Permit) -> Self {
        let delay = Delay::Blocked(Obstacle::PendingFunds);
        Self { transfer: row.clone(), delay, placed_at, until, is_for_row: true, permit }
    }
}

impl Place {
    fn transfer(&self) -> &Transfer {
        match self {
            Self::Taken(waiter) => &waiter.submission.transfer,
            Self::Kept(kept) => &kept.transfer,
        }
    }

    fn due(&self) -> Instant {
        match self {
            Self::Taken(waiter) => waiter.retry_at,
            Self::Kept(kept) => kept.until,
        }
    }

    fn into_waiter(self) -> Option<Waiter> {
        match self {
            Self::Taken(waiter) => Some(waiter),
            Self::Kept(_) => None,
        }
    }
}

impl Line {
    pub fn new(now: Instant) -> Self {
        Self {
            visited: VecDeque::with_capacity(1),
            rest: VecDeque::with_capacity(1),
            unvisited: 0,
            last: 0,
            visiting: 0,
            is_in_step: false,
            reserved_by_all: Reservations::default(),
            reserved_by_visited: Reservations::default(),
            kept: HashMap::default(),
            rows_until: now,
            has_newer_chain: false,
            overflowed_by: BTreeSet::new(),
            fundings: Fundings::default(),
            has_news: false,
            has_moved: false,
            has_paid_row: false,
            due: None,
            paused_until: now,
        }
    }

    /// Whether any transfer in it has yet to be answered.
    pub fn has_waiters(&self) -> bool {
        self.visited.len() + self.rest.len() > self.kept.len()
    }

    /// Gives a transfer the place that is kept for it, or else the last.
    pub fn join(&mut self, mut waiter: Waiter) {
        self.rows_until = self.rows_until.max(waiter.chain_ends.unwrap_or(self.rows_until));
        let transfer = &waiter.submission.transfer;
        let Some(number) = self.kept.remove(transfer) else { return self.push(waiter) };
        let place = self.place(number, transfer);
        if let Place::Kept(kept) = place {
            (waiter.placed_at, waiter.is_row) = (kept.placed_at, kept.is_for_row);
        }
        *place = Place::Taken(waiter);
    }

    pub fn push(&mut self, waiter: Waiter) {
        self.push_place(Place::Taken(waiter));
    }

    /// Keeps the place that is being visited, or else the last.
    pub fn keep(&mut self, kept: Kept) {
        let number = if self.is_in_step { self.visiting } else { self.last + 1 };
        if kept.is_for_row {
            self.rows_until = self.rows_until.max(kept.until);
        }
        self.kept.insert(kept.transfer.clone(), number);
        self.push_place(Place::Kept(kept));
    }

    /// The place that is kept for this transfer.
    pub fn kept(&mut self, transfer: &Transfer) -> Option<&mut Kept> {
        match self.place(*self.kept.get(transfer)?, transfer) {
            Place::Kept(kept) => Some(kept),
            Place::Taken(_) => None,
        }
    }

    /// Takes out the waiter with this ID, if `keep` gives something to leave in its place.
    pub fn vacate(
        &mut self,
        id: &TransferId,
        keep: impl FnOnce(&Waiter) -> Option<Kept>,
    ) -> Option<Waiter> {
        let mut places = self.visited.iter_mut().chain(&mut self.rest);
        let (number, place) =
            places.find(|(_, it)| matches!(it, Place::Taken(_)) && it.transfer().id == *id)?;
        let Place::Taken(waiter) = place else { return None };
        let kept = keep(waiter)?;
        self.kept.insert(kept.transfer.clone(), *number);
        std::mem::replace(place, Place::Kept(kept)).into_waiter()
    }

    fn push_place(&mut self, place: Place) {
        self.reserved_by_all.add(place.transfer());
        if self.is_in_step {
            self.reserved_by_visited.add(place.transfer());
            self.visited.push_back((self.visiting, place));
        } else {
            self.last += 1;
            self.rest.push_back((self.last, place));
        }
    }

    /// Several share a number if different transfers were sent under one ID, and refused in turn.
    fn place(&mut self, number: u64, transfer: &Transfer) -> &mut Place {
        let mut places = [&mut self.visited, &mut self.rest].into_iter().flat_map(|places| {
            let first = places.partition_point(|(it, _)| *it < number);
            places.range_mut(first..).map(|(_, place)| place)
        });
        places.find(|place| place.transfer() == transfer).expect("a kept place is in the line")
    }

    pub fn remove(&mut self, id: &TransferId) -> Option<Waiter> {
        let is_it = |(_, place): &(u64, Place)| {
            matches!(place, Place::Taken(_)) && place.transfer().id == *id
        };
        let place = if let Some(index) = self.visited.iter().position(is_it) {
            let (_, place) = self.visited.remove(index)?;
            self.reserved_by_visited.remove(place.transfer());
            place
        } else {
            let index = self.rest.iter().position(is_it)?;
            self.unvisited -= usize::from(index < self.unvisited);
            self.rest.remove(index)?.1
        };
        self.reserved_by_all.remove(place.transfer());
        place.into_waiter()
    }

    /// Ends those of the places that are kept for rows which `is_ended` picks.
    pub fn drop_rows(&mut self, is_ended: impl Fn(&Kept) -> bool) {
        let mut stays = |place: &Place| match place {
            Place::Kept(kept) if kept.is_for_row && is_ended(kept) => {
                self.kept.remove(&kept.transfer);
                self.reserved_by_all.remove(&kept.transfer);
                false
            }
            Place::Taken(_) | Place::Kept(_) => true,
        };
        self.visited.retain(|(_, place)| {
            let stays = stays(place);
            if !stays {
                self.reserved_by_visited.remove(place.transfer());
            }
            stays
        });
        let mut index = 0;
        self.rest.retain(|(_, place)| {
            let stays = stays(place);
            self.unvisited -= usize::from(!stays && index < self.unvisited);
            index += usize::from(stays);
            stays
        });
    }

    /// Every transfer that has a place, whether it waits there or the place is kept for it.
    pub fn transfers(&self) -> impl Iterator<Item = &Transfer> {
        self.visited.iter().chain(&self.rest).map(|(_, place)| place.transfer())
    }

    pub fn has_hold(&self, hold: &Key) -> bool {
        self.reserved_by_all.has_hold(hold)
    }

    /// What those ahead of `transfer` reserve of the balance, and of the hold that it draws on.
    ///
    /// A trial goes ahead of its own funding, which no roll call can see yet. If it took the money that has come
    /// for a later batch's row, that row would be rejected. So it must leave what those behind it reserve too.
    pub fn reserved(&self, transfer: &Transfer) -> Mode {
        if planted::bug("no-claims") {
            return Mode::default();
        }
        let is_ahead_of_some = self.is_in_step && !self.has_newer_chain;
        let ahead =
            if is_ahead_of_some { &self.reserved_by_visited } else { &self.reserved_by_all };
        ahead.against(transfer)
    }

    /// Goes on with the review under way, or begins one. If there is news, every waiter is due in it.
    pub fn begin_step(&mut self) {
        if self.unvisited == 0 && self.visited.is_empty() {
            (self.unvisited, self.has_paid_row) = (self.rest.len(), false);
            self.has_moved = std::mem::take(&mut self.has_news);
        }
        self.is_in_step = true;
    }

    pub fn has_unvisited(&self) -> bool {
        self.unvisited > 0
    }

    /// Visits the next place, and takes out its waiter if that is due.
    pub fn visit(&mut self, now: Instant) -> Option<Waiter> {
        self.unvisited -= 1;
        let (number, place) = self.rest.pop_front().expect("the unvisited are in the line");
        self.visiting = number;
        self.reserved_by_all.remove(place.transfer());
        match place {
            Place::Taken(waiter) if self.has_moved || waiter.retry_at <= now => {
                self.has_newer_chain = waiter.chain_ends.is_some_and(|it| it < self.rows_until);
                return Some(waiter);
            }
            Place::Kept(kept) if kept.until <= now => {
                self.kept.remove(&kept.transfer);
                self.has_moved = true;
            }
            Place::Taken(_) | Place::Kept(_) => self.push_place(place),
        }
        None
    }

    /// Says when the next step is wanted, unless the line is empty.
    pub fn end_step(&mut self, now: Instant) -> Option<Instant> {
        (self.is_in_step, self.has_newer_chain) = (false, false);
        if !self.has_waiters() {
            self.overflowed_by.clear();
        }
        if self.unvisited > 0 {
            return Some(now);
        }
        self.visited.append(&mut self.rest);
        std::mem::swap(&mut self.visited, &mut self.rest);
        self.reserved_by_visited = Reservations::default();
        self.paused_until = now + PAUSE_MAX.min(PAUSE_EACH * self.rest.len() as u32);
        let due = self.rest.iter().map(|(_, place)| place.due()).min()?;
        Some(if self.has_news { now } else { due })
    }

    pub fn into_waiters(self) -> impl Iterator<Item = Waiter> {
        self.visited.into_iter().chain(self.rest).filter_map(|(_, place)| place.into_waiter())
    }
}
