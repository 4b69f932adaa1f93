//! When a connection is written to.
//!
//! A call leaves at once, unless the connection is crowded: several writes are under way, and the
//! server has answered none of them. Then writes are spaced, which costs each call a fraction of
//! the round trip, and saves both machines most of their packets. The gap grows while packets
//! [wait in queues](tollgate_wire::queueing).

use std::time::{Duration, Instant};

use tollgate_wire::{queueing::QueueWatch, tcp};

/// How many unanswered writes are a crowd, and the least time between two writes then. A distant server gets more.
const CROWD: usize = 3;
const CROWDED_GAP: Duration = Duration::from_micros(500);
/// The same for a client that [hurries nearby servers](crate::Options::hurries_nearby).
const NEARBY_GAP: Duration = Duration::from_micros(100);

/// How much one slow answer can raise the estimate of the round trip, and how long one is waited for.
const RISE_MAX: Duration = Duration::from_millis(2);
const TIMED_MAX: Duration = Duration::from_secs(1);

/// This many writes within this span make a connection busy.
const BUSY_WRITES: u32 = 64;
const BUSY_SPAN: Duration = Duration::from_millis(250);

/// The writes of one connection, which are numbered from 1.
pub(crate) struct Spacing {
    gap_min: Duration,
    crowded_gap: Duration,
    hurries_nearby: bool,
    /// Whether a request waits for the next write.
    is_queued: bool,
    /// The last write, and the last that is known to have been read.
    written: u64,
    answered: u64,
    written_at: Option<Instant>,
    /// Since when writes have been counted, and how many there were.
    count: Option<(Instant, u32)>,
    /// The write whose first request is being timed, and when it left.
    timed: Option<(u64, Instant)>,
    /// About the least time in which the server has lately answered.
    quickest: Duration,
    queues: QueueWatch,
}

/// The last writes that one stream had a part in, oldest first, each with the stream's first request
/// in it. A stream's request numbers rise, so this tells which write a response answers. The newest may
/// be the write that is still being gathered.
#[derive(Default)]
pub(crate) struct RecentWrites {
    last: [(u64, u64); CROWD + 1],
    /// The same for its last request that was timed.
    timed: (u64, u64),
}

impl Spacing {
    pub fn new(gap_min: Duration) -> Self {
        Self {
            gap_min,
            crowded_gap: CROWDED_GAP,
            hurries_nearby: false,
            is_queued: false,
            written: 0,
            answered: 0,
            written_at: None,
            count: None,
            timed: None,
            quickest: Duration::ZERO,
            queues: QueueWatch::default(),
        }
    }

    pub fn hurrying_nearby(self, hurries_nearby: bool) -> Self {
        Self { hurries_nearby, ..self }
    }

    /// The server is on this machine.
    pub fn note_nearby(&mut self) {
        if self.hurries_nearby {
            self.crowded_gap = NEARBY_GAP;
        }
    }

    pub fn note_queued(&mut self, stream: &mut RecentWrites, request: u64) {
        if !std::mem::replace(&mut self.is_queued, true) && self.timed.is_none() {
            stream.timed = (self.written + 1, request);
        }
        let (last_write, _) = stream.last[CROWD];
        if last_write <= self.written {
            stream.last.rotate_left(1);
            stream.last[CROWD] = (self.written + 1, request);
        }
    }

    pub fn note_answered(&mut self, stream: &RecentWrites, request: u64) {
        let holds_it = |(write, first): &&(u64, u64)| *write <= self.written && *first <= request;
        if let Some((write, _)) = stream.last.iter().rfind(holds_it) {
            self.answered = self.answered.max(*write);
        }
    }

    /// Takes the time of an answer, if its request was being timed. The estimate falls at once, and rises slowly.
    pub fn time_answer(&mut self, now: Instant, stream: &RecentWrites, request: u64) {
        if let Some((_, at)) = self.timed.take_if(|(write, _)| stream.timed == (*write, request)) {
            self.quickest = (now - at).min(self.quickest + RISE_MAX);
        }
    }

    /// To be called before each write is noted.
    pub fn watch_queues(&mut self, now: Instant, queueing: impl FnOnce() -> Duration) {
        if self.is_queued {
            self.queues.note_write(now, queueing);
        }
    }

    /// Returns whether this write has made the connection busy.
    pub fn note_written(&mut self, now: Instant) -> bool {
        if !std::mem::take(&mut self.is_queued) {
            return false;
        }
        self.written += 1;
        self.written_at = Some(now);
        self.timed =
            self.timed.or(Some((self.written, now))).filter(|(_, at)| now < *at + TIMED_MAX);
        let so_far = self.count.filter(|(since, _)| now < *since + BUSY_SPAN);
        let (since, writes) = so_far.unwrap_or((now, 0));
        self.count = Some((since, writes + 1));
        writes + 1 == BUSY_WRITES
    }

    /// Lets what is queued leave at once.
    pub fn hurry(&mut self) {
        self.written_at = None;
    }

    /// Until when the requests that are queued are held back.
    pub fn held_until(&self, now: Instant) -> Option<Instant> {
        self.held_among(now, self.unanswered())
    }

    pub fn is_queued(&self) -> bool {
        self.is_queued
    }

    pub fn unanswered(&self) -> u64 {
        self.written - self.answered
    }

    /// Its trunk has been written, perhaps with nothing of its own.
    pub fn note_shared_write(&mut self, now: Instant) {
        self.written_at = Some(now);
    }

    /// As [`held_until`](Self::held_until), if all on its trunk have so many writes `unanswered`.
    pub fn held_among(&self, now: Instant, unanswered: u64) -> Option<Instant> {
        let is_crowded = unanswered >= CROWD as u64;
        // Every second write goes by the spare.
        let crowded_gap =
            self.crowded_gap.max(tcp::write_gap(self.quickest) / 2).max(self.queues.gap());
        let gap = if is_crowded { self.gap_min.max(crowded_gap) } else { self.gap_min };
        self.written_at.map(|at| at + gap).filter(|&due| self.is_queued && now < due)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn writes_are_spaced_only_while_three_are_unanswered() {
        let (now, mut spacing) = (Instant::now(), Spacing::new(Duration::ZERO));
        let mut stream = RecentWrites::default();
        for request in 1..=3 {
            spacing.note_queued(&mut stream, request);
            assert_eq!(spacing.held_until(now), None);
            spacing.note_written(now);
        }
        spacing.note_queued(&mut stream, 4);
        assert_eq!(spacing.held_until(now), Some(now + CROWDED_GAP));
        assert_eq!(spacing.held_until(now + CROWDED_GAP), None);
        spacing.note_answered(&stream, 1);
        assert_eq!(spacing.held_until(now), None);
    }

    #[test]
    fn the_gap_is_shorter_only_if_the_server_is_nearby_and_the_client_hurries() {
        let gap = |(hurries, is_nearby)| {
            let (now, mut stream) = (Instant::now(), RecentWrites::default());
            let mut spacing = Spacing::new(Duration::ZERO).hurrying_nearby(hurries);
            if is_nearby {
                spacing.note_nearby();
            }
            for request in 0..=CROWD as u64 {
                spacing.note_written(now);
                spacing.note_queued(&mut stream, request);
            }
            spacing.held_until(now).unwrap() - now
        };
        let gaps = [(true, true), (true, false), (false, true)].map(gap);
        assert_eq!(gaps, [NEARBY_GAP, CROWDED_GAP, CROWDED_GAP]);
    }

    #[test]
    fn an_answer_counts_only_for_the_writes_of_its_own_stream() {
        let (now, mut spacing) = (Instant::now(), Spacing::new(Duration::ZERO));
        let (mut old, mut young) = (RecentWrites::default(), RecentWrites::default());
        spacing.note_queued(&mut old, 900);
        for request in 1..=4 {
            spacing.note_written(now);
            spacing.note_queued(&mut young, request);
        }
        spacing.note_answered(&old, 900);
        assert_eq!(spacing.held_until(now), Some(now + CROWDED_GAP));
        spacing.note_answered(&young, 1);
        assert_eq!(spacing.held_until(now), None);
    }

    #[test]
    fn a_distant_server_gets_a_longer_gap_and_one_slow_answer_does_not_make_it_distant() {
        let gap_us = |answers_ms: &[u64]| {
            let (mut now, mut spacing) = (Instant::now(), Spacing::new(Duration::ZERO));
            let mut stream = RecentWrites::default();
            for request in 0..answers_ms.len() + CROWD {
                spacing.note_queued(&mut stream, request as u64);
                spacing.note_written(now);
                if let Some(&ms) = answers_ms.get(request) {
                    now += Duration::from_millis(ms);
                    spacing.time_answer(now, &stream, request as u64);
                }
            }
            spacing.note_queued(&mut stream, 99);
            (spacing.held_until(now).unwrap() - now).as_micros()
        };
        assert_eq!([gap_us(&[30; 20]), gap_us(&[2, 2, 900])], [1_000, 500]);
    }

    #[test]
    fn queues_lengthen_the_gap_only_while_the_connection_is_crowded() {
        let (mut now, mut spacing) = (Instant::now(), Spacing::new(Duration::ZERO));
        let mut stream = RecentWrites::default();
        for request in 0..100 {
            now += CROWDED_GAP;
            spacing.note_queued(&mut stream, request);
            spacing.watch_queues(now, || Duration::from_micros(2_500));
            spacing.note_written(now);
        }
        spacing.note_queued(&mut stream, 100);
        assert_eq!(spacing.held_until(now), Some(now + Duration::from_micros(1_500)));
        spacing.note_answered(&stream, 99);
        assert_eq!(spacing.held_until(now), None);
    }

    #[test]
    fn only_many_writes_close_together_make_a_connection_busy() {
        let is_ever_busy = |gap_ms: u64| {
            let (start, mut spacing) = (Instant::now(), Spacing::new(Duration::ZERO));
            let mut stream = RecentWrites::default();
            (1..1_000).any(|request| {
                spacing.note_queued(&mut stream, request);
                spacing.note_written(start + Duration::from_millis(request * gap_ms))
            })
        };
        assert_eq!([1, 10].map(is_ever_busy), [true, false]);
    }
}
