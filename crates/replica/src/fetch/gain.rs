//! Whether a copy is getting any nearer to its end. Its shard may make history faster than it is copied.

use std::time::{Duration, Instant};

/// For how long pieces may arrive without bringing the end nearer.
const FRUITLESS_MAX: Duration = Duration::from_secs(30);

#[derive(Default)]
pub(crate) struct Gain {
    /// The fewest events that have been left, and since when.
    best: Option<(u64, Instant)>,
    has_ceased: bool,
}

impl Gain {
    /// A piece of events has been taken, and so many events are `left`.
    pub fn note(&mut self, now: Instant, left: u64) {
        self.best.take_if(|(best, _)| left < *best);
        let (_, since) = *self.best.get_or_insert((left, now));
        self.has_ceased = now >= since + FRUITLESS_MAX;
    }

    pub fn has_ceased(&self) -> bool {
        self.has_ceased
    }
}
