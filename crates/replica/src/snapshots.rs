//! Which snapshot is saved when: our own after enough log, or one that was fetched from a peer.

mod schedule;
mod search;

use std::time::{Duration, Instant};

use tollgate_consensus::{Consensus, Position};
use tollgate_ledger::{Archive, Books, Event, Footprint, Op, PAGES};
use tollgate_wire::{CopyProgress, Node, Seat, Trouble};

use self::{schedule::Schedule, search::Search};
use crate::{
    FetchTurn, Output, Snapshot, Urgency,
    fetch::{BooksEnd, CatchUp, Compared, Fetch, GiveUp, PIECE_TIMEOUT, Patience, Piece},
    message::Body,
};

/// The least time between the starts of two fetches, so that donors who refuse are not flooded.
const FETCH_GAP: Duration = Duration::from_millis(20);

pub(crate) struct Snapshots {
    node: Node,
    seats: u8,
    schedule: Schedule,
    /// Our own books, frozen until consensus releases them for saving.
    own: Option<Snapshot>,
    /// Whether a snapshot is due at once, as when those were let go unsaved.
    is_overdue: bool,
    saving_since: Option<Instant>,
    pub turn: FetchTurn,
    pub is_joiner: bool,
    search: Option<Search>,
    fetch: Option<Fetch>,
    /// Where the next fetch goes on from.
    compared: Compared,
    /// How many were begun, and when the last was. Each goes to the next donor.
    fetches: usize,
    fetch_begun_at: Option<Instant>,
    /// The number of the latest stream. It is random at the start, so that no fetch takes a piece
    /// that was sent for an earlier fetch or an earlier process.
    stream_base: u32,
    /// How long a donor's disk may take over one piece. It doubles each time that a donor is left
    /// for this, so a disk that hangs holds nobody up, and any disk that answers is waited for in the end.
    disk_patience: Duration,
    patience: Patience,
    fetched: Option<Snapshot>,
}

/// This donor's history is not ours.
pub(crate) struct Fork(pub Seat);

pub(crate) fn urgency(consensus: &Consensus) -> Urgency {
    match (consensus.is_snapshot_needed(), consensus.is_log_full() || consensus.is_slowing_shard())
    {
        (false, _) => Urgency::Routine,
        (true, false) => Urgency::Needed,
        (true, true) => Urgency::Stalled,
    }
}

impl Snapshots {
    pub fn new(now: Instant, node: Node, seats: u8, snapshot_bytes: u64, stream_base: u32) -> Self {
        Self {
            node,
            seats,
            schedule: Schedule::new(now, node, snapshot_bytes),
            own: None,
            is_overdue: false,
            saving_since: None,
            turn: FetchTurn::Always,
            is_joiner: false,
            search: None,
            fetch: None,
            compared: Compared::default(),
            fetches: 0,
            fetch_begun_at: None,
            stream_base,
            disk_patience: PIECE_TIMEOUT,
            patience: Patience::default(),
            fetched: None,
        }
    }

    /// An entry has been applied, so the log is feeding us and there is nothing to fetch.
    pub fn note_applied(&mut self, bytes: usize, ops: &[Op]) {
        self.schedule.note_applied(bytes, ops.iter().map(schedule::work).sum());
        (self.search, self.fetch, self.compared, self.patience) = Default::default();
        self.disk_patience = PIECE_TIMEOUT;
    }

    /// A snapshot is durable. If it was fetched, here it is.
    pub fn saved(&mut self, position: Position) -> Option<Snapshot> {
        self.saving_since = None;
        self.fetched.take_if(|fetched| fetched.position == position)
    }

    /// Begins a fetch, or the search that comes before it, unless one is under way.
    pub fn need(&mut self, now: Instant, leader: Option<Seat>) {
        let mut donors: Vec<Seat> = (0..self.seats).filter(|&it| it != self.node.seat).collect();
        if self.fetch.is_some() || self.fetched.is_some() || donors.is_empty() {
            return;
        }
        if self.turn != FetchTurn::Always {
            let search = self.search.get_or_insert_with(|| Search::new(now));
            donors.retain(|seat| search.donors().contains(seat));
            if self.turn == FetchTurn::NotNow || donors.is_empty() {
                return;
            }
        }
        self.search = None;
        donors.sort_by_key(|&seat| Some(seat) == leader);
        let start = self.fetch_begun_at.map_or(now, |last| now.max(last + FETCH_GAP));
        let fetch = Fetch::new(donors[self.fetches % donors.len()], start, self.stream_base);
        self.fetch.insert(fetch).compared = self.compared;
        self.fetches += 1;
        self.fetch_begun_at = Some(start);
    }

    /// Makes the first fetch go to one of the followers by the number of the shard, so that the
    /// copies of a group of machines do not all come from the same one.
    pub fn spread_fetches(&mut self) {
        let followers = usize::from(self.seats).saturating_sub(2).max(1);
        self.fetches = usize::from(self.node.shard) % followers;
    }

    pub fn end_fetch(&mut self) {
        (self.search, self.fetch) = (None, None);
    }

    pub fn handle_can_lend(&mut self, from: Seat) {
        self.search.iter_mut().for_each(|search| search.handle_can_lend(from));
    }

    /// Whether it needs one of its server's turns at fetching. Books that have been fetched keep
    /// the turn until they have replaced ours.
    pub fn has_donor(&self) -> bool {
        let has_found = self.search.as_ref().is_some_and(|it| !it.donors().is_empty());
        has_found || self.fetch.is_some() || self.fetched.is_some()
    }

    /// Whether it is fetching, or would if it had a donor and a turn.
    pub fn wants_copy(&self) -> bool {
        self.search.is_some() || self.fetch.is_some()
    }

    /// About how large the books on their way are, if that is known yet.
    pub fn expected_footprint(&self) -> Option<Footprint> {
        self.fetch.as_ref()?.expected_footprint()
    }

    /// A peer's books that have yet to replace ours.
    pub fn fetched_books(&self) -> Option<&Books> {
        self.fetched.as_ref().map(|fetched| &fetched.books)
    }

    /// The position of a peer's books that may be on their way to the disk.
    pub fn saving_fetched(&self) -> Option<Position> {
        self.saving_since.and(self.fetched.as_ref()).map(|fetched| fetched.position)
    }

    pub fn is_frozen(&self) -> bool {
        self.own.is_some() || (self.saving_since.is_some() && self.fetched.is_none())
    }

    /// Makes a snapshot due, whatever the schedule says.
    pub fn ask_for_one(&mut self) {
        self.is_overdue = true;
    }

    /// Whether one has been asked for or begun, and is not yet on disk.
    pub fn is_under_way(&self) -> bool {
        self.is_overdue || self.own.is_some() || self.saving_since.is_some()
    }

    /// Whether it would freeze its books now, if it were allowed to.
    pub fn is_due(&self, now: Instant, books: &Books) -> bool {
        let is_busy = self.own.is_some() || self.saving_since.is_some();
        // An increment leaves out the wallets that have not changed, but has all of the holds.
        let left_out = books.changed_since().map_or(0, |_| books.wallet_count());
        !is_busy
            && (self.is_overdue || self.schedule.is_due(now, books.size_in_wallets() - left_out))
    }

    /// Whether the next snapshot is more than `slack` bytes of log overdue because the disk has not
    /// finished the last, or those of other replicas. To apply more would let the log grow without limit.
    ///
    /// A snapshot that waits for consensus does not count, since it may need this replica to lead.
    pub fn is_outrun(&self, may_freeze: bool, slack: usize) -> bool {
        let awaits_disk = self.saving_since.is_some() || (self.own.is_none() && !may_freeze);
        awaits_disk && self.schedule.excess_bytes() > slack as u64
    }

    pub fn handle_piece(&mut self, now: Instant, from: Seat, piece: Piece, is_from_leader: bool) {
        self.patience.note_arrival(piece.stream);
        self.fetch.iter_mut().for_each(|fetch| fetch.note_arrival(now, &piece));
        if let Some(fetch) = self.fetch.as_mut().filter(|fetch| fetch.donor() == from) {
            fetch.inbox.push(piece, is_from_leader);
        }
    }

    /// Takes the donor's answers, as far as they need not wait for our disk.
    /// Either side may be the wrong one, so a fork only ends this fetch.
    pub fn take_pieces(
        &mut self,
        now: Instant,
        consensus: &Consensus,
        books: &Books,
        archive: &mut dyn Archive,
    ) -> Result<(), Fork> {
        while let Some(next) = self.fetch.as_mut().and_then(|fetch| fetch.inbox.pop(archive)) {
            self.take(now, next, consensus, books, archive)?;
        }
        Ok(())
    }

    fn take(
        &mut self,
        now: Instant,
        (piece, ours): (Piece, Vec<Event>),
        consensus: &Consensus,
        books: &Books,
        archive: &mut dyn Archive,
    ) -> Result<(), Fork> {
        let Some(fetch) = &mut self.fetch else { return Ok(()) };
        if piece.contradicts(archive, &ours) {
            // A follower may have changed its history, and then been elected, while its piece waited.
            let is_believed = fetch.inbox.is_from_leader() || self.is_joiner;
            let fork = is_believed.then_some(Fork(fetch.donor()));
            self.fetch = None;
            return fork.map_or(Ok(()), Err);
        } else if consensus.contradicts(piece.position) {
            self.fetch = None;
            return Ok(());
        }
        fetch.compared.follow_log(consensus, piece.position);
        let outcome = fetch.take(now, piece, archive);
        self.compared = fetch.compared;
        match outcome {
            Ok(None) if fetch.disk_wait(now) > self.disk_patience => {
                self.disk_patience *= 2;
                self.fetch = None;
            }
            // It goes to the back of its server's queue, and keeps the events that it has.
            Ok(None) if self.turn == FetchTurn::Now && fetch.gain.has_ceased() => self.fetch = None,
            Ok(None) => {}
            Ok(Some(snapshot)) => {
                let sound = snapshot.books.lead_to(self.node.shard)
                    && snapshot.books.shards() % books.shards() == 0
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
        (applied, books): (Position, &mut Books),
        archive: &dyn Archive,
        consensus: &mut Consensus,
        may_freeze: bool,
        out: &mut Output,
    ) {
        let least_index = consensus.least_useful_snapshot();
        if let Some(Fetch { compared, books_end, .. }) = &mut self.fetch {
            *books_end = BooksEnd::of(books);
            compared.include(*books_end);
        }
        if self.search.is_some() || self.fetch.is_some() {
            self.poll_search(now, least_index, urgency(consensus), out);
            self.poll_fetch(now, least_index, consensus, archive, out);
        }
        if self.saving_since.is_none() {
            self.fetched.take_if(|it| it.position.index < least_index || consensus.is_halted());
            self.fetched.take_if(|it| consensus.contradicts(it.position));
            if let Some(fetched) = &self.fetched {
                // A joiner has no log to save a lineage in. If its copy is stale, it is not admitted.
                if self.is_joiner || consensus.release_fetched_snapshot(fetched.position) {
                    (self.own, self.is_overdue) = (None, false);
                    self.schedule.restart(now);
                    out.snapshot = Some(fetched.clone());
                    out.snapshot_is_awaited = true;
                }
            } else {
                // Books cannot be released before the complete index reaches them, and meanwhile
                // each wallet that changes is held twice.
                if consensus.is_complete_index_stalled() {
                    self.is_overdue |= self.own.take().is_some();
                } else if may_freeze && self.is_due(now, books) {
                    self.own = Some(Snapshot { position: applied, books: books.clone() });
                    books.note_snapshot(applied);
                    self.is_overdue = false;
                    self.schedule.restart(now);
                }
                if self.own.as_ref().is_some_and(|own| consensus.release_snapshot(own.position)) {
                    out.snapshot = self.own.take();
                }
            }
            self.saving_since = out.snapshot.is_some().then_some(now);
        }
        // No leader is needed for this, and there may be none until it is done.
        if consensus.is_halted() {
            self.search = None;
        } else if consensus.is_log_only() || self.search.is_some() {
            self.need(now, consensus.leader());
        }
    }

    fn poll_search(&mut self, now: Instant, least_index: u64, urgency: Urgency, out: &mut Output) {
        if self.search.as_mut().is_some_and(|search| search.poll(now)) {
            for seat in (0..self.seats).filter(|&seat| seat != self.node.seat) {
                let enquiry = Body::CatchUp(CatchUp::Enquire { least_index, urgency });
                out.peers.push((Node { seat, ..self.node }, enquiry.into()));
            }
        }
    }

    fn poll_fetch(
        &mut self,
        now: Instant,
        least_index: u64,
        consensus: &Consensus,
        archive: &dyn Archive,
        out: &mut Output,
    ) {
        self.fetch.take_if(|_| self.turn == FetchTurn::NotNow);
        let Some(fetch) = &mut self.fetch else { return };
        (fetch.urgency, fetch.committed) = (urgency(consensus), consensus.committed());
        let donor = Node { seat: fetch.donor(), ..self.node };
        fetch.patience = self.patience;
        let outcome = fetch.poll(now, least_index, archive);
        self.patience = fetch.patience;
        self.stream_base = fetch.latest_stream();
        match outcome {
            Ok(message) => out.peers.extend(message.map(|it| (donor, Body::CatchUp(it).into()))),
            Err(GiveUp) => self.fetch = None,
        }
    }

    pub fn next_wake(&self) -> Option<Instant> {
        self.fetch.as_ref().map(Fetch::next_wake).or(self.search.as_ref().map(Search::next_wake))
    }

    /// How far the fetch has got, once its donor has answered.
    pub fn progress(&self, archive: &dyn Archive) -> Option<CopyProgress> {
        let lacking = |it: &Snapshot| it.books.last_event().saturating_sub(archive.last());
        let fetched = self.fetched.as_ref().map(|it| (lacking(it), PAGES));
        let (events_left, pages) = fetched.or_else(|| self.fetch.as_ref()?.progress())?;
        Some(CopyProgress { events_left, books_percent: (pages * 100 / PAGES) as u8 })
    }

    /// What to tell an operator, if the disk is taking long over a snapshot.
    pub fn slow_save(&self, now: Instant, books: &Books) -> Option<Trouble> {
        let time = now - self.saving_since?;
        let size = self.fetched_books().unwrap_or(books).size_in_wallets();
        (time > Trouble::snapshot_time_max(size))
            .then_some(Trouble::SlowSnapshot { ms: time.as_millis() as u64 })
    }

    /// What to tell an operator, if this replica is waiting for a snapshot.
    pub fn trouble(&self, consensus: &Consensus, archive: &dyn Archive) -> Option<Trouble> {
        let Some(CopyProgress { events_left, books_percent }) = self.progress(archive) else {
            return consensus.is_log_only().then_some(Trouble::SeekingHistory);
        };
        Some(Trouble::CopyingHistory {
            events_left,
            books_percent,
            takes_entries: consensus.is_slowing_shard()
                || (consensus.is_log_only() && !consensus.is_log_full()),
        })
    }
}
