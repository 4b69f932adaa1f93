//! The *shelf*: the part of a shard's history that an object store keeps for its leaders to read.
//!
//! The books only record how far it reaches, and forget nothing beyond that. Applying never reads it, so an ID
//! that is behind the [`Horizon`] stays barred, whatever the shelf says of it.

use std::sync::Arc;

use crate::{
    Archive, Books, Breach, Event, Fact, Horizon, Mark, Query, Step, Tally, TransferId, VERSION_19,
    VERSION_20, books::require,
};

/// Consecutive events that are in an object store. They reach at least as far as the books have forgotten, unless
/// the shelf is [closed](Books::closed_shelves).
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Shelf {
    /// The events through this one were forgotten before the shelf was opened.
    pub after: u64,
    pub through: u64,
    /// The events from this Unix time on have yet to be stored.
    pub until_ms: u64,
    /// Where the events are, and their hashes. The books never read it.
    pub catalogue: Arc<[u8]>,
    /// Whether the retention waits for it. That ends only when the store is detached.
    pub is_growing: bool,
    /// An earlier time may fall among the events that it lacks.
    pub(crate) times_from_ms: u64,
    /// An ID that is dated earlier may have events that it lacks, or refunds that were never counted.
    pub(crate) keys_from_ms: u64,
    /// Whether no undated ID has.
    pub(crate) has_all_undated: bool,
}

/// What a shard logs of its shelf.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum ShelfStep {
    /// Has the retention wait for the shelf, which begins at the oldest event if there is none.
    Open,
    /// The events `after` one, and `through` another, are in the store. It does nothing unless the shelf
    /// ends where they begin. With no events it only replaces the catalogue, as after a volume has been lost.
    Extend { after: u64, through: u64, until_ms: u64, catalogue: Box<[u8]> },
}

/// Under what a shelf finds an event: the ID of a transfer, or that of a payment with the leg whose refunds
/// the event counts.
pub type Topic<'a> = (&'a TransferId, Option<u8>);

impl Horizon {
    /// The last event that may be forgotten.
    pub(crate) fn shelved(&self) -> u64 {
        let waits = |it: &&Shelf| it.is_growing && !planted::bug("forget-before-it-is-stored");
        self.shelf.as_ref().filter(waits).map_or(u64::MAX, |it| it.through)
    }
}

impl Books {
    pub fn shelf(&self) -> Option<&Shelf> {
        self.horizon().shelf.as_ref()
    }

    /// The shelves that a detached store has left, oldest first. A gap follows each, so nothing that may have changed
    /// since can be learnt there, such as how much of a payment has been refunded.
    pub fn closed_shelves(&self) -> &[Shelf] {
        &self.horizon().closed_shelves
    }

    /// The shelf, closed or not, that has the event with this number, if that is forgotten.
    pub fn shelf_with(&self, event: u64) -> Option<&Shelf> {
        let mut all = self.shelf().into_iter().chain(self.closed_shelves());
        all.find(|it| it.after < event && event <= it.through.min(self.horizon().forgotten()))
    }

    /// The first closed shelf that reaches as far as this time.
    pub fn closed_shelf_until(&self, at_ms: u64) -> Option<&Shelf> {
        self.closed_shelves().iter().find(|it| at_ms <= it.until_ms)
    }

    /// The closed shelf that has the outcome of `id`, if any has.
    pub fn closed_shelf_of(&self, id: &TransferId) -> Option<&Shelf> {
        self.closed_shelf_until(id.key.date_ms() + 1).filter(|_| !self.can_recall(id))
    }

    /// Ends the shelf if events have been forgotten beyond it. Before version 20, it is then given up.
    pub(crate) fn close_outrun_shelf(&mut self) {
        let keeps = self.version() >= VERSION_20;
        let Horizon { shelf, forgotten, closed_shelves, .. } = &mut self.front.horizon;
        let closed = shelf.take_if(|it| it.through < *forgotten);
        closed_shelves.extend(closed.filter(|it| keeps && it.after < it.through));
    }

    /// The time from which the store lacks commits, as a leader has last recorded it. It is 0 if the store keeps up.
    pub fn store_lags_from_ms(&self) -> u64 {
        self.front.store_lags_from_ms
    }

    pub(crate) fn set_store_lag(&mut self, from_ms: u64) -> Result<(), Breach> {
        require(self.version() >= VERSION_20, "a store's lag before version 20")?;
        self.front.store_lags_from_ms = from_ms;
        Ok(())
    }

    /// The events after this number can all be read, from an archive or from the shelf.
    pub fn gone(&self) -> u64 {
        self.shelf().map_or(self.horizon().forgotten(), |it| it.after)
    }

    /// Whether the archive's index no longer leads to the events of `id`, so that they must be
    /// [recalled](Recalled).
    pub fn is_shelved(&self, id: &TransferId) -> bool {
        self.shelf().is_some() && id.key.date_ms() < self.horizon().unindexed_before_ms()
    }

    /// Whether `id` has expired, and yet its outcome and all its refunds can be found.
    pub fn can_recall(&self, id: &TransferId) -> bool {
        id.key.date_ms() < self.horizon().at_ms() && self.shelf_covers(id)
    }

    pub(crate) fn shelf_covers(&self, id: &TransferId) -> bool {
        self.shelf().is_some_and(|shelf| match id.key.date_ms() {
            0 => shelf.has_all_undated,
            date_ms => date_ms >= shelf.keys_from_ms,
        })
    }

    pub(crate) fn shelve(&mut self, step: &ShelfStep) -> Result<(), Breach> {
        require(self.version() >= VERSION_19, "a shelf before version 19")?;
        let (empty, last_event) = (self.empty_shelf(), self.last_event());
        let shelf = &mut self.front.horizon.shelf;
        match *step {
            ShelfStep::Open => shelf.get_or_insert(empty).is_growing = true,
            ShelfStep::Extend { after, through, until_ms, ref catalogue } => {
                require((after..=last_event).contains(&through), "a shelf with unknown events")?;
                if let Some(shelf) = shelf.as_mut().filter(|it| it.through == after) {
                    (shelf.through, shelf.until_ms) = (through, until_ms);
                    shelf.catalogue = catalogue[..].into();
                }
            }
        }
        Ok(())
    }

    /// Takes the text of an [`Op::Store`](crate::Op::Store), which is empty if the store is detached.
    pub(crate) fn set_store(&mut self, text: &str) {
        (self.front.store, self.front.store_lags_from_ms) = (Some(text.into()), 0);
        let (last_event, now_ms, version) = (self.last_event(), self.clock_ms(), self.version());
        if !text.is_empty() {
            // Before version 19 there is no shelf to open.
            _ = self.shelve(&ShelfStep::Open);
        } else if let Some(shelf) = &mut self.front.horizon.shelf {
            shelf.is_growing = false;
            // A shard that has nothing to store does not record how the time goes on.
            if shelf.through == last_event && version >= VERSION_20 {
                shelf.until_ms = shelf.until_ms.max(now_ms);
            }
        }
    }

    /// No ID that is dated from this time on has a forgotten event.
    pub fn whole_keys_from_ms(&self) -> u64 {
        let horizon = self.horizon();
        // The events of an ID that is dated far ahead are forgotten before the horizon has passed it.
        let ahead_ms = match horizon.unnamed.unsearched() {
            _ if self.has_whole_history() => None,
            Some(_) => Some(u64::MAX),
            None => horizon.outliers.iter().map(|id| id.key.date_ms() + 1).max(),
        };
        ahead_ms.unwrap_or(0).max(horizon.at_ms())
    }

    fn has_whole_history(&self) -> bool {
        self.horizon().forgotten() == 0 && !self.front.has_uncounted_refunds
    }

    fn empty_shelf(&self) -> Shelf {
        let horizon = self.horizon();
        Shelf {
            after: horizon.forgotten(),
            through: horizon.forgotten(),
            until_ms: horizon.at_ms(),
            catalogue: Arc::default(),
            is_growing: true,
            times_from_ms: self.forgotten_until_ms(),
            keys_from_ms: self.whole_keys_from_ms(),
            has_all_undated: self.has_whole_history(),
        }
    }
}

impl Event {
    /// Whether it has a tally that is sure to include all earlier refunds. A recovery does not read the shelf, so
    /// it calls each refund of a shelved payment the first.
    pub fn sums_up_refunds(&self) -> bool {
        matches!(self.mark(), Some((Mark::Refund(_, 2..), _)))
    }

    /// What a lookup or a refund needs this event for, if either does.
    pub fn topic(&self) -> Option<Topic<'_>> {
        let Fact::Transfer { transfer, step, .. } = &self.fact else { return None };
        match self.mark() {
            Some((Mark::Refund(leg, _), payment)) => Some((payment, Some(leg))),
            Some((Mark::Superseded(_), _)) => None,
            Some(_) => Some((&transfer.id, None)),
            // Of the events that decide a split, only the first has a mark.
            None => (!matches!(step, Step::Credited | Step::Settled | Step::Counted(_)))
                .then_some((&transfer.id, None)),
        }
    }
}

impl Query {
    /// What it looks up, if it is about one ID.
    pub fn topic(&self) -> Option<Topic<'_>> {
        match self {
            Self::Transfer(id) => Some((id, None)),
            Self::Refunds(payment) => Some((&payment.transfer, Some(payment.index()))),
            Self::Events { .. }
            | Self::History { .. }
            | Self::Span(_)
            | Self::Markers { .. }
            | Self::Last { .. }
            | Self::Ended(_) => None,
        }
    }
}

/// The numbered events of one [topic](Event::topic), up to the books' last. Given this as their archive, the
/// books tell the outcome of an ID that is behind their horizon.
#[derive(Debug, Default)]
pub struct Recalled(pub Vec<(u64, Event)>);

impl Recalled {
    /// The tally after the last of the refunds that it counts.
    pub fn tally(&self) -> Option<Tally> {
        let mut events = Vec::from_iter(&self.0);
        events.sort_unstable_by_key(|(number, _)| number);
        events.into_iter().fold(None, |last, (_, event)| {
            let Fact::Transfer { transfer, step, .. } = &event.fact else { return last };
            let stated = step.tally()?;
            let Some(last) = last.filter(|_| !event.sums_up_refunds()) else { return Some(stated) };
            let refundable = stated.refundable.min(last.refundable.beyond(transfer.amount));
            Some(Tally { number: last.number + 1, refundable })
        })
    }
}

impl Archive for Recalled {
    fn last(&self) -> u64 {
        self.0.iter().map(|&(number, _)| number).max().unwrap_or(0)
    }

    fn append(&mut self, _: Event) {
        unreachable!("no op is applied to recalled events");
    }

    fn skip_to(&mut self, _: u64) {
        unreachable!("no snapshot is copied to recalled events");
    }

    fn is_recalled(&self) -> bool {
        true
    }

    fn find(&self, mark: Mark, id: &TransferId) -> Option<u64> {
        let found = self.0.iter().find(|(_, event)| event.mark() == Some((mark, id)));
        found.map(|&(number, _)| number)
    }

    fn read(&self, from: u64, _: usize) -> Vec<Event> {
        Vec::from_iter(self.0.iter().find(|it| it.0 == from).map(|it| it.1.clone()))
    }
}
