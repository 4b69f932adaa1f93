//! Replaying the log at a start, before the replica is given to its host.
//!
//! A host's replicas share a thread, and a replay can take a second. So it is done by whoever loads
//! the replica, and several run at once. It applies only what the replica's own log records as
//! committed, which the first polls would apply in any case, and the replica is as mute as before.

use std::collections::VecDeque;

use tollgate_ledger::{ANTICIPATED_MAX, Archive, Batch, Event, Mark, Op, TransferId};

use super::{Replica, State, apply::log_breach};

/// How many events are read from the archive at a time.
const READ_AHEAD_EVENTS: usize = 1_024;

impl<A: Archive> Replica<A> {
    /// Applies the committed entries of its own log. Call it before the first poll, on a thread that
    /// can wait. It unwinds if the archive fails.
    ///
    /// It stops at an entry that needs more than the books, and leaves the rest to the polls. The
    /// checkpoints that it passes are not summed, since they are long over.
    pub fn replay(&mut self) {
        if self.is_joiner() {
            return;
        }
        let State { books, archive, .. } = &mut self.state;
        let mut archive = ReadAhead { archive, first: 0, events: VecDeque::new() };
        self.consensus.replay(|entry| {
            let batch = Batch::decode(&entry.data).or(entry.data.is_empty().then(Batch::default));
            let Some(Batch { at_ms, ops }) = batch else { return false };
            if archive.is_full() || ops.iter().any(|op| matches!(op, Op::Move(_))) {
                return false;
            }
            for ops in ops.chunks(ANTICIPATED_MAX) {
                books.anticipate_ops(ops.iter(), &archive);
                for op in ops {
                    archive.seek(books.last_event() + 1);
                    if let Err(breach) = books.apply(op, at_ms, &mut archive) {
                        log_breach(breach, op);
                    }
                }
            }
            self.applied = entry.position;
            self.snapshots.note_applied(entry.data.len(), &ops);
            true
        });
    }
}

/// An archive that is ahead of the books, with the events that they will come to next.
///
/// Each transfer's ID is looked up before it is applied. In a replay the ID is on the disk already,
/// so no filter rules it out, and finding it in the index costs several times as much as the rest.
/// But what the index would find is the very next event, and reading events in order is cheap.
struct ReadAhead<'a, A> {
    archive: &'a mut A,
    /// The number of the first of `events`.
    first: u64,
    events: VecDeque<Event>,
}

impl<A: Archive> ReadAhead<'_, A> {
    /// Makes this the number of the first event. It must not go back.
    fn seek(&mut self, number: u64) {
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

    fn read(&self, from: u64, limit: usize) -> Vec<Event> {
        self.archive.read(from, limit)
    }

    fn is_full(&self) -> bool {
        self.archive.is_full()
    }
}
