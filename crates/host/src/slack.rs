//! Whether a host has time to spare.

use std::time::{Duration, Instant};

/// A host that has had replicas waiting for their turns for this long is saturated.
const BEHIND_MAX: Duration = Duration::from_millis(10);
/// It counts as that for a while longer, since the work that it then saves lets it catch up.
const SATURATED_FOR: Duration = Duration::from_millis(100);

pub(crate) struct Slack {
    behind_since: Option<Instant>,
    saturated_until: Instant,
}

impl Slack {
    pub fn new(now: Instant) -> Self {
        Self { behind_since: None, saturated_until: now }
    }

    /// A poll has ended. The host `is_behind` if that has left a replica ready.
    pub fn note_poll(&mut self, now: Instant, is_behind: bool) {
        self.behind_since = is_behind.then(|| self.behind_since.unwrap_or(now));
        if self.behind_since.is_some_and(|since| now >= since + BEHIND_MAX) {
            self.saturated_until = now + SATURATED_FOR;
        }
    }

    pub fn is_saturated(&self, now: Instant) -> bool {
        now < self.saturated_until
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_host_that_stays_behind_is_saturated_and_not_for_long() {
        let saturated_ms = |is_behind: fn(u64) -> bool| {
            let start = Instant::now();
            let mut slack = Slack::new(start);
            let is_saturated = |&ms: &u64| {
                let now = start + Duration::from_millis(ms);
                slack.note_poll(now, is_behind(ms));
                slack.is_saturated(now)
            };
            (0..1_000).filter(is_saturated).count()
        };
        assert_eq!(saturated_ms(|ms| ms % 8 > 0), 0);
        assert_eq!(saturated_ms(|ms| ms <= 30), 120);
    }
}
