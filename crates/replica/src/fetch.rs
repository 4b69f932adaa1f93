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
//! however slow its disk is. Or else the path is slow, and our [patience](Patience) grows to fit it.

mod gain;
mod histories;
mod inbox;
mod messages;
mod patience;
#[cfg(test)]
mod tests;

use std::time::{Duration, Instant};

use tollgate_consensus::Position;
use tollgate_ledger::{Archive, Binder, Fact, Footprint, PAGES};
use tollgate_wire::Seat;

use self::{gain::Gain, inbox::Inbox, messages::decode};
pub(crate) use self::{
    histories::{BooksEnd, Compared, Seam, leader_of},
    messages::{Ask, CatchUp, Content, Piece},
    patience::Patience,
};
use crate::{Snapshot, Urgency};

/// How long a stream may be silent before it is given up, until its path has proved slow.
pub(crate) const PIECE_TIMEOUT: Duration = Duration::from_secs(1);
/// How long to let the archive write before fetching more.
const ARCHIVE_PAUSE: Duration = Duration::from_millis(10);

/// This donor is of no use.
pub(crate) struct GiveUp;

/// A transfer from one donor.
pub(crate) struct Fetch {
    donor: Seat,
    /// What the donor is told.
    pub urgency: Urgency,
    pub committed: Position,
    pub books_end: BooksEnd,
    pub compared: Compared,
    pub inbox: Inbox,
    pub patience: Patience,
    pub gain: Gain,
    /// How many timeouts in a row have passed without a piece.
    silences: u32,
    stream: Option<Stream>,
    /// The number of the latest stream.
    streams: u32,
    /// When to poll again. Unless the archive is being waited for, a timeout has passed by then.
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
            patience: Patience::default(),
            gain: Gain::default(),
            silences: 0,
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

    /// About how large the books on their way are, if that is known yet.
    pub fn expected_footprint(&self) -> Option<Footprint> {
        self.binder.as_ref()?.1.expected_footprint()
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
            (self.due, self.silences) = (now + PIECE_TIMEOUT, 0);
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
        let is_reading = self.inbox.is_reading();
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
        let Some(stream) = &mut self.stream else {
            return Ok(Some(self.open_stream(least_index, archive)));
        };
        if !(std::mem::take(&mut stream.owes_answer) || was_paused) {
            // We are silent meanwhile, so a disk that hangs keeps no snapshot transfer from other replicas.
            if is_reading {
                return Ok(None);
            }
            self.silences += 1;
            if self.patience.gives_up(self.silences, self.streams) {
                return match stream.taken {
                    0 => Err(GiveUp),
                    _ => Ok(Some(self.open_stream(least_index, archive))),
                };
            }
        }
        // While a piece is on a slow path, this keeps the donor's books frozen.
        Ok(Some(CatchUp::Taken {
            stream: self.streams,
            count: stream.taken,
            urgency: self.urgency,
        }))
    }

    fn open_stream(&mut self, least_index: u64, archive: &dyn Archive) -> CatchUp {
        (self.streams, self.silences) = (self.streams.wrapping_add(1), 0);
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
        (self.due, self.silences) = (now, 0);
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
        // Books that are given up must be begun again, so only events count against a copy.
        let has_events = matches!(piece.content, Content::Events { .. });
        if !(is_next && self.add(piece, archive)?) {
            self.stream = None;
        } else if let Some((events_left, _)) = self.progress().filter(|_| has_events) {
            self.gain.note(now, events_left);
        }
        match self.binder.take_if(|(_, binder)| binder.next_page() >= PAGES) {
            Some((position, binder)) => {
                let books = binder.finish().map_err(|_| GiveUp)?;
                if let Some(logged) = books.file_settings() {
                    tollgate_wire::Settings::from_stored(&logged.text).map_err(|_| GiveUp)?;
                }
                Ok(Some(Snapshot { position, books }))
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
