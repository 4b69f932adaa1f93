//! Where a machine keeps its marks: in `/dev/shm`, which needs no set-up and is emptied by a reboot.
//!
//! A stale mark would vouch falsely, so a server's mark has one name, whichever user starts it and
//! whichever folder it is given. Every start takes that file over or removes it, or else fails.
//!
//! Any user can create files there. So a mark is believed only if it belongs to the owner of the data
//! folder and nobody else can write it. A stranger who takes the name first only denies the server its mark.

use std::{
    fs::{self, File, Metadata},
    io::{self, ErrorKind, Read},
    os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt, fchown},
    path::{Path, PathBuf},
};

use rustix::fs::OFlags;
use xxhash_rust::xxh3::xxh3_64;

use super::MarkFile;
use crate::{files::is_in_memory, identity::Identity};

const MEMORY: &str = "/dev/shm";
const PREFIX: &str = "tollgate-";
const SUFFIX: &str = ".mark";
/// Nothing tells a server that another's folder has been deleted. So a user who has more marks than
/// this loses the oldest of those that are not in use. Each takes a page of memory.
const MARKS_MAX: usize = 4_096;
/// Taken at once, so that the mark of a server with hundreds of replicas needs no more memory later.
const FILE_BYTES: usize = 4 << 10;

/// What it takes to make a mark's file again.
pub(crate) struct Name {
    path: PathBuf,
    owner: u32,
    title: String,
}

impl Name {
    /// `systemd-logind` deletes a user's files here at a logout, although that user's servers run on.
    pub fn claim_if_deleted(&self) -> Option<MarkFile> {
        match fs::symlink_metadata(&self.path) {
            Err(error) if error.kind() == ErrorKind::NotFound => {}
            // An earlier try leaves that if it finds the memory full.
            Ok(file) if file.len() == 0 => {}
            _ => return None,
        }
        claim(&self.path, self.owner, &self.title).ok()
    }
}

/// The file in which this server keeps its mark.
pub(crate) fn path_in_memory(identity: &Identity) -> PathBuf {
    Path::new(MEMORY).join(format!("{PREFIX}{:016x}{SUFFIX}", xxh3_64(title(identity).as_bytes())))
}

fn title(identity: &Identity) -> String {
    format!("Tollgate's mark of {identity}\n")
}

/// Takes over the mark of the server that has locked `dir`. Gives none if there is no place for one.
pub(crate) fn claim_in_memory(dir: &Path, identity: &Identity) -> io::Result<Option<MarkFile>> {
    let (path, owner) = (path_in_memory(identity), fs::metadata(dir)?.uid());
    let claimed = if is_in_memory(Path::new(MEMORY)) {
        claim(&path, owner, &title(identity))
    } else {
        Err(io::Error::other(format!("{MEMORY} is no file system in memory")))
    };
    match claimed {
        Ok(place) => {
            tracing::info!(path = %path.display(), "keeping a mark");
            // Marks that stay cost only their memory.
            remove_oldest(Path::new(MEMORY), owner, MARKS_MAX).ok();
            Ok(Some(place))
        }
        Err(error) => {
            give_up(&path, owner)?;
            tracing::warn!(
                %error,
                "cannot keep a mark in {}, so every restart of this server counts as a reboot",
                path.display(),
            );
            Ok(None)
        }
    }
}

fn claim(path: &Path, owner: u32, title: &str) -> io::Result<MarkFile> {
    let mut found = Vec::new();
    let file = match open(path, false) {
        // A twin that has the lock goes on making promises, in a file that is about to lose its name.
        // So what it has written so far must not pass for its last word.
        Ok(mut file) if is_private(&file.metadata()?, owner) && file.try_lock().is_ok() => {
            file.read_to_end(&mut found)?;
            file
        }
        _ => replace(path, owner)?,
    };
    let found = found.strip_prefix(title.as_bytes()).unwrap_or_default().to_vec();
    let mut bytes = [title.as_bytes(), &found].concat();
    bytes.resize(bytes.len().max(FILE_BYTES), 0);
    file.write_all_at(&bytes, 0)?;
    let name = Some(Name { path: path.into(), owner, title: title.into() });
    Ok(MarkFile { file: Box::new(file), offset: title.len() as u64, found, name })
}

fn replace(path: &Path, owner: u32) -> io::Result<File> {
    // If the file stays, creating one fails.
    fs::remove_file(path).ok();
    let file = open(path, true)?;
    file.try_lock()?;
    fchown(&file, Some(owner), None)?;
    Ok(file)
}

fn open(path: &Path, is_new: bool) -> io::Result<File> {
    let flags = (OFlags::NOFOLLOW | OFlags::NONBLOCK).bits() as i32;
    File::options()
        .read(true)
        .write(true)
        .create_new(is_new)
        .mode(0o600)
        .custom_flags(flags)
        .open(path)
}

fn is_private(file: &Metadata, owner: u32) -> bool {
    file.is_file() && file.uid() == owner && file.nlink() == 1 && file.mode() & 0o022 == 0
}

/// Makes sure that no later start believes a mark which this one does not keep up to date.
fn give_up(path: &Path, owner: u32) -> io::Result<()> {
    let error = match fs::remove_file(path) {
        Err(error) if error.kind() != ErrorKind::NotFound => error,
        _ => return Ok(()),
    };
    match fs::symlink_metadata(path) {
        Err(absent) if absent.kind() == ErrorKind::NotFound => Ok(()),
        Ok(file) if file.uid() != owner => Ok(()),
        _ => Err(io::Error::other(format!(
            "cannot update or remove its mark {}: {error}; start it as the data folder's owner",
            path.display(),
        ))),
    }
}

/// If `owner` has more than `most` marks, removes a quarter of them, so that few starts have to.
fn remove_oldest(folder: &Path, owner: u32, most: usize) -> io::Result<()> {
    let is_mark = |name: &str| name.starts_with(PREFIX) && name.ends_with(SUFFIX);
    let entries = fs::read_dir(folder)?.flatten();
    let marks = Vec::from_iter(entries.filter(|it| it.file_name().to_str().is_some_and(is_mark)));
    if marks.len() <= most {
        return Ok(());
    }
    let mut own = Vec::from_iter(marks.iter().filter_map(|mark| {
        let file = mark.metadata().ok().filter(|file| is_private(file, owner))?;
        Some((file.modified().ok()?, mark.path()))
    }));
    own.sort_unstable();
    for (_, path) in own.iter().take(own.len().saturating_sub(most - most / 4)) {
        if let Ok(file) = open(path, false)
            && file.try_lock().is_ok()
        {
            fs::remove_file(path).ok();
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::{
        os::unix::fs::{PermissionsExt, symlink},
        time::{Duration, UNIX_EPOCH},
    };

    use tempfile::TempDir;

    use super::*;

    const TITLE: &str = "title\n";

    /// A folder, the path of a mark in it, and their owner.
    fn memory() -> (TempDir, PathBuf, u32) {
        let folder = TempDir::new().unwrap();
        let (path, owner) = (folder.path().join("mark"), folder.path().metadata().unwrap().uid());
        (folder, path, owner)
    }

    fn write(place: &mut MarkFile, text: &str) {
        place.file.write_at(place.offset, text.as_bytes()).unwrap();
    }

    fn finds(path: &Path, owner: u32, text: &str) -> bool {
        claim(path, owner, TITLE).is_ok_and(|place| place.found.starts_with(text.as_bytes()))
    }

    #[test]
    fn a_mark_is_believed_only_if_nobody_else_could_have_written_it() {
        let (folder, path, owner) = memory();
        let leave_mark = || write(&mut claim(&path, owner, TITLE).unwrap(), "ours");
        leave_mark();
        assert!(finds(&path, owner, "ours"));
        assert_eq!(path.metadata().unwrap().mode() & 0o777, 0o600);

        fs::set_permissions(&path, PermissionsExt::from_mode(0o620)).unwrap();
        assert!(!finds(&path, owner, "ours"));

        leave_mark();
        let elsewhere = folder.path().join("elsewhere");
        fs::rename(&path, &elsewhere).unwrap();
        symlink(&elsewhere, &path).unwrap();
        assert!(!finds(&path, owner, "ours"));

        leave_mark();
        assert!(!finds(&path, owner + 1, "ours"));
    }

    #[test]
    fn of_two_processes_with_one_name_the_later_begins_a_mark_of_its_own() {
        let (_folder, path, owner) = memory();
        let mut first = claim(&path, owner, TITLE).unwrap();
        write(&mut first, "so far");
        let mut second = claim(&path, owner, TITLE).unwrap();
        assert!(second.found.is_empty());
        write(&mut second, "second");
        write(&mut first, "first");
        drop(second);
        assert!(finds(&path, owner, "second"));
    }

    #[test]
    fn a_server_does_not_start_beside_a_mark_that_it_can_neither_update_nor_remove() {
        let (_folder, path, owner) = memory();
        assert!(give_up(&path, owner).is_ok());
        // Not even root can remove a folder as a file.
        fs::create_dir(&path).unwrap();
        assert!(claim(&path, owner, TITLE).is_err() && give_up(&path, owner).is_err());
        assert!(give_up(&path, owner + 1).is_ok(), "a stranger's file must not keep it down");
    }

    #[test]
    fn a_deleted_mark_is_made_again_although_a_try_has_found_no_room() {
        let (_folder, path, owner) = memory();
        let name = claim(&path, owner, TITLE).unwrap().name.unwrap();
        assert!(name.claim_if_deleted().is_none());
        fs::remove_file(&path).unwrap();
        open(&path, true).unwrap();
        assert!(name.claim_if_deleted().is_some());
    }

    #[test]
    fn the_oldest_marks_go_unless_they_are_in_use() {
        let (folder, other, owner) = memory();
        let path = |number: u64| folder.path().join(format!("{PREFIX}{number}{SUFFIX}"));
        let _in_use = claim(&path(0), owner, TITLE).unwrap();
        for number in 0..9 {
            let file = open(&path(number), number > 0).unwrap();
            file.set_modified(UNIX_EPOCH + Duration::from_secs(number)).unwrap();
        }
        open(&other, true).unwrap().set_modified(UNIX_EPOCH).unwrap();
        let left = |most| {
            remove_oldest(folder.path(), owner, most).unwrap();
            Vec::from_iter((0..9).filter(|&number| path(number).exists()))
        };
        assert_eq!(left(9).len(), 9);
        assert_eq!(left(8), [0, 3, 4, 5, 6, 7, 8]);
        assert!(other.exists());
    }
}
