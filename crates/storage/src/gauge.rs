//! The gauge: an empty file whose time of writing tells how far the log has been synced.
//!
//! Old bytes in the active segment look like a log that has got no further, and after a reboot no [mark](crate::mark)
//! says otherwise. But a program that puts them back either leaves this file alone, since its contents never differ,
//! or restores times too, which [shows](crate::files::Stamp::backdated).
//!
//! It is set after a frame's sync, and nothing waits for it to be durable. So a power cut can only leave it behind the
//! log, and that accuses nobody. It never acquits.
//!
//! Some file systems keep only whole seconds, and 31 bits of those. So the seconds have the offset and the segment's place
//! in a *lap* of [`LAP`] segments, and the nanoseconds have only the number of that lap.

use std::{
    fs::File,
    io,
    path::Path,
    time::{Duration, Instant, UNIX_EPOCH},
};

/// A segment's number and an offset in it.
type Start = (u64, usize);

pub(crate) const GAUGE: &str = "synced";
/// A busy log sets it no more often than this.
const INTERVAL: Duration = Duration::from_millis(10);
/// No two frames begin within so many bytes, which are one second.
const STEP_BYTES: usize = 8;
/// The seconds of one segment.
const STEPS: u64 = 1 << 20;
/// A lap ends before 1980. Any later time is a real one, as a new file has, or one that was touched or copied.
const LAP: u64 = 300;
const LAPS_MAX: u64 = 999_999_999;
/// Without its lap, a gauge that is far behind can look ahead. So it is believed for only so many later segments.
const SEGMENTS_AHEAD_MAX: u64 = 2;

fn step(offset: usize) -> u64 {
    ((offset / STEP_BYTES) as u64).min(STEPS - 1)
}

pub(crate) struct Gauge {
    file: File,
    set_at: Option<Instant>,
}

impl Gauge {
    pub fn open(dir: &Path) -> io::Result<Self> {
        let file =
            File::options().write(true).create(true).truncate(false).open(dir.join(GAUGE))?;
        Ok(Self { file, set_at: None })
    }

    /// Whether it tells of a frame that begins after a log's `last`.
    pub fn is_beyond(&self, last: Option<Start>) -> bool {
        let time = self.file.metadata().and_then(|it| it.modified()).ok();
        let time = time.and_then(|it| it.duration_since(UNIX_EPOCH).ok());
        let Some(time) = time.filter(|it| (1..LAP * STEPS).contains(&it.as_secs())) else {
            return false;
        };
        let Some((last_segment, last_offset)) = last else { return true };
        let place = time.as_secs() / STEPS;
        let segment = match time.subsec_nanos().checked_sub(1) {
            Some(lap) => Some(u64::from(lap) * LAP + place),
            None => (last_segment..=last_segment + SEGMENTS_AHEAD_MAX).find(|it| it % LAP == place),
        };
        segment.is_some_and(|it| (it, time.as_secs() % STEPS) > (last_segment, step(last_offset)))
    }

    /// The frame that begins here has been synced. A failure only leaves the gauge behind.
    pub fn follow(&mut self, (segment, offset): Start) {
        let now = Instant::now();
        if self.set_at.is_none_or(|at| now >= at + INTERVAL) {
            self.set_at = Some(now);
            let lap = (segment / LAP + 1).min(LAPS_MAX) as u32;
            let time = Duration::new(segment % LAP * STEPS + step(offset), lap);
            _ = self.file.set_modified(UNIX_EPOCH + time);
        }
    }

    /// Makes it tell of no frame, durably.
    pub fn clear(&mut self) -> io::Result<()> {
        // Unlike setting a time, this is allowed to more than the file's owner.
        self.file.set_len(0)?;
        self.file.sync_all()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Bug 630.
    #[test]
    fn it_tells_of_its_frame_in_any_lap_even_if_times_have_whole_seconds() {
        let dir = tempfile::TempDir::new().unwrap();
        for segment in [1, LAP - 1, LAP, 1_000 * LAP + 1] {
            let mut gauge = Gauge::open(dir.path()).unwrap();
            gauge.follow((segment, 1_011));
            for is_coarse in [false, true] {
                let is_beyond = |segment, offset| gauge.is_beyond(Some((segment, offset)));
                assert!(is_beyond(segment, 1_000) && is_beyond(segment - 1, 9_000), "{is_coarse}");
                assert!(!is_beyond(segment, 1_011));
                assert!((1..LAP - SEGMENTS_AHEAD_MAX).all(|it| !is_beyond(segment + it, 0)));
                let time = gauge.file.metadata().unwrap().modified().unwrap();
                let seconds = time.duration_since(UNIX_EPOCH).unwrap().as_secs();
                gauge.file.set_modified(UNIX_EPOCH + Duration::from_secs(seconds)).unwrap();
            }
        }
    }
}
