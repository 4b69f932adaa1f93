//! What an asker and its donor say to each other.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tollgate_consensus::Position;
use tollgate_ledger::{Archive, Books, Event, Nonce, Term};

use super::{BooksEnd, GiveUp, Seam};
use crate::Urgency;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum CatchUp {
    /// To the leader, before a skip: our archive ends with this event.
    Compare(u64),
    /// The leader's answer.
    Seam(Seam),
    /// Would the peer answer such an [`Ask`] with a stream?
    Enquire {
        least_index: u64,
        urgency: Urgency,
    },
    /// It would.
    CanLend,
    /// Opens a stream, in place of any earlier one.
    Ask(Ask),
    /// The asker has taken this many pieces of this stream.
    Taken {
        stream: u32,
        count: u32,
        urgency: Urgency,
    },
    Piece(Piece),
    /// Comes with a refusal: the books that the asker has named are of another history.
    Parted(BooksEnd),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Ask {
    pub stream: u32,
    /// Books from before this index of the log are of no use.
    pub least_index: u64,
    /// The asker's last commit, which it may not have applied.
    pub committed: Position,
    pub books_end: BooksEnd,
    pub last_event: u64,
    /// A later event that an earlier copy has brought. A donor that has it too goes on from there.
    pub copied: Option<BooksEnd>,
    /// The snapshot being put together, and the next page of it.
    pub bound: Option<(Position, u32)>,
    pub urgency: Urgency,
}

impl Ask {
    /// Leaves out what an earlier copy has brought, if that is of the history of these `books`.
    pub fn resumed(self, books: &Books, archive: &dyn Archive) -> Self {
        let copied = self.copied.filter(|it| it.is_in(books, archive) == Some(true));
        Self { last_event: copied.map_or(self.last_event, |it| it.event), ..self }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Piece {
    pub stream: u32,
    /// From 0 in each stream.
    pub number: u32,
    pub seam: Seam,
    /// The last entry and the last event of the books on offer.
    pub position: Position,
    pub last_event: u64,
    pub content: Content,
}

impl Piece {
    /// Whether `archive` is from another history, by the seam or by any event that both have.
    /// The first of those may have been `read` already.
    pub fn contradicts(&self, archive: &dyn Archive, read: &[Event]) -> bool {
        let overlap_differs = |(first, theirs): (u64, Vec<Event>)| {
            let unread = theirs.strip_prefix(read);
            unread.is_none_or(|theirs| differ(archive, first + read.len() as u64, theirs))
        };
        self.seam.contradicts(archive) || self.overlap(archive).is_some_and(overlap_differs)
    }

    /// Its events and the number of the first, unless they all lie beyond `archive`.
    pub(super) fn overlap(&self, archive: &dyn Archive) -> Option<(u64, Vec<Event>)> {
        let Content::Events { first, slices, .. } = &self.content else { return None };
        (1..=archive.last()).contains(first).then(|| Some((*first, decode(slices).ok()?)))?
    }
}

pub(super) fn decode(slices: &[Bytes]) -> Result<Vec<Event>, GiveUp> {
    let slices = slices.iter().map(|slice| postcard::from_bytes::<Vec<Event>>(slice));
    Ok(slices.collect::<Result<Vec<_>, _>>().map_err(|_| GiveUp)?.into_iter().flatten().collect())
}

/// Whether `archive` has another event in the place of any of these, which begin with number `from`.
fn differ(archive: &dyn Archive, mut from: u64, mut theirs: &[Event]) -> bool {
    while !theirs.is_empty() && from <= archive.last() {
        let ours = archive.read(from, theirs.len());
        if !theirs.starts_with(&ours) {
            return true;
        }
        // It gives nothing for an event that it has dropped.
        let count = ours.len().max(1);
        (from, theirs) = (from + count as u64, &theirs[count..]);
    }
    false
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Content {
    Events {
        first: u64,
        /// Whether all earlier ones are forgotten, so that the asker may go without them.
        oldest: bool,
        /// If so, the leader that made the first.
        leader: Option<(Term, Nonce)>,
        /// Each is some events, encoded.
        slices: Vec<Bytes>,
    },
    Pages {
        first: u32,
        pages: Vec<Bytes>,
    },
    /// The donor is rejoining, is not far enough, or has dropped what the asker needs.
    Nothing,
    /// The piece with this number is still being read from the disk, and will follow.
    Reading,
}
