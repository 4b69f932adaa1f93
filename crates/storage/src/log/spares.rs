//! Dead segments that wait to be used again.
//!
//! Deleting one makes the disk discard its blocks, and a new one makes it find others. Both hold up every
//! log on that disk, and writing over blocks that it has does so far less (`journal/the-disks-queue.md`).
//!
//! A spare is no part of the log. It takes a segment's name only once it is all zeros, durably.

use std::{io, sync::Mutex};

use super::segment::{segment_name, segment_number};
use crate::files::Files;

const PREFIX: &str = "spare-";
/// A log keeps two spares for each segment beyond these, up to a limit, since they die many at a time.
/// It makes no new file while it has one, so it never takes more room than at its longest.
const SHORT_LOG_SEGMENTS: usize = 3;
const SPARES_MAX: usize = 16;

#[derive(Default)]
pub(super) struct Spares(Mutex<Vec<String>>);

impl Spares {
    /// Deletes those of an earlier start. After a power cut, one may also have a segment's name.
    pub fn clear(files: &dyn Files) -> io::Result<()> {
        let is_spare =
            |name: &&String| name.strip_prefix(PREFIX).and_then(segment_number).is_some();
        files.list()?.iter().filter(is_spare).try_for_each(|name| files.remove(name))
    }

    /// Puts a new, empty file in a segment's place, so that its name is never missing.
    pub fn replace_with_empty(files: &dyn Files, name: &str) -> io::Result<()> {
        let spare = format!("{PREFIX}{name}");
        files.open(&spare)?.sync()?;
        files.rename(&spare, name)?;
        files.sync_names()
    }

    /// Durably takes a dead segment out of a log that then has so many `others`.
    pub fn retire(&self, files: &dyn Files, number: u64, others: usize) -> io::Result<()> {
        let (name, wanted) =
            (segment_name(number), (2 * others.saturating_sub(SHORT_LOG_SEGMENTS)).min(SPARES_MAX));
        let spare = format!("{PREFIX}{name}");
        let is_full_size = || files.unshared_length(&name) == Some(*files.segment_bytes().end());
        // A full disk may have no room for another name.
        let is_kept =
            self.count() < wanted && is_full_size() && files.rename(&name, &spare).is_ok();
        if !is_kept {
            files.remove(&name)?;
        }
        files.sync_names()?;
        self.0.lock().expect("no holder panics").extend(is_kept.then_some(spare));
        while self.count() > wanted
            && let Some(needless) = self.pop()
        {
            files.remove(&needless)?;
        }
        Ok(())
    }

    /// The name of one that has this length, and that may be written over.
    pub fn take(&self, files: &dyn Files, bytes: u64) -> io::Result<Option<String>> {
        while let Some(name) = self.pop() {
            if files.unshared_length(&name) == Some(bytes) {
                return Ok(Some(name));
            }
            files.remove(&name)?;
        }
        Ok(None)
    }

    fn count(&self) -> usize {
        self.0.lock().expect("no holder panics").len()
    }

    fn pop(&self) -> Option<String> {
        self.0.lock().expect("no holder panics").pop()
    }
}

#[cfg(test)]
mod tests {
    use std::fs;

    use super::*;
    use crate::{background::Pace, files::RealFiles, log::segment::Segment};

    const BYTES: u64 = 8 << 20;

    /// Retires a segment full of ones, lets `meanwhile` at its spare, and prepares another.
    fn is_reused<T>(others: usize, bytes: u64, meanwhile: fn(&std::path::Path) -> T) -> bool {
        let dir = tempfile::tempdir().unwrap();
        let (files, spares) = (RealFiles::lock(dir.path()).unwrap(), Spares::default());
        let mut old = Segment::prepare(&files, &spares, 1, BYTES, Pace::default()).unwrap();
        old.file.write_at(0, &vec![1; BYTES as usize]).unwrap();
        let Segment { stamp, .. } = { old };
        spares.retire(&files, 1, others).unwrap();
        let _held = meanwhile(&dir.path().join("spare-log-00000001"));
        // The clock of birth times is coarse, and an inode's number comes again.
        std::thread::sleep(std::time::Duration::from_millis(20));
        let new = Segment::prepare(&files, &spares, 2, bytes, Pace::default()).unwrap();
        assert!(files.read("log-00000002").unwrap() == Some(vec![0; bytes as usize]));
        assert!(!files.list().unwrap().iter().any(|it| it.ends_with("log-00000001")));
        new.stamp.born_ns != 0 && new.stamp.has_inode_of(stamp)
    }

    #[test]
    fn a_long_log_writes_over_a_dead_segment_of_the_right_length() {
        // A process that another test is starting has the file open for a moment, which rightly prevents it.
        assert!((0..20).any(|_| is_reused(4, BYTES, |_| ())));
        assert!(!is_reused(3, BYTES, |_| ()) && !is_reused(4, BYTES / 2, |_| ()));
    }

    /// Bug 656.
    #[test]
    fn a_recycled_segment_was_last_changed_by_a_write() {
        let dir = tempfile::tempdir().unwrap();
        let (files, spares) = (RealFiles::lock(dir.path()).unwrap(), Spares::default());
        for number in 1..10 {
            let Segment { stamp, .. } =
                Segment::prepare(&files, &spares, number, BYTES, Pace::default()).unwrap();
            let written = fs::metadata(dir.path().join(segment_name(number))).unwrap().modified();
            let written = written.unwrap().duration_since(std::time::UNIX_EPOCH).unwrap();
            assert!(stamp.changed_ns - (written.as_nanos() as i128) < 500_000);
            spares.retire(&files, number, 4).unwrap();
        }
    }

    #[test]
    fn nor_in_place_of_a_last_file_that_a_copy_links_to() {
        let link = |it: &std::path::Path| {
            fs::hard_link(it.with_file_name("log-00000002"), it.with_file_name("copy")).unwrap()
        };
        assert!(!is_reused(4, BYTES, link));
    }

    #[test]
    fn but_not_over_one_that_a_copy_links_to_or_is_reading() {
        assert!(!is_reused(4, BYTES, |it| fs::hard_link(it, it.with_file_name("copy")).unwrap()));
        assert!(!is_reused(4, BYTES, |it| fs::File::open(it).unwrap()));
    }
}
