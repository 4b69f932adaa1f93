//! Reading from a disk that may have a bad sector.
//!
//! A disk usually reports damage as an error. If that lasts, the read gives garbage instead. That fails its
//! checksum, and the file is then repaired as any other damaged one is.

use std::{
    fs::{self, File},
    io,
    os::unix::fs::FileExt,
    path::Path,
    thread,
    time::Duration,
};

use super::SECTOR_BYTES;

/// Not zero, which would pass for the unwritten end of a log.
const GARBAGE: u8 = 0xa5;
/// The pauses before further tries, so that an error which passes costs no repair.
const PAUSES: [Duration; 2] = [Duration::from_millis(10), Duration::from_millis(100)];

/// A whole file.
pub(crate) fn read_file(path: &Path) -> io::Result<Vec<u8>> {
    match unless_lost(|| fs::read(path))? {
        Some(bytes) => Ok(bytes),
        None => Ok(vec![GARBAGE; SECTOR_BYTES.max(fs::metadata(path)?.len() as usize)]),
    }
}

/// Fills `bytes` from this offset of a file.
pub(crate) fn read_exact_at(file: &File, bytes: &mut [u8], offset: u64) -> io::Result<()> {
    if unless_lost(|| file.read_exact_at(bytes, offset))?.is_none() {
        bytes.fill(GARBAGE);
    }
    Ok(())
}

/// Gives none if the disk keeps saying that it has lost the bytes.
fn unless_lost<T>(mut read: impl FnMut() -> io::Result<T>) -> io::Result<Option<T>> {
    let mut pauses = PAUSES.into_iter();
    loop {
        match read() {
            Err(error) if matches!(error.raw_os_error(), Some(libc::EIO | libc::EBADMSG)) => {
                let Some(pause) = pauses.next() else {
                    tracing::error!(%error, "the disk cannot read a file, which counts as damage");
                    return Ok(None);
                };
                thread::sleep(pause);
            }
            result => return result.map(Some),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_lasting_error_of_the_disk_is_damage() {
        let read = |code, times| {
            let mut errors = (0..times).map(|_| io::Error::from_raw_os_error(code));
            unless_lost(|| errors.next().map_or(Ok(()), Err)).ok()
        };
        assert_eq!(read(libc::EIO, 2), Some(Some(())));
        assert_eq!(read(libc::EIO, 3), Some(None));
        assert_eq!(read(libc::EMFILE, 3), None);
    }
}
