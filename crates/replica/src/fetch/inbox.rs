//! Pieces that have arrived, and cannot be taken yet.

use std::collections::VecDeque;

use tollgate_ledger::{Archive, Event, PendingRead, Query};

use super::Piece;

/// Room for a donor's window, and for its notices that it is reading.
const INBOX_PIECES_MAX: usize = 16;

/// Pieces that wait, in order, while our own events are read in the background for the comparison.
#[derive(Default)]
pub(crate) struct Inbox {
    pieces: VecDeque<Piece>,
    reading: Option<PendingRead>,
    /// Whether any of them came while the donor was not our leader.
    has_followers_piece: bool,
}

impl Inbox {
    /// A piece that finds no room is as good as lost on the way.
    pub fn push(&mut self, piece: Piece, is_from_leader: bool) {
        self.has_followers_piece &= !self.pieces.is_empty();
        if self.pieces.len() < INBOX_PIECES_MAX {
            self.has_followers_piece |= !is_from_leader;
            self.pieces.push_back(piece);
        }
    }

    /// Whether the last piece that it gave is sure to have come from our leader of that time.
    pub fn is_from_leader(&self) -> bool {
        !self.has_followers_piece
    }

    pub(super) fn is_reading(&self) -> bool {
        self.reading.is_some()
    }

    /// The next piece with our own events in its place, unless those are still being read.
    pub fn pop(&mut self, archive: &dyn Archive) -> Option<(Piece, Vec<Event>)> {
        let mut ours = Vec::new();
        if self.reading.is_none()
            && let Some((from, theirs)) = self.pieces.front()?.overlap(archive)
        {
            let query = Query::Events { from, limit: theirs.len() };
            match archive.read_from_memory(&query) {
                Some(events) => ours = events,
                None => self.reading = Some(archive.read_in_background(vec![query])),
            }
        }
        if let Some(reading) = &self.reading {
            ours = reading.try_recv().ok()?.pop().unwrap_or_default();
            self.reading = None;
        }
        Some((self.pieces.pop_front()?, ours))
    }
}
