//! The log's files, and what each says of itself and of those before it.

use std::io;

use serde::{Deserialize, Serialize};
use tollgate_consensus::{Record, Standing};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::{
    background::Pace,
    files::{File, Files, GULP_BYTES, SECTOR_BYTES, Stamp},
};

/// A segment that must grow does so by this fraction of its length, so that it seldom has to.
const GROWTH_SHARE: u64 = 32;

pub(super) fn segment_name(number: u64) -> String {
    format!("log-{number:08}")
}

pub(crate) fn segment_number(name: &str) -> Option<u64> {
    name.strip_prefix("log-")?.parse().ok().filter(|&number| segment_name(number) == name)
}

/// Opens the first frame of each segment, and the first frame after each start.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Head {
    /// How much of this segment was zeroed. The file is never shorter.
    pub bytes: u64,
    /// Where the frames of the segment before end.
    pub previous_end: usize,
    /// The least index of a snapshot that can stand in for all the segments before.
    pub covered_by: u64,
    /// Nothing has been written since the folder was founded.
    pub founding: bool,
    /// The identity file, as it was when this was written.
    pub identity: Stamp,
    /// This segment's file.
    pub own: Stamp,
    /// The latest so far, so that it outlives the segments before.
    pub standing: Option<Standing>,
}

/// What a log has to remember of all the records that it has taken.
#[derive(Debug, Default)]
pub(super) struct Summary {
    /// The least index of a snapshot that can stand in for them.
    pub covered_by: u64,
    /// The index of the last skip, which makes as much needless as a snapshot would.
    pub skipped_to: u64,
    pub standing: Option<Standing>,
}

impl Summary {
    pub fn note(&mut self, record: &Record) {
        if let Some(index) = record.index() {
            self.covered_by = self.covered_by.max(index.saturating_add(1));
        }
        match record {
            Record::Standing(standing) => self.standing = Some(standing.clone()),
            Record::Skip(to) => self.skipped_to = self.skipped_to.max(to.index),
            Record::Entry(_) | Record::Reset(_) | Record::Commit(_) => {}
        }
    }
}

/// A segment that takes no more frames.
#[derive(Clone, Copy, Debug)]
pub(super) struct Closed {
    pub number: u64,
    /// The least index of a snapshot that can stand in for it and all before it.
    pub covered_by: u64,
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
    pub fn prepare(files: &dyn Files, number: u64, bytes: u64, pace: Pace) -> io::Result<Self> {
        let name = segment_name(number);
        let mut file = files.open(&name)?;
        files.sync_names()?;
        write_zeros(files, &mut *file, bytes, pace)?;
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
    let zeros = vec![0; GULP_BYTES.min(bytes as usize)];
    for offset in (0..bytes).step_by(GULP_BYTES) {
        if offset > 0 {
            files.rest(pace);
        }
        file.write_at(offset, &zeros[..zeros.len().min((bytes - offset) as usize)])?;
        file.sync()?;
    }
    Ok(())
}
