//! The checksums of a log's fragments, which tie each to its segment, its offset and its log.
//!
//! `288e0d4b` left the log out, so a sector that was meant for another server on the same disk could pass. Its frames
//! are still read. All frames from version 18 on are tied, and after the first of them no other passes.

use std::{io, sync::OnceLock};

use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::{files::Files, identity};

/// A segment's number, and an offset in it.
type At = (u64, usize);
type Checksum = [u8; 4];

#[derive(Default)]
pub(super) struct Seal {
    /// A hash of the cluster's ID and the server's name.
    owner: u64,
    tied_from: OnceLock<At>,
}

impl Seal {
    /// For the log in this folder, before it is read.
    pub fn of(files: &dyn Files) -> io::Result<Self> {
        Ok(Self { owner: identity::owner_hash(files)?, tied_from: OnceLock::new() })
    }

    /// Ties the fragments from here on, unless earlier ones are tied already.
    pub fn tie_from(&self, at: At) {
        self.tied_from.get_or_init(|| at);
    }

    /// The seal of the same log, if all of it were tied.
    pub fn all_tied(&self) -> Self {
        Self { owner: self.owner, tied_from: OnceLock::from((0, 0)) }
    }

    pub fn checksum(&self, at @ (segment, offset): At, bytes: &[u8]) -> Checksum {
        let is_tied = self.tied_from.get().is_some_and(|&from| from <= at);
        let owner = if is_tied { self.owner } else { 0 };
        let seed = owner ^ segment.rotate_left(32) ^ offset as u64;
        (xxh3_64_with_seed(bytes, seed) as u32).to_le_bytes()
    }
}
