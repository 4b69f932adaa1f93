//! When a host may begin its next round.
//!
//! A round costs packets, and the questions in it cost next to nothing. So rounds keep a gap, in which
//! questions gather. A reader who is alone would gain nothing by that, and never waits.

use std::time::{Duration, Instant};

/// The gap between two rounds with roll calls, for each host that such a round pings, and at most.
const CALL_GAP_EACH_HOST: Duration = Duration::from_micros(75);
const CALL_GAP_MAX: Duration = Duration::from_millis(5);
/// While reads are frequent, it is at least so many of their gaps, within that limit. Roll calls
/// would otherwise be a third of a busy host's messages, and a decline has time to spare.
const BUSY_CALL_GAPS: u32 = 2;
/// For so many gaps after two reads have overlapped, reads count as frequent.
const FREQUENT_GAPS: u32 = 16;

pub(super) struct Pace {
    pub read_gap: Duration,
    /// When the last round began, and when the next with roll calls may.
    last_at: Instant,
    pub calls_due: Instant,
    frequent_until: Instant,
}

impl Pace {
    pub fn new(now: Instant, read_gap: Duration) -> Self {
        Self { read_gap, last_at: now, calls_due: now, frequent_until: now }
    }

    /// A read has come while another was unconfirmed.
    pub fn note_overlap(&mut self, now: Instant) {
        self.frequent_until = now + self.read_gap * FREQUENT_GAPS;
    }

    pub fn reads_due(&self) -> Instant {
        if self.last_at < self.frequent_until { self.last_at + self.read_gap } else { self.last_at }
    }

    pub fn note_round(&mut self, now: Instant) {
        self.last_at = now;
    }

    /// That round has roll calls for so many hosts.
    pub fn note_calls(&mut self, hosts: usize) {
        let least = (self.reads_due() - self.last_at) * BUSY_CALL_GAPS;
        let gap = (CALL_GAP_EACH_HOST * hosts as u32).max(least);
        self.calls_due = self.last_at + gap.min(CALL_GAP_MAX);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn roll_calls_are_rarer_while_reads_are_frequent() {
        let now = Instant::now();
        let mut pace = Pace::new(now, Duration::from_millis(2));
        pace.note_calls(10);
        assert_eq!(pace.calls_due - now, Duration::from_micros(750));
        pace.note_overlap(now);
        pace.note_calls(10);
        assert_eq!(pace.calls_due - now, Duration::from_millis(4));
    }

    #[test]
    fn reads_keep_the_gap_only_while_they_overlap() {
        let (start, gap) = (Instant::now(), Duration::from_millis(2));
        let mut pace = Pace::new(start, gap);
        let mut wait_after = |now, overlaps| {
            pace.note_round(now);
            if overlaps {
                pace.note_overlap(now);
            }
            pace.reads_due() - now
        };
        let rounds = [(1, false), (2, true), (3, false), (2 + FREQUENT_GAPS, false)];
        let waits = rounds.map(|(gaps, overlaps)| wait_after(start + gap * gaps, overlaps));
        assert_eq!(waits, [Duration::ZERO, gap, gap, Duration::ZERO]);
    }
}
