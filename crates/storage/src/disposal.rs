//! Giving a large file's blocks back a few at a time.
//!
//! Where the file system discards what is freed, deleting 8 MiB holds up every log on the disk for
//! up to 8 ms. So a large file is kept open while it loses its name, and a thread then shortens it in
//! steps. Whenever that cannot be done safely, the file is closed, and so is freed at once.

use std::{
    fs::{self, File},
    io,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    sync::{
        LazyLock,
        atomic::{AtomicUsize, Ordering::Relaxed},
        mpsc::{self, SyncSender},
    },
    thread,
    time::{Duration, Instant},
};

use crate::files::{WRITE_CHUNK_BYTES, is_in_memory};

const STEP_BYTES: u64 = 2 * WRITE_CHUNK_BYTES as u64;
/// Each step is followed by a rest that is so many times as long.
const REST_PER_STEP: u32 = 4;
/// A reader that has found the file by its name has this long to finish opening it.
const GRACE: Duration = Duration::from_millis(500);
/// A file that has waited this long gets no more rests, since its space may be needed.
const LEISURE: Duration = Duration::from_secs(2);
const WAITING_MAX: usize = 64;

/// How many files wait for the thread.
static BACKLOG: AtomicUsize = AtomicUsize::new(0);

/// Deletes a file.
pub(crate) fn remove_file(path: impl AsRef<Path>) -> io::Result<()> {
    dispose_of(path.as_ref(), || fs::remove_file(&path))
}

/// Deletes one of very many files, unless it would have to be freed at once. Says whether it has.
pub(crate) fn remove_file_in_turn(path: &Path) -> io::Result<bool> {
    // The rest of the room is for files that cannot wait.
    if BACKLOG.load(Relaxed) >= WAITING_MAX / 2 && Doomed::open(path).is_some() {
        return Ok(false);
    }
    remove_file(path).map(|()| true)
}

/// Renames a file, in place of any other of that name.
pub(crate) fn rename(from: &Path, to: &Path) -> io::Result<()> {
    dispose_of(to, || fs::rename(from, to))
}

fn dispose_of(path: &Path, take_name: impl FnOnce() -> io::Result<()>) -> io::Result<()> {
    static WAITING: LazyLock<SyncSender<Doomed>> = LazyLock::new(|| {
        let (sender, receiver) = mpsc::sync_channel(WAITING_MAX);
        let work = || {
            crate::give_way();
            for doomed in receiver {
                _ = Doomed::shorten(&doomed);
                BACKLOG.fetch_sub(1, Relaxed);
            }
        };
        thread::Builder::new().name("disposal".into()).spawn(work).ok();
        sender
    });
    // Memory has nothing to discard, and is better freed at once.
    let doomed = Doomed::open(path).filter(|_| !is_in_memory(path));
    take_name()?;
    if let Some(doomed) = doomed {
        BACKLOG.fetch_add(1, Relaxed);
        if WAITING.try_send(Doomed { since: Instant::now(), ..doomed }).is_err() {
            BACKLOG.fetch_sub(1, Relaxed);
        }
    }
    Ok(())
}

struct Doomed {
    file: File,
    folder: PathBuf,
    since: Instant,
}

impl Doomed {
    fn open(path: &Path) -> Option<Self> {
        fs::symlink_metadata(path).ok().filter(|it| it.is_file() && it.len() > STEP_BYTES)?;
        let file = File::options().write(true).open(path).ok()?;
        Some(Self { file, folder: path.parent()?.into(), since: Instant::now() })
    }

    fn shorten(&self) -> io::Result<()> {
        thread::sleep(GRACE.saturating_sub(self.since.elapsed()));
        // A power cut must not bring the name back with a shorter file.
        File::open(&self.folder)?.sync_all()?;
        if self.file.metadata()?.nlink() > 0 || !is_open_only_as(&self.file) {
            return Ok(());
        }
        empty(&self.file, self.since)
    }
}

/// Shortens a file to nothing, which has had no use `since` then.
pub(crate) fn empty(file: &File, since: Instant) -> io::Result<()> {
    for steps_left in (0..file.metadata()?.len().div_ceil(STEP_BYTES)).rev() {
        let began = Instant::now();
        file.set_len(steps_left * STEP_BYTES)?;
        if since.elapsed() < LEISURE {
            thread::sleep((began.elapsed() * REST_PER_STEP).min(LEISURE));
        }
    }
    Ok(())
}

/// Linux grants a write lease only on a file that nobody else has open, in any process.
#[cfg(target_os = "linux")]
#[allow(unsafe_code, reason = "no library takes leases")]
pub(crate) fn is_open_only_as(file: &File) -> bool {
    /// Linux's `F_SETSIG`, which `libc` does not have for every target.
    const SET_SIGNAL: libc::c_int = 10;
    let descriptor = std::os::fd::AsRawFd::as_raw_fd(file);
    // SAFETY: the descriptor is open, and the call is given no memory.
    let set = |what, to: libc::c_int| unsafe { libc::fcntl(descriptor, what, to) == 0 };
    // Opening a leased file signals the holder. SIGIO would end this process, and SIGURG is ignored.
    set(SET_SIGNAL, libc::SIGURG)
        && set(libc::F_SETLEASE, libc::F_WRLCK)
        && set(libc::F_SETLEASE, libc::F_UNLCK)
}

#[cfg(not(target_os = "linux"))]
pub(crate) fn is_open_only_as(_: &File) -> bool {
    false
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;

    const LENGTH: u64 = 3 * STEP_BYTES + 1;

    /// What is left of a large file that has been disposed of while `keep` had its way with it.
    fn length_left<T>(keep: impl FnOnce(&Path) -> T) -> u64 {
        let dir = tempfile::tempdir().unwrap();
        let path = dir.path().join("large");
        fs::write(&path, vec![1; LENGTH as usize]).unwrap();
        let (_kept, doomed) = (keep(&path), Doomed::open(&path).unwrap());
        fs::remove_file(&path).unwrap();
        doomed.shorten().unwrap();
        doomed.file.metadata().unwrap().len()
    }

    #[test]
    fn opening_a_file_while_it_is_leased_does_not_end_the_process() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let mut was_alone = false;
        thread::scope(|scope| {
            let opener = scope.spawn(|| (0..20_000).for_each(|_| _ = File::open(file.path())));
            while !opener.is_finished() {
                was_alone |= is_open_only_as(file.as_file());
            }
        });
        assert!(was_alone || is_open_only_as(file.as_file()));
    }

    #[test]
    fn a_file_is_shortened_only_if_nobody_can_still_read_it() {
        assert_eq!(length_left(|_| ()), 0);
        assert_eq!(length_left(|path| File::open(path).unwrap()), LENGTH);
        let link = |path: &Path| fs::hard_link(path, path.with_extension("link")).unwrap();
        assert_eq!(length_left(link), LENGTH);
    }
}
