//! Folders, as a backup script would see them.

use std::{
    fs,
    path::{Path, PathBuf},
    time::SystemTime,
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

/// The files of a server's log, as they once were.
pub struct SavedLog {
    segments: Vec<(PathBuf, Vec<u8>)>,
    /// The file whose time tells how far the log is synced, and that time.
    gauge: (fs::File, SystemTime),
}

impl SavedLog {
    pub fn of(dir: &Path) -> Self {
        let gauge = fs::File::open(dir.join("synced")).unwrap();
        let time = gauge.metadata().unwrap().modified().unwrap();
        let mut files = files_in(dir);
        files.retain(|file| file.file_name().unwrap().to_string_lossy().starts_with("log-"));
        let segments = files.into_iter().map(|file| (file.clone(), fs::read(file).unwrap()));
        Self { segments: segments.collect(), gauge: (gauge, time) }
    }

    /// Puts the old bytes back as a volume's rollback would, so that the files show no trace of a copy.
    pub fn roll_back(self) {
        let Self { segments, gauge: (gauge, time) } = self;
        for (file, old) in segments.iter().filter(|(file, old)| fs::read(file).unwrap() != *old) {
            fs::write(file, old).unwrap();
        }
        gauge.set_modified(time).unwrap();
    }
}

/// Whether any log under `dir` says that a leader has left its machine for being slow. Any leader
/// may do that while tests compete for the cores, and it then stays away for two minutes.
pub fn has_balanced_leaders(dir: &Path) -> bool {
    let logs = files_in(dir).into_iter().filter(|it| it.extension().is_some_and(|it| it == "log"));
    logs.filter_map(|log| fs::read_to_string(log).ok())
        .any(|log| log.contains("this machine is slower than the others"))
}
