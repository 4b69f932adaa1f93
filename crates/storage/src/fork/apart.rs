//! The copies of a replica that has a process of its own. Each gets a folder beside its original's.
//!
//! The original makes them inside its own folder, where one renaming both ends the fork and says that it is
//! done. Only then does it move them out. So no copy is made twice, and none runs before it is whole.

use std::{
    fs, io,
    path::{Path, PathBuf},
};

use tollgate_ledger::VERSION_19;
use tollgate_wire::{Cluster, Node, ServerId, durable};

use super::{DOUBLED, copy_replica, highest};
use crate::{
    error::Result,
    files::Files,
    identity::{IDENTITY, Identity, SERVER},
    log::{self, GroupId, SharedLog},
    mark::MarkFile,
    store::{raise_format, replica_name},
};

/// Takes over the mark of the server with this identity.
pub(crate) type ClaimMark<'a> = &'a dyn Fn(&Identity) -> io::Result<Option<MarkFile>>;

/// Makes a whole server's folder, within the folder `begun`, for each copy that `node` has among the shards from
/// `first` on.
pub(super) fn copy_all(
    (files, log): (&dyn Files, &SharedLog),
    (cluster, node): (&Cluster, Node),
    (begun, first): (&str, u16),
    claim_mark: ClaimMark,
) -> Result<()> {
    let (original, folder) = (GroupId::new(cluster, node)?, files.subfolder(begun)?);
    let is_copy = |&it: &Node| it.shard >= first && Node { shard: it.shard % first, ..it } == node;
    let copies = cluster.nodes().filter(|it| is_copy(it) && is_beside(cluster, *it, node));
    if files.read(IDENTITY)?.is_none() {
        return Ok(());
    }
    for copy in copies {
        let copy = GroupId::new(cluster, copy)?;
        let name = format!("{begun}/{}", replica_name(copy));
        copy_replica((files, log), cluster, ("", original), (&name, copy), |target| {
            let identity = Identity::of_server(cluster, &ServerId::Replica(copy.node))?;
            identity.write(&**target, SERVER)?;
            target.open(&format!("{DOUBLED}{}", cluster.doublings))?;
            let contents = log::read(&**target)?;
            let own_log = SharedLog::resume(target.clone(), contents, claim_mark(&identity)?)?;
            raise_format(&**target, &identity, &own_log, VERSION_19)?;
            target.sync_names()?;
            Ok(Some(own_log))
        })?;
    }
    Ok(folder.sync_names()?)
}

/// Whether a copy still has the machine and the generation of its original. One that has moved is filled by its peers.
fn is_beside(cluster: &Cluster, copy: Node, original: Node) -> bool {
    let place = |node| cluster.placement(node).map(|it| (&it.machine, it.generation));
    place(copy) == place(original)
}

/// The copies that are whole, and still inside the folder `dir` of their original.
fn finished(dir: &Path) -> impl Iterator<Item = PathBuf> {
    let entries = |dir: &Path| fs::read_dir(dir).into_iter().flatten().flatten();
    let ended = entries(dir).filter(|it| it.file_name().to_string_lossy().starts_with(DOUBLED));
    ended.flat_map(move |it| entries(&it.path())).map(|it| it.path())
}

/// Moves them out. One whose process has meanwhile begun on an empty folder is dropped.
pub(crate) fn move_out(dir: &Path) -> io::Result<()> {
    for copy in finished(dir) {
        let place = dir.with_file_name(copy.file_name().expect("it was listed"));
        match fs::rename(&copy, &place) {
            Err(error) if is_taken(&error) => fs::remove_dir_all(&copy)?,
            moved => moved?,
        }
        for changed in [&place, &copy] {
            durable::sync_folder(changed.parent().expect("it is in a folder"))?;
        }
    }
    Ok(())
}

/// Whether a renaming failed because its target holds files. File systems differ in how they say so.
fn is_taken(error: &io::Error) -> bool {
    matches!(error.kind(), io::ErrorKind::DirectoryNotEmpty | io::ErrorKind::AlreadyExists)
}

/// The folder beside `dir` whose replica has yet to make the copy `node` there, if there is one. Until it has,
/// the copy must not be started, since it would count as a lost disk.
pub fn awaited_original(dir: &Path, cluster: &Cluster, node: Node) -> Option<PathBuf> {
    let own_name = replica_name(GroupId::new(cluster, node).ok()?);
    let counts = (0..cluster.doublings).map(|doublings| cluster.founding_shards() << doublings);
    let originals = counts.map(|count| Node { shard: node.shard % count, ..node });
    // In the order in which the copies are made and moved, so that none is missed on its way.
    originals.filter(|&it| it != node && is_beside(cluster, node, it)).find_map(|original| {
        let folder = dir.with_file_name(replica_name(GroupId::new(cluster, original).ok()?));
        let names = fs::read_dir(&folder).ok()?.flatten();
        let names = Vec::from_iter(names.map(|it| it.file_name().to_string_lossy().into_owned()));
        let has_forked = highest(&names, DOUBLED) >= cluster.doublings;
        let is_due = names.iter().any(|it| it == IDENTITY) && !has_forked;
        let is_awaited = is_due || finished(&folder).any(|it| it.ends_with(&own_name));
        (is_awaited && !dir.join(SERVER).exists()).then_some(folder)
    })
}

#[cfg(test)]
mod tests {
    use rustix::io::Errno;

    use super::*;

    /// Bug 523. The first is that of ext4, and the second that of XFS.
    #[test]
    fn a_taken_place_has_either_of_two_errors() {
        let errors = [Errno::NOTEMPTY, Errno::EXIST, Errno::IO];
        assert_eq!(errors.map(|it| is_taken(&it.into())), [true, true, false]);
    }
}
