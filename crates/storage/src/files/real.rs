//! Files in a folder of the operating system's.

use std::{
    fs::{self, TryLockError},
    io::{self, ErrorKind},
    ops::RangeInclusive,
    os::unix::fs::{FileExt, MetadataExt, PermissionsExt},
    path::{Path, PathBuf},
    sync::Arc,
    thread,
    time::{Duration, UNIX_EPOCH},
};

use super::{ASIDE, File, Files, Reader, SECTOR_BYTES, Stamp, links};
use crate::{
    Error,
    archive::{self, SEALED_TABLES},
    background::Pace,
    disposal,
    error::Result,
    fork::STAGED,
    gauge::Gauge,
    recovery::ARCHIVE,
    space::{self, DROPPED, LINKED_ARCHIVE},
    unreadable::Source,
};

/// Small at first, since hundreds of idle replicas may share one disk.
const SEGMENT_BYTES: RangeInclusive<u64> = 128 << 10..=8 << 20;
pub(crate) const REST_MIN: Duration = Duration::from_millis(2);
/// A write sets both of a file's times, but not on every system from one reading of the clock.
const CLOCK_SLACK_NS: i128 = 20_000_000;

pub(crate) struct RealFiles {
    path: PathBuf,
    lock: Arc<Lock>,
}

/// The lock is on the server's folder itself, so there is no lock file to delete or to copy.
struct Lock(fs::File);

impl RealFiles {
    pub fn lock(path: &Path) -> Result<Self> {
        create_durably(path)?;
        let dir = fs::File::open(path)?;
        keep_private(&dir).map_err(|error| {
            io::Error::new(error.kind(), format!("cannot close it to other users: {error}"))
        })?;
        match dir.try_lock() {
            Ok(()) => Ok(Self { path: path.into(), lock: Arc::new(Lock(dir)) }),
            Err(TryLockError::WouldBlock) => Err(Error::InUse),
            Err(TryLockError::Error(error)) => Err(error.into()),
        }
    }
}

impl Drop for Lock {
    fn drop(&mut self) {
        // Closing is not enough while a child that is being spawned shares the descriptor.
        let _ = self.0.unlock();
    }
}

/// Closes a server's folder to other users, since it holds every balance and each shard's secret.
/// This is done at every start, because a copy of the folder may have another mode.
fn keep_private(dir: &fs::File) -> io::Result<()> {
    match dir.metadata()?.mode() {
        mode if mode & 0o077 == 0 => Ok(()),
        mode => dir.set_permissions(fs::Permissions::from_mode(mode & !0o077)),
    }
}

fn create_durably(dir: &Path) -> io::Result<()> {
    let Some(parent) = dir.parent().filter(|_| !dir.exists()) else { return Ok(()) };
    create_durably(parent)?;
    fs::create_dir_all(dir)?;
    // The parent of a relative path may be empty.
    fs::File::open(parent.join("."))?.sync_all()
}

/// Copies a file, and syncs the copy.
pub(crate) fn copy_file(from: &Path, to: &Path) -> io::Result<()> {
    fs::copy(from, to).and_then(|_| fs::File::open(to)?.sync_all())
}

/// Waits until the disk has taken what was written to a file. Unlike a sync, that is one request, with
/// none for the inode and no flush, and it makes nothing durable.
#[cfg(target_os = "linux")]
#[allow(unsafe_code, reason = "no library that we use has this call")]
pub(crate) fn write_out(file: &fs::File) -> io::Result<()> {
    use libc::{SYNC_FILE_RANGE_WAIT_AFTER, SYNC_FILE_RANGE_WRITE};
    let flags = SYNC_FILE_RANGE_WRITE | SYNC_FILE_RANGE_WAIT_AFTER;
    // SAFETY: the descriptor is open, and the call is given no memory.
    match unsafe { libc::sync_file_range(std::os::fd::AsRawFd::as_raw_fd(file), 0, 0, flags) } {
        0 => Ok(()),
        // A later sync would not repeat a failure to write.
        _ => match io::Error::last_os_error() {
            error if error.kind() == ErrorKind::Unsupported => file.sync_data(),
            error => Err(error),
        },
    }
}

#[cfg(not(target_os = "linux"))]
pub(crate) fn write_out(file: &fs::File) -> io::Result<()> {
    file.sync_data()
}

pub(crate) fn is_in_memory(path: &Path) -> bool {
    const TMPFS_MAGIC: u64 = 0x0102_1994;
    rustix::fs::statfs(path).is_ok_and(|system| u64::try_from(system.f_type) == Ok(TMPFS_MAGIC))
}

fn unless_absent<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        other => other.map(Some),
    }
}

impl Files for RealFiles {
    fn list(&self) -> io::Result<Vec<String>> {
        fs::read_dir(&self.path)?
            .map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned()))
            .collect()
    }

    fn read(&self, name: &str) -> io::Result<Option<Vec<u8>>> {
        unless_absent(Source::in_folder(&self.path, &self.path.join(name)).read_whole())
    }

    fn reader(&self, name: &str) -> io::Result<Box<dyn Reader>> {
        let path = self.path.join(name);
        Ok(Box::new(RealReader { file: fs::File::open(&path)?, folder: self.path.clone(), path }))
    }

    fn subfolder(&self, name: &str) -> io::Result<Arc<dyn Files>> {
        let path = self.path.join(name);
        create_durably(&path)?;
        Ok(Arc::new(Self { path, lock: self.lock.clone() }))
    }

    fn open(&self, name: &str) -> io::Result<Box<dyn File>> {
        let path = self.path.join(name);
        Ok(Box::new(fs::File::options().write(true).create(true).truncate(false).open(path)?))
    }

    fn stamp(&self, name: &str) -> io::Result<Stamp> {
        let meta = fs::metadata(self.path.join(name))?;
        let ns = |seconds: i64, ns: i64| i128::from(seconds) * 1_000_000_000 + i128::from(ns);
        let born = meta.created().ok().and_then(|time| time.duration_since(UNIX_EPOCH).ok());
        let changed_ns = ns(meta.ctime(), meta.ctime_nsec());
        Ok(Stamp {
            inode: meta.ino(),
            born_ns: born.unwrap_or_default().as_nanos() as i128,
            changed_ns,
            backdated: changed_ns > ns(meta.mtime(), meta.mtime_nsec()) + CLOCK_SLACK_NS,
        })
    }

    fn is_empty_copy(&self, name: &str) -> bool {
        let Ok(meta) = fs::metadata(self.path.join(name)) else { return false };
        let born = meta.created().ok().filter(|&time| time > UNIX_EPOCH);
        let age = born.and_then(|born| meta.modified().ok()?.duration_since(born).ok());
        meta.len() == 0 && age.is_some_and(|it| it.as_nanos() as i128 > CLOCK_SLACK_NS)
    }

    fn gauge(&self) -> Option<Gauge> {
        let warn = |error: &_| tracing::warn!(%error, "cannot note how far the log is synced");
        Gauge::open(&self.path).inspect_err(warn).ok()
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        disposal::rename(&self.path.join(from), &self.path.join(to))?;
        // Renaming changes the file's stamp, which has to outlast a power cut too.
        fs::File::open(self.path.join(to))?.sync_all()
    }

    fn renew_times(&self, name: &str) -> io::Result<()> {
        let file = fs::File::options().write(true).open(self.path.join(name))?;
        file.write_all_at(&[0], 0)?;
        file.sync_all()
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        unless_absent(disposal::remove_file(self.path.join(name))).map(drop)
    }

    fn set_aside(&self, names: &[String]) -> io::Result<()> {
        let aside = self.path.join(ASIDE);
        create_durably(&aside)?;
        for name in names {
            let to = aside.join(name);
            unless_absent(if to.is_dir() {
                fs::remove_dir_all(&to)
            } else {
                fs::remove_file(&to)
            })?;
            fs::rename(self.path.join(name), to)?;
        }
        fs::File::open(aside)?.sync_all()
    }

    fn copy_folder(&self, from: &str, to: &str, names: &[String]) -> io::Result<()> {
        let (from, to) = (self.path.join(from), self.path.join(to));
        // A volume that is mounted there can only be emptied.
        match links::remove(&to) {
            Err(error) if error.kind() == ErrorKind::ResourceBusy => {}
            removed => removed?,
        }
        // The staged links only save time. Those on another volume are of no use, and go when the original opens.
        _ = fs::rename(from.join(STAGED), &to);
        let mirror =
            || links::mirror(&from, &to, &|name| names.iter().any(|it| name == Path::new(it)));
        mirror()?;
        // A replica that has just copied a peer's history may have skipped some tables.
        let is_missed = |table: PathBuf| {
            from.join(ARCHIVE).join(&table).exists() && !to.join(ARCHIVE).join(&table).exists()
        };
        if archive::last_event_tables(&from.join(ARCHIVE)).any(is_missed) {
            mirror()?;
        }
        self.sync_names()
    }

    fn stage(&self, tables: &str, end: u64) -> io::Result<()> {
        let (from, to) = (self.path.join(tables), self.path.join(STAGED).join(tables));
        unless_absent(links::add_sealed(&from, &to, end)).map(drop)
    }

    fn unstage(&self) -> io::Result<()> {
        let archive = self.path.join(STAGED).join(ARCHIVE);
        for tables in SEALED_TABLES {
            unless_absent(links::disown(&archive.join(tables)))?;
        }
        links::remove(&self.path.join(STAGED))
    }

    fn drop_history(&self) -> io::Result<u64> {
        let bytes = space::unshared_bytes(&self.path.join(ARCHIVE));
        self.open(DROPPED)?;
        self.sync_names()?;
        self.finish_dropping().map(|()| bytes)
    }

    /// The folders stay, since any of them may be a volume, or a symbolic link to one.
    fn finish_dropping(&self) -> io::Result<()> {
        for folder in archive::WRITTEN_FOLDERS.map(|it| self.path.join(ARCHIVE).join(it)) {
            let Some(files) = unless_absent(fs::read_dir(&folder))? else { continue };
            for file in files {
                let path = file?.path();
                if !path.is_dir() {
                    fs::remove_file(path)?;
                }
            }
            fs::File::open(folder)?.sync_all()?;
        }
        links::remove(&self.path.join(DROPPED))?;
        self.sync_names()
    }

    fn adopt_linked(&self) -> io::Result<()> {
        let (linked, history) = (self.path.join(LINKED_ARCHIVE), self.path.join(ARCHIVE));
        if linked.try_exists()? {
            self.drop_history()?;
            links::remove(&history)?;
            fs::rename(linked, history)?;
        }
        self.sync_names()
    }

    fn discard_linked(&self) {
        _ = links::remove(&self.path.join(LINKED_ARCHIVE));
    }

    fn is_linked(&self, name: &str) -> bool {
        fs::metadata(self.path.join(name)).ok().is_none_or(|file| file.nlink() > 1)
    }

    fn unshared_length(&self, name: &str) -> Option<u64> {
        let file = fs::File::options().write(true).open(self.path.join(name)).ok()?;
        let meta = file.metadata().ok()?;
        (meta.nlink() == 1 && disposal::is_open_only_as(&file)).then_some(meta.len())
    }

    fn sync_names(&self) -> io::Result<()> {
        fs::File::open(&self.path)?.sync_all()
    }

    fn segment_bytes(&self) -> RangeInclusive<u64> {
        SEGMENT_BYTES
    }

    fn spawn(&self, chore: Box<dyn FnOnce() + Send>) -> io::Result<()> {
        let work = || {
            crate::give_way();
            chore();
        };
        thread::Builder::new().name("log-chore".into()).spawn(work).map(drop)
    }

    fn rest(&self, pace: Pace) {
        thread::sleep(pace.rest_at(std::time::Instant::now()).max(REST_MIN));
    }
}

struct RealReader {
    file: fs::File,
    folder: PathBuf,
    path: PathBuf,
}

impl Reader for RealReader {
    fn read_at(&self, offset: u64, bytes: &mut [u8]) -> io::Result<()> {
        Source::in_folder(&self.folder, &self.path).read_at(&self.file, bytes, offset)
    }
}

impl File for fs::File {
    fn write_at(&mut self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.write_all_at(bytes, offset)
    }

    fn sync(&mut self) -> io::Result<()> {
        self.sync_data()
    }

    fn write_out(&mut self) -> io::Result<()> {
        write_out(self)
    }

    fn begin_filling(&mut self) -> io::Result<()> {
        if self.metadata()?.len() == 0 { self.set_len(SECTOR_BYTES as u64) } else { Ok(()) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Bug 655.
    #[test]
    fn a_history_on_another_volume_is_deleted_there_and_stays_linked() {
        let (dir, volume) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
        std::os::unix::fs::symlink(volume.path(), dir.path().join(ARCHIVE)).unwrap();
        fs::create_dir_all(volume.path().join("events/tables")).unwrap();
        let files = ["events/current", "events/tables/0", "notes"].map(|it| volume.path().join(it));
        files.iter().for_each(|it| fs::write(it, "data").unwrap());
        RealFiles::lock(dir.path()).unwrap().drop_history().unwrap();
        assert_eq!(files.map(|it| it.exists()), [false, false, true]);
        assert!(dir.path().join(ARCHIVE).is_symlink() && !dir.path().join(DROPPED).exists());
    }
}
