//! What shows whether an asker and its donor have the same history.

use serde::{Deserialize, Serialize};
use tollgate_consensus::{Consensus, Position, Seat};
use tollgate_ledger::{Archive, Books, Event, Nonce, Term};

/// An event that two replicas should both have, with its number, unless it has been dropped.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Seam(pub(super) Option<(u64, Event)>);

impl Seam {
    pub fn at(archive: &dyn Archive, number: u64) -> Self {
        Self(event(archive, number).map(|event| (number, event)))
    }

    pub fn is_missing(&self) -> bool {
        self.0.is_none()
    }

    /// Whether `archive` is from another history.
    pub fn contradicts(&self, archive: &dyn Archive) -> bool {
        let Self(Some((number, theirs))) = self else { return false };
        event(archive, *number).is_some_and(|ours| ours != *theirs)
    }
}

fn event(archive: &dyn Archive, number: u64) -> Option<Event> {
    (1..=archive.last()).contains(&number).then(|| archive.read(number, 1).pop()).flatten()
}

/// The last event of some books, and its leader or zeros if that is not known. Two histories in which one leader
/// has made that event agree up to there.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct BooksEnd {
    pub(super) event: u64,
    pub(super) leader: (Term, Nonce),
}

impl BooksEnd {
    pub fn of(books: &Books) -> Self {
        Self { event: books.last_event(), leader: books.last_leader() }
    }

    /// Whether only the history can show that a replica with these books, which has `committed` this,
    /// holds nothing that its shard has lost. If that has been forgotten too, it must keep what it has.
    pub fn needs_history(self, seat: Seat, committed: Position, consensus: &Consensus) -> bool {
        self.event > 0 && consensus.cannot_check(seat, committed)
    }

    pub fn is_forgotten_by(self, books: &Books) -> bool {
        self.event < books.horizon().forgotten()
    }

    /// Whether `books` have this event too, or have forgotten it. Gives none if they have yet to
    /// get that far, or if `archive` has dropped what would tell.
    pub fn is_in(self, books: &Books, archive: &dyn Archive) -> Option<bool> {
        if self.is_forgotten_by(books) {
            return Some(true);
        }
        // Only events from a backup of an earlier format have no leader, and all histories share those.
        leader_of(self.event, books, archive).map(|it| it == self.leader || it == (0, 0))
    }
}

/// The leader that made an event of these `books`, or zeros if it has none.
pub(crate) fn leader_of(
    number: u64,
    books: &Books,
    archive: &dyn Archive,
) -> Option<(Term, Nonce)> {
    let mut search = (number <= books.last_event()).then(|| books.search_term(number))?;
    while let Some(needed) = search.needs() {
        search.take(&event(archive, needed)?);
    }
    Some(search.found().map_or((0, 0), |start| (start.term, start.nonce)))
}

/// How far our events are known to be right: our books have made them, or a donor has sent them.
#[derive(Clone, Copy, Default)]
pub(crate) struct Compared {
    pub last_event: u64,
    /// Books that a donor has offered, which have all those events. Any books with an
    /// entry of the same leader share their history.
    pub(super) source: Option<Position>,
    /// The leader that made the last event, if that is known.
    pub(super) leader: Option<(Term, Nonce)>,
}

impl Compared {
    /// Counts the events that our own books have made.
    pub fn include(&mut self, books: BooksEnd) {
        if self.last_event <= books.event {
            (self.last_event, self.leader) = (books.event, Some(books.leader));
        }
    }

    /// Lets later books of another leader stand for the source, if our own log shows that they follow
    /// from it. A log that ends in a leader's entry is the beginning of that leader's log.
    pub fn follow_log(&mut self, consensus: &Consensus, books: Position) {
        let leads_there =
            consensus.can_continue(books) || consensus.last_position().has_leader_of(books);
        if leads_there && self.source.is_some_and(|source| consensus.can_continue(source)) {
            self.advance_source(books);
        }
    }

    pub(super) fn advance_source(&mut self, books: Position) {
        if self.source.is_none_or(|source| source.index <= books.index) {
            self.source = Some(books);
        }
    }
}
