//! When a host works in long strides, because it has more calls than it can carry.
//!
//! Much of a turn's cost does not depend on how much it carries: a frame to each other shard, an entry
//! for each follower, a write to each socket. Short turns keep a host punctual. One that is late anyway
//! completes more with long ones. `journal/overload.md` has the figures.

use std::time::{Duration, Instant};

/// With fewer replicas, those costs are small, and short turns stay in the cache.
const REPLICAS_MIN: usize = 8;
/// So many waiting calls show that it is clients who keep the host behind.
const CALLS_MIN: usize = 256;
/// This outlasts a round of turns.
const LASTS: Duration = Duration::from_millis(50);

#[derive(Default)]
pub(crate) struct Strides {
    long_until: Option<Instant>,
}

impl Strides {
    /// A host that is saturated begins a poll with so many replicas, and so many calls waiting for them.
    pub fn note_saturated(&mut self, now: Instant, replicas: usize, calls: usize) {
        if replicas >= REPLICAS_MIN && calls >= CALLS_MIN {
            self.long_until = Some(now + LASTS);
        }
    }

    pub fn are_long(&self, now: Instant) -> bool {
        Some(now) < self.long_until
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn strides_are_long_only_for_many_replicas_with_many_calls_and_not_for_long() {
        let now = Instant::now();
        let are_long = |(replicas, calls, after)| {
            let mut strides = Strides::default();
            strides.note_saturated(now, replicas, calls);
            strides.are_long(now + LASTS * after)
        };
        let cases = [(20, 500, 0), (20, 500, 1), (1, 500, 0), (20, 50, 0)];
        assert_eq!(cases.map(are_long), [true, false, false, false]);
    }
}
