//! Spaces the small writes of a connection to a distant machine, by [its round trip](tcp::write_gap).
//! A busy loop spaces its answers to nearer clients too, since those are most of its writes.
//!
//! Between servers, a busy connection's writes are also spaced while its packets [wait in queues](tollgate_wire::queueing).
//! Then only an acknowledgment leaves at once, and all else rides with those, so a commit waits for one gap at most.
//!
//! A write that follows a pause is never delayed, so a caller who waits for each answer loses nothing.

use std::{
    mem,
    time::{Duration, Instant},
};

use tollgate_wire::{Buffer, queueing::QueueWatch, tcp};

/// On a shorter path, the gap would be too short to save packets.
const ROUND_TRIP_MIN: Duration = Duration::from_millis(6);
/// A busy loop's answers are this part of the round trip apart, within a limit.
const SPARING_GAPS_PER_TRIP: u32 = 4;
const SPARING_GAP_MAX: Duration = Duration::from_micros(500);
/// So much is written at once, since it fills packets by itself.
const BULK_BYTES: u64 = 32 << 10;
/// A connection with another server is busy if it would be written to so often in a span of its watch.
const BUSY_WRITES: u32 = 14;
/// On a shorter path, such as loopback, a delay only shows that the other end waits for a core.
const WATCHED_ROUND_TRIP_MIN: Duration = Duration::from_micros(300);
const MEASURE_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Spacing {
    gap: Option<Duration>,
    round_trip: Duration,
    is_sparing: bool,
    measure_at: Option<Instant>,
    queues: QueueWatch<BUSY_WRITES>,
    /// Where the stream ended when they were last watched.
    watched: u64,
    is_hurried: bool,
    /// Where in the stream the last write ended, and when it was.
    written: u64,
    written_at: Option<Instant>,
}

impl Spacing {
    /// Asks for the round trip now and then. The writes take turns on so many `sockets`.
    pub fn measure(&mut self, now: Instant, sockets: u32, round_trip: impl FnOnce() -> Duration) {
        if self.measure_at.is_none_or(|at| now >= at) {
            self.measure_at = Some(now + MEASURE_INTERVAL);
            let round_trip = round_trip();
            self.round_trip = round_trip;
            self.gap = (round_trip >= ROUND_TRIP_MIN).then(|| tcp::write_gap(round_trip) / sockets);
        }
    }

    /// Says whether its loop is short of time for these writes.
    pub fn set_sparing(&mut self, is_sparing: bool) {
        self.is_sparing = is_sparing;
    }

    /// To be called before each [`hold`](Self::hold). A write that is held back counts too, or the gap would end itself.
    pub fn watch_queues(
        &mut self,
        now: Instant,
        output: &Buffer,
        delay: impl FnOnce() -> Duration,
    ) {
        if mem::replace(&mut self.watched, output.end()) < self.watched {
            let is_watched = self.round_trip >= WATCHED_ROUND_TRIP_MIN;
            self.queues.note_write(now, || if is_watched { delay() } else { Duration::ZERO });
        }
    }

    /// The next write does not wait because of the queues.
    pub fn hurry(&mut self) {
        self.is_hurried = true;
    }

    /// Until when what is new in `output` must wait. If it need not, it counts as written.
    pub fn hold(&mut self, now: Instant, output: &Buffer) -> Option<Instant> {
        let end = Some(output.end()).filter(|&end| end > self.written)?;
        let sparing_gap = || (self.round_trip / SPARING_GAPS_PER_TRIP).min(SPARING_GAP_MAX);
        let queue_gap = (!self.is_hurried).then(|| self.queues.gap());
        let gap = self.gap.max(queue_gap).max(self.is_sparing.then(sparing_gap));
        let due = self.written_at.zip(gap).map(|(at, gap)| at + gap);
        if due > Some(now) && end - self.written < BULK_BYTES {
            return due;
        }
        (self.written, self.written_at, self.is_hurried) = (end, Some(now), false);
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
    fn a_busy_loop_spaces_its_answers_by_much_less_than_the_round_trip() {
        let gap_us = |round_trip_us| {
            let (now, mut spacing, mut output) =
                (tollgate_wire::clock::now(), Spacing::default(), Buffer::default());
            spacing.measure(now, 2, || Duration::from_micros(round_trip_us));
            spacing.set_sparing(true);
            let [first, second] = [(); 2].map(|()| {
                output.extend(b"answer");
                spacing.hold(now, &output)
            });
            assert_eq!(first, None);
            (second.unwrap() - now).as_micros()
        };
        assert_eq!([100, 2_000, 5_000, 30_000].map(gap_us), [25, 500, 500, 1_000]);
    }

    /// How many writes the last of 200 ms take, with a frame in each so many µs, of which some may be pressing.
    fn writes_in_queues(
        round_trip_us: u64,
        apart_us: u32,
        delay_ms: u64,
        pressing_every: u32,
    ) -> usize {
        let (start, mut spacing, mut output) =
            (tollgate_wire::clock::now(), Spacing::default(), Buffer::default());
        let is_written = |step: &u32| {
            let now = start + Duration::from_micros(apart_us.into()) * *step;
            output.extend(b"frame");
            if step.is_multiple_of(pressing_every) {
                spacing.hurry();
            }
            spacing.measure(now, 1, || Duration::from_micros(round_trip_us));
            spacing.watch_queues(now, &output, || Duration::from_millis(delay_ms));
            spacing.hold(now, &output).is_none() && *step * apart_us >= 100_000
        };
        (0..200_000 / apart_us).filter(is_written).count()
    }

    #[test]
    fn in_queues_a_busy_connection_waits_for_a_gap_or_an_acknowledgment() {
        let cases = [(200, 1, 0), (200, 9, 0), (200, 9, 5), (1_600, 9, 0)];
        let counts = cases.map(|(apart, delay, every)| writes_in_queues(800, apart, delay, every));
        assert_eq!(counts, [500, 50, 100, 62]);
        assert_eq!(writes_in_queues(20, 200, 9, 0), 500, "on loopback");
    }

    #[test]
    fn only_small_writes_on_a_long_path_are_spaced() {
        assert_eq!([writes(30, 1, 99), writes(30, 2, 99), writes(300, 1, 99)], [15, 30, 15]);
        assert_eq!([writes(2, 1, 99), writes(30, 1, BULK_BYTES as usize)], [300, 300]);
    }
}
