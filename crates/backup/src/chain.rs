//! Incremental backups. One has all of its books, but only the events that its base lacks.
//!
//! Its manifest says how many of each shard's events it inherits. Those are the last ones of the base,
//! which may have inherited some in turn. Under a retention they can be fewer than the base has, so an
//! old backup is needed only while one of its own events is still remembered.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use tollgate_ledger::{Event, ShardId};
use tollgate_wire::{Cluster, Cursor};

use crate::{
    Backup, Manifest,
    file::{Part, Reader},
};

/// The backup that another adds to.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Base {
    pub id: String,
    /// Where it was at the time. A folder of the same name beside the later backup is tried first.
    pub path: String,
    /// By shard: how many of its last events are the first of the later backup.
    pub inherited: Vec<u64>,
}

/// A backup whose events a later one needs.
#[derive(Clone, Debug)]
pub(crate) struct Link {
    dir: PathBuf,
    manifest: Manifest,
    /// By shard: how many of its last events are needed.
    needed: Vec<u64>,
}

impl Link {
    /// How many events its own file has.
    fn own(&self, shard: usize) -> u64 {
        self.manifest.shards[shard].events.saturating_sub(self.manifest.inherited(shard))
    }

    fn base(&self) -> Result<Option<Self>> {
        let lacking = |(shard, needed): (usize, &u64)| needed.saturating_sub(self.own(shard));
        let needed = Vec::from_iter(self.needed.iter().enumerate().map(lacking));
        let base = self.manifest.base.as_ref().filter(|_| needed.iter().any(|&it| it > 0));
        let Some(Base { id, path, .. }) = base else { return Ok(None) };
        let name = Path::new(path).file_name().unwrap_or_default();
        let beside = self.dir.canonicalize()?.with_file_name(name);
        let is_it = |it: &Manifest| it.id() == *id && it.shards.len() == needed.len();
        let read = |dir: &Path| Some((dir.into(), Manifest::read(dir).ok().filter(is_it)?));
        let (dir, manifest) = read(&beside).or_else(|| read(path.as_ref())).with_context(|| {
            let found = match Manifest::read(&beside) {
                Ok(other) => format!("{} is backup {}", beside.display(), other.id()),
                Err(error) => error.to_string(),
            };
            let dir = self.dir.display();
            format!("{dir} adds to backup {id}, which was in {path}, and {found}; put it in either place")
        })?;
        Ok(Some(Self { dir, manifest, needed }))
    }

    fn events(&self, shard: ShardId) -> Result<impl Iterator<Item = Result<Event>> + use<>> {
        let (path, shard) = (Part::Events.path(&self.dir, shard), usize::from(shard));
        let mut events = Reader::open(path, &self.manifest.shards[shard].events_hash)?;
        let forgotten = self.own(shard).saturating_sub(self.needed[shard]);
        events.by_ref().take(forgotten as usize).try_for_each(|it| it.map(drop))?;
        Ok(events)
    }
}

/// A backup, and then each earlier one that it needs.
pub(crate) fn find(dir: &Path, manifest: &Manifest) -> Result<Vec<Link>> {
    let needed = manifest.shards.iter().map(|it| it.events).collect();
    let mut chain = vec![Link { dir: dir.into(), manifest: manifest.clone(), needed }];
    while let Some(base) = chain[chain.len() - 1].base()? {
        chain.push(base);
    }
    Ok(chain)
}

impl Manifest {
    /// How many of a shard's events are in earlier backups.
    pub fn inherited(&self, shard: usize) -> u64 {
        self.base.as_ref().and_then(|base| base.inherited.get(shard)).copied().unwrap_or(0)
    }
}

impl Backup {
    /// All of a shard's events. Only one file is open at a time.
    pub(crate) fn events(&self, shard: ShardId) -> Result<impl Iterator<Item = Result<Event>>> {
        Ok(self.links(shard)?.into_iter().rev().flat_map(move |link| {
            let (events, error) = match link.events(shard) {
                Ok(events) => (Some(events), None),
                Err(error) => (None, Some(Err(error))),
            };
            events.into_iter().flatten().chain(error)
        }))
    }

    /// Those that it does not inherit.
    pub(crate) fn own_events(&self, shard: ShardId) -> Result<impl Iterator<Item = Result<Event>>> {
        self.chain[0].events(shard)
    }

    /// The backups that have a shard's events, latest first. Each must have its file of them.
    fn links(&self, shard: ShardId) -> Result<Vec<&Link>> {
        let earlier = self.chain[1..].iter().filter(|link| link.needed[usize::from(shard)] > 0);
        let links = Vec::from_iter(self.chain[..1].iter().chain(earlier));
        for path in links.iter().map(|link| Part::Events.path(&link.dir, shard)) {
            path.metadata().with_context(|| crate::file::unreadable(&path))?;
        }
        Ok(links)
    }

    /// Where each shard's events end, provided that a backup of `cluster` can add to this one.
    pub(crate) fn ends_as_base(&self, cluster: &Cluster) -> Result<Vec<Cursor>> {
        let (dir, Manifest { cluster: theirs, flaw, .. }) = (self.dir.display(), &self.manifest);
        ensure!(
            *theirs == cluster.id && self.shard_count() == cluster.shard_count(),
            "{dir} is a backup of cluster {theirs}, and this is {}; {WITHOUT_BASE}",
            cluster.id
        );
        ensure!(flaw.is_none(), "in {dir} {}; {WITHOUT_BASE}", flaw.as_deref().unwrap_or_default());
        let end = |shard| {
            let books = self.links(shard).and_then(|_| self.books(shard))?;
            let (term, nonce) = books.last_leader();
            Ok(Cursor { event: books.last_event(), term, nonce, ..Cursor::default() })
        };
        (0..self.shard_count()).map(end).collect()
    }
}

pub(crate) const WITHOUT_BASE: &str = "take a backup without --base";
