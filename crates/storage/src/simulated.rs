//! A data folder on a [`MemoryDisk`]: the real identity, log, snapshot and recovery, with a plain
//! file standing in for the archive.

use std::{io, sync::Arc};

use tollgate_consensus::Position;
use tollgate_ledger::{Archive, Books, Event, MemoryArchive};
use tollgate_wire::{Cluster, Node};

use crate::{
    Folder, MemoryDisk, Opened,
    error::{Result, damaged},
    files::Files,
    recovery::{self, ARCHIVE},
    whole::{Draft, verified},
};

impl MemoryDisk {
    /// As [`found`](crate::found).
    pub fn found(&self, cluster: &Cluster, node: Node) -> Result<()> {
        let books = Books::new(node.shard, cluster.shard_count());
        self.found_from(cluster, node, Position::default(), &books, &MemoryArchive::default())
    }

    /// As [`found_from`](crate::found_from).
    pub fn found_from(
        &self,
        cluster: &Cluster,
        node: Node,
        position: Position,
        books: &Books,
        archive: &MemoryArchive,
    ) -> Result<()> {
        let fill_archive = || Ok(self.save_archive(archive)?);
        recovery::found(&self.folder(), cluster, node, position, books, fill_archive)
    }

    /// As [`open`](crate::open). The archive is the one last saved.
    pub fn open(&self, cluster: &Cluster, node: Node) -> Result<Opened<MemoryArchive>> {
        recovery::open(&self.folder(), cluster, node, || self.load_archive())
    }

    /// Makes `archive` durable. Call it before [`Snapshots::save`](crate::Snapshots::save), and at
    /// any other time to leave the archive ahead of the snapshot.
    pub fn save_archive(&self, archive: &MemoryArchive) -> io::Result<()> {
        let first = archive.dropped() + 1;
        let events = (first, archive.read(first, usize::MAX));
        let mut draft = Draft::new(self, ARCHIVE)?;
        draft.push(&postcard::to_stdvec(&events).expect("events can be encoded"))?;
        draft.push_checksum()?;
        draft.publish()
    }

    fn load_archive(&self) -> Result<MemoryArchive> {
        let mut archive = MemoryArchive::default();
        if let Some(file) = self.read(ARCHIVE)? {
            let Some(Ok((first, events))) =
                verified(&file).map(postcard::from_bytes::<(u64, Vec<Event>)>)
            else {
                return damaged("the archive fails its checksum");
            };
            if first > 1 {
                archive.skip_to(first);
            }
            events.into_iter().for_each(|event| archive.append(event));
        }
        Ok(archive)
    }

    fn folder(&self) -> Folder {
        Folder(Arc::new(self.clone()))
    }
}
