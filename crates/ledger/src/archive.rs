//! Where events are kept.

use foldhash::HashMap;

use crate::{Event, TransferId};

/// The two events of a transfer that can be found by its ID.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Mark {
    /// The one that decided the ID.
    Decision,
    /// The refund, if there was one.
    Refund,
}

/// A shard's events, and an index from IDs to them.
///
/// An archive only grows, and may be ahead of the books: after a restart, or while a snapshot is
/// being fetched. The books never look beyond their own last event.
///
/// No method can fail. An archive that cannot give the right answer must stop the replica instead
/// of returning, because a forgotten ID pays twice.
pub trait Archive {
    /// The number of the last event, or 0.
    fn last(&self) -> u64;

    /// Adds event number `last() + 1`.
    fn append(&mut self, event: Event);

    /// The number of the event with this [`Event::mark`].
    fn find(&self, mark: Mark, id: &TransferId) -> Option<u64>;

    /// Up to `limit` events in order, starting with number `from`; at least one if `from <= last()`.
    fn read(&self, from: u64, limit: usize) -> Vec<Event>;

    /// Whether so much still waits to be written that new work should be turned away.
    fn is_behind(&self) -> bool {
        false
    }
}

/// An archive in memory, for tests and simulation.
#[derive(Clone, Debug, Default)]
pub struct MemoryArchive {
    events: Vec<Event>,
    index: HashMap<(Mark, TransferId), u64>,
}

impl Archive for MemoryArchive {
    fn last(&self) -> u64 {
        self.events.len() as u64
    }

    fn append(&mut self, event: Event) {
        if let Some((mark, id)) = event.mark() {
            self.index.insert((mark, id.clone()), self.last() + 1);
        }
        self.events.push(event);
    }

    fn find(&self, mark: Mark, id: &TransferId) -> Option<u64> {
        self.index.get(&(mark, id.clone())).copied()
    }

    fn read(&self, from: u64, limit: usize) -> Vec<Event> {
        self.events.iter().skip(from as usize - 1).take(limit).cloned().collect()
    }
}
