//! Taking a folder for one backup or export. It must be empty, but for what an interrupted run has left.

use std::{
    fs::{self, DirBuilder, File, TryLockError},
    io::{self, ErrorKind},
    os::unix::fs::{DirBuilderExt, OpenOptionsExt},
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, bail, ensure};
use tollgate_wire::durable;

use crate::{
    export,
    file::{PRIVATE, Part, unwritable},
    manifest,
};

/// The folder for a command's temporary backup. It is beside the command's output, since the usual place may be
/// small, or in memory. The next run removes it, so it has a name that no user would give to a folder.
pub const SCRATCH: &str = ".tollgate-scratch";

/// Creates the folder for a backup, unless something else is in it already.
pub(crate) fn create_for_backup(dir: &Path) -> Result<()> {
    ensure!(create_and_list(dir)?.iter().all(|name| is_of_backup(name)), not_empty(dir));
    Ok(())
}

/// Takes it until the result is dropped. Of two backups that have both found it free, one fails here,
/// before it has written anything.
pub(crate) fn claim_for_backup(dir: &Path) -> Result<File> {
    let create = |path: &Path| {
        File::options().write(true).create_new(true).mode(PRIVATE).open(path).map(drop)
    };
    claim(dir, is_of_backup, &Part::Books.path(dir, 0), create)
}

/// The folder of an export. Unless that is [finished](Self::finish), it is emptied again when this is dropped.
pub struct ExportFolder {
    dir: PathBuf,
    _lock: File,
}

impl ExportFolder {
    /// Creates and takes it.
    pub fn claim(dir: &Path) -> Result<Self> {
        let create = |path: &Path| DirBuilder::new().mode(0o700).create(path);
        let lock = claim(dir, |name| is_of_export(dir, name), &dir.join(SCRATCH), create)?;
        Ok(Self { dir: dir.into(), _lock: lock })
    }

    /// Where a temporary backup can go.
    pub fn scratch(&self) -> PathBuf {
        self.dir.join(SCRATCH)
    }

    /// Keeps the files that were written.
    pub fn finish(self) -> Result<()> {
        let removed = fs::remove_dir_all(self.scratch());
        removed
            .and_then(|()| durable::sync_folder(&self.dir))
            .with_context(|| unwritable(&self.dir))
    }
}

impl Drop for ExportFolder {
    fn drop(&mut self) {
        let mut names = create_and_list(&self.dir).unwrap_or_default();
        names.retain(|name| is_of_export(&self.dir, name));
        // The next run removes what is left.
        _ = remove(&self.dir, names);
    }
}

fn is_of_backup(name: &str) -> bool {
    Part::is_name(name) || name == manifest::DRAFT
}

/// The scratch folder is there for as long as an export is unfinished.
fn is_of_export(dir: &Path, name: &str) -> bool {
    (name == SCRATCH || export::is_name(name)) && dir.join(SCRATCH).exists()
}

/// Locks `dir`, removes the leftovers, and creates its `first` entry.
fn claim(
    dir: &Path,
    is_leftover: impl Fn(&str) -> bool,
    first: &Path,
    create: impl FnOnce(&Path) -> io::Result<()>,
) -> Result<File> {
    create_and_list(dir)?;
    let lock = File::open(dir).with_context(|| unwritable(dir))?;
    let is_locked = match lock.try_lock() {
        Err(TryLockError::WouldBlock) => bail!(not_empty(dir)),
        // Some network file systems lock no folder. There, the run that left something may be alive.
        result => result.is_ok(),
    };
    let names = create_and_list(dir)?;
    ensure!(names.iter().all(|name| is_locked && is_leftover(name)), not_empty(dir));
    match remove(dir, names).and_then(|()| create(first)) {
        Err(error) if error.kind() == ErrorKind::AlreadyExists => bail!(not_empty(dir)),
        created => created.map(|()| lock).with_context(|| unwritable(first)),
    }
}

fn create_and_list(dir: &Path) -> Result<Vec<String>> {
    let list =
        |()| dir.read_dir()?.map(|it| Ok(it?.file_name().to_string_lossy().into())).collect();
    let listed = durable::create_folder(dir, 0o777).and_then(list);
    let mut names: Vec<String> = listed.with_context(|| unwritable(dir))?;
    // A new volume has this at its top.
    names.retain(|name| name != "lost+found");
    Ok(names)
}

fn remove(dir: &Path, mut names: Vec<String>) -> io::Result<()> {
    names.sort_by_key(|name| name == SCRATCH);
    names.iter().try_for_each(|name| match name == SCRATCH || name.ends_with(".replay") {
        true => fs::remove_dir_all(dir.join(name)),
        false => fs::remove_file(dir.join(name)),
    })
}

fn not_empty(dir: &Path) -> String {
    format!("{} is not empty; name a new folder", dir.display())
}
