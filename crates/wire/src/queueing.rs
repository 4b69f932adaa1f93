//! Notices that a busy socket's packets wait in queues, so that fewer can be sent.
//!
//! A network or a host that is short of packets is late long before it loses any, so TCP does not
//! back off. But small writes can wait for each other at little cost, as long as their gap stays
//! below the delay that they suffer in any case. See `journal/queueing.md`.

use std::time::{Duration, Instant};

/// How often the kernel is asked. A payroll's burst lasts for about ten of these.
const SPAN: Duration = Duration::from_millis(20);
/// Even a busy socket's acknowledgments wait about so long for a write to ride with.
const USUAL_DELAY: Duration = Duration::from_millis(1);
/// A socket whose writes are so far apart must still count as busy.
const GAP_MAX: Duration = Duration::from_millis(2);

/// What one socket knows of the queues on its path. It must have `BUSY_WRITES` in a span, since
/// with few the kernel mostly times the other end's delayed acknowledgments.
#[derive(Default)]
pub struct QueueWatch<const BUSY_WRITES: u32 = 7> {
    /// Since when writes have been counted, and how many there were.
    since: Option<Instant>,
    writes: u32,
    gap: Duration,
}

impl<const BUSY_WRITES: u32> QueueWatch<BUSY_WRITES> {
    /// To be called with each write. Now and then it asks for the socket's [delay](crate::tcp::queueing).
    pub fn note_write(&mut self, now: Instant, queueing: impl FnOnce() -> Duration) {
        self.writes += 1;
        let time = now - *self.since.get_or_insert(now);
        if time >= SPAN {
            let is_busy = SPAN * self.writes >= time * BUSY_WRITES;
            let delay = is_busy.then(queueing).unwrap_or_default().saturating_sub(USUAL_DELAY);
            *self = Self { since: Some(now), writes: 0, gap: delay.min(GAP_MAX) };
        }
    }

    /// How far apart the queues let writes be. It is zero if there are none.
    pub fn gap(&self) -> Duration {
        self.gap
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The gap after each stretch of 100 ms, which has its writes' distance and its queueing, in µs.
    fn gaps_us<const N: usize>(stretches: [(u64, u64); N]) -> [u128; N] {
        let (mut now, mut watch) = (Instant::now(), <QueueWatch>::default());
        stretches.map(|(apart_us, queueing_us)| {
            for _ in 0..100_000 / apart_us {
                now += Duration::from_micros(apart_us);
                watch.note_write(now, || Duration::from_micros(queueing_us));
            }
            watch.gap().as_micros()
        })
    }

    #[test]
    fn the_gap_rises_and_falls_with_the_queues() {
        let gaps =
            gaps_us([(500, 900), (500, 2_000), (1_000, 90_000), (2_000, 90_000), (2_000, 0)]);
        assert_eq!(gaps, [0, 1_000, 2_000, 2_000, 0]);
    }

    #[test]
    fn a_thin_stream_is_not_spaced_and_a_pause_ends_the_gap() {
        let gaps = gaps_us([(5_000, 9_000), (500, 9_000), (100_000, 9_000)]);
        assert_eq!(gaps, [0, 2_000, 0]);
    }
}
