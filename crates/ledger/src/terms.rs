//! Which leader each event belongs to, for any number of leaders and in bounded memory.
//!
//! The starts of the terms form a Fenwick tree. The books keep its roots, which are at most 64, and
//! the event that begins a term keeps that term's children. So the starts between two neighbours
//! in any list are all below the later one.
//!
//! A [search](TermSearch) reads one event for each level, and only events after the one that it
//! asks about. So it never needs an event that is forgotten before that one.

use crate::{Event, Fact, Nonce, Term};

/// Where a term began, and who led it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct TermStart {
    /// The number of the event that began it.
    pub event: u64,
    /// The term.
    pub term: Term,
    /// Its leader's nonce.
    pub nonce: Nonce,
}

#[derive(Clone, Debug, Default, PartialEq)]
pub(crate) struct Terms {
    /// Oldest first, so the last is the present term.
    pub roots: Vec<TermStart>,
    /// How many terms the tree has.
    pub count: u64,
}

impl Terms {
    /// Adds a term, and gives its children.
    pub fn begin(&mut self, start: TermStart) -> Vec<TermStart> {
        self.count += 1;
        let kept = self.roots.len().saturating_sub(self.count.trailing_zeros() as usize);
        let children = self.roots.split_off(kept);
        self.roots.push(start);
        children
    }

    pub fn search(&self, event: u64) -> TermSearch {
        let mut search = TermSearch { event, found: None, next: None };
        search.narrow(&self.roots);
        search
    }
}

/// A search for the term of one event. Its caller reads the archive, and so need not wait for it.
#[derive(Clone, Copy, Debug)]
pub struct TermSearch {
    event: u64,
    found: Option<TermStart>,
    next: Option<u64>,
}

impl TermSearch {
    /// The number of the event that it asks about.
    pub fn event(&self) -> u64 {
        self.event
    }

    /// The number of the event that it must be [given](Self::take) next, unless it has ended.
    pub fn needs(&self) -> Option<u64> {
        self.next
    }

    /// Takes the event that it needs.
    pub fn take(&mut self, event: &Event) {
        self.narrow(match &event.fact {
            Fact::Term(_, _, children) => children,
            Fact::Transfer { .. }
            | Fact::Freeze(..)
            | Fact::Bounded(..)
            | Fact::Kept(..)
            | Fact::Run(_)
            | Fact::Opened(..)
            | Fact::Closed(_) => &[],
        });
    }

    /// The event's term, once the search has ended. Only event 0 and the events from a backup have none.
    pub fn found(&self) -> Option<TermStart> {
        self.found
    }

    fn narrow(&mut self, starts: &[TermStart]) {
        let (begun, later) = starts.split_at(starts.partition_point(|it| it.event <= self.event));
        self.found = begun.last().copied().or(self.found);
        self.next = later.first().map(|it| it.event).filter(|_| self.event > 0);
    }
}
