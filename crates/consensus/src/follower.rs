//! What a leader knows of one follower, and its stream of entries to it.
//!
//! Nothing is ever resent on a timer. A heartbeat is an empty append at the end of what was sent,
//! so a follower that missed something refuses it, and one that is merely slow gets no duplicates.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use crate::message::{Ack, Append, Holding, Outcome};
use crate::node::Node;
use crate::{Config, Entry, Limits, Position, Seat};

/// The most appends with entries that one follower may leave unsynced, and the most bytes, as a
/// multiple of those that may be on their way to it.
const MAX_FLIGHTS: usize = 256;
const MAX_UNSYNCED_WINDOWS: usize = 8;

/// How many appends may be on their way at first. The window grows with each that arrives and halves
/// with each refusal: one append out of order wastes all behind it, and resending a full window only
/// repeats that. It does not wait for syncs, or a slow disk would take dozens of them to catch up.
const FIRST_FLIGHTS: usize = 8;

/// No follower counts as late sooner than this, however steady it has been: timers are coarse.
const MIN_PATIENCE: Duration = Duration::from_millis(2);

/// How much of a backlog a follower is sent in one step, beyond twice what is new.
const BACKLOG_STEP_BYTES: usize = 64 << 10;
/// The longest between two such steps.
const BACKLOG_PAUSE: Duration = Duration::from_millis(1);

pub(crate) struct Follower {
    pub seat: Seat,
    pub eager: bool,
    /// The entry that is this follower's floor once it commits, if it asked for one.
    pub floor: Option<Position>,
    pub floor_told: bool,
    pub gossiped_at: Option<Instant>,
    pub sent_at: Instant,
    pub sent_round: u64,
    /// How much had been put in the log by then.
    sent_mark: usize,
    pub heard_at: Option<Instant>,
    pub heard_round: u64,
    /// When we sent the latest message that it has answered. It followed us at some time after that.
    pub followed_at: Option<Instant>,
    /// For how long after that it backs nobody else, which depends on its own settings.
    pub lease: Duration,
    /// Whether it says that much of what we send is lost.
    pub is_lossy: bool,
    pub is_reconciled: bool,
    /// The last word from its seat was the greeting of a disk that is doubted or has no mark.
    pub may_have_gone_back: bool,
    willing: bool,
    /// Whether it is log-only, and has no room for more entries.
    is_full: bool,
    /// How far it has synced the log while complete.
    complete_through: u64,
    /// The appends that it has not synced.
    flights: VecDeque<Flight>,
    flight_bytes: usize,
    /// How many of those are known to have arrived, and their bytes.
    arrived: usize,
    arrived_bytes: usize,
    window: usize,
    /// The round of the oldest unanswered heartbeat, and when it left.
    heartbeat: Option<(u64, Instant)>,
    /// Smoothed time to sync an append and answer, and its mean deviation, as TCP keeps them.
    latency: Option<(Duration, Duration)>,
    /// The last such time, however long.
    pub last_latency: Duration,
    /// When it will be late, unless it answers first. Every poll asks, so it is worked out beforehand.
    late_at: Option<Instant>,
    /// How long it may take before that.
    patience: Duration,
    /// The window shut, or the ration ran out, before all that was due had been sent.
    backlogged: bool,
}

struct Flight {
    index: u64,
    round: u64,
    bytes: usize,
    sent_at: Instant,
}

impl Follower {
    pub fn new(now: Instant, seat: Seat, config: &Config, node: &mut Node) -> Self {
        node.reset_progress(seat);
        Self {
            seat,
            eager: false,
            floor: None,
            floor_told: false,
            gossiped_at: None,
            sent_at: now,
            sent_round: 0,
            sent_mark: node.log().bytes_put(),
            heard_at: None,
            heard_round: 0,
            followed_at: None,
            lease: Duration::ZERO,
            is_lossy: false,
            is_reconciled: false,
            may_have_gone_back: false,
            willing: false,
            is_full: false,
            complete_through: 0,
            flights: VecDeque::new(),
            flight_bytes: 0,
            arrived: 0,
            arrived_bytes: 0,
            window: FIRST_FLIGHTS,
            heartbeat: None,
            latency: None,
            last_latency: Duration::MAX,
            late_at: None,
            patience: config.heartbeat,
            backlogged: false,
        }
    }

    pub fn latency(&self, config: &Config) -> Duration {
        self.latency.map_or(config.heartbeat, |(mean, _)| mean)
    }

    /// Gives none if it takes about an election timeout to sync, which is the most that is measured,
    /// or if it loses messages.
    pub fn jitter(&self, config: &Config) -> Option<Duration> {
        let (mean, spread) = self.latency.unwrap_or_default();
        (mean < config.election_timeout * 9 / 10 && !self.is_lossy).then_some(spread)
    }

    /// Whether it has been sent entries that it has not answered for, on a connection that is whole.
    pub fn is_syncing(&self, node: &Node) -> bool {
        node.progress(self.seat).is_streaming() && !self.flights.is_empty()
    }

    /// When the follower will be late, unless it answers first.
    pub fn late_at(&self) -> Option<Instant> {
        self.late_at
    }

    fn update_late_at(&mut self) {
        self.late_at = self.waiting_since().map(|since| since + self.patience);
    }

    fn waiting_since(&self) -> Option<Instant> {
        let flight = self.flights.front().map(|flight| flight.sent_at);
        flight.into_iter().chain(self.heartbeat.map(|(_, sent_at)| sent_at)).min()
    }

    /// Whether its log is in step with ours, but for what is in flight or held back for a batch.
    pub fn is_streaming(&self, node: &Node) -> bool {
        node.progress(self.seat).is_streaming() && !self.backlogged && !self.is_full
    }

    pub fn is_prompt(&self, now: Instant, node: &Node) -> bool {
        self.is_streaming(node) && self.late_at.is_none_or(|late_at| now < late_at)
    }

    pub fn complete_through(&self) -> u64 {
        self.complete_through
    }

    pub fn is_caught_up(&self, now: Instant, config: &Config, node: &Node) -> bool {
        self.could_lead(now, config, node, config.election_timeout)
    }

    /// Whether it is willing and heard, and has owed no answer for longer than `lag`.
    pub fn could_lead(&self, now: Instant, config: &Config, node: &Node, lag: Duration) -> bool {
        self.willing
            && self.is_streaming(node)
            && self.heard_at.is_some_and(|at| now < at + config.election_timeout)
            && self.waiting_since().is_none_or(|since| now < since + lag)
    }

    /// Whether there are entries that it has not been sent, and room to send them.
    pub fn can_send(&self, node: &Node, limits: &Limits) -> bool {
        let progress = node.progress(self.seat);
        progress.next <= node.log().last().index
            && !progress.awaits_answer()
            && !self.is_full
            && node.log().missing_after(self.sent_through(node)).is_none()
            && self.flights.len() < MAX_FLIGHTS.min(self.arrived + self.window)
            && self.flight_bytes - self.arrived_bytes < limits.flight_bytes
            && self.flight_bytes / MAX_UNSYNCED_WINDOWS < limits.flight_bytes
    }

    /// Has the entries that it needs next read from the disk, if they have been evicted and it is heard.
    pub fn read_ahead(&mut self, now: Instant, config: &Config, node: &mut Node) {
        let is_heard = self.heard_at.is_some_and(|at| now < at + config.election_timeout);
        self.backlogged |= is_heard && node.must_read(self.seat, self.sent_through(node));
    }

    fn sent_through(&self, node: &Node) -> u64 {
        (node.progress(self.seat).next - 1).max(node.log().base().index)
    }

    /// Whether the entry at `index` has yet to be sent to it.
    pub fn awaits(&self, node: &Node, index: u64) -> bool {
        node.progress(self.seat).next <= index
    }

    /// How many bytes to send in one step. One that is in step gets all there is, and one that is
    /// behind gains at any rate, without taking so much of the leader's time that clients wait.
    pub fn ration(&self, node: &Node) -> usize {
        BACKLOG_STEP_BYTES + 2 * node.log().bytes_put().wrapping_sub(self.sent_mark)
    }

    /// When to send the entries that [`Self::can_send`] finds.
    pub fn send_at(&self, config: &Config) -> Instant {
        self.sent_at + if self.backlogged { BACKLOG_PAUSE } else { config.lazy_feed }
    }

    /// The next entries, which come out of `ration`. Call it only if [`Self::can_send`].
    pub fn entries(
        &mut self,
        now: Instant,
        round: u64,
        node: &mut Node,
        limits: &Limits,
        ration: &mut usize,
    ) -> Append {
        let mut append = self.empty_append(now, round, node);
        let last = node.log().last().index;
        let entries =
            node.log().read(append.previous.index, last, limits.append_bytes.min(*ration));
        append.entries = entries.cloned().collect();
        let index = append.previous.index + append.entries.len() as u64;
        let bytes = append.entries.iter().map(Entry::weight).sum();
        self.flights.push_back(Flight { index, round, bytes, sent_at: now });
        self.update_late_at();
        self.flight_bytes += bytes;
        self.backlogged = index < last;
        *ration = ration.saturating_sub(bytes);
        node.progress_mut(self.seat).note_sent(index);
        append
    }

    pub fn heartbeat(&mut self, now: Instant, round: u64, node: &mut Node) -> Append {
        self.heartbeat.get_or_insert((round, now));
        self.update_late_at();
        self.empty_append(now, round, node)
    }

    fn empty_append(&mut self, now: Instant, round: u64, node: &mut Node) -> Append {
        (self.sent_at, self.sent_round, self.sent_mark) = (now, round, node.log().bytes_put());
        let base = node.log().base();
        if node.progress(self.seat).next <= base.index {
            // What it needs is gone. Offer the oldest we have, until it skips or has a snapshot.
            self.restart(node);
            node.progress_mut(self.seat).next = base.index + 1;
        }
        let previous = node.log().position(node.progress(self.seat).next - 1);
        let previous = previous.expect("the next index is within the log or just after it");
        Append {
            term: node.term(),
            round,
            has_read_index: false,
            beat: 0,
            previous,
            oldest: previous == base,
            entries: Vec::new(),
            commit: node.commit(),
            complete: None,
            recalls: 0,
            stall: None,
            reconciled_at: None,
            known: None,
            lineage: None,
        }
    }

    /// Takes all that is in flight as lost, and goes on one append at a time until one is taken.
    pub fn restart(&mut self, node: &mut Node) {
        node.progress_mut(self.seat).end_stream();
        self.drop_flights();
    }

    fn drop_flights(&mut self) {
        self.flights.clear();
        (self.arrived, self.arrived_bytes) = (0, 0);
        (self.flight_bytes, self.backlogged) = (0, false);
        self.update_late_at();
    }

    pub fn handle_ack(&mut self, now: Instant, config: &Config, node: &mut Node, ack: Ack) {
        self.heard_at = Some(now);
        self.heard_round = self.heard_round.max(ack.round);
        self.willing = ack.willing;
        self.is_lossy = ack.is_lossy;
        self.is_full = matches!(ack.holding, Holding::LogOnlyAndFull(_));
        if let Holding::LogOnlyAndFull(skipped_to) = ack.holding {
            // Nothing may commit until it has a snapshot from there, and we may be its only donor.
            node.learn_commit(skipped_to);
        }
        let answered = self.heartbeat.take_if(|(round, _)| *round <= ack.round);
        self.followed_at = self.followed_at.max(answered.map(|(_, sent_at)| sent_at));
        let place =
            |node: &Node| (node.progress(self.seat).is_streaming(), node.progress(self.seat).next);
        let before = place(node);
        node.handle_outcome(self.seat, ack.outcome);
        match ack.outcome {
            Outcome::Refused { .. } if place(node) != before => {
                self.window = self.window.div_ceil(2);
                self.drop_flights();
            }
            Outcome::Refused { .. } => {}
            Outcome::Synced(index) => {
                self.note_arrivals(ack.round, index);
                if ack.holding == Holding::Complete || planted::bug("skip-beyond-complete-index") {
                    self.complete_through = self.complete_through.max(index);
                }
                self.land_flights(now, config, ack.round, index);
                if !before.0 {
                    self.end_probe(node, before.1, index);
                }
            }
        }
        // A late answer may show that it has the entries that were left to resend.
        self.backlogged &= node.progress(self.seat).next <= node.log().last().index;
        self.update_late_at();
    }

    /// An answered heartbeat ends a probe too, although it need not move `matched`.
    fn end_probe(&mut self, node: &mut Node, probed: u64, synced: u64) {
        let progress = node.progress_mut(self.seat);
        if synced + 1 >= probed || progress.is_streaming() {
            progress.stream();
            self.drop_flights();
        }
    }

    /// It has synced up to `synced`, and has taken an append of `round`, and so all earlier ones.
    fn note_arrivals(&mut self, round: u64, synced: u64) {
        let has_arrived = |flight: &&Flight| flight.round < round || flight.index <= synced;
        while let Some(flight) = self.flights.get(self.arrived).filter(has_arrived) {
            self.arrived += 1;
            self.arrived_bytes += flight.bytes;
            self.window = (self.window + 1).min(MAX_FLIGHTS);
        }
    }

    fn land_flights(&mut self, now: Instant, config: &Config, round: u64, index: u64) {
        let mut newest = None;
        while let Some(flight) = self.flights.pop_front_if(|flight| flight.index <= index) {
            self.flight_bytes -= flight.bytes;
            self.arrived -= 1;
            self.arrived_bytes -= flight.bytes;
            newest = Some(flight.sent_at);
            // It may be answering an earlier sending of the same entries, and never have got this one.
            if flight.round <= round {
                self.followed_at = self.followed_at.max(newest);
            }
        }
        let Some(sent_at) = newest else { return };
        self.last_latency = now.saturating_duration_since(sent_at);
        let sample = self.last_latency.min(config.election_timeout);
        let (mean, spread) = self.latency.map_or((sample, sample / 2), |(mean, spread)| {
            ((mean * 7 + sample) / 8, (spread * 3 + mean.abs_diff(sample)) / 4)
        });
        self.latency = Some((mean, spread));
        self.patience = (mean + (4 * spread).max(mean / 4)).max(MIN_PATIENCE);
    }
}
