//! The log's files, and what each says of itself and of the one before it.

use std::io;

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::spares::Spares;
use crate::{
    background::Pace,
    files::{File, Files, SECTOR_BYTES, Stamp, WRITE_CHUNK_BYTES},
};

/// A segment that must grow does so by this fraction of its length, so that it seldom has to.
const GROWTH_SHARE: u64 = 32;

pub(super) fn segment_name(number: u64) -> String {
    format!("log-{number:08}")
}

pub(crate) fn segment_number(name: &str) -> Option<u64> {
    name.strip_prefix("log-")?.parse().ok().filter(|&number| segment_name(number) == name)
}

/// In the first frame of each segment, and again if the file has turned out to be a copy.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct Head {
    /// How much of this segment was zeroed. The file is never shorter.
    pub bytes: u64,
    /// Where the frames of the segment before end.
    pub previous_end: usize,
    /// This segment's file.
    pub own: Stamp,
}

/// A segment that is ready for frames.
pub(super) struct Segment {
    pub number: u64,
    pub file: Box<dyn File>,
    /// The length that it was prepared with.
    pub bytes: u64,
    /// Its length now, which is more if it has had to grow.
    pub length: u64,
    pub stamp: Stamp,
}

impl Segment {
    /// The length of the segment that follows one of this length, or of a log's first.
    pub fn bytes_after(files: &dyn Files, before: Option<u64>) -> u64 {
        let (first, most) = files.segment_bytes().into_inner();
        before.map_or(first, |bytes| bytes.saturating_mul(2).min(most))
    }

    pub fn head(&self, previous_end: usize) -> Head {
        Head { bytes: self.bytes, previous_end, own: self.stamp }
    }

    /// How full it is when the next is prepared: from an eighth to a half, at random, since the logs
    /// that share a disk fill at much the same rate.
    pub fn order_next_at(&self) -> u64 {
        let chance = xxh3_64_with_seed(&self.stamp.born_ns.to_le_bytes(), self.stamp.inode);
        self.bytes / 8 + chance % (self.bytes * 3 / 8).max(1)
    }

    /// Fills a segment with zeros, so that syncing a frame changes nothing but the frame's sectors.
    ///
    /// It also creates the next one, empty. The last file of a log therefore never holds a frame,
    /// and a log that has lost its last files cannot pass for a shorter one.
    pub fn prepare(
        files: &dyn Files,
        spares: &Spares,
        number: u64,
        bytes: u64,
        pace: Pace,
    ) -> io::Result<Self> {
        let (name, spare) = (segment_name(number), spares.take(files, bytes)?);
        let mut file = files.open(spare.as_ref().unwrap_or(&name))?;
        files.sync_names()?;
        file.begin_filling()?;
        write_zeros(files, &mut *file, bytes, pace)?;
        if let Some(spare) = spare {
            // A copy that links to the empty last file must see it fill, or it would pass for the whole log.
            if files.is_linked(&name) {
                drop(file);
                files.remove(&spare)?;
                return Self::prepare(files, &Spares::default(), number, bytes, pace);
            }
            files.rename(&spare, &name)?;
            files.sync_names()?;
        }
        // A renaming, also in an earlier start, has made it look backdated. A power cut can undo the times of its frames.
        files.renew_times(&name)?;
        files.open(&segment_name(number + 1))?;
        files.sync_names()?;
        Ok(Self { number, file, bytes, length: bytes, stamp: files.stamp(&name)? })
    }

    /// Makes sure that a sector of zeros will follow a frame that ends at `end`. A segment that ends
    /// with anything else has therefore been cut short, and cannot pass for a torn write.
    pub fn make_room(&mut self, end: usize) -> io::Result<()> {
        let needed = (end.next_multiple_of(SECTOR_BYTES) + SECTOR_BYTES) as u64;
        if needed > self.length {
            let length = needed + self.bytes / GROWTH_SHARE;
            self.file.write_at(self.length, &vec![0; (length - self.length) as usize])?;
            self.file.sync()?;
            self.length = length;
        }
        Ok(())
    }
}

fn write_zeros(files: &dyn Files, file: &mut dyn File, bytes: u64, pace: Pace) -> io::Result<()> {
    let zeros = vec![0; WRITE_CHUNK_BYTES.min(bytes as usize)];
    for offset in (0..bytes).step_by(WRITE_CHUNK_BYTES) {
        if offset > 0 {
            files.rest(pace);
        }
        file.write_at(offset, &zeros[..zeros.len().min((bytes - offset) as usize)])?;
        file.write_out()?;
    }
    file.sync()
}
