//! A data folder on a real disk.

use std::{io, path::Path, sync::Arc};

use tollgate_consensus::Position;
use tollgate_ledger::{Archive, Books, Event};
use tollgate_wire::{Cluster, Node};

use crate::{
    DiskArchive, FolderState, Opened,
    error::{Result, damaged},
    files::{Files, RealFiles},
    recovery::{self, ARCHIVE, DAMAGED},
};

/// A handle on an open folder. The folder stays locked while anything that came from it lives.
#[derive(Clone)]
pub struct Folder(pub(crate) Arc<dyn Files>);

impl Folder {
    /// Makes the next start discard everything and rebuild it from peers. Stop after this.
    pub fn mark_damaged(&self, why: &str) -> io::Result<()> {
        let mut marker = self.0.open(DAMAGED)?;
        // The name is the mark. On a full disk there may be no room for the reason.
        let _ = marker.write_at(0, why.as_bytes()).and_then(|()| marker.sync());
        self.0.sync_names()
    }
}

/// Tells how far `dir` has been used.
pub fn inspect(dir: &Path) -> Result<FolderState> {
    if dir.try_exists()? {
        recovery::inspect(&RealFiles::lock(dir)?)
    } else {
        Ok(FolderState::Empty)
    }
}

/// Formats `dir` for a new cluster's first start.
pub fn found(dir: &Path, cluster: &Cluster, node: Node) -> Result<()> {
    let books = Books::new(node.shard, cluster.shard_count());
    found_from(dir, cluster, node, Position::default(), &books, [])
}

/// Formats `dir` for the first start of a cluster that begins with `books` and the `events` that they keep.
///
/// Unless the books are empty, `position` must be past index 0: a peer with an empty disk would
/// otherwise be sent the log alone.
pub fn found_from(
    dir: &Path,
    cluster: &Cluster,
    node: Node,
    position: Position,
    books: &Books,
    events: impl IntoIterator<Item = Event>,
) -> Result<()> {
    let folder = Folder(Arc::new(RealFiles::lock(dir)?));
    recovery::found(&folder, cluster, node, position, books, || {
        if books.last_event() == 0 {
            return Ok(());
        }
        let mut archive = DiskArchive::open(&dir.join(ARCHIVE), folder.clone())?;
        if let forgotten @ 1.. = books.horizon().forgotten() {
            archive.skip_to(forgotten + 1);
        }
        events.into_iter().for_each(|event| archive.append(event));
        if archive.last() != books.last_event() {
            return damaged("the events given are not those of the books");
        }
        archive.handle().make_durable(archive.last());
        Ok(())
    })
}

/// Locks `dir`, creating it if need be, and reads it back.
pub fn open(dir: &Path, cluster: &Cluster, node: Node) -> Result<Opened<DiskArchive>> {
    let folder = Folder(Arc::new(RealFiles::lock(dir)?));
    let open_archive = || DiskArchive::open(&dir.join(ARCHIVE), folder.clone());
    let mut opened = recovery::open(&folder, cluster, node, open_archive)?;
    opened.snapshots.archive = Some(opened.archive.handle());
    Ok(opened)
}
