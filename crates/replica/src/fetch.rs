//! Fetching a snapshot from a peer, when the leader's log no longer reaches back far enough.
//!
//! Any peer's applied books are committed, so any peer can be the donor, and followers are asked
//! before the leader. The donor streams first the events that our archive lacks, then the pages of
//! the books. Events are final wherever they come from, so a transfer that breaks off keeps what it
//! got, and a replica that was away for an hour fetches only that hour. The archive never has a gap,
//! and the books never apply an op without it.
//!
//! That holds unless a shard has lost commits, and one side still has them. Joining two histories
//! would give right books and a wrong archive, which no digest shows and which pays resends twice.
//! So each piece comes with a *seam*, the last event that both sides should have. If the donor has
//! forgotten that one, the asker gives up all that the donor has forgotten, so an archive holds one history. A seam does not help
//! an asker whose archive ends before the histories part, and which would give up its log for the wrong
//! books. So each side also names its last commit, and the other checks that against its own history.
//!
//! Two histories can have the same event at the seam, since a resent payment may get the same number
//! and date. So events that lie ahead of our books are asked for again and compared one by one, unless
//! this process has [already done that](Compared) with a donor of the same history. Those that our
//! books have made are vouched for by [the leader of the last](BooksEnd), which the donor checks.
//! The archive keeps the same of the last event that a copy has checked, so that a copy goes on after a restart.
//!
//! The donor runs a window of pieces ahead of what we have taken, so that a long path does not limit
//! the rate. After a loss we open a new stream from where we are, and ignore the rest of the old.
//!
//! A donor that waits for its disk says so, and we answer. So its silence means that it is gone,
//! however slow its disk is.

use std::{
    collections::VecDeque,
    time::{Duration, Instant},
};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tollgate_consensus::{Consensus, Position};
use tollgate_ledger::{
    Archive, Binder, Books, Event, Fact, Nonce, PAGES, PendingRead, Query, Term,
};
use tollgate_wire::Seat;

use crate::{Snapshot, Urgency};

/// How long a stream may be silent before it is given up.
pub(crate) const PIECE_TIMEOUT: Duration = Duration::from_secs(1);
/// How long to let the archive write before fetching more.
const ARCHIVE_PAUSE: Duration = Duration::from_millis(10);
/// Room for a donor's window, and for its notices that it is reading.
const INBOX_PIECES_MAX: usize = 16;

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
    fn overlap(&self, archive: &dyn Archive) -> Option<(u64, Vec<Event>)> {
        let Content::Events { first, slices, .. } = &self.content else { return None };
        (1..=archive.last()).contains(first).then(|| Some((*first, decode(slices).ok()?)))?
    }
}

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

fn decode(slices: &[Bytes]) -> Result<Vec<Event>, GiveUp> {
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

/// An event that two replicas should both have, with its number, unless it has been dropped.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Seam(Option<(u64, Event)>);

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
    event: u64,
    leader: (Term, Nonce),
}

impl BooksEnd {
    pub fn of(books: &Books) -> Self {
        Self { event: books.last_event(), leader: books.last_leader() }
    }

    /// Whether `books` have this event too, or have forgotten it. Gives none if they have yet to
    /// get that far, or if `archive` has dropped what would tell.
    pub fn is_in(self, books: &Books, archive: &dyn Archive) -> Option<bool> {
        if self.event < books.horizon().forgotten() {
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

/// This donor is of no use.
pub(crate) struct GiveUp;

/// How far our events are known to be right: our books have made them, or a donor has sent them.
#[derive(Clone, Copy, Default)]
pub(crate) struct Compared {
    pub last_event: u64,
    /// Books that a donor has offered, which have all those events. Any books with an
    /// entry of the same leader share their history.
    source: Option<Position>,
    /// The leader that made the last event, if that is known.
    leader: Option<(Term, Nonce)>,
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

    fn advance_source(&mut self, books: Position) {
        if self.source.is_none_or(|source| source.index <= books.index) {
            self.source = Some(books);
        }
    }
}

/// A transfer from one donor.
pub(crate) struct Fetch {
    donor: Seat,
    /// What the donor is told.
    pub urgency: Urgency,
    pub committed: Position,
    pub books_end: BooksEnd,
    pub compared: Compared,
    pub inbox: Inbox,
    stream: Option<Stream>,
    /// The number of the latest stream.
    streams: u32,
    /// When to poll again. Unless the archive is being waited for, the stream has timed out by then.
    due: Instant,
    is_paused: bool,
    binder: Option<(Position, Binder)>,
    donor_last_event: Option<u64>,
    /// When the donor first said that it is reading the piece that we wait for.
    reading_since: Option<Instant>,
}

struct Stream {
    least_index: u64,
    copied: Option<BooksEnd>,
    /// How many pieces we have taken, and whether the donor is yet to hear from us since its last.
    taken: u32,
    owes_answer: bool,
}

impl Fetch {
    /// The first ask is made at `start`. Its streams are numbered from after `stream_base`.
    pub fn new(donor: Seat, start: Instant, stream_base: u32) -> Self {
        Self {
            donor,
            urgency: Urgency::Routine,
            committed: Position::default(),
            books_end: BooksEnd::default(),
            compared: Compared::default(),
            inbox: Inbox::default(),
            stream: None,
            streams: stream_base,
            due: start,
            is_paused: false,
            binder: None,
            donor_last_event: None,
            reading_since: None,
        }
    }

    pub fn donor(&self) -> Seat {
        self.donor
    }

    pub fn latest_stream(&self) -> u32 {
        self.streams
    }

    pub fn next_wake(&self) -> Instant {
        self.due
    }

    /// Once the donor has answered: how many events are left, and how many pages have arrived.
    pub fn progress(&self) -> Option<(u64, usize)> {
        let pages = self.binder.as_ref().map_or(0, |(_, binder)| binder.next_page());
        Some((self.donor_last_event?.saturating_sub(self.compared.last_event), pages))
    }

    /// How long the next piece has been waiting for the donor's disk.
    pub fn disk_wait(&self, now: Instant) -> Duration {
        self.reading_since.map_or(Duration::ZERO, |since| now - since)
    }

    /// Some peer's piece has arrived. On a slow path, a new stream waits behind what is left of earlier ones.
    pub fn note_arrival(&mut self, now: Instant, piece: &Piece) {
        let is_unanswered = self.stream.as_ref().is_some_and(|it| it.taken == 0 && !it.owes_answer);
        let is_large = matches!(piece.content, Content::Events { .. } | Content::Pages { .. });
        if is_unanswered && is_large && !self.is_paused {
            self.due = now + PIECE_TIMEOUT;
        }
    }

    /// What to send the donor, if anything.
    pub fn poll(
        &mut self,
        now: Instant,
        least_index: u64,
        archive: &dyn Archive,
    ) -> Result<Option<CatchUp>, GiveUp> {
        // A stream is kept while its piece waits for our disk, or a slow disk would get through none.
        let is_reading = self.inbox.reading.is_some();
        if self.stream.take_if(|it| it.least_index != least_index && !is_reading).is_some() {
            self.due = now;
        }
        if now < self.due {
            return Ok(None);
        }
        let was_paused = std::mem::replace(&mut self.is_paused, archive.is_behind());
        if self.is_paused {
            self.due = now + ARCHIVE_PAUSE;
            return Ok(None);
        }
        self.due = now + PIECE_TIMEOUT;
        match &mut self.stream {
            Some(stream) if stream.owes_answer || was_paused => {
                stream.owes_answer = false;
                Ok(Some(CatchUp::Taken {
                    stream: self.streams,
                    count: stream.taken,
                    urgency: self.urgency,
                }))
            }
            // We are silent meanwhile, so a disk that hangs keeps no snapshot transfer from other replicas.
            Some(_) if is_reading => Ok(None),
            Some(Stream { taken: 0, .. }) => Err(GiveUp),
            Some(_) | None => Ok(Some(self.open_stream(least_index, archive))),
        }
    }

    fn open_stream(&mut self, least_index: u64, archive: &dyn Archive) -> CatchUp {
        self.streams = self.streams.wrapping_add(1);
        let copied = archive.copied().map(|(event, leader)| BooksEnd { event, leader });
        let copied = copied.filter(|it| it.event > self.compared.last_event);
        self.stream = Some(Stream { least_index, copied, taken: 0, owes_answer: false });
        let bound = self.binder.as_ref().map(|(at, binder)| (*at, binder.next_page() as u32));
        CatchUp::Ask(Ask {
            stream: self.streams,
            least_index,
            committed: self.committed,
            books_end: self.books_end,
            last_event: self.compared.last_event,
            copied,
            bound,
            urgency: self.urgency,
        })
    }

    /// Takes a piece that does not [contradict](Piece::contradicts) the archive. Gives the snapshot once it is whole.
    pub fn take(
        &mut self,
        now: Instant,
        piece: Piece,
        archive: &mut dyn Archive,
    ) -> Result<Option<Snapshot>, GiveUp> {
        let is_news = |it: &&mut Stream| piece.stream == self.streams && piece.number >= it.taken;
        let Some(stream) = self.stream.as_mut().filter(is_news) else { return Ok(None) };
        let (is_first, is_next) = (stream.taken == 0, piece.number == stream.taken);
        stream.owes_answer = true;
        // The stream begins there only if the donor has found that event in its own history.
        if let Some(BooksEnd { event, leader }) = stream.copied
            && piece.number == 0
            && piece.seam.0.as_ref().is_some_and(|(number, _)| *number == event)
        {
            self.compared = Compared { last_event: event, source: None, leader: Some(leader) };
        }
        if matches!(piece.content, Content::Reading) {
            self.reading_since.get_or_insert(now);
        } else {
            stream.taken += 1;
            self.reading_since = None;
        }
        self.due = now;
        if !matches!(piece.content, Content::Nothing) {
            let earlier = self.donor_last_event.replace(piece.last_event);
            // Between two streams, a donor can have gone back, or over to another history. So can
            // one that had yet to make all the events that we have compared.
            let may_have_parted = is_first || earlier < Some(self.compared.last_event);
            let is_in_doubt = |source: Position| !source.has_leader_of(piece.position);
            if may_have_parted && self.compared.source.is_some_and(is_in_doubt) {
                (self.compared, self.stream) = Default::default();
                return Ok(None);
            }
            // Books that have all those events replace even later ones, which their stream may not lead to.
            if piece.last_event >= self.compared.last_event {
                self.compared.source = None;
            }
            self.compared.advance_source(piece.position);
        }
        if !(is_next && self.add(piece, archive)?) {
            self.stream = None;
        }
        match self.binder.take_if(|(_, binder)| binder.next_page() >= PAGES) {
            Some((position, binder)) => {
                Ok(Some(Snapshot { position, books: binder.finish().map_err(|_| GiveUp)? }))
            }
            None => Ok(None),
        }
    }

    /// Says whether the content continues what we have.
    fn add(&mut self, piece: Piece, archive: &mut dyn Archive) -> Result<bool, GiveUp> {
        let Piece { position, last_event, content, .. } = piece;
        match content {
            // The rest of the donor's window is given up, and asked for again when there is room.
            Content::Events { .. } if archive.is_full() => return Ok(false),
            Content::Events { first, oldest, leader, slices } => {
                let next = self.compared.last_event + 1;
                if first < next || (first > next && !oldest) {
                    return Ok(false);
                }
                let events = decode(&slices)?;
                // Even if they follow our last event, the donor may have no seam to compare that with.
                if oldest && first > archive.last().clamp(1, next) && !events.is_empty() {
                    archive.skip_to(first);
                }
                if first > next && !events.is_empty() {
                    self.compared.leader = leader;
                }
                for (number, event) in (first..).zip(events) {
                    if let Fact::Term(term, nonce, _) = event.fact {
                        self.compared.leader = Some((term, nonce));
                    }
                    if number > archive.last() {
                        archive.append(event);
                    }
                    self.compared.last_event = number;
                }
                if let Some(leader) = self.compared.leader {
                    archive.note_copied((self.compared.last_event, leader));
                }
            }
            // A late piece, from an earlier transfer.
            Content::Pages { .. } if last_event > self.compared.last_event => return Ok(false),
            Content::Pages { first, pages } => {
                self.binder.take_if(|(bound, _)| *bound != position);
                let (_, binder) = self.binder.get_or_insert_with(|| (position, Binder::default()));
                if binder.next_page() != first as usize {
                    return Ok(false);
                }
                pages.iter().try_for_each(|page| binder.add(page)).map_err(|_| GiveUp)?;
            }
            Content::Nothing => return Err(GiveUp),
            Content::Reading => {}
        }
        Ok(true)
    }
}

#[cfg(test)]
mod tests {
    use tollgate_ledger::{
        Amount, Books, Kind, Mark, MemoryArchive, Op, Reason, Transfer, TransferId,
    };

    use super::*;
    use crate::snapshot_transfers::{PIECE_BYTES, SnapshotTransfers};

    type State = (Books, MemoryArchive);

    /// Decides a key that is dated `date_ms`.
    fn decide(date_ms: u64) -> Op {
        let id = format!("1:00000000-{date_ms:04x}-7000-8000-000000000000").parse().unwrap();
        let transfer = Transfer::new(id, Kind::Issue, Amount(1));
        Op::Reject(transfer, Reason::InsufficientFunds, None)
    }

    fn state_after(ops: &[(u64, Op)]) -> State {
        let (mut books, mut archive) = (Books::new(0, 1), MemoryArchive::default());
        ops.iter().for_each(|(at_ms, op)| books.apply(op, *at_ms, &mut archive).unwrap());
        archive.forget(books.horizon());
        (books, archive)
    }

    fn fetch(donor: &State, archive: &mut MemoryArchive) -> Snapshot {
        try_fetch(donor, archive, &mut Compared::default()).expect("it fits in one window")
    }

    /// Gives nothing if the donor is of no use, or contradicts the archive.
    fn try_fetch(
        (books, theirs): &State,
        archive: &mut MemoryArchive,
        compared: &mut Compared,
    ) -> Option<Snapshot> {
        // Books get a secret when a term begins, which in these tests only a second leader does.
        let term = 1 + u64::from(books.secret().is_some());
        let (now, position) = (Instant::now(), Position { term, index: 1, nonce: 0 });
        let (mut fetch, mut snapshot_transfers) =
            (Fetch::new(0, now, 0), SnapshotTransfers::new(PIECE_BYTES));
        fetch.compared = *compared;
        while let Ok(Some(CatchUp::Ask(ask))) = fetch.poll(now, 1, archive) {
            snapshot_transfers.lend(now, (1, ask), Some((position, books)));
            let mut pieces = Vec::new();
            while snapshot_transfers.next_wake().is_some() {
                snapshot_transfers
                    .poll(now, Some((position, books)), theirs, |_, piece| pieces.push(piece));
            }
            for message in pieces {
                let CatchUp::Piece(piece) = message else { panic!("{message:?}") };
                let piece = Some(piece).filter(|piece| !piece.contradicts(archive, &[]))?;
                if let Some(snapshot) = fetch.take(now, piece, archive).ok()? {
                    *compared = fetch.compared;
                    return Some(snapshot);
                }
            }
        }
        None
    }

    /// The first donor has forgotten exactly as many events as the asker has, so it shows no seam.
    /// Its books are never saved. The second is a little behind it, and still remembers them all.
    #[test]
    fn the_shards_events_are_not_joined_to_lost_ones_where_the_donor_has_forgotten_the_seam() {
        let resent = decide(50);
        let (_, mut archive) = state_after(&[(10, decide(10)), (20, resent.clone())]);
        let history = [
            (10, decide(10)),
            (30, decide(30)),
            (30, Op::Forget(1)),
            (40, decide(40)),
            (50, resent.clone()),
            (60, Op::Forget(31)),
        ];
        let ahead = state_after(&history);
        assert_eq!(ahead.1.dropped(), archive.last());
        fetch(&ahead, &mut archive);
        // A power cut takes the newest event, which hid the lost one with the same key in the index.
        let first = archive.dropped() + 1;
        let kept = archive.read(first, (4 - first) as usize);
        archive.skip_to(first);
        kept.into_iter().for_each(|event| archive.append(event));

        let Snapshot { mut books, .. } = fetch(&state_after(&history[..4]), &mut archive);
        assert_eq!(books.apply(&resent, 50, &mut archive), Ok(()));
    }

    /// Between the request and the first piece, the donor saves newer books that it has fetched itself.
    #[test]
    fn a_donor_that_has_dropped_the_seam_since_it_was_asked_lends_nothing() {
        let resent = decide(50);
        let history = [
            (10, decide(10)),
            (30, decide(30)),
            (30, Op::Forget(1)),
            (40, decide(40)),
            (60, Op::Forget(31)),
        ];
        // It would send first pages, and then events.
        for lent in [2, 4] {
            let (_, mut archive) = state_after(&[(10, decide(10)), (20, resent.clone())]);
            let donor = (state_after(&history[..lent]).0, state_after(&history).1);
            let applied = &mut Compared { last_event: archive.last(), ..Compared::default() };
            if let Some(Snapshot { mut books, .. }) = try_fetch(&donor, &mut archive, applied) {
                assert_eq!(books.apply(&resent, 50, &mut archive), Ok(()), "after {lent} ops");
            }
        }
    }

    /// The new leader's clock is 2 s behind, so the books' clock stands still. Its first event takes the
    /// place of a lost decision, and a client whose answer was still to come sends its key again.
    #[test]
    fn lost_events_are_found_although_both_histories_have_the_same_one_at_the_seam() {
        let [shared, lost] = [1, 2].map(|date_ms| (9_000, decide(date_ms)));
        let id = "2:00000000-0003-7000-8000-000000000000".parse().unwrap();
        let transfer = Transfer::new(id, Kind::Issue, Amount(1));
        let pending = Op::Reject(transfer, Reason::InsufficientFunds, None);
        let stale = state_after(&[shared.clone(), lost, (9_000, pending.clone())]);
        let donor = state_after(&[shared, (7_000, Op::Begin(2, [0; 32], 0)), (7_100, pending)]);
        assert_eq!(stale.1.read(3, 1), donor.1.read(3, 1));

        for has_restarted in [false, true] {
            let (mut archive, mut compared) = Default::default();
            try_fetch(&stale, &mut archive, &mut compared).unwrap();
            let compared = &mut if has_restarted { Compared::default() } else { compared };
            let taken = try_fetch(&donor, &mut archive, compared);
            assert!(taken.is_none(), "a lost key counts as decided");
        }
    }

    /// The second donor cannot give the first events, so it must not be asked for them.
    #[test]
    fn a_donor_with_the_same_leader_goes_on_where_the_last_one_ended() {
        let history = [10, 20, 30, 40].map(|at_ms| (at_ms, decide(at_ms)));
        let (mut archive, mut compared) = Default::default();
        try_fetch(&state_after(&history[..3]), &mut archive, &mut compared).unwrap();
        let (books, whole) = state_after(&history);
        let mut tail = MemoryArchive::default();
        tail.skip_to(3);
        whole.read(3, 2).into_iter().for_each(|event| tail.append(event));
        try_fetch(&(books, tail), &mut archive, &mut compared).unwrap();
        assert_eq!(archive.read(1, 4), whole.read(1, 4));
    }

    /// The first donor has forgotten the lost event, and the second one's books still remember its place.
    #[test]
    fn events_that_one_donor_has_forgotten_are_not_kept_for_the_next() {
        let history = [
            (10, decide(10)),
            (30, Op::Forget(1)),
            (40, decide(40)),
            (50, decide(50)),
            (60, Op::Forget(31)),
        ];
        let (ahead, behind) = (state_after(&history), state_after(&history[..4]));
        assert_eq!((ahead.1.dropped(), behind.1.dropped()), (1, 0));
        let (_, mut archive) = state_after(&[(10, decide(9))]);
        ahead.1.read(2, 2).into_iter().for_each(|event| archive.append(event));
        let compared = &mut Compared::default();
        try_fetch(&ahead, &mut archive, compared).unwrap();
        let Snapshot { books, .. } = try_fetch(&behind, &mut archive, compared).unwrap();
        assert!(archive.read(1, 1).is_empty() && archive.has_dropped_beyond(books.horizon()));
    }

    /// The stale donor has forgotten the asker's second event, and has the same third one. Its fourth
    /// has the key of that second one. Its books are never saved, and the log then feeds the asker's.
    #[test]
    fn no_event_is_appended_behind_those_that_the_donor_has_forgotten() {
        let history = [(10, decide(10)), (30, decide(50)), (40, decide(40))];
        let stale = state_after(&[
            (10, decide(10)),
            (30, decide(30)),
            (30, Op::Forget(1)),
            (40, decide(40)),
            (50, decide(50)),
            (60, Op::Forget(31)),
        ]);
        let (_, mut archive) = state_after(&history);
        fetch(&stale, &mut archive);

        let mut books = Books::new(0, 1);
        for (at_ms, op) in history.iter().chain([&(70, decide(70))]) {
            books.apply(op, *at_ms, &mut archive).unwrap();
        }
        let may_lead = !archive.has_dropped_beyond(books.horizon());
        assert!(!may_lead || books.apply(&decide(50), 80, &mut archive).is_err(), "it pays twice");
    }

    /// The donor falls silent before its pages, and comes back with the books of the other history.
    #[test]
    fn a_donor_that_has_gone_over_to_another_history_is_compared_again() {
        let [shared, lost] = [1, 2].map(|date_ms| (9_000, decide(date_ms)));
        let id = "2:00000000-0003-7000-8000-000000000000".parse().unwrap();
        let transfer = Transfer::new(id, Kind::Issue, Amount(1));
        let pending = Op::Reject(transfer, Reason::InsufficientFunds, None);
        let before = state_after(&[shared.clone(), lost, (9_000, pending.clone())]);
        let after = state_after(&[shared, (7_000, Op::Begin(2, [0; 32], 0)), (7_100, pending)]);

        let (mut fetch, mut archive) = (Fetch::new(0, Instant::now(), 0), MemoryArchive::default());
        let mut first_piece_fits = |term, (books, theirs): &State| {
            let lent = Some((Position { term, index: 1, nonce: 0 }, books));
            let (now, mut snapshot_transfers) =
                (fetch.next_wake(), SnapshotTransfers::new(PIECE_BYTES));
            while let Ok(Some(message)) = fetch.poll(fetch.next_wake().max(now), 1, &archive) {
                if let CatchUp::Ask(ask) = message {
                    snapshot_transfers.lend(now, (1, ask), lent);
                    break;
                }
            }
            let mut pieces = Vec::new();
            while pieces.is_empty() && snapshot_transfers.next_wake().is_some() {
                snapshot_transfers.poll(now, lent, theirs, |_, piece| pieces.push(piece));
            }
            let Some(CatchUp::Piece(piece)) = pieces.pop() else { panic!("no piece") };
            !piece.contradicts(&archive, &[]) && fetch.take(now, piece, &mut archive).is_ok()
        };
        assert!(first_piece_fits(1, &before));
        assert!(!(0..2).all(|_| first_piece_fits(2, &after)), "a lost key counts as decided");
    }

    /// Gives its events only in the background.
    struct OnDisk(MemoryArchive);

    impl Archive for OnDisk {
        fn last(&self) -> u64 {
            self.0.last()
        }

        fn append(&mut self, event: Event) {
            self.0.append(event);
        }

        fn skip_to(&mut self, first: u64) {
            self.0.skip_to(first);
        }

        fn find(&self, mark: Mark, id: &TransferId) -> Option<u64> {
            self.0.find(mark, id)
        }

        fn read(&self, from: u64, limit: usize) -> Vec<Event> {
            self.0.read(from, limit)
        }

        fn read_from_memory(&self, _query: &Query) -> Option<Vec<Event>> {
            None
        }
    }

    /// The donor's read outlasts a stream and a leader. The next donor has that leader's lost commits.
    #[test]
    fn a_piece_that_outlasts_its_stream_has_no_events_of_later_books() {
        let [shared, lost] = [1, 2].map(|date_ms| (9_000, decide(date_ms)));
        let id = "2:00000000-0003-7000-8000-000000000000".parse().unwrap();
        let transfer = Transfer::new(id, Kind::Issue, Amount(1));
        let pending = Op::Reject(transfer, Reason::InsufficientFunds, None);
        let (before, _) = state_after(std::slice::from_ref(&shared));
        let stale = state_after(&[shared.clone(), lost, (9_000, pending.clone())]);
        let (after, theirs) =
            state_after(&[shared, (7_000, Op::Begin(2, [0; 32], 0)), (7_100, pending)]);

        let (now, theirs, mut pieces) = (Instant::now(), OnDisk(theirs), Vec::new());
        let (mut fetch, mut snapshot_transfers) =
            (Fetch::new(0, now, 0), SnapshotTransfers::new(PIECE_BYTES));
        for (term, books, polls) in [(1, &before, 1), (2, &after, 4)] {
            let lent = Some((Position { term, index: term, nonce: 0 }, books));
            let CatchUp::Ask(ask) = fetch.open_stream(1, &MemoryArchive::default()) else {
                unreachable!()
            };
            snapshot_transfers.lend(now, (1, ask), lent);
            (0..polls)
                .for_each(|_| snapshot_transfers.poll(now, lent, &theirs, |_, it| pieces.push(it)));
        }
        let CatchUp::Piece(piece) = pieces.remove(0) else { panic!("no piece") };
        let mut archive = MemoryArchive::default();
        assert_eq!((piece.stream, piece.position.term), (2, 1));
        assert!(fetch.take(now, piece, &mut archive).is_ok());

        try_fetch(&stale, &mut archive, &mut fetch.compared).unwrap();
        assert_eq!(archive.read(1, 3), stale.1.read(1, 3), "the books are of another history");
    }

    /// The books on offer, as a term, an index and a last event. Then the first and last event sent.
    type Offer = ((u64, u64, u64), (u64, u64));

    /// Opens a stream and takes these pieces, each of which fits. Gives the event that it asked from.
    fn take_stream(fetch: &mut Fetch, archive: &mut MemoryArchive, offers: &[Offer]) -> u64 {
        let CatchUp::Ask(ask) = fetch.open_stream(1, &MemoryArchive::default()) else {
            unreachable!()
        };
        let (_, all) = state_after(&(1..10).map(|it| (it, decide(it))).collect::<Vec<_>>());
        for (number, &((term, index, last_event), (first, last))) in (0..).zip(offers) {
            let events = all.read(first, (last + 1 - first) as usize);
            let slices = vec![postcard::to_stdvec(&events).unwrap().into()];
            let content = Content::Events { first, oldest: number == 0, leader: None, slices };
            let (position, seam) = (Position { term, index, nonce: 0 }, Seam::default());
            let piece = Piece { stream: ask.stream, number, seam, position, last_event, content };
            assert!(fetch.take(Instant::now(), piece, archive).is_ok());
        }
        ask.last_event
    }

    /// After these streams, where would the next begin?
    fn compared_after(mut archive: MemoryArchive, streams: &[&[Offer]]) -> u64 {
        let mut fetch = Fetch::new(0, Instant::now(), 0);
        streams.iter().for_each(|offers| _ = take_stream(&mut fetch, &mut archive, offers));
        take_stream(&mut fetch, &mut archive, &[])
    }

    #[test]
    fn a_donor_that_lags_behind_the_comparison_is_checked_in_every_piece() {
        let first: &[Offer] = &[((1, 100, 6), (1, 4))];
        for (term, compared) in [(1, 5), (2, 0)] {
            let lagging = &[((1, 50, 2), (5, 4)), ((term, 110, 7), (5, 5))];
            assert_eq!(compared_after(MemoryArchive::default(), &[first, lagging]), compared);
        }
    }

    #[test]
    fn events_that_a_donor_had_forgotten_are_gone_if_it_returns_with_older_books() {
        let (_, archive) = state_after(&[1, 2, 3, 4].map(|it| (it, decide(it))));
        for index in [100, 90] {
            let (mut fetch, mut archive) = (Fetch::new(0, Instant::now(), 0), archive.clone());
            take_stream(&mut fetch, &mut archive, &[((1, 100, 6), (3, 4))]);
            assert_eq!(archive.dropped(), 2);
            take_stream(&mut fetch, &mut archive, &[((1, index, 5), (5, 5))]);
            assert_eq!(fetch.compared.last_event, 5);
        }
    }

    /// The second stream's books part from the first's at index 90, and never reach their index.
    #[test]
    fn events_of_a_shorter_history_do_not_count_as_compared_with_the_longer() {
        let streams: [&[Offer]; 3] = [
            &[((1, 100, 6), (1, 2))],
            &[((1, 90, 4), (3, 3)), ((2, 95, 6), (4, 6))],
            &[((1, 120, 8), (7, 7))],
        ];
        assert_eq!(compared_after(MemoryArchive::default(), &streams), 0);
    }

    /// Our log may lead to the earlier books, and then to another leader's than those we have compared with.
    #[test]
    fn books_that_lack_compared_events_do_not_become_their_source() {
        let (mut fetch, mut archive) = (Fetch::new(0, Instant::now(), 0), MemoryArchive::default());
        take_stream(&mut fetch, &mut archive, &[((1, 100, 6), (1, 4))]);
        take_stream(&mut fetch, &mut archive, &[((1, 50, 3), (5, 4))]);
        assert_eq!(fetch.compared.source.map(|it| it.index), Some(100));
        take_stream(&mut fetch, &mut archive, &[((1, 60, 4), (5, 4))]);
        assert_eq!(fetch.compared.source.map(|it| it.index), Some(60));
    }

    #[test]
    fn a_followers_piece_speaks_for_no_leader_until_the_inbox_has_been_empty() {
        let (seam, position) = (Seam::default, Position::default());
        let content = || Content::Nothing;
        let piece = || Piece {
            stream: 1,
            number: 0,
            seam: seam(),
            position,
            last_event: 0,
            content: content(),
        };
        let (mut inbox, archive) = (Inbox::default(), MemoryArchive::default());
        inbox.push(piece(), false);
        inbox.push(piece(), true);
        assert!(inbox.pop(&archive).is_some() && !inbox.is_from_leader());
        assert!(inbox.pop(&archive).is_some());
        inbox.push(piece(), true);
        assert!(inbox.pop(&archive).is_some() && inbox.is_from_leader());
    }
}
