//! A server's folder on a [`MemoryDisk`]: the real identity, log, snapshot and recovery, with a plain
//! file standing in for the archive.

use std::{io, sync::Arc};

use tollgate_consensus::Position;
use tollgate_ledger::{Archive, Books, Event, MemoryArchive, Versions};
use tollgate_wire::{Cluster, Node, ServerId};

use crate::{
    Error, Folder, FolderState, Log, MemoryDisk, Store,
    error::{Result, damaged},
    files::Files,
    identity::Identity,
    log::{GroupId, segment_number},
    mark::MarkFile,
    recovery::ARCHIVE,
    store::{self, Founding},
    whole::{Draft, verified},
};

const MARK: &str = "mark";

impl MemoryDisk {
    /// As [`found`](crate::found).
    pub fn found(&self, cluster: &Cluster, server: &ServerId) -> Result<()> {
        let books = |node: Node| Books::new(node.shard, cluster.shard_count());
        let empty = |node| (books(node), MemoryArchive::default());
        self.found_from(cluster, server, Position::default(), empty)
    }

    /// As [`found_from`](crate::found_from).
    pub fn found_from(
        &self,
        cluster: &Cluster,
        server: &ServerId,
        position: Position,
        source: impl Fn(Node) -> (Books, MemoryArchive),
    ) -> Result<()> {
        let founding = Founding::begin(Arc::new(self.clone()), cluster, server, position)?;
        for node in server.nodes(cluster) {
            let (books, archive) = source(node);
            founding.add(node, &books, |_, folder| {
                folder.save_archive(&archive).map(|()| None).map_err(Error::Io)
            })?;
        }
        founding.finish()
    }

    /// As [`inspect`](crate::inspect).
    pub fn inspect(&self) -> Result<FolderState> {
        store::inspect(self)
    }

    /// As [`open`](crate::open), on a machine that has just booted. A replica's archive is the one
    /// [last saved](Folder::save_archive).
    pub fn open(
        &self,
        cluster: &Cluster,
        server: &ServerId,
    ) -> Result<(Store<MemoryArchive>, Log)> {
        self.open_with_mark(cluster, server, &Self::default())
    }

    /// The same, on a machine that keeps the server's mark in `memory`.
    pub fn open_with_mark(
        &self,
        cluster: &Cluster,
        server: &ServerId,
        memory: &Self,
    ) -> Result<(Store<MemoryArchive>, Log)> {
        self.open_speaking(cluster, server, memory, Versions::OURS)
    }

    /// The same, as a release would that `speaks` those versions.
    pub fn open_speaking(
        &self,
        cluster: &Cluster,
        server: &ServerId,
        memory: &Self,
        speaks: Versions,
    ) -> Result<(Store<MemoryArchive>, Log)> {
        let claim_mark = |_: &Identity| {
            let found = memory.read(MARK)?.unwrap_or_default();
            Ok(Some(MarkFile { file: Files::open(memory, MARK)?, offset: 0, found, name: None }))
        };
        let open_archive = |_: &str, folder: &Folder| Ok((folder.load_archive()?, None));
        Store::open(
            Arc::new(self.clone()),
            cluster,
            server,
            speaks,
            claim_mark,
            Box::new(open_archive),
            Box::new(|_| Ok(())),
        )
    }

    /// The size of all the log's segments.
    pub fn log_bytes(&self) -> usize {
        let names = self.list().expect("a disk in memory can be read");
        let segments = names.iter().filter(|name| segment_number(name).is_some());
        segments.filter_map(|name| Some(self.read(name).ok()??.len())).sum()
    }

    /// A handle on one replica's folder, to [wipe](Self::wipe), [copy](Self::copy),
    /// [replace](Self::replace_with_copy_of) or [damage](Self::flip_bit) that alone.
    pub fn replica_folder(&self, cluster: &Cluster, server: &ServerId, node: Node) -> Self {
        let id = GroupId::new(cluster, node).expect("the cluster has this replica");
        self.within(&store::folder_name(server, id))
    }
}

impl Folder {
    /// Makes `archive` durable, on a [`MemoryDisk`]. Call it before [`Snapshots::save`](crate::Snapshots::save), and at
    /// any other time to leave the archive ahead of the snapshot.
    pub fn save_archive(&self, archive: &MemoryArchive) -> io::Result<()> {
        let first = archive.dropped() + 1;
        let events = (first, archive.read(first, usize::MAX));
        let mut draft = Draft::new(&*self.0, ARCHIVE)?;
        draft.push(&postcard::to_stdvec(&events).expect("events can be encoded"))?;
        draft.push_checksum()?;
        draft.publish()
    }

    fn load_archive(&self) -> Result<MemoryArchive> {
        let mut archive = MemoryArchive::default();
        if let Some(file) = self.0.read(ARCHIVE)? {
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
}
