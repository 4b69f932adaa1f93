//! Load shedding for a host that runs more processes than its cores can keep up with.
//!
//! On such a host links time out although no path is dead, so leaders flood requests for routes. With
//! a process for each replica, one flood is up to 81 packets and 25 TLS handshakes, and that keeps the
//! host overloaded. So a process that has been kept waiting for a core passes no flood on for a while.
//! Floods may be lost anyway, and are repeated for as long as a link is down.
//! For as long, it also limits its dials to other shards (see `net::dial_limit`).

use std::time::{Duration, Instant};

/// A shorter delay makes no link time out.
const DELAY_MIN: Duration = Duration::from_millis(50);
/// Floods are shed for this many times the delay, but no longer than `SHED_MAX`.
const SHED_FACTOR: u32 = 8;
const SHED_MAX: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Overload {
    shed_until: Option<Instant>,
}

impl Overload {
    /// Takes note that this thread has only `now` got to something that was `due`.
    pub fn note_delay(&mut self, now: Instant, due: Instant) {
        let delay = now.saturating_duration_since(due);
        if delay >= DELAY_MIN {
            self.shed_until = self.shed_until.max(Some(now + SHED_MAX.min(delay * SHED_FACTOR)));
        }
    }

    pub fn sheds_floods(&self, now: Instant) -> bool {
        self.shed_until.is_some_and(|until| now < until)
    }
}

#[cfg(test)]
mod tests {
    use tollgate_wire::clock;

    use super::*;

    #[test]
    fn floods_are_shed_only_after_a_long_delay_and_only_for_a_while() {
        let (due, mut overload) = (clock::now(), Overload::default());
        overload.note_delay(due + DELAY_MIN / 2, due);
        assert!(!overload.sheds_floods(due + DELAY_MIN / 2));

        let resumed = due + Duration::from_secs(60);
        overload.note_delay(resumed, due);
        assert!(overload.sheds_floods(resumed));
        assert!(!overload.sheds_floods(resumed + SHED_MAX));
    }
}
