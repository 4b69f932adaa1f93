//! How much of a disk the replicas take, and what they can give back.
//!
//! All of it reads the disk and takes its time, so none of it belongs on an event loop.

use std::{
    fs, io,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
};

use tollgate_ledger::Fork;
use tollgate_wire::{Cluster, Node, ServerId};

use crate::{
    archive, error::Result, files::ASIDE, fork::inspection, log::GroupId, recovery::ARCHIVE,
    snapshot::SNAPSHOT, store::folder_name, store::seat_of_folder,
};

/// This marker is there while a history is being deleted, so that no opening believes a part of one.
pub(crate) const DROPPED: &str = "dropped";
/// An archive that is being made of links to another half's has this name, until it is adopted.
pub(crate) const LINKED_ARCHIVE: &str = "archive.linked";
/// The size of a folder with more files than this is estimated from so many.
const SAMPLE_FILES: usize = 512;
/// A write that fails gives some room back, so a full volume need not be at zero.
const ROOM_BYTES_MIN: u64 = 16 << 20;
const ROOM_FILES_MIN: u64 = 64;

/// The size of a volume.
#[derive(Clone, Copy, Debug)]
pub struct Volume {
    /// What an ordinary user may still write.
    pub free_bytes: u64,
    /// Its whole size.
    pub bytes: u64,
    /// How many more files it can hold.
    pub free_files: u64,
    /// How many it can hold in all, or 0 if it has no such limit.
    pub files: u64,
}

impl Volume {
    /// The volume that has this file or folder.
    pub fn of(path: &Path) -> io::Result<Self> {
        let it = rustix::fs::statvfs(path)?;
        let [free_bytes, bytes] = [it.f_bavail, it.f_blocks].map(|n| n.saturating_mul(it.f_frsize));
        Ok(Self { free_bytes, bytes, free_files: it.f_favail, files: it.f_files })
    }

    /// Whether it has next to no room for bytes, or for files.
    pub fn is_full(self) -> bool {
        let Self { free_bytes, bytes, free_files, files } = self;
        free_bytes < ROOM_BYTES_MIN.min(bytes / 100) || free_files < ROOM_FILES_MIN.min(files / 100)
    }
}

/// A replica's folder on a real disk.
pub struct ReplicaFolder {
    /// Whose it is.
    pub node: Node,
    /// Where it is.
    pub path: PathBuf,
}

impl ReplicaFolder {
    /// Those in a server's folder. If a seat has several, the one of its latest generation is the last.
    pub fn all(dir: &Path, server: &ServerId) -> Vec<Self> {
        match *server {
            ServerId::Replica(node) => vec![Self { node, path: dir.into() }],
            ServerId::Machine(_) => Self::all_in(dir),
        }
    }

    /// Whatever is named like a replica's folder within `dir`, by seat and generation.
    pub fn all_in(dir: &Path) -> Vec<Self> {
        let seat = |it: fs::DirEntry| Some((seat_of_folder(it.file_name().to_str()?)?, it.path()));
        let mut seats = Vec::from_iter(entries(dir).filter_map(seat));
        seats.sort_unstable();
        seats.into_iter().map(|((node, _), path)| Self { node, path }).collect()
    }

    /// That of the replica `node`, in the generation that `cluster` gives it.
    pub fn of(dir: &Path, server: &ServerId, cluster: &Cluster, node: Node) -> Result<Self> {
        let name = folder_name(server, GroupId::new(cluster, node)?);
        Ok(Self { node, path: dir.join(name) })
    }

    /// Why a doubling could not link its files into a new folder within `data`, in words that follow its name.
    pub fn unlinkable(&self, data: &Path) -> Option<String> {
        inspection::unlinkable(&self.path, data)
    }

    /// Another replica's folder that leads to the very same history, which both then damage.
    pub fn sharer_of_history(&self) -> Option<PathBuf> {
        inspection::sharer_of_history(&self.path, self.node.shard)
    }

    /// The size of its snapshot.
    pub fn snapshot_bytes(&self) -> u64 {
        fs::metadata(self.path.join(SNAPSHOT)).map_or(0, |it| it.len())
    }

    /// The size of its history, with the files that it shares with another half.
    pub fn history_bytes(&self) -> u64 {
        folder_bytes(&self.path.join(ARCHIVE))
    }

    /// How much of that is in files which another half could link.
    pub fn sealed_bytes(&self) -> u64 {
        archive::SEALED_TABLES
            .iter()
            .map(|it| folder_bytes(&self.path.join(ARCHIVE).join(it)))
            .sum()
    }

    /// Makes an archive for its [next opening](crate::Store::adopt_linked), of the events after the `forgotten`
    /// ones that it shares with `source` through this `fork`. Gives false if `source` has dropped some of them.
    pub fn link_history(
        &self,
        source: &Self,
        forgotten: u64,
        fork: Fork,
        goes_on: impl Fn() -> bool,
    ) -> Result<bool> {
        // Its history would no longer be where the operator has put it.
        if let Some(why) = self.unlinkable(&source.path) {
            return Err(io::Error::other(format!("it {why}")).into());
        }
        self.discard_linked();
        let (from, to) = (source.path.join(ARCHIVE), self.path.join(LINKED_ARCHIVE));
        archive::link((&from, &to), forgotten, (fork.event, fork.leader), goes_on)
            .inspect_err(|_| self.discard_linked())
    }

    /// Deletes such an archive, as far as it can.
    pub fn discard_linked(&self) {
        _ = fs::remove_dir_all(self.path.join(LINKED_ARCHIVE));
    }

    /// Deletes parts of a history that was set aside, until the volume has so much free. The index goes
    /// first, and then the oldest events, but only those that the replica has since got from its peers.
    pub fn trim_aside(&self, free_bytes: u64) -> io::Result<()> {
        let aside = self.path.join(ASIDE).join(ARCHIVE);
        if !fs::symlink_metadata(&aside).is_ok_and(|it| it.is_dir()) {
            return Ok(());
        }
        for part in archive::replaced_parts(&aside, &self.path.join(ARCHIVE)) {
            if Volume::of(&aside)?.free_bytes >= free_bytes {
                break;
            }
            tracing::debug!("deleting {} to make room", part.display());
            if part.is_dir() { fs::remove_dir_all(part) } else { fs::remove_file(part) }?;
        }
        Ok(())
    }
}

pub(crate) fn entries(dir: &Path) -> impl Iterator<Item = fs::DirEntry> + use<> {
    fs::read_dir(dir).into_iter().flatten().flatten()
}

fn folder_bytes(dir: &Path) -> u64 {
    bytes_of(dir, |_| true)
}

/// What deleting the folder would free.
pub(crate) fn unshared_bytes(dir: &Path) -> u64 {
    bytes_of(dir, |file| file.nlink() == 1)
}

fn bytes_of(dir: &Path, counts: fn(&fs::Metadata) -> bool) -> u64 {
    let (folders, files): (Vec<_>, Vec<_>) =
        entries(dir).partition(|it| it.file_type().is_ok_and(|it| it.is_dir()));
    let step = files.len().div_ceil(SAMPLE_FILES).max(1);
    let sample = files
        .iter()
        .step_by(step)
        .flat_map(fs::DirEntry::metadata)
        .filter(counts)
        .map(|it| it.len());
    sample.sum::<u64>() * step as u64
        + folders.iter().map(|it| bytes_of(&it.path(), counts)).sum::<u64>()
}
