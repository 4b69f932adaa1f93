//! A tick that all idle leaders share, so that their heartbeats share wake-ups and packets.

use std::time::{Duration, Instant};

use tollgate_wire::Settings;

#[derive(Clone, Copy)]
pub(crate) struct Tick {
    pub origin: Instant,
    period: Duration,
}

impl Tick {
    /// Two ticks are a little longer than a heartbeat's interval. So a heartbeat that leaves just
    /// after a tick is next due just before another.
    pub fn new(origin: Instant, settings: &Settings) -> Self {
        Self { origin, period: Duration::from_millis(settings.heartbeat_ms) * 11 / 20 }
    }

    /// The first tick after `time`.
    pub fn after(self, time: Instant) -> Instant {
        let since_last = (time - self.origin).as_nanos() % self.period.as_nanos();
        time + (self.period - Duration::from_nanos(since_last as u64))
    }
}
