//! Spaces the small writes of a connection to a distant machine, by [its round trip](tcp::write_gap).
//!
//! A write that follows a pause is never delayed, so a caller who waits for each answer loses nothing.

use std::time::{Duration, Instant};

use tollgate_wire::{Buffer, tcp};

/// On a shorter path, the gap would be too short to save packets.
const ROUND_TRIP_MIN: Duration = Duration::from_millis(6);
/// So much is written at once, since it fills packets by itself.
const BULK_BYTES: u64 = 32 << 10;
const MEASURE_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Spacing {
    gap: Option<Duration>,
    measure_at: Option<Instant>,
    /// Where in the stream the last write ended, and when the next may be.
    written: u64,
    next_at: Option<Instant>,
}

impl Spacing {
    /// Asks for the round trip now and then. The writes take turns on so many `sockets`.
    pub fn measure(&mut self, now: Instant, sockets: u32, round_trip: impl FnOnce() -> Duration) {
        if self.measure_at.is_none_or(|at| now >= at) {
            self.measure_at = Some(now + MEASURE_INTERVAL);
            let round_trip = round_trip();
            self.gap = (round_trip >= ROUND_TRIP_MIN).then(|| tcp::write_gap(round_trip) / sockets);
        }
    }

    /// Until when what is new in `output` must wait. If it need not, it counts as written.
    pub fn hold(&mut self, now: Instant, output: &Buffer) -> Option<Instant> {
        let end = output.offset() + output.len() as u64;
        let gap = self.gap.filter(|_| end > self.written)?;
        if self.next_at > Some(now) && end - self.written < BULK_BYTES {
            return self.next_at;
        }
        (self.written, self.next_at) = (end, Some(now + gap));
        None
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How many writes 30 ms take, with so many bytes to send in each 100 µs.
    fn writes(round_trip_ms: u64, sockets: u32, bytes: usize) -> usize {
        let (start, mut spacing, mut output) =
            (tollgate_wire::clock::now(), Spacing::default(), Buffer::default());
        let is_written = |step: &u32| {
            let now = start + Duration::from_micros(100) * *step;
            output.extend(&vec![0; bytes]);
            spacing.measure(now, sockets, || Duration::from_millis(round_trip_ms));
            spacing.hold(now, &output).is_none()
        };
        (0..300).filter(is_written).count()
    }

    #[test]
    fn only_small_writes_on_a_long_path_are_spaced() {
        assert_eq!([writes(30, 1, 99), writes(30, 2, 99), writes(300, 1, 99)], [15, 30, 15]);
        assert_eq!([writes(2, 1, 99), writes(30, 1, BULK_BYTES as usize)], [300, 300]);
    }
}
