//! When a connection is written to.
//!
//! A call leaves at once, unless the connection is crowded: several writes are under way, and the
//! replica has answered none of them. Then writes are spaced, which costs each call a fraction of
//! the round trip, and saves both machines most of their packets.

use std::time::{Duration, Instant};

/// How many unanswered writes are a crowd, and the least time between two writes then.
const CROWD: usize = 3;
const CROWDED_GAP: Duration = Duration::from_micros(500);

/// This many writes within this span make a connection busy.
const BUSY_WRITES: u32 = 64;
const BUSY_SPAN: Duration = Duration::from_millis(250);

/// Requests are known by their numbers, which rise.
pub(crate) struct Spacing {
    gap_min: Duration,
    /// The first request that waits to be written, and the last that has been answered.
    queued: Option<u64>,
    answered: u64,
    /// The first request of each of the last writes, oldest first.
    written: [u64; CROWD],
    written_at: Option<Instant>,
    /// Since when writes have been counted, and how many there were.
    count: Option<(Instant, u32)>,
}

impl Spacing {
    pub fn new(gap_min: Duration) -> Self {
        let written = [0; CROWD];
        Self { gap_min, queued: None, answered: 0, written, written_at: None, count: None }
    }

    pub fn note_queued(&mut self, request: u64) {
        self.queued.get_or_insert(request);
    }

    pub fn note_answered(&mut self, request: u64) {
        self.answered = self.answered.max(request);
    }

    /// Returns whether this write has made the connection busy.
    pub fn note_written(&mut self, now: Instant) -> bool {
        let Some(first) = self.queued.take() else { return false };
        self.written.rotate_left(1);
        (self.written[CROWD - 1], self.written_at) = (first, Some(now));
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
        let is_crowded = self.written[0] > self.answered;
        let gap = if is_crowded { self.gap_min.max(CROWDED_GAP) } else { self.gap_min };
        self.queued.and(self.written_at).map(|at| at + gap).filter(|&due| now < due)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn writes_are_spaced_only_while_three_are_unanswered() {
        let (now, mut spacing) = (Instant::now(), Spacing::new(Duration::ZERO));
        for request in 1..=3 {
            spacing.note_queued(request);
            assert_eq!(spacing.held_until(now), None);
            spacing.note_written(now);
        }
        spacing.note_queued(4);
        assert_eq!(spacing.held_until(now), Some(now + CROWDED_GAP));
        assert_eq!(spacing.held_until(now + CROWDED_GAP), None);
        spacing.note_answered(1);
        assert_eq!(spacing.held_until(now), None);
    }

    #[test]
    fn only_many_writes_close_together_make_a_connection_busy() {
        let is_ever_busy = |gap_ms: u64| {
            let (start, mut spacing) = (Instant::now(), Spacing::new(Duration::ZERO));
            (1..1_000).any(|request| {
                spacing.note_queued(request);
                spacing.note_written(start + Duration::from_millis(request * gap_ms))
            })
        };
        assert_eq!([1, 10].map(is_ever_busy), [true, false]);
    }
}
