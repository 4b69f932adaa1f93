//! The little that the log and the snapshot ask of a file system.
//!
//! They assume no more of it than this. A sector is written whole or not at all. Until a file is
//! synced, any of its written sectors may be lost, in any combination. Until the names are synced,
//! each name may lead to what it led to before.

mod links;
mod memory;
mod real;

use std::{io, ops::RangeInclusive, sync::Arc};

pub use memory::MemoryDisk;
pub(crate) use real::{REST_MIN, RealFiles, copy_file, is_in_memory, write_out};
use serde::{Deserialize, Serialize};
pub(crate) use tollgate_wire::ASIDE;

use crate::{background::Pace, gauge::Gauge};

pub(crate) const SECTOR_BYTES: usize = 512;

/// The most that background work hands the disk at once. Every log on the same disk may have to
/// wait behind that much.
pub(crate) const WRITE_CHUNK_BYTES: usize = 256 << 10;

/// One folder's files.
pub(crate) trait Files: Send + Sync {
    fn list(&self) -> io::Result<Vec<String>>;

    /// A whole file, if there is one.
    fn read(&self, name: &str) -> io::Result<Option<Vec<u8>>>;

    /// Opens a file that exists, for reading parts of it.
    fn reader(&self, name: &str) -> io::Result<Box<dyn Reader>>;

    /// A folder within this one, which is created durably if need be. The empty name gives this one.
    fn subfolder(&self, name: &str) -> io::Result<Arc<dyn Files>>;

    /// Opens a file for writing as it is, or creates it.
    fn open(&self, name: &str) -> io::Result<Box<dyn File>>;

    fn stamp(&self, name: &str) -> io::Result<Stamp>;

    /// Whether the file is empty, and has been written to since it was created, as only a copy would do.
    fn is_empty_copy(&self, _name: &str) -> bool {
        false
    }

    /// Opens or creates the gauge of the log in this folder, if its files have times.
    fn gauge(&self) -> Option<Gauge> {
        None
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()>;

    /// Makes both times of a file that begins with a zero those of a write, durably. A [sync](File::sync) leaves them out.
    fn renew_times(&self, _name: &str) -> io::Result<()> {
        Ok(())
    }

    /// Removes a file, if there is one.
    fn remove(&self, name: &str) -> io::Result<()>;

    /// Moves files to the folder [`ASIDE`], each in place of any that has its name there. The others
    /// stay, since they may be from this same discarding, which a kill has interrupted.
    fn set_aside(&self, names: &[String]) -> io::Result<()>;

    /// Makes the folder `to` anew, durably, with copies of these `names` in the folder `from`. They may
    /// be [linked](Self::is_linked) instead.
    fn copy_folder(&self, from: &str, to: &str, names: &[String]) -> io::Result<()>;

    /// Makes now the links that [`copy_folder`](Self::copy_folder) would make to the numbered files in this
    /// folder's `tables` that are below `end`.
    fn stage(&self, _tables: &str, _end: u64) -> io::Result<()> {
        Ok(())
    }

    /// Removes those links.
    fn unstage(&self) -> io::Result<()> {
        Ok(())
    }

    /// Deletes this folder's archive, all at once as far as an opening can tell, and gives the room that this frees.
    fn drop_history(&self) -> io::Result<u64> {
        Ok(0)
    }

    /// Deletes what an interruption has left of that.
    fn finish_dropping(&self) -> io::Result<()> {
        Ok(())
    }

    /// Replaces this folder's archive with the one that has been made of links to another half's, if there is one.
    fn adopt_linked(&self) -> io::Result<()> {
        Ok(())
    }

    /// Deletes that one, as far as it can.
    fn discard_linked(&self) {}

    /// Whether another folder may have this very file, which must then not be written to.
    fn is_linked(&self, _name: &str) -> bool {
        false
    }

    /// The length of a file that has no other name, and that nobody has open.
    fn unshared_length(&self, name: &str) -> Option<u64>;

    /// Makes every creation, renaming and removal durable, but not those in subfolders.
    fn sync_names(&self) -> io::Result<()>;

    /// The size of a log's first segment, and the size that later ones grow to.
    fn segment_bytes(&self) -> RangeInclusive<u64>;

    /// Runs a chore, without making the caller wait if that can be helped.
    fn spawn(&self, chore: Box<dyn FnOnce() + Send>) -> io::Result<()>;

    /// Leaves the disk to others for a moment, or for as long as `pace` allows.
    fn rest(&self, pace: Pace);
}

/// A file open for writing.
pub(crate) trait File: Send {
    fn write_at(&mut self, offset: u64, bytes: &[u8]) -> io::Result<()>;

    fn sync(&mut self) -> io::Result<()>;

    /// Waits until the disk has taken what was written. Only a sync makes that durable.
    fn write_out(&mut self) -> io::Result<()> {
        Ok(())
    }

    /// Gives an empty file a length, in one step. A write that fails, or that a power cut undoes, could
    /// leave it [like a copy](Files::is_empty_copy).
    fn begin_filling(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// A file open for reading.
pub(crate) trait Reader {
    /// Fills `bytes`, or fails with `UnexpectedEof`.
    fn read_at(&self, offset: u64, bytes: &mut [u8]) -> io::Result<()>;
}

/// What the file system knows of a file, and a program that copies it cannot set.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Stamp {
    pub inode: u64,
    /// Zero where the file system does not record it.
    pub born_ns: i128,
    pub changed_ns: i128,
    /// It changed after the time at which it claims to have been last written.
    pub backdated: bool,
}

impl Stamp {
    /// Whether they differ at most in the times that a write, a `chown` or a `chmod` changes.
    pub fn has_inode_of(self, other: Self) -> bool {
        (self.inode, self.born_ns) == (other.inode, other.born_ns)
    }

    /// This stamp as it is held against an `earlier` one. A birth time that either lacks accuses nobody, since
    /// some file systems lose it in a power cut.
    pub fn beside(self, earlier: Self) -> Self {
        let is_unknown = self.born_ns == 0 || earlier.born_ns == 0;
        if is_unknown { Self { born_ns: earlier.born_ns, ..self } } else { self }
    }
}
