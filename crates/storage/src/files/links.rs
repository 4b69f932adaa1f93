//! Folders of hard links, with which the halves of a shard share its history.

use std::{
    collections::HashMap,
    ffi::OsString,
    fs,
    io::{self, ErrorKind},
    os::unix::fs::DirEntryExt,
    path::Path,
};

use super::copy_file;

/// In a folder of tables, this file has the number below which all have been [linked](add_sealed).
const LINKED: &str = "linked";

/// Makes the folder `to` have exactly those files of `from` that are `wanted`, and all that is in such
/// folders, durably. It leaves out drafts, which are written over in place. Links that are right stay.
/// It follows symbolic links, since two halves that had the same one would write over each other.
///
/// It lists no folder whose sealed tables are linked, and so misses any that follow a gap in their numbers.
pub(super) fn mirror(from: &Path, to: &Path, wanted: &dyn Fn(&Path) -> bool) -> io::Result<()> {
    fs::create_dir_all(to)?;
    if let Some(first) = take_first_unlinked(to)? {
        let mut later = (first..).map(|it| it.to_string()).take_while(|it| from.join(it).exists());
        later.try_for_each(|name| link(&from.join(&name), &to.join(&name)))?;
        return fs::File::open(to)?.sync_all();
    }
    let mut stale = inodes(to)?;
    for entry in fs::read_dir(from)? {
        let entry = entry?;
        let name = entry.file_name();
        let path = Path::new(&name);
        if !wanted(path) || path.extension().is_some_and(|it| it == "draft") {
            continue;
        }
        let kind = entry.file_type()?;
        if kind.is_symlink() && !entry.path().exists() {
            // The copy then counts as damaged, and is rebuilt.
            continue;
        }
        let linked = stale.remove(&name);
        if kind.is_dir() || (kind.is_symlink() && entry.path().is_dir()) {
            mirror(&entry.path(), &to.join(path), &|_| true)?;
        } else if linked != Some(entry.ino()) {
            link(&entry.path(), &to.join(path))?;
        }
    }
    stale.keys().try_for_each(|name| remove(&to.join(name)))?;
    fs::File::open(to)?.sync_all()
}

/// Links the tables of `from` whose numbers are below `end`. They must not change until `to` is mirrored.
pub(super) fn add_sealed(from: &Path, to: &Path, end: u64) -> io::Result<()> {
    let tables = inodes(from)?;
    fs::create_dir_all(to)?;
    let linked = inodes(to)?;
    for name in tables.keys().filter(|name| !linked.contains_key(*name)) {
        if name.to_str().and_then(|it| it.parse::<u64>().ok()).is_some_and(|it| it < end) {
            link_regular(&from.join(name), &to.join(name))?;
        }
    }
    fs::File::open(to)?.sync_all()?;
    // It needs no sync, since one that is lost or cut short is passed over.
    fs::write(to.join(LINKED), format!("{end}\n"))
}

/// Makes sure that no links in this folder are relied on, since they are about to be removed.
pub(super) fn disown(tables: &Path) -> io::Result<()> {
    fs::remove_file(tables.join(LINKED))?;
    fs::File::open(tables)?.sync_all()
}

/// The number from which the tables have yet to be linked in this folder, if that is known. It says so only once.
fn take_first_unlinked(tables: &Path) -> io::Result<Option<u64>> {
    let Ok(text) = fs::read_to_string(tables.join(LINKED)) else { return Ok(None) };
    fs::remove_file(tables.join(LINKED))?;
    Ok(text.strip_suffix('\n').and_then(|it| it.parse().ok()))
}

fn link(from: &Path, to: &Path) -> io::Result<()> {
    remove(to)?;
    // Some file systems have no links, and none has any to another volume.
    link_regular(from, to).or_else(|_| copy_file(from, to))
}

fn link_regular(from: &Path, to: &Path) -> io::Result<()> {
    if !fs::symlink_metadata(from)?.is_file() {
        return Err(io::Error::other(format!("{} is not a regular file", from.display())));
    }
    fs::hard_link(from, to)
}

/// Removes a file or a folder, if there is one.
pub(super) fn remove(path: &Path) -> io::Result<()> {
    match fs::symlink_metadata(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        Ok(found) if found.is_dir() => fs::remove_dir_all(path),
        _ => fs::remove_file(path),
    }
}

fn inodes(folder: &Path) -> io::Result<HashMap<OsString, u64>> {
    fs::read_dir(folder)?.map(|entry| entry.map(|it| (it.file_name(), it.ino()))).collect()
}
