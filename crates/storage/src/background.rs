//! Keeping background writes out of the way of those that clients wait for.
//!
//! A disk that is handed megabytes at once holds up every log on it, and on a virtual machine the
//! network too. So background work writes a write chunk, waits for the disk, and rests for as long as it can afford.

use std::time::{Duration, Instant};

/// A batch of the archive, a segment of the log and a usual snapshot are each 20 to 40 write chunks.
const RESTS_PER_PERIOD: u32 = 64;
/// This is 5 MiB a second, which nothing notices.
const REST_MAX: Duration = Duration::from_millis(50);

/// The rest between the write chunks of a chore that comes up once in a `period`.
pub(crate) fn rest_for(period: Duration) -> Duration {
    (period / RESTS_PER_PERIOD).min(REST_MAX)
}

/// How long a chore may rest between write chunks. The default is not at all.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Pace {
    rest: Duration,
    /// A chore that is still at it by then is larger than usual, and must get on.
    until: Option<Instant>,
}

impl Pace {
    /// For a chore that last came up at `before`, and can be expected again after as long.
    pub fn since(before: Instant) -> Self {
        let period = before.elapsed();
        Self { rest: rest_for(period), until: Instant::now().checked_add(period * 3 / 4) }
    }

    /// Makes its rests end after `time` at the latest.
    pub fn within(self, time: Duration) -> Self {
        Self { until: self.until.min(Instant::now().checked_add(time)), ..self }
    }

    pub fn rest_at(&self, now: Instant) -> Duration {
        self.until.filter(|&until| now < until).map_or(Duration::ZERO, |_| self.rest)
    }
}
