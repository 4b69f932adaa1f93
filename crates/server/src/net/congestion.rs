//! Tells overload from a burst, by how long a call would wait in its queue.
//!
//! A burst is queued whole. Only a queue that stays too long is held to what passes in [`WAIT_MAX`],
//! so that it vanishes soon after the load falls.

use std::time::{Duration, Instant};

/// How often the queue is judged.
const PERIOD: Duration = Duration::from_millis(100);
/// It is too long if it would take more than this to pass, at the pace of the last period.
const WAIT_MAX: Duration = Duration::from_millis(200);
/// One of this length never is. It is more than a turn takes, so an overloaded queue never runs dry.
const ALWAYS_ALLOWED_BYTES: usize = 32 << 10;
/// After this many periods in a row it is no burst, nor one stall, which can spoil the period in
/// which it begins and that in which it ends.
const PERIODS_TOLERATED: u32 = 3;

#[derive(Default)]
pub struct Congestion {
    /// When this period began, and how many bytes have left the queue since.
    since: Option<Instant>,
    passed: usize,
    /// How long the queue may be, and for how many periods in a row it has been longer.
    allowed: usize,
    periods: u32,
}

impl Congestion {
    pub fn note_taken(&mut self, bytes: usize, left: usize) {
        self.passed += bytes;
        if left == 0 {
            *self = Self::default();
        }
    }

    /// How many bytes may be queued, if the queue is overloaded.
    pub fn limit(&mut self, now: Instant, queued: usize) -> Option<usize> {
        let elapsed = now - *self.since.get_or_insert(now);
        if elapsed >= PERIOD {
            let passes = self.passed as f64 * WAIT_MAX.div_duration_f64(elapsed);
            self.allowed = ALWAYS_ALLOWED_BYTES.max(passes as usize);
            // Refusals keep the queue short, so only its running dry shows that an overload is over.
            let persists = self.is_overloaded() || (self.passed > 0 && queued > self.allowed);
            self.periods = if persists { self.periods.saturating_add(1) } else { 0 };
            self.since = Some(now);
            self.passed = 0;
        }
        self.is_overloaded().then_some(self.allowed)
    }

    fn is_overloaded(&self) -> bool {
        self.periods >= PERIODS_TOLERATED
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const CALL_BYTES: usize = 64;

    /// One queue, a millisecond at a time.
    struct Trial {
        congestion: Congestion,
        now: Instant,
        queued: usize,
    }

    impl Trial {
        fn new() -> Self {
            Self { congestion: Congestion::default(), now: tollgate_wire::clock::now(), queued: 0 }
        }

        /// Gives how many were turned away, and how many were answered.
        fn run(&mut self, ms: u64, offered_per_ms: usize, handled_per_ms: usize) -> (usize, usize) {
            let (mut refused, mut answered) = (0, 0);
            for _ in 0..ms {
                self.now += Duration::from_millis(1);
                for _ in 0..offered_per_ms {
                    let bytes = self.queued * CALL_BYTES;
                    match self.congestion.limit(self.now, bytes) {
                        Some(limit) if bytes >= limit => refused += 1,
                        _ => self.queued += 1,
                    }
                }
                let taken = handled_per_ms.min(self.queued);
                self.queued -= taken;
                self.congestion.note_taken(taken * CALL_BYTES, self.queued * CALL_BYTES);
                answered += taken;
            }
            (refused, answered)
        }

        fn queue(&self) -> usize {
            self.queued
        }
    }

    #[test]
    fn an_overloaded_leader_stays_busy_behind_a_short_queue_which_goes_with_the_load() {
        let mut trial = Trial::new();
        assert_eq!(trial.run(3_000, 300, 100).1, 300_000);
        assert!(trial.queue() <= 20_000, "{}", trial.queue());
        assert_eq!(trial.run(400, 50, 100).0, 0);
        assert_eq!(trial.queue(), 0);
    }

    #[test]
    fn a_stall_that_straddles_two_periods_is_not_taken_for_overload() {
        for before_ms in 100..200 {
            let mut trial = Trial::new();
            for (ms, handled) in [(before_ms, 400), (190, 0), (500, 400)] {
                assert_eq!(trial.run(ms, 100, handled).0, 0, "after {before_ms} ms");
            }
        }
    }

    #[test]
    fn neither_a_failover_nor_a_payroll_is_taken_for_overload() {
        for stall_ms in (0..3_000).step_by(70) {
            let mut trial = Trial::new();
            let failover = [(130, 10, 300), (stall_ms, 10, 0), (1_000, 10, 300)];
            let payroll = [(1, 30_000, 300), (1_000, 10, 300)];
            for (ms, offered, handled) in failover.into_iter().chain(payroll) {
                assert_eq!(trial.run(ms, offered, handled).0, 0, "after {stall_ms} ms");
            }
        }
    }
}
