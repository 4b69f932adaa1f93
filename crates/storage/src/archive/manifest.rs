//! Checks what `lsm-tree` takes on trust when it opens a tree.
//!
//! It stores a checksum of its manifest and does not compare it, and it allocates room for a
//! table's contents before it verifies their count. One flipped bit could thus make it drop tables
//! as orphans, or abort at every start.

use std::{
    fs,
    io::{self, ErrorKind, Read},
    os::unix::fs::FileExt,
    path::Path,
};

use xxhash_rust::xxh3::xxh3_128;

use super::lsm::classify;
use crate::error::Result;

/// The file that names a tree's manifest.
pub(super) const CURRENT: &str = "current";
/// A table ends with the checksum of its contents list (16 bytes), its offset (8) and length (8).
const TRAILER_BYTES: u64 = 32;
const CONTENTS_BYTES_MAX: u64 = 4 << 10;

pub(super) fn check(dir: &Path) -> Result<()> {
    match fs::read(dir.join(CURRENT)) {
        Ok(current) => check_current(dir, &current).map_err(classify),
        // A tree gets this file before its first table.
        Err(error) if error.kind() == ErrorKind::NotFound => {
            let has_tables = fs::read_dir(dir.join("tables")).is_ok_and(|it| it.count() > 0);
            if has_tables { Err(classify(error)) } else { Ok(()) }
        }
        Err(error) => Err(error.into()),
    }
}

fn check_current(dir: &Path, mut current: &[u8]) -> io::Result<()> {
    let manifest = dir.join(format!("v{}", u64::from_le_bytes(take(&mut current)?)));
    let checksum = u128::from_le_bytes(take(&mut current)?);
    require(current == [0] && xxh3_128(&fs::read(&manifest)?) == checksum, &manifest)?;
    let check_table = |id: u64| check_contents(&dir.join("tables").join(id.to_string()));
    table_ids(&manifest)?.into_iter().try_for_each(check_table)
}

fn table_ids(manifest: &Path) -> io::Result<Vec<u64>> {
    let sections = sfa::Reader::new(manifest).map_err(io::Error::other)?;
    let section = sections.toc().section(b"tables").ok_or(ErrorKind::InvalidData)?;
    let (reader, mut ids) = (&mut section.buf_reader(manifest)?, Vec::new());
    for _level in 0..u8::from_le_bytes(take(reader)?) {
        for _run in 0..u8::from_le_bytes(take(reader)?) {
            for _table in 0..u32::from_le_bytes(take(reader)?) {
                ids.push(u64::from_le_bytes(take(reader)?));
                let _checksum_and_sequence_number: [u8; 25] = take(reader)?;
            }
        }
    }
    Ok(ids)
}

fn check_contents(table: &Path) -> io::Result<()> {
    let file = fs::File::open(table)?;
    let mut trailer = [0; TRAILER_BYTES as usize];
    file.read_exact_at(&mut trailer, file.metadata()?.len().saturating_sub(TRAILER_BYTES))?;
    let trailer = &mut &trailer[..];
    let checksum = u128::from_le_bytes(take(trailer)?);
    let (offset, length) = (u64::from_le_bytes(take(trailer)?), u64::from_le_bytes(take(trailer)?));
    let mut contents = vec![0; length.min(CONTENTS_BYTES_MAX) as usize];
    file.read_exact_at(&mut contents, offset)?;
    require(xxh3_128(&contents) == checksum, table)
}

fn take<const N: usize>(reader: &mut impl Read) -> io::Result<[u8; N]> {
    let mut bytes = [0; N];
    reader.read_exact(&mut bytes).map(|()| bytes)
}

fn require(sound: bool, file: &Path) -> io::Result<()> {
    let flaw = || format!("{} fails its checksum", file.display());
    if sound { Ok(()) } else { Err(io::Error::new(ErrorKind::InvalidData, flaw())) }
}
