//! Whether a replica's files can be linked for its other half, and whether two halves write the same files.

use std::{fs, io, os::unix::fs::MetadataExt, path::Path};

use tollgate_ledger::ShardId;

use crate::{
    archive::WRITTEN_FOLDERS,
    files::ASIDE,
    recovery::{self, ARCHIVE},
    space::{ReplicaFolder, entries},
};

/// Why the files of the replica in `folder` could not be linked into a new folder within `data`, in words that
/// follow its name. They would have to be copied instead, while payments wait.
pub(crate) fn unlinkable(folder: &Path, data: &Path) -> Option<String> {
    let is_own = |it: &fs::DirEntry| it.file_name().to_str().is_some_and(recovery::is_own);
    let mut folders = vec![(folder.to_owned(), true)];
    while let Some((folder, is_top)) = folders.pop() {
        if !is_on_mount_of(&folder, data) {
            let folder = folder.display();
            return Some(format!("has {folder} on a volume of its own, and its copy could not"));
        }
        for entry in entries(&folder).filter(|it| !is_top || is_own(it)) {
            match entry.file_type() {
                Ok(kind) if kind.is_symlink() => {
                    let path = entry.path();
                    return Some(format!(
                        "has a symbolic link at {}; put the files themselves there",
                        path.display()
                    ));
                }
                Ok(kind) if kind.is_dir() => folders.push((entry.path(), false)),
                _ => {}
            }
        }
    }
    None
}

/// Two mounts of one volume have the same device. A renaming is refused between them before its file is looked for.
fn is_on_mount_of(folder: &Path, other: &Path) -> bool {
    const ABSENT: &str = "no such file";
    let (Ok(ours), Ok(theirs)) = (folder.metadata(), other.metadata()) else { return true };
    let renamed = fs::rename(folder.join(ABSENT), other.join(ABSENT));
    ours.dev() == theirs.dev()
        && !renamed.is_err_and(|it| it.kind() == io::ErrorKind::CrossesDevices)
}

/// Another shard's folder beside `folder` whose history is in the very same place, or was until it was set aside.
/// Version 19 gave both halves of a shard the same symbolic link.
pub(crate) fn sharer_of_history(folder: &Path, shard: ShardId) -> Option<std::path::PathBuf> {
    let own = folder.canonicalize().ok()?;
    let place = |archive: &Path, part| archive.join(part).canonicalize().ok();
    let linked = WRITTEN_FOLDERS.into_iter().filter_map(|part| {
        place(&own.join(ARCHIVE), part).filter(|it| !it.starts_with(&own)).map(|it| (part, it))
    });
    let linked = Vec::from_iter(linked);
    let others = ReplicaFolder::all_in(folder.parent().filter(|_| !linked.is_empty())?);
    others.into_iter().filter(|it| it.node.shard != shard).map(|it| it.path).find(|other| {
        [other.join(ARCHIVE), other.join(ASIDE).join(ARCHIVE)].iter().any(|archive| {
            linked.iter().any(|(part, ours)| place(archive, part).as_ref() == Some(ours))
        })
    })
}
