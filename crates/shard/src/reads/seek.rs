//! Finding a place in the middle of a wallet's history, and the balance there.
//!
//! A chain leads only back. So a seek walks down from the wallet's first [marker](Marker) above the place, or
//! from its newest event if there is none. To go forward, it does the same from the next marker.
//! It notes the markers that it finds missing, so no stretch of a history is slow twice.

use std::collections::VecDeque;

use tollgate_ledger::{Amount, Archive, Event, FoundMarkers, Marker, Query, WalletId};
use tollgate_wire::Refusal;

use super::history::STEP_EVENTS;

/// A walk that has come this far lacks markers, and takes longer steps.
const LONG_WALK: usize = 1_024;
const LONG_STEP_EVENTS: usize = 128;
/// After this many events the client is told to ask again. The next seek starts where this one stopped.
const WALK_MAX: usize = 1 << 16;

/// An event in a wallet's chain, or 0, and the wallet's balance after it.
#[derive(Clone, Copy)]
pub(super) struct Place {
    pub event: u64,
    pub balance: Amount,
}

pub(super) struct Seek {
    wallet: WalletId,
    newest: Place,
    /// The present walk goes down to this event.
    bottom: u64,
    through: u64,
    wanted: usize,
    /// Oldest first.
    found: Vec<Place>,
    walked: usize,
    stage: Stage,
}

enum Stage {
    Asking(FoundMarkers),
    /// The first of these is being checked against its event.
    Checking(VecDeque<Marker>),
    Walking {
        top: u64,
        at: Place,
        /// The lowest places so far, oldest first.
        passed: VecDeque<Place>,
    },
    Done,
}

impl Seek {
    /// Looks for the last place up to event `after`, and for up to `more` that follow it through event `through`.
    pub fn new(wallet: WalletId, newest: Place, (after, through): (u64, u64), more: usize) -> Self {
        let (found, stage) = if newest.event <= after {
            (vec![newest], Stage::Done)
        } else {
            (Vec::new(), Stage::Asking(FoundMarkers::default()))
        };
        Self { wallet, newest, bottom: after, through, wanted: 1 + more, found, walked: 0, stage }
    }

    /// The places, oldest first, once it has no [query](Self::query) left. There is at least one.
    pub fn found(&self) -> &[Place] {
        &self.found
    }

    /// What its next step needs, unless it has ended.
    pub fn query(&self) -> Option<Query> {
        let (wallet, after) = (self.wallet, self.bottom);
        let from = match &self.stage {
            Stage::Asking(found) => {
                return Some(Query::Markers { wallet, after, found: found.clone() });
            }
            Stage::Checking(markers) => markers[0].event,
            Stage::Walking { at, .. } => at.event,
            Stage::Done => return None,
        };
        let limit = if self.walked < LONG_WALK { STEP_EVENTS } else { LONG_STEP_EVENTS };
        Some(Query::History { wallet, from, limit })
    }

    /// Takes the events of its [query](Self::query).
    pub fn step(&mut self, archive: &dyn Archive, events: &[Event]) -> Result<(), Refusal> {
        match &mut self.stage {
            Stage::Asking(found) => {
                let is_between =
                    |it: &Marker| self.bottom < it.event && it.event < self.newest.event;
                let markers =
                    found.get().into_iter().flatten().copied().filter(is_between).collect();
                self.check(markers);
            }
            Stage::Checking(markers) => {
                let (marker, rest) = (markers.pop_front(), std::mem::take(markers));
                match marker.filter(|it| events.first().is_some_and(|event| it.fits(event))) {
                    Some(Marker { event, balance, .. }) => {
                        self.begin_walk(Place { event, balance });
                        self.walk(archive, events)?;
                    }
                    None => self.check(rest),
                }
            }
            Stage::Walking { .. } => self.walk(archive, events)?,
            Stage::Done => {}
        }
        Ok(())
    }

    fn check(&mut self, markers: VecDeque<Marker>) {
        if markers.is_empty() {
            self.begin_walk(self.newest)
        } else {
            self.stage = Stage::Checking(markers)
        }
    }

    fn begin_walk(&mut self, at: Place) {
        self.stage = Stage::Walking { top: at.event, at, passed: VecDeque::new() };
    }

    fn walk(&mut self, archive: &dyn Archive, events: &[Event]) -> Result<(), Refusal> {
        let Stage::Walking { top, at, passed } = &mut self.stage else { return Ok(()) };
        for event in events {
            if at.event < *top && archive.wants_markers(at.event) {
                archive.note_marker(Marker::new(self.wallet, (at.event, event), at.balance));
            }
            if at.event <= self.through {
                passed.push_front(*at);
                passed.truncate(self.wanted);
            }
            let earlier = event.earlier_in_chain(self.wallet);
            let (event, balance) =
                earlier.zip(event.balance_before(self.wallet, at.balance)).ok_or_else(unsound)?;
            *at = Place { event, balance };
            if event <= self.bottom {
                break;
            }
        }
        self.walked += events.len();
        if at.event > self.bottom {
            return if self.walked < WALK_MAX { Ok(()) } else { Err(Refusal::Undecided) };
        }
        if self.found.is_empty() {
            self.found.push(*at);
        }
        self.found.extend(passed.iter().take(self.wanted - self.found.len()));
        self.bottom = *top;
        let is_done =
            self.found.len() == self.wanted || *top >= self.through.min(self.newest.event);
        self.stage = if is_done { Stage::Done } else { Stage::Asking(FoundMarkers::default()) };
        Ok(())
    }
}

/// Only a cluster that was restored from a flawed backup can have such a history.
pub(super) fn unsound() -> Refusal {
    Refusal::Invalid(
        "this wallet's events do not add up to its balance; read its event stream instead".into(),
    )
}
