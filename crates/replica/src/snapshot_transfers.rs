//! Lending events and books to a peer that is catching up.
//!
//! Pieces are large and several are in flight, so that a long path is used well. Each is made a
//! slice in each step, and events that are only on disk are read in the background, so that the
//! donor's part in its shard's rounds never waits for it.
//!
//! A joiner's shard is whole, so its snapshot transfer is not urgent. It is paced, and its pieces are small enough
//! not to delay the other traffic on their connection. What the shard writes meanwhile comes on top of
//! the pace, so that the copy gains at any rate.

mod window;

use std::{
    collections::{BTreeMap, VecDeque},
    time::{Duration, Instant},
};

use bytes::Bytes;
use postcard::ser_flavors::Size;
use tollgate_consensus::Position;
use tollgate_ledger::{Archive, Books, Event, PAGES, PendingRead, Query};
use tollgate_wire::Seat;

use self::window::Window;
use crate::{
    Allowance, Snapshot, Urgency,
    fetch::{Ask, CatchUp, Content, Piece, Seam, leader_of},
};

/// The size of a piece, and the least that it can be shrunk to. An event is taken to be 32 bytes. Larger
/// ones make a slice, and so a piece, at most about twice its size.
pub(crate) const PIECE_BYTES: usize = 256 << 10;
const PIECE_BYTES_MIN: usize = 256;
const EVENT_BYTES: usize = 32;
const SLICES_PER_PIECE: usize = 16;
const SMALL_PIECE_BYTES: usize = 32 << 10;
/// A paced snapshot transfer may send so many events' bytes beyond its pace for each new event. That is more than
/// the event and its part of the log take, so a copy of the books also outruns the log.
const BONUS_PER_EVENT: usize = 4;
/// How long a donor keeps books frozen for an asker that has gone quiet.
const SNAPSHOT_TRANSFER_LIFE: Duration = Duration::from_secs(5);
/// How often a donor that waits for its disk says so. It is well within the asker's timeout.
const READING_NOTICE_GAP: Duration = Duration::from_millis(250);

pub(crate) struct SnapshotTransfers {
    slice_bytes: usize,
    by_asker: BTreeMap<Seat, SnapshotTransfer>,
}

struct SnapshotTransfer {
    lent: Snapshot,
    /// What the asker will lack once it has all that was sent. None after the last piece.
    rest: Option<Ask>,
    window: Window,
    /// How many events a slice is expected to hold, going by the last piece.
    slice_events: usize,
    heard_at: Instant,
    /// When the asker was last sent anything, or else when the stream was opened.
    sent_at: Instant,
    /// If it is paced, the time that a slice takes up. And when the next may be made.
    slice_time: Option<Duration>,
    slice_at: Instant,
    /// The last event whose bonus has been spent.
    bonus_spent: u64,
    draft: Option<Draft>,
}

/// A piece that is being made.
struct Draft {
    piece: Piece,
    /// The number of the event or the page that comes next.
    next: u64,
    slices: usize,
    slices_max: usize,
    /// Its slices are this many times smaller than usual.
    thinning: usize,
    /// The events from `next` on, while they are being read from the disk and once they have been.
    reading: Option<PendingRead>,
    read_ahead: VecDeque<Event>,
}

impl SnapshotTransfers {
    pub fn new(piece_bytes: usize) -> Self {
        let slice_bytes = piece_bytes.clamp(PIECE_BYTES_MIN, PIECE_BYTES) / SLICES_PER_PIECE;
        Self { slice_bytes, by_asker: BTreeMap::new() }
    }

    /// Holds the stream of `asker` to so many MiB a second.
    pub fn pace(&mut self, asker: Seat, mib_per_s: u32) {
        let bytes_per_s = f64::from(mib_per_s.max(1)) * f64::from(1 << 20);
        if let Some(snapshot_transfer) = self.by_asker.get_mut(&asker) {
            snapshot_transfer.slice_time =
                Some(Duration::from_secs_f64(self.slice_bytes as f64 / bytes_per_s));
        }
    }

    /// How many streams are unfinished, and at least this urgent.
    pub fn count(&self, least: Urgency) -> usize {
        let unfinished =
            self.by_asker.values().filter_map(|snapshot_transfer| snapshot_transfer.rest.as_ref());
        unfinished.filter(|rest| rest.urgency >= least).count()
    }

    /// Whether `asker` may have a stream. One that has a snapshot transfer may go on with it.
    pub fn has_room(&self, asker: Seat, urgency: Urgency, allowance: &Allowance) -> bool {
        let most = match urgency {
            Urgency::Routine => allowance.snapshot_transfers,
            Urgency::Needed => allowance.needed_snapshot_transfers,
            Urgency::Stalled => allowance.stalled_snapshot_transfers,
        };
        self.by_asker.contains_key(&asker) || self.count(urgency) < most
    }

    /// Opens a stream from `books`, or gives a refusal if they are not to be lent.
    pub fn lend(
        &mut self,
        now: Instant,
        (asker, ask): (Seat, Ask),
        books: Option<(Position, &Books)>,
    ) -> Option<CatchUp> {
        let mut earlier = self.by_asker.remove(&asker);
        let Some((position, books)) = books.filter(|(at, _)| at.index >= ask.least_index) else {
            let (stream, seam, content) = (ask.stream, Seam::default(), Content::Nothing);
            let (position, last_event) = Default::default();
            let refusal = Piece { stream, number: 0, seam, position, last_event, content };
            return Some(CatchUp::Piece(refusal));
        };
        let draft =
            earlier.as_mut().and_then(|snapshot_transfer| snapshot_transfer.take_draft_for(&ask));
        // An asker that has some pages of the earlier books goes on with those.
        let is_begun = |lent: &Snapshot| {
            lent.position.index >= ask.least_index
                && ask.bound.is_some_and(|(bound, _)| bound == lent.position)
        };
        let lent = earlier
            .map(|snapshot_transfer| snapshot_transfer.lent)
            .filter(is_begun)
            .unwrap_or_else(|| Snapshot { position, books: books.clone() });
        let snapshot_transfer = SnapshotTransfer {
            lent,
            rest: Some(ask),
            window: Window::new(),
            slice_events: self.slice_bytes.div_ceil(EVENT_BYTES),
            heard_at: now,
            sent_at: now,
            slice_time: None,
            slice_at: now,
            bonus_spent: books.last_event(),
            draft,
        };
        self.by_asker.insert(asker, snapshot_transfer);
        None
    }

    pub fn end(&mut self, asker: Seat) {
        self.by_asker.remove(&asker);
    }

    pub fn handle_taken(
        &mut self,
        now: Instant,
        asker: Seat,
        (stream, count): (u32, u32),
        urgency: Urgency,
    ) {
        let is_current =
            |it: &&mut SnapshotTransfer| it.rest.as_ref().is_none_or(|it| it.stream == stream);
        if let Some(snapshot_transfer) = self.by_asker.get_mut(&asker).filter(is_current) {
            snapshot_transfer.window.note_taken(now, count);
            snapshot_transfer.heard_at = now;
            snapshot_transfer.rest.iter_mut().for_each(|rest| rest.urgency = urgency);
        }
    }

    /// Adds a slice to each stream that has room, and sends the pieces that this completes.
    /// Tells the askers whose pieces wait for the disk.
    pub fn poll(
        &mut self,
        now: Instant,
        books: Option<(Position, &Books)>,
        archive: &dyn Archive,
        mut send: impl FnMut(Seat, CatchUp),
    ) {
        let Some(books) = books else { return self.by_asker.clear() };
        self.by_asker.retain(|_, snapshot_transfer| {
            now < snapshot_transfer.heard_at + SNAPSHOT_TRANSFER_LIFE
        });
        self.by_asker
            .values_mut()
            .flat_map(|snapshot_transfer| &mut snapshot_transfer.draft)
            .for_each(Draft::take_read);
        let is_due = |snapshot_transfer: &SnapshotTransfer| {
            snapshot_transfer.can_advance() && snapshot_transfer.slice_at <= now
        };
        for (&asker, snapshot_transfer) in
            self.by_asker.iter_mut().filter(|(_, snapshot_transfer)| is_due(snapshot_transfer))
        {
            let bonus_needed = snapshot_transfer.slice_events.div_ceil(BONUS_PER_EVENT) as u64;
            match snapshot_transfer.slice_time {
                Some(_) if snapshot_transfer.bonus_spent + bonus_needed <= books.1.last_event() => {
                    snapshot_transfer.bonus_spent += bonus_needed;
                }
                // Timers are late by up to a millisecond, which the next slice may make up for.
                time => {
                    snapshot_transfer.slice_at =
                        (snapshot_transfer.slice_at + time.unwrap_or_default()).max(now)
                }
            }
            if let Some(piece) = snapshot_transfer.advance(books, archive, self.slice_bytes) {
                snapshot_transfer.sent_at = now;
                snapshot_transfer.window.note_sent(now, encoded_bytes(&piece));
                send(asker, CatchUp::Piece(piece));
            }
        }
        for (&asker, snapshot_transfer) in &mut self.by_asker {
            if snapshot_transfer.notice_at().is_some_and(|at| at <= now)
                && let Some(Draft { piece, .. }) = &snapshot_transfer.draft
            {
                snapshot_transfer.sent_at = now;
                let notice = Piece { seam: Seam::default(), content: Content::Reading, ..*piece };
                send(asker, CatchUp::Piece(notice));
            }
        }
    }

    pub fn next_wake(&self) -> Option<Instant> {
        let wake = |snapshot_transfer: &SnapshotTransfer| {
            if snapshot_transfer.can_advance() {
                Some(snapshot_transfer.slice_at)
            } else {
                snapshot_transfer.notice_at()
            }
        };
        self.by_asker.values().filter_map(wake).min()
    }
}

impl SnapshotTransfer {
    fn is_reading(&self) -> bool {
        self.draft.as_ref().is_some_and(|draft| draft.reading.is_some())
    }

    /// When to tell the asker that its next piece is still being read.
    fn notice_at(&self) -> Option<Instant> {
        self.is_reading().then(|| self.sent_at + READING_NOTICE_GAP)
    }

    /// Gives the piece that is being read, if a new stream begins with it. Otherwise an asker that
    /// opens streams more often than the disk answers would get nothing.
    fn take_draft_for(&mut self, ask: &Ask) -> Option<Draft> {
        let is_wanted = self.is_reading() && self.rest.as_ref()?.last_event == ask.last_event;
        let mut draft = self.draft.take().filter(|_| is_wanted)?;
        (draft.piece.stream, draft.piece.number) = (ask.stream, 0);
        Some(draft)
    }

    fn can_advance(&self) -> bool {
        self.rest.is_some() && self.window.has_room() && !self.is_reading()
    }

    /// Makes one slice, and gives the piece if that completes it.
    fn advance(
        &mut self,
        (position, books): (Position, &Books),
        archive: &dyn Archive,
        slice_bytes: usize,
    ) -> Option<Piece> {
        let rest = self.rest.as_mut()?;
        let draft = self.draft.get_or_insert_with(|| {
            // Books stay frozen only for the last stretch, so they are recent when they arrive.
            let stretch = (slice_bytes * SLICES_PER_PIECE / EVENT_BYTES) as u64;
            let far = rest.last_event.saturating_add(stretch) < self.lent.books.last_event();
            if far || rest.last_event < books.horizon().forgotten() {
                self.lent = Snapshot { position, books: books.clone() };
            }
            let bytes_max =
                self.slice_time.map_or(self.window.piece_bytes(), |_| SMALL_PIECE_BYTES);
            Draft {
                slices_max: (bytes_max / slice_bytes).clamp(1, SLICES_PER_PIECE),
                thinning: slice_bytes.div_ceil(bytes_max),
                ..Draft::new(&self.lent, archive, rest, self.window.sent())
            }
        });
        let [bytes, events] =
            [slice_bytes, self.slice_events].map(|it| it.div_ceil(draft.thinning));
        if draft.grow(&self.lent.books, archive, bytes, events) {
            return None;
        }
        let Draft { piece, next, .. } = self.draft.take()?;
        match &piece.content {
            Content::Events { first, slices, .. } => {
                let each = slices.iter().map(Bytes::len).sum::<usize>() / (next - first) as usize;
                self.slice_events = slice_bytes.div_ceil(EVENT_BYTES.max(each.div_ceil(2)));
                rest.last_event = next - 1;
            }
            Content::Pages { .. } if next < PAGES as u64 => {
                rest.bound = Some((piece.position, next as u32));
            }
            Content::Pages { .. } | Content::Nothing => self.rest = None,
            Content::Reading => unreachable!("a notice is never drafted"),
        }
        Some(piece)
    }
}

impl Draft {
    /// The events that the asker lacks or, if it has them all, the pages.
    fn new(lent: &Snapshot, archive: &dyn Archive, rest: &Ask, number: u32) -> Self {
        let last_event = lent.books.last_event();
        let shared = rest.last_event.min(last_event);
        let seam = Seam::at(archive, shared);
        let forgotten = lent.books.horizon().forgotten();
        let needless = rest.last_event.max(forgotten);
        let (content, next) = if shared > forgotten && seam.is_missing() {
            // The archive has followed newer books, and the asker would keep events that nobody compared.
            (Content::Nothing, 0)
        } else if needless < last_event {
            let (first, oldest) = (needless + 1, needless == forgotten);
            let leader = oldest.then(|| leader_of(first, &lent.books, archive)).flatten();
            (Content::Events { first, oldest, leader, slices: Vec::new() }, first)
        } else {
            let bound = rest.bound.filter(|&(position, _)| position == lent.position);
            let first = bound.map_or(0, |(_, page)| page);
            (Content::Pages { first, pages: Vec::new() }, first.into())
        };
        let (stream, position) = (rest.stream, lent.position);
        let piece = Piece { stream, number, seam, position, last_event, content };
        let (reading, read_ahead) = Default::default();
        Self {
            piece,
            next,
            slices: 0,
            slices_max: SLICES_PER_PIECE,
            thinning: 1,
            reading,
            read_ahead,
        }
    }

    fn take_read(&mut self) {
        let Some(results) = self.reading.as_ref().and_then(|it| it.try_recv().ok()) else { return };
        (self.reading, self.read_ahead) =
            (None, results.into_iter().next().unwrap_or_default().into());
    }

    /// Adds a slice, or begins to read it. Says whether there is room for another, and anything to put in it.
    fn grow(
        &mut self,
        books: &Books,
        archive: &dyn Archive,
        bytes: usize,
        events_max: usize,
    ) -> bool {
        // `books` may be later than those that the piece names, if it was begun in an earlier stream.
        let last_event = self.piece.last_event;
        let has_more = match &mut self.piece.content {
            Content::Events { slices, .. } => {
                let (from, missing) = (self.next, (last_event + 1 - self.next) as usize);
                let limit = events_max.min(missing);
                if self.read_ahead.is_empty() {
                    let Some(events) = archive.read_from_memory(&Query::Events { from, limit })
                    else {
                        let limit = (limit * (self.slices_max - self.slices)).min(missing);
                        self.reading =
                            Some(archive.read_in_background(vec![Query::Events { from, limit }]));
                        return true;
                    };
                    self.read_ahead = events.into();
                }
                let events = take_events(&mut self.read_ahead, limit, 2 * bytes);
                if events.is_empty() {
                    self.piece.content = Content::Nothing;
                    return false;
                }
                slices.push(postcard::to_stdvec(&events).expect("events can be encoded").into());
                self.next += events.len() as u64;
                self.next <= last_event
            }
            Content::Pages { pages, .. } => {
                let more = pages_from(books, self.next as usize, bytes);
                self.next += more.len() as u64;
                // A page cannot be split, so a large one takes the room of several slices.
                self.slices +=
                    (more.iter().map(Bytes::len).sum::<usize>() / bytes).saturating_sub(1);
                pages.extend(more);
                self.next < PAGES as u64
            }
            Content::Nothing | Content::Reading => false,
        };
        self.slices += 1;
        has_more && self.slices < self.slices_max
    }
}

fn encoded_bytes(value: &impl serde::Serialize) -> usize {
    postcard::serialize_with_flavor(value, Size::default()).expect("it is plain data")
}

/// Takes the first events, until there are `limit` of them or they come to `bytes_max`.
fn take_events(events: &mut VecDeque<Event>, limit: usize, bytes_max: usize) -> Vec<Event> {
    let mut bytes = 0;
    let taken = (0..limit).map_while(|_| {
        let event = (bytes < bytes_max).then(|| events.pop_front())??;
        bytes += encoded_bytes(&event);
        Some(event)
    });
    taken.collect()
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
    use tollgate_ledger::{Acceptance, Amount, Kind, MemoryArchive, Op, Transfer, WalletId};

    use super::*;

    /// From a replica that has nothing.
    fn first_ask(urgency: Urgency) -> Ask {
        Ask {
            copied: None,
            stream: 1,
            least_index: 1,
            committed: Position::default(),
            books_end: Default::default(),
            last_event: 0,
            bound: None,
            urgency,
        }
    }

    fn issues_with_long_references(count: u32) -> (Books, MemoryArchive) {
        let (mut books, mut archive) = (Books::new(0, 1), MemoryArchive::default());
        books.apply(&Op::Open(WalletId::new(1).into_iter().collect()), 0, &mut archive).unwrap();
        for key in 0..count {
            let issue = Transfer::new(format!("1:{key}").parse().unwrap(), Kind::Issue, Amount(1));
            let issue = issue.with_reference("x".repeat(128).parse().ok());
            books.apply(&Op::Post(issue, Acceptance::Durable), 0, &mut archive).unwrap();
        }
        (books, archive)
    }

    #[test]
    fn a_paced_snapshot_transfer_keeps_to_its_rate_in_small_pieces() {
        let (mut books, mut archive) = (Books::new(0, 1), MemoryArchive::default());
        let wallets = (1..500_000).filter_map(WalletId::new).collect();
        books.apply(&Op::Open(wallets), 0, &mut archive).unwrap();
        let (start, position) = (Instant::now(), Position { term: 1, index: 1, nonce: 0 });
        let (mut snapshot_transfers, lent) =
            (SnapshotTransfers::new(PIECE_BYTES), Some((position, &books)));
        let ask = Ask { last_event: books.last_event(), ..first_ask(Urgency::Routine) };
        snapshot_transfers.lend(start, (1, ask), lent);
        snapshot_transfers.pace(1, 1);

        let mut sizes = Vec::new();
        while let Some(now) =
            snapshot_transfers.next_wake().filter(|&at| at < start + Duration::from_secs(1))
        {
            snapshot_transfers.poll(now, lent, &archive, |_, piece| {
                sizes.push(postcard::to_stdvec(&piece).unwrap().len());
            });
            snapshot_transfers.handle_taken(now, 1, (1, sizes.len() as u32), Urgency::Routine);
        }
        let bytes: usize = sizes.iter().sum();
        assert!((900 << 10..1_200 << 10).contains(&bytes), "{bytes}");
        assert!(sizes.iter().all(|&size| size < 2 * SMALL_PIECE_BYTES), "{sizes:?}");
    }

    #[test]
    fn a_paced_snapshot_transfer_gains_on_a_shard_that_writes_faster_than_its_pace() {
        let (mut books, mut archive) = (Books::new(0, 1), MemoryArchive::default());
        let (start, position) = (Instant::now(), Position { term: 1, index: 1, nonce: 0 });
        books.apply(&Op::Open(WalletId::new(1).into_iter().collect()), 0, &mut archive).unwrap();
        let issue = |books: &mut Books, archive: &mut MemoryArchive, count| {
            for _ in 0..count {
                let id = format!("1:{}", books.last_event()).parse().unwrap();
                let transfer = Transfer::new(id, Kind::Issue, Amount(1));
                books.apply(&Op::Post(transfer, Acceptance::Durable), 0, archive).unwrap();
            }
        };
        issue(&mut books, &mut archive, 50_000);
        let mut snapshot_transfers = SnapshotTransfers::new(PIECE_BYTES);
        let (last_event, bound, urgency) = (0, None, Urgency::Routine);
        let ask = Ask { last_event, bound, ..first_ask(urgency) };
        snapshot_transfers.lend(start, (1, ask), Some((position, &books)));
        snapshot_transfers.pace(1, 1);

        // The pace allows 32,768 events a second, and the shard makes 50,000.
        let mut pieces = 0;
        for tick in 0..40 {
            let now = start + tick * Duration::from_millis(50);
            issue(&mut books, &mut archive, 2_500);
            let end = now + Duration::from_millis(50);
            while let Some(at) = snapshot_transfers.next_wake().filter(|&at| at < end) {
                snapshot_transfers
                    .poll(at.max(now), Some((position, &books)), &archive, |_, _| pieces += 1);
                snapshot_transfers.handle_taken(now, 1, (1, pieces), urgency);
            }
        }
        assert_eq!(
            snapshot_transfers.count(urgency),
            0,
            "the copy has not ended after {pieces} pieces"
        );
    }

    /// An asker opens a new stream whenever its log skips ahead.
    #[test]
    fn a_new_stream_keeps_the_read_that_the_old_one_was_waiting_for() {
        let (mut books, mut archive) = (Books::new(0, 1), MemoryArchive::default());
        books.apply(&Op::Begin(1, [0; 32], 0), 0, &mut archive).unwrap();
        let (now, position) = (Instant::now(), Position { term: 1, index: 1, nonce: 0 });
        let (mut snapshot_transfers, lent) =
            (SnapshotTransfers::new(PIECE_BYTES), Some((position, &books)));
        let ask = |stream| Ask { stream, ..first_ask(Urgency::Needed) };
        snapshot_transfers.lend(now, (1, ask(1)), lent);
        let (disk, pending) = std::sync::mpsc::channel();
        let snapshot_transfer = snapshot_transfers.by_asker.get_mut(&1).unwrap();
        let draft = Draft::new(&snapshot_transfer.lent, &archive, &ask(1), 0);
        snapshot_transfer.draft = Some(Draft { reading: Some(pending), ..draft });

        snapshot_transfers.lend(now, (1, ask(2)), lent);
        disk.send(vec![archive.read(1, 10)]).expect("the read is still awaited");
        let mut sent = Vec::new();
        snapshot_transfers.poll(now, lent, &MemoryArchive::default(), |_, piece| sent.push(piece));
        let [CatchUp::Piece(Piece { stream: 2, number: 0, content, .. })] = &sent[..] else {
            panic!("{sent:?}")
        };
        assert!(matches!(content, Content::Events { first: 1, .. }), "{content:?}");
    }

    /// A connection drops what a replica sends beyond 8 MiB.
    #[test]
    fn events_with_long_references_do_not_overfill_a_connection() {
        let (books, archive) = issues_with_long_references(70_000);
        let (now, lent) =
            (Instant::now(), Some((Position { term: 1, index: 1, nonce: 0 }, &books)));
        let urgency = Urgency::Needed;
        let ask = first_ask(urgency);
        let (mut snapshot_transfers, mut sizes) = (SnapshotTransfers::new(PIECE_BYTES), Vec::new());
        snapshot_transfers.lend(now, (1, ask), lent);
        while snapshot_transfers.next_wake().is_some() {
            snapshot_transfers.poll(now, lent, &archive, |_, piece| {
                sizes.push(postcard::to_stdvec(&piece).unwrap().len());
            });
            // The asker stops taking them once the window is wide open.
            snapshot_transfers.handle_taken(now, 1, (1, 20), urgency);
        }
        assert_eq!(sizes.len(), 20 + window::WINDOW_PIECES);
        assert!(sizes[20..].iter().sum::<usize>() >= 4 << 20, "{sizes:?}");
        assert!(sizes[27] > PIECE_BYTES && sizes.iter().all(|&size| size < 528 << 10), "{sizes:?}");
    }

    /// Bug 384: what queued on a slow path held up every other stream, until those were given up too.
    #[test]
    fn little_waits_on_a_slow_path_and_a_long_one_is_filled() {
        for (bytes_per_s, least_bytes, most_bytes) in [(1e5, 1, 200 << 10), (1e9, 2 << 20, 4 << 20)]
        {
            let (mut window, mut now, mut path) = (Window::new(), Instant::now(), VecDeque::new());
            let (mut free_at, mut peak) = (now, 0);
            for taken in 1..200 {
                while window.has_room() {
                    let bytes = window.piece_bytes();
                    window.note_sent(now, bytes);
                    free_at =
                        free_at.max(now) + Duration::from_secs_f64(bytes as f64 / bytes_per_s);
                    path.push_back((free_at + Duration::from_millis(300), bytes));
                }
                peak = peak.max(path.iter().map(|(_, bytes)| bytes).sum());
                (now, _) = path.pop_front().unwrap();
                window.note_taken(now, taken);
            }
            assert!((least_bytes..most_bytes).contains(&peak), "{peak}");
        }
    }

    /// Bug 384. Four streams share 3 Mbit/s, and a heartbeat waits behind one whole piece.
    #[test]
    fn no_piece_holds_up_the_heartbeats_of_a_slow_path_for_long() {
        let (books, archive) = issues_with_long_references(5_000);
        let lent = Some((Position { term: 1, index: 1, nonce: 0 }, &books));
        let ask = first_ask(Urgency::Routine);
        let (mut donor, mut now) = (SnapshotTransfers::new(PIECE_BYTES), Instant::now());
        let (mut path, mut taken) = (VecDeque::new(), 0);
        donor.lend(now, (1, ask), lent);
        while donor.count(Urgency::Routine) > 0 {
            while donor.next_wake().is_some() {
                donor.poll(now, lent, &archive, |_, piece| path.push_back(encoded_bytes(&piece)));
            }
            let time = Duration::from_secs_f64(path.pop_front().unwrap() as f64 / 94e3);
            assert!(time < Duration::from_millis(250), "a piece takes {time:?}");
            (now, taken) = (now + time, taken + 1);
            donor.handle_taken(now, 1, (1, taken), Urgency::Routine);
        }
    }

    /// Sixteen pages of a very large shard would not fit in a frame.
    #[test]
    fn a_page_that_is_larger_than_a_piece_travels_alone() {
        let (mut books, mut archive) = (Books::new(0, 1), MemoryArchive::default());
        let wallets = (1..300_000).filter_map(WalletId::new).collect();
        books.apply(&Op::Open(wallets), 0, &mut archive).unwrap();
        assert!(books.page(1).len() > PIECE_BYTES_MIN);

        let (now, position) = (Instant::now(), Position { term: 1, index: 1, nonce: 0 });
        let (mut snapshot_transfers, mut sent) =
            (SnapshotTransfers::new(PIECE_BYTES_MIN), Vec::new());
        let (last_event, bound) = (books.last_event(), Some((position, 1)));
        let lent = Some((position, &books));
        let ask = Ask { last_event, bound, ..first_ask(Urgency::Routine) };
        snapshot_transfers.lend(now, (1, ask), lent);
        while sent.is_empty() {
            snapshot_transfers.poll(now, lent, &archive, |_, piece| sent.push(piece));
        }
        let CatchUp::Piece(Piece { content: Content::Pages { pages, .. }, .. }) = &sent[0] else {
            panic!("{sent:?}")
        };
        assert_eq!(pages.len(), 1);
    }
}
