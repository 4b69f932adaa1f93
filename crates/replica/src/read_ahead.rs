//! A view of the archive that makes a replay of the log cheap.

use std::collections::VecDeque;

use tollgate_ledger::{Archive, Event, Horizon, Mark, TransferId};

/// How many events are read from the archive at a time.
const READ_AHEAD_EVENTS: usize = 1_024;

/// An archive that is ahead of the books, with the events that they will come to next.
///
/// Each transfer's ID is looked up before it is applied. In a replay the ID is on the disk already,
/// so no filter rules it out, and finding it in the index costs several times as much as the rest.
/// But what the index would find is the very next event, and reading events in order is cheap.
pub(crate) struct ReadAhead<'a, A> {
    archive: &'a mut A,
    /// The number of the first of `events`.
    first: u64,
    events: VecDeque<Event>,
}

impl<'a, A: Archive> ReadAhead<'a, A> {
    pub fn new(archive: &'a mut A) -> Self {
        Self { archive, first: 0, events: VecDeque::new() }
    }

    /// Makes this the number of the first event. It must not go back.
    pub fn seek(&mut self, number: u64) {
        self.events.drain(..self.events.len().min((number - self.first) as usize));
        self.first = number;
        if self.events.is_empty() && number <= self.archive.last() {
            self.events = self.archive.read(number, READ_AHEAD_EVENTS).into();
        }
    }
}

impl<A: Archive> Archive for ReadAhead<'_, A> {
    fn find(&self, mark: Mark, id: &TransferId) -> Option<u64> {
        let is_next = self.events.front().and_then(Event::mark) == Some((mark, id));
        if is_next { Some(self.first) } else { self.archive.find(mark, id) }
    }

    fn last(&self) -> u64 {
        self.archive.last()
    }

    fn append(&mut self, event: Event) {
        self.archive.append(event);
    }

    fn skip_to(&mut self, _first: u64) {
        unreachable!("the books never skip");
    }

    fn cut_back(&mut self, last: u64) {
        self.events.clear();
        self.archive.cut_back(last);
    }

    fn has_dropped_beyond(&self, horizon: &Horizon) -> bool {
        self.archive.has_dropped_beyond(horizon)
    }

    fn read(&self, from: u64, limit: usize) -> Vec<Event> {
        match from.checked_sub(self.first).and_then(|place| self.events.get(place as usize)) {
            Some(event) if limit == 1 => vec![event.clone()],
            _ => self.archive.read(from, limit),
        }
    }

    fn is_full(&self) -> bool {
        self.archive.is_full()
    }
}
