//! When a connection is written to.
//!
//! A call leaves at once, unless the connection is crowded: several writes are under way, and the
//! server has answered none of them. Then writes are spaced, which costs each call a fraction of
//! the round trip, and saves both machines most of their packets.

use std::time::{Duration, Instant};

/// How many unanswered writes are a crowd, and the least time between two writes then.
const CROWD: usize = 3;
const CROWDED_GAP: Duration = Duration::from_micros(500);

/// This many writes within this span make a connection busy.
const BUSY_WRITES: u32 = 64;
const BUSY_SPAN: Duration = Duration::from_millis(250);

/// The writes of one connection, which are numbered from 1.
pub(crate) struct Spacing {
    gap_min: Duration,
    /// Whether a request waits for the next write.
    is_queued: bool,
    /// The last write, and the last that is known to have been read.
    written: u64,
    answered: u64,
    written_at: Option<Instant>,
    /// Since when writes have been counted, and how many there were.
    count: Option<(Instant, u32)>,
}

/// The last writes that one stream had a part in, oldest first, each with the stream's first request
/// in it. A stream's request numbers rise, so this tells which write a response answers. The newest may
/// be the write that is still being gathered.
#[derive(Default)]
pub(crate) struct RecentWrites([(u64, u64); CROWD + 1]);

impl Spacing {
    pub fn new(gap_min: Duration) -> Self {
        Self { gap_min, is_queued: false, written: 0, answered: 0, written_at: None, count: None }
    }

    pub fn note_queued(&mut self, stream: &mut RecentWrites, request: u64) {
        self.is_queued = true;
        let (last_write, _) = stream.0[CROWD];
        if last_write <= self.written {
            stream.0.rotate_left(1);
            stream.0[CROWD] = (self.written + 1, request);
        }
    }

    pub fn note_answered(&mut self, stream: &RecentWrites, request: u64) {
        let holds_it = |(write, first): &&(u64, u64)| *write <= self.written && *first <= request;
        if let Some((write, _)) = stream.0.iter().rfind(holds_it) {
            self.answered = self.answered.max(*write);
        }
    }

    /// Returns whether this write has made the connection busy.
    pub fn note_written(&mut self, now: Instant) -> bool {
        if !std::mem::take(&mut self.is_queued) {
            return false;
        }
        self.written += 1;
        self.written_at = Some(now);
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
        let is_crowded = self.written - self.answered >= CROWD as u64;
        let gap = if is_crowded { self.gap_min.max(CROWDED_GAP) } else { self.gap_min };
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
