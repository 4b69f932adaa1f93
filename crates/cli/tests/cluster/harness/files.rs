//! Folders, as a backup script would see them.

use std::{
    fs,
    path::{Path, PathBuf},
};

/// Every file under `dir`, in order. Its owner may be running, so some may be gone again.
pub fn files_in(dir: &Path) -> Vec<PathBuf> {
    let paths = fs::read_dir(dir).into_iter().flatten().flatten().map(|entry| entry.path());
    let mut files: Vec<_> =
        paths.flat_map(|path| if path.is_dir() { files_in(&path) } else { vec![path] }).collect();
    files.sort();
    files
}

/// Copies what is under `from`, one file after another.
pub fn copy_folder(from: &Path, to: &Path) {
    for file in files_in(from) {
        let copy = to.join(file.strip_prefix(from).unwrap());
        fs::create_dir_all(copy.parent().unwrap()).unwrap();
        assert!(fs::copy(&file, copy).is_ok() || !file.exists());
    }
}
