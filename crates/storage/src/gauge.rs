//! The gauge: an empty file whose time of writing tells how far the log has been synced.
//!
//! Old bytes in the active segment look like a log that has got no further, and after a reboot no [mark](crate::mark)
//! says otherwise. But a program that puts them back either leaves this file alone, since its contents never differ,
//! or restores times too, which [shows](crate::files::Stamp::backdated).
//!
//! It is set after a frame's sync, and nothing waits for it to be durable. So a power cut can only leave it behind the
//! log, as can a file system with coarse times, and that accuses nobody. It never acquits.

use std::{
    fs::File,
    io,
    path::Path,
    time::{Duration, Instant, UNIX_EPOCH},
};

/// A segment's number and an offset in it, which the file has as seconds and nanoseconds since 1970.
type Start = (u64, usize);

pub(crate) const GAUGE: &str = "synced";
/// A busy log sets it no more often than this.
const INTERVAL: Duration = Duration::from_millis(10);
/// Any later time is a real one, as a new file has, or one that was touched or copied.
const SEGMENT_MAX: u64 = 1_000_000_000;
const OFFSET_MAX: usize = 999_999_999;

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
        let start = time.map(|it| (it.as_secs(), it.subsec_nanos() as usize));
        start.filter(|&(segment, _)| (1..SEGMENT_MAX).contains(&segment)) > last
    }

    /// The frame that begins here has been synced. A failure only leaves the gauge behind.
    pub fn follow(&mut self, (segment, offset): Start) {
        let now = Instant::now();
        if self.set_at.is_none_or(|at| now >= at + INTERVAL) {
            self.set_at = Some(now);
            let time = Duration::new(segment, offset.min(OFFSET_MAX) as u32);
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
