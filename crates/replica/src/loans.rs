//! Lending events and books to a peer that is catching up.
//!
//! A piece is large, so that a long path is used well. It is made a slice in each step, so that
//! the donor's part in its shard's rounds never waits for it.

use std::{
    collections::BTreeMap,
    time::{Duration, Instant},
};

use bytes::Bytes;
use tollgate_consensus::Position;
use tollgate_ledger::{Archive, Books, Event, PAGES};
use tollgate_wire::Seat;

use crate::{
    Snapshot,
    snapshots::{Ask, CatchUp, Piece, event},
};

/// The size of a piece, and the least that it can be shrunk to. An event is taken to be 32 bytes.
pub(crate) const PIECE_BYTES: usize = 256 << 10;
const PIECE_BYTES_MIN: usize = 256;
const EVENT_BYTES: usize = 32;
const SLICES_PER_PIECE: usize = 16;
/// How long a donor keeps books frozen for an asker that has gone quiet.
const LOAN_LIFE: Duration = Duration::from_secs(5);

pub(crate) struct Loans {
    slice_bytes: usize,
    by_asker: BTreeMap<Seat, Loan>,
}

struct Loan {
    lent: Snapshot,
    asked_at: Instant,
    draft: Option<Draft>,
}

/// A piece that is being made.
struct Draft {
    seam: Option<(u64, Event)>,
    piece: Piece,
    /// The number of the event or the page that comes next.
    next: u64,
    slices: usize,
}

impl Loans {
    pub fn new(piece_bytes: usize) -> Self {
        let slice_bytes = piece_bytes.clamp(PIECE_BYTES_MIN, PIECE_BYTES) / SLICES_PER_PIECE;
        Self { slice_bytes, by_asker: BTreeMap::new() }
    }

    /// Begins an answer from `books`, or gives one at once if they are not to be lent.
    pub fn lend(
        &mut self,
        now: Instant,
        (asker, ask): (Seat, Ask),
        books: Option<(Position, &Books)>,
        archive: &dyn Archive,
    ) -> Option<CatchUp> {
        let Some((applied, books)) = books.filter(|(applied, _)| applied.index > ask.applied)
        else {
            return Some(CatchUp::Piece(None, Piece::Nothing));
        };
        let fresh = || Snapshot { position: applied, books: books.clone() };
        let new = || Loan { lent: fresh(), asked_at: now, draft: None };
        let loan = self.by_asker.entry(asker).or_insert_with(new);
        // Books stay frozen only for the last stretch, so they are recent when they arrive.
        let stretch = (self.slice_bytes * SLICES_PER_PIECE / EVENT_BYTES) as u64;
        let far = ask.last_event.saturating_add(stretch) < loan.lent.books.last_event();
        let forgotten = ask.last_event < books.horizon().forgotten();
        if loan.lent.position.index <= ask.applied || far || forgotten {
            loan.lent = fresh();
        }
        (loan.asked_at, loan.draft) = (now, Some(Draft::new(&loan.lent, archive, &ask)));
        None
    }

    /// Adds a slice to each draft, and sends those that this completes.
    pub fn poll(
        &mut self,
        now: Instant,
        archive: &dyn Archive,
        mut send: impl FnMut(Seat, CatchUp),
    ) {
        self.by_asker.retain(|_, loan| now < loan.asked_at + LOAN_LIFE);
        for (&asker, Loan { lent, draft, .. }) in &mut self.by_asker {
            let done = draft.take_if(|draft| !draft.grow(&lent.books, archive, self.slice_bytes));
            if let Some(Draft { seam, piece, .. }) = done {
                send(asker, CatchUp::Piece(seam, piece));
            }
        }
    }

    pub fn next_wake(&self) -> Option<Instant> {
        self.by_asker.values().find(|loan| loan.draft.is_some()).map(|loan| loan.asked_at)
    }
}

impl Draft {
    /// The events that the asker lacks or, if it has them all, the pages.
    fn new(lent: &Snapshot, archive: &dyn Archive, ask: &Ask) -> Self {
        let shared = ask.last_event.min(lent.books.last_event());
        let seam = event(archive, shared).map(|event| (shared, event));
        let forgotten = lent.books.horizon().forgotten();
        let last_event = ask.last_event.max(forgotten);
        let (piece, next) = if last_event < lent.books.last_event() {
            let (first, oldest) = (last_event + 1, last_event == forgotten);
            (Piece::Events { first, oldest, slices: Vec::new() }, first)
        } else {
            let bound = ask.bound.filter(|&(position, _)| position == lent.position);
            let first = bound.map_or(0, |(_, page)| page);
            (Piece::Pages { position: lent.position, first, pages: Vec::new() }, first.into())
        };
        Self { seam, piece, next, slices: 0 }
    }

    /// Adds a slice. Says whether there is room for another, and anything to put in it.
    fn grow(&mut self, books: &Books, archive: &dyn Archive, bytes: usize) -> bool {
        self.slices += 1;
        let has_more = match &mut self.piece {
            Piece::Events { slices, .. } => {
                let missing = books.last_event() + 1 - self.next;
                let events =
                    archive.read(self.next, bytes.div_ceil(EVENT_BYTES).min(missing as usize));
                if events.is_empty() {
                    self.piece = Piece::Nothing;
                    return false;
                }
                slices.push(postcard::to_stdvec(&events).expect("events can be encoded").into());
                self.next += events.len() as u64;
                self.next <= books.last_event()
            }
            Piece::Pages { pages, .. } => {
                let more = pages_from(books, self.next as usize, bytes);
                self.next += more.len() as u64;
                // A page cannot be split, so a large one takes the room of several slices.
                self.slices +=
                    (more.iter().map(Bytes::len).sum::<usize>() / bytes).saturating_sub(1);
                pages.extend(more);
                self.next < PAGES as u64
            }
            Piece::Nothing => false,
        };
        has_more && self.slices < SLICES_PER_PIECE
    }
}

/// Pages, until they come to `bytes_max`.
pub(crate) fn pages_from(books: &Books, first: usize, bytes_max: usize) -> Vec<Bytes> {
    let mut bytes = 0;
    let pages = (first..PAGES).map_while(|number| {
        let page = (bytes < bytes_max).then(|| books.page(number))?;
        bytes += page.len();
        Some(page.into())
    });
    pages.collect()
}

#[cfg(test)]
mod tests {
    use tollgate_ledger::{MemoryArchive, Op, WalletId};

    use super::*;

    /// Sixteen pages of a very large shard would not fit in a frame.
    #[test]
    fn a_page_that_is_larger_than_a_piece_travels_alone() {
        let (mut books, mut archive) = (Books::new(0, 1), MemoryArchive::default());
        let wallets = (1..100_000).filter_map(WalletId::new).collect();
        books.apply(&Op::Open(wallets), 0, &mut archive).unwrap();
        assert!(books.page(1).len() > PIECE_BYTES_MIN);

        let (now, position) = (Instant::now(), Position { term: 1, index: 1 });
        let (mut loans, mut sent) = (Loans::new(PIECE_BYTES_MIN), Vec::new());
        let ask = Ask { applied: 0, last_event: books.last_event(), bound: Some((position, 1)) };
        loans.lend(now, (1, ask), Some((position, &books)), &archive);
        while sent.is_empty() {
            loans.poll(now, &archive, |_, piece| sent.push(piece));
        }
        let CatchUp::Piece(_, Piece::Pages { pages, .. }) = &sent[0] else { panic!("{sent:?}") };
        assert_eq!(pages.len(), 1);
    }
}
