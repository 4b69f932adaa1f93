//! Room on the disk for [making an index again](super::reindex).
//!
//! A draft that filled the disk would stop the other replicas. A machine's
//! replicas have their folders side by side, and may be separate processes. So each locks its archive's folder
//! while it has a claim, and leaves room for the neighbours that it finds locked.

use std::{
    fs::{self, File, TryLockError},
    io,
    path::Path,
    thread,
    time::Duration,
};

use super::{
    disk::{RUN_TABLES, SETTLED_TABLES, UNDATED_FOLDER},
    reindex::draft_folder,
};

/// Left for the replicas that serve meanwhile.
const SPARE_BYTES: u64 = if cfg!(test) { 100 } else { 16 << 20 };
/// More than one merge settles.
const SETTLING_BYTES: u64 = 256 << 20;

/// Waits until the disk has room beside the neighbours' claims, and fails if it has none without them.
/// The claim lasts until the file is dropped.
pub(super) fn claim(archive: &Path) -> io::Result<File> {
    let archive = archive.canonicalize()?;
    let free = || Ok(crate::Volume::of(&archive)?.free_bytes);
    loop {
        if let Some(claim) = try_claim(&archive, free)? {
            return Ok(claim);
        }
        thread::sleep(Duration::from_millis(rand::random_range(50..500)));
    }
}

fn try_claim(archive: &Path, free: impl Fn() -> io::Result<u64>) -> io::Result<Option<File>> {
    let claim = File::open(archive)?;
    claim.lock()?;
    let name = archive.file_name().unwrap_or_default();
    let replicas = fs::read_dir(archive.ancestors().nth(2).unwrap_or(archive));
    let archives = replicas.into_iter().flatten().flatten().map(|it| it.path().join(name));
    // In the end the locked folder changes places with its draft.
    let others =
        archives.filter(|it| it != archive && (is_locked(it) || is_locked(&draft_folder(it))));
    let claimed: u64 = others.map(|it| peak_bytes(&it)).sum();
    let needed = peak_bytes(archive) + SPARE_BYTES;
    if free()? >= needed + claimed {
        Ok(Some(claim))
    } else if claimed > 0 {
        Ok(None)
    } else {
        let why = format!("indexing the history again needs {} MiB", needed.div_ceil(1 << 20));
        Err(io::Error::new(io::ErrorKind::StorageFull, why + " of free space"))
    }
}

fn is_locked(folder: &Path) -> bool {
    let is_busy = |it: File| matches!(it.try_lock_shared(), Err(TryLockError::WouldBlock));
    folder.is_dir() && File::open(folder).is_ok_and(is_busy)
}

/// The new index is as large as the old, and a merge holds its keys twice.
fn peak_bytes(archive: &Path) -> u64 {
    let [runs, undated, settled] = [RUN_TABLES, UNDATED_FOLDER, SETTLED_TABLES].map(|part| {
        let files = fs::read_dir(archive.join(part)).into_iter().flatten().flatten();
        files.flat_map(|file| file.metadata()).map(|it| it.len()).sum::<u64>()
    });
    2 * (runs + undated) + settled + settled.min(SETTLING_BYTES)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Bug 441.
    #[test]
    fn replicas_take_turns_unless_the_disk_has_room_for_all_their_merges() {
        let machine = tempfile::tempdir().unwrap();
        let make = |replica| {
            let archive = machine.path().join(replica).join("archive");
            fs::create_dir_all(archive.join(UNDATED_FOLDER)).unwrap();
            fs::write(archive.join(UNDATED_FOLDER).join("0-1"), [0; 1_000]).unwrap();
            archive
        };
        let [first, second] = ["0.0", "1.0"].map(make);
        let claim = |archive, free| try_claim(archive, || Ok(free + SPARE_BYTES));
        assert_eq!(claim(&first, 1_999).unwrap_err().kind(), io::ErrorKind::StorageFull);
        let held = claim(&first, 2_000).unwrap().unwrap();
        assert!(claim(&second, 4_000).unwrap().is_some());
        assert!(claim(&second, 3_999).unwrap().is_none());
        fs::rename(&first, draft_folder(&first)).unwrap();
        make("0.0");
        assert!(claim(&second, 1_000).unwrap().is_none());
        held.unlock().unwrap();
        assert!(claim(&second, 2_000).unwrap().is_some());
    }
}
