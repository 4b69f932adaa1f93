//! Notices a full volume. Its replicas stop only now and then, and would look well in between.

use std::{io, path::Path, thread, time::Duration};

use crate::events::{Event, Notifier};

const INTERVAL: Duration = Duration::from_secs(1);
/// A write that fails gives some room back, so a full volume need not be at zero.
const ROOM_BYTES_MIN: u64 = 16 << 20;
const ROOM_FILES_MIN: u64 = 64;

/// Tells every loop when the volume of `dir` fills up or gets room, from a thread of its own.
pub fn watch(
    dir: &Path,
    loops: Vec<Notifier>,
    goes_on: impl Fn() -> bool + Send + 'static,
) -> io::Result<()> {
    let (dir, mut was_full) = (dir.to_owned(), false);
    let watch = move || {
        while goes_on() {
            if is_full(&dir) != was_full {
                was_full = !was_full;
                loops.iter().for_each(|it| _ = it.send(Event::DiskFull(was_full)));
            }
            thread::sleep(INTERVAL);
        }
    };
    thread::Builder::new().name("disk room".into()).spawn(watch).map(drop)
}

fn is_full(dir: &Path) -> bool {
    rustix::fs::statvfs(dir).is_ok_and(|it| {
        let bytes = it.f_bavail.saturating_mul(it.f_frsize);
        (it.f_bavail < it.f_blocks / 100 && bytes < ROOM_BYTES_MIN)
            || it.f_favail < ROOM_FILES_MIN.min(it.f_files / 100)
    })
}
