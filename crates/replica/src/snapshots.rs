//! Taking snapshots, and fetching one from a peer when the log no longer reaches back far enough.
//!
//! Any peer's applied books are committed, so any peer can be the donor, and followers are asked
//! before the leader. The asker pulls one piece at a time: first the events that its archive lacks,
//! then the pages of the books. Events are final wherever they come from, so a transfer that breaks
//! off keeps what it got, and a replica that was away for an hour fetches only that hour.
//!
//! That holds unless a shard has lost commits, and one side still has them. Joining two histories
//! would give right books and a wrong archive, which no digest shows and which pays resends twice.
//! So each piece comes with a *seam*, the last event that both sides should have.

use std::time::{Duration, Instant};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tollgate_consensus::Position;
use tollgate_ledger::{Archive, Binder, Books, Event, PAGES};
use tollgate_wire::{Node, Seat};

use crate::{Output, Snapshot, message::Body};

/// How long a donor may take over one piece before the next donor is tried.
const PIECE_TIMEOUT: Duration = Duration::from_secs(1);
/// How long to let the archive write before fetching more.
const ARCHIVE_PAUSE: Duration = Duration::from_millis(10);
/// What an entry is taken to cost beyond its data, so that empty ones count too.
const ENTRY_OVERHEAD_BYTES: u64 = 64;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum CatchUp {
    Ask(Ask),
    /// With the seam and its number, unless there is none or it has been dropped.
    Piece(Option<(u64, Event)>, Piece),
}

/// The next piece, please. `bound` is the snapshot being put together, and the next page of it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Ask {
    pub applied: u64,
    pub last_event: u64,
    pub bound: Option<(Position, u32)>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Piece {
    Events {
        first: u64,
        /// Whether all earlier ones are forgotten, so that the asker may go without them.
        oldest: bool,
        /// Each is some events, encoded.
        slices: Vec<Bytes>,
    },
    Pages {
        position: Position,
        first: u32,
        pages: Vec<Bytes>,
    },
    /// The donor is mute, is no further than the asker, or has dropped what that needs.
    Nothing,
}

struct Fetch {
    donor: Seat,
    /// When to ask again, and whether an answer is awaited until then.
    due: Instant,
    asked: bool,
    binder: Option<(Position, Binder)>,
}

pub(crate) struct Snapshots {
    node: Node,
    seats: u8,
    bytes_between: u64,
    bytes_since: u64,
    /// The index of the last snapshot handed out for saving, and whether it still is being saved.
    latest: u64,
    saving: bool,
    fetch: Option<Fetch>,
    /// How many were begun. Each goes to the next donor.
    fetches: usize,
    fetched: Option<Snapshot>,
}

impl Snapshots {
    pub fn new(node: Node, seats: u8, bytes_between: u64, latest: Position) -> Self {
        // Replicas that share a shard or a disk should not all write theirs at the same moment.
        let stagger = (u64::from(node.shard) * 5 + u64::from(node.seat) * 13) % 32;
        Self {
            node,
            seats,
            bytes_between: bytes_between - bytes_between / 128 * stagger,
            bytes_since: 0,
            latest: latest.index,
            saving: false,
            fetch: None,
            fetches: 0,
            fetched: None,
        }
    }

    pub fn count_entry(&mut self, bytes: usize) {
        self.bytes_since += bytes as u64 + ENTRY_OVERHEAD_BYTES;
    }

    /// A snapshot is durable. If it was fetched, here it is.
    pub fn saved(&mut self, position: Position) -> Option<Snapshot> {
        self.saving = false;
        self.fetched.take_if(|fetched| fetched.position == position)
    }

    /// The leader cannot feed us from its log.
    pub fn need(&mut self, now: Instant, leader: Seat) {
        if self.fetch.is_none() && self.fetched.is_none() {
            let followers =
                (0..self.seats).filter(|&seat| seat != self.node.seat && seat != leader);
            let donors: Vec<Seat> = followers.chain([leader]).collect();
            let donor = donors[self.fetches % donors.len()];
            self.fetches += 1;
            self.fetch = Some(Fetch { donor, due: now, asked: false, binder: None });
        }
    }

    /// Takes a donor's answer. Either side may be the wrong one, so a fork only ends this fetch.
    pub fn take(
        &mut self,
        now: Instant,
        (from, seam, piece): (Seat, Option<(u64, Event)>, Piece),
        books: &Books,
        archive: &mut dyn Archive,
    ) -> Result<(), Fork> {
        let Some(fetch) = self.fetch.as_mut().filter(|fetch| fetch.donor == from) else {
            return Ok(());
        };
        if seam.is_some_and(|(at, theirs)| event(archive, at).is_some_and(|ours| ours != theirs)) {
            self.fetch = None;
            return Err(Fork);
        }
        match fetch.take(now, piece, archive) {
            Ok(None) => {}
            Ok(Some(snapshot)) => {
                let sound = snapshot.books.shard() == books.shard()
                    && snapshot.books.shards() == books.shards()
                    && snapshot.books.last_event() <= archive.last();
                self.fetched = sound.then_some(snapshot);
                self.fetch = None;
            }
            Err(GiveUp) => self.fetch = None,
        }
        Ok(())
    }

    pub fn poll(
        &mut self,
        now: Instant,
        (applied, books): (Position, &Books),
        archive: &dyn Archive,
        out: &mut Output,
    ) {
        self.fetch.take_if(|fetch| fetch.asked && now >= fetch.due);
        if let Some(fetch) = self.fetch.as_mut().filter(|fetch| now >= fetch.due) {
            fetch.asked = !archive.is_behind();
            fetch.due = now + if fetch.asked { PIECE_TIMEOUT } else { ARCHIVE_PAUSE };
            if fetch.asked {
                let bound =
                    fetch.binder.as_ref().map(|(at, binder)| (*at, binder.next_page() as u32));
                let ask =
                    CatchUp::Ask(Ask { applied: applied.index, last_event: archive.last(), bound });
                out.peers
                    .push((Node { seat: fetch.donor, ..self.node }, Body::CatchUp(ask).into()));
            }
        }
        if self.saving {
            return;
        }
        self.fetched.take_if(|fetched| fetched.position.index <= applied.index);
        let own = || Snapshot { position: applied, books: books.clone() };
        let due = self.bytes_since >= self.bytes_between && applied.index > self.latest;
        if let Some(snapshot) = self.fetched.clone().or_else(|| due.then(own)) {
            (self.latest, self.saving, self.bytes_since) = (snapshot.position.index, true, 0);
            out.snapshot = Some(snapshot);
        }
    }

    pub fn next_wake(&self) -> Option<Instant> {
        self.fetch.as_ref().map(|fetch| fetch.due)
    }
}

/// The donor's history is not ours.
pub(crate) struct Fork;

/// This donor is of no use. The leader will say so again if a snapshot is still needed.
struct GiveUp;

impl Fetch {
    /// Takes a piece. One that does not fit is a late duplicate, and must not cause another ask.
    fn take(
        &mut self,
        now: Instant,
        piece: Piece,
        archive: &mut dyn Archive,
    ) -> Result<Option<Snapshot>, GiveUp> {
        match piece {
            Piece::Events { first, oldest, slices }
                if first == archive.last() + 1 || (oldest && first > archive.last()) =>
            {
                let events = slices.iter().map(|slice| postcard::from_bytes::<Vec<Event>>(slice));
                let events = events.collect::<Result<Vec<_>, _>>().map_err(|_| GiveUp)?.concat();
                if first > archive.last() + 1 && !events.is_empty() {
                    archive.skip_to(first);
                }
                events.into_iter().for_each(|event| archive.append(event));
            }
            Piece::Pages { position, first, pages } => {
                self.binder.take_if(|(bound, _)| *bound < position);
                let (bound, binder) =
                    self.binder.get_or_insert_with(|| (position, Binder::default()));
                if (*bound, binder.next_page()) != (position, first as usize) {
                    return Ok(None);
                }
                pages.iter().try_for_each(|page| binder.add(page)).map_err(|_| GiveUp)?;
                if let Some((_, binder)) = self.binder.take_if(|(_, it)| it.next_page() >= PAGES) {
                    return Ok(Some(Snapshot {
                        position,
                        books: binder.finish().map_err(|_| GiveUp)?,
                    }));
                }
            }
            Piece::Nothing => return Err(GiveUp),
            Piece::Events { .. } => return Ok(None),
        }
        (self.asked, self.due) = (false, now);
        Ok(None)
    }
}

pub(crate) fn event(archive: &dyn Archive, number: u64) -> Option<Event> {
    (1..=archive.last()).contains(&number).then(|| archive.read(number, 1).pop()).flatten()
}
