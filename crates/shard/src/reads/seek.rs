//! Finding a place in the middle of a wallet's history, and the balance there.
//!
//! A chain leads only back. So a seek walks down from the wallet's first [marker](Marker) above the place, or
//! from its newest event if there is none. To go forward, it does the same from the next marker.
//! It notes the markers that it finds missing, so no stretch of a history is slow twice.

use std::collections::VecDeque;

use tollgate_ledger::{
    Archive, Books, Event, FoundMarkers, Marker, Query, Signed, Wallet, WalletId,
};
use tollgate_wire::{Refusal, StatementLine};

use super::history::PAGE_EVENTS_MAX;

/// After this many events the client is told to ask again. The next seek starts where this one stopped.
const WALK_MAX: usize = 1 << 16;

/// An event in a wallet's chain, or 0, and the wallet's balance after it.
#[derive(Clone, Copy)]
pub(crate) struct Place {
    pub event: u64,
    pub balance: Signed,
    may_have_owed: bool,
}

impl Place {
    /// The end of the chain of `wallet`, which has this number.
    pub fn newest(books: &Books, id: WalletId, wallet: &Wallet) -> Self {
        let (balance, may_have_owed) =
            (books.final_balance(id, wallet), books.may_have_owed(id, wallet));
        Self { event: wallet.last_event, balance, may_have_owed }
    }

    /// Another place in the same chain.
    pub fn at(self, event: u64, balance: Signed) -> Self {
        Self { event, balance, ..self }
    }

    /// The balance before an event of this place's `wallet`, given that `after` it.
    pub fn before(
        &self,
        wallet: WalletId,
        event: &Event,
        after: Signed,
    ) -> Result<Signed, Refusal> {
        event.balance_before(wallet, after, self.may_have_owed).ok_or_else(unsound)
    }
}

pub(crate) struct Seek {
    wallet: WalletId,
    newest: Place,
    /// The present walk goes down to this event.
    bottom: u64,
    through: u64,
    wanted: usize,
    /// The place that was sought, and the events of the chain that follow it, oldest first.
    found: Option<Place>,
    lines: Vec<StatementLine>,
    /// Those that the archive has given, above the present walk.
    markers: VecDeque<Marker>,
    walked: usize,
    stage: Stage,
}

enum Stage {
    Asking(FoundMarkers),
    /// This is being checked against its event.
    Checking(Marker),
    Walking {
        top: u64,
        at: Place,
        /// The lowest events so far, oldest first.
        passed: VecDeque<StatementLine>,
    },
    Done,
}

impl Seek {
    /// Looks for the last place up to event `after`, and for so many `wanted` events that follow it through event `through`.
    pub fn new(
        wallet: WalletId,
        newest: Place,
        (after, through): (u64, u64),
        wanted: usize,
    ) -> Self {
        let (found, stage) = if newest.event <= after {
            (Some(newest), Stage::Done)
        } else {
            (None, Stage::Asking(FoundMarkers::default()))
        };
        let (lines, markers, walked) = Default::default();
        Self {
            wallet,
            newest,
            bottom: after,
            through,
            wanted,
            found,
            lines,
            markers,
            walked,
            stage,
        }
    }

    /// Gives the place and those events, if it has ended.
    pub fn take_found(&mut self) -> Option<(Place, Vec<StatementLine>)> {
        let found = self.found.filter(|_| matches!(self.stage, Stage::Done))?;
        Some((found, std::mem::take(&mut self.lines)))
    }

    /// What its next step needs, unless it has ended.
    pub fn query(&self) -> Option<Query> {
        let (wallet, after) = (self.wallet, self.bottom);
        let from = match &self.stage {
            Stage::Asking(found) => {
                return Some(Query::Markers { wallet, after, found: found.clone() });
            }
            Stage::Checking(marker) => marker.event,
            Stage::Walking { at, .. } => at.event,
            Stage::Done => return None,
        };
        Some(Query::History { wallet, from, after, limit: PAGE_EVENTS_MAX.into() })
    }

    /// Takes the events of its [query](Self::query).
    pub fn step(&mut self, archive: &dyn Archive, events: Vec<Event>) -> Result<(), Refusal> {
        match &self.stage {
            Stage::Asking(found) => {
                let is_between =
                    |it: &Marker| self.bottom < it.event && it.event < self.newest.event;
                self.markers =
                    found.get().into_iter().flatten().copied().filter(is_between).collect();
                self.try_next_marker();
            }
            Stage::Checking(marker)
                if let Some(balance) = events.first().and_then(|it| marker.balance_after(it)) =>
            {
                self.begin_walk(Place { event: marker.event, balance, ..self.newest });
                self.walk(archive, events)?;
            }
            Stage::Checking(_) => self.try_next_marker(),
            Stage::Walking { .. } => self.walk(archive, events)?,
            Stage::Done => {}
        }
        Ok(())
    }

    /// Picks one from which a single walk is likely to pass all the events that are still wanted.
    fn try_next_marker(&mut self) {
        let needless = (self.wanted - self.lines.len()) / Marker::SPACING as usize;
        self.markers.drain(..needless.min(self.markers.len().saturating_sub(1)));
        match self.markers.pop_front() {
            Some(marker) => self.stage = Stage::Checking(marker),
            None => self.begin_walk(self.newest),
        }
    }

    fn begin_walk(&mut self, at: Place) {
        self.stage = Stage::Walking { top: at.event, at, passed: VecDeque::new() };
    }

    fn walk(&mut self, archive: &dyn Archive, events: Vec<Event>) -> Result<(), Refusal> {
        let Stage::Walking { top, at, passed } = &mut self.stage else { return Ok(()) };
        self.walked += events.len();
        for event in events {
            let Place { event: number, balance: balance_after, .. } = *at;
            if number < *top && archive.wants_markers(number) {
                archive.note_missing_marker(Marker::new(
                    self.wallet,
                    (number, &event),
                    balance_after,
                ));
            }
            at.event = event.earlier_in_chain(self.wallet).ok_or_else(unsound)?;
            at.balance = at.before(self.wallet, &event, balance_after)?;
            if number <= self.through {
                passed.push_front(StatementLine { number, event, balance_after });
                passed.truncate(self.wanted - self.lines.len());
            }
        }
        if at.event > self.bottom {
            return if self.walked < WALK_MAX { Ok(()) } else { Err(Refusal::Undecided) };
        }
        self.found.get_or_insert(*at);
        self.lines.extend(passed.drain(..));
        self.bottom = *top;
        // A stale marker may name the same event.
        self.markers.retain(|it| it.event > self.bottom);
        if self.lines.len() == self.wanted || self.bottom >= self.through.min(self.newest.event) {
            self.stage = Stage::Done;
        } else if self.markers.is_empty() {
            self.stage = Stage::Asking(FoundMarkers::default());
        } else {
            self.try_next_marker();
        }
        Ok(())
    }
}

/// Only a cluster that was restored from a flawed backup can have such a history.
fn unsound() -> Refusal {
    Refusal::Invalid(
        "this wallet's events do not add up to its balance; read its event stream instead".into(),
    )
}
