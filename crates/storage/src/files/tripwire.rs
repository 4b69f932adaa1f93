//! Tells a file that was written over by a copy from one that has only had a new owner or label.
//!
//! `cp -a` onto an existing file and `chown` leave the same inode and the same times. But a copy
//! truncates the file, which frees any blocks that were reserved beyond its end, and no copy has
//! such blocks of its own. "A change of owner", in `journal/storage.md`, has the other designs.

use std::{fs, os::unix::fs::MetadataExt};

use rustix::fs::{FallocateFlags, fallocate};

/// An odd number of blocks, which no file system's own rounding would add.
const RESERVED_BYTES: u64 = 41 * 4_096;
/// What the file's extents and attributes may take beside that.
const OVERHEAD_BYTES_MAX: u64 = 8 * 4_096;

/// Call it whenever the file has grown. Where it fails, a change of owner counts as a copy.
pub(super) fn set(file: &fs::File) {
    if let Ok(meta) = file.metadata() {
        _ = fallocate(file, FallocateFlags::KEEP_SIZE, meta.len(), RESERVED_BYTES);
    }
}

pub(super) fn is_intact(meta: &fs::Metadata) -> bool {
    let beyond = (meta.blocks() * 512).checked_sub(meta.len() + RESERVED_BYTES);
    beyond.is_some_and(|bytes| bytes <= OVERHEAD_BYTES_MAX)
}
