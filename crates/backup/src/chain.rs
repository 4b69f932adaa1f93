//! Incremental backups. One has all of its books, but only the events that its base lacks.
//!
//! Its manifest says how many of each shard's events it inherits. Those are the last ones of the base,
//! which may have inherited some in turn. Under a retention they can be fewer than the base has, so an
//! old backup is needed only while one of its own events is still remembered. A quiet shard's events may lie
//! beyond such a backup, so each later one keeps a copy of its manifest.

use std::{
    collections::{BTreeMap, BTreeSet},
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use tollgate_ledger::{Event, ShardId};
use tollgate_wire::{Cluster, Cursor};

use crate::{Backup, Manifest, file::Part, shared::Events};

/// The backup that another adds to.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Base {
    pub id: String,
    /// Where it was at the time. It is also sought wherever it would be if both backups have moved together.
    pub path: String,
    /// By shard: how many of its last events are the first of the later backup.
    pub inherited: Vec<u64>,
}

/// A backup whose events a later one needs.
#[derive(Clone, Debug)]
pub(crate) struct Link {
    /// If it has been deleted, that of the next backup that is there.
    dir: PathBuf,
    /// If it has been deleted, the folders that it may have been in.
    near: Vec<PathBuf>,
    manifest: Manifest,
    /// By shard: how many of its last events are needed.
    needed: Vec<u64>,
}

impl Link {
    /// How many events its own file has.
    fn own(&self, shard: usize) -> u64 {
        self.manifest.shards[shard].events.saturating_sub(self.manifest.inherited(shard))
    }

    /// Whether any of the events in its own file are needed.
    fn is_read(&self, shard: usize) -> bool {
        self.needed[shard].min(self.own(shard)) > 0
    }

    fn is_passed_over(&self) -> bool {
        !(0..self.needed.len()).any(|shard| self.is_read(shard))
    }

    /// `copies` are manifests by their IDs.
    fn base(&self, copies: &BTreeMap<String, Manifest>) -> Result<Option<Self>> {
        let lacking = |(shard, needed): (usize, &u64)| needed.saturating_sub(self.own(shard));
        let needed = Vec::from_iter(self.needed.iter().enumerate().map(lacking));
        let base = self.manifest.base.as_ref().filter(|_| needed.iter().any(|&it| it > 0));
        let Some(Base { id, path, .. }) = base else { return Ok(None) };
        let name = Path::new(path).file_name().unwrap_or_default();
        let here = self.dir.canonicalize()?;
        let beside = here.with_file_name(name);
        let is_it = |it: &Manifest| it.id() == *id && it.shards.len() == needed.len();
        let read = |dir: &Path| Some((dir.into(), Manifest::read(dir).ok().filter(is_it)?));
        let near =
            Vec::from_iter(here.parent().map(PathBuf::from).into_iter().chain(self.near.clone()));
        let found = places(&near, path.as_ref()).find_map(|dir| read(&dir));
        if let (None, Some(manifest)) = (&found, copies.get(id).cloned().filter(is_it)) {
            let above =
                places(&near, path.as_ref()).filter_map(|it| it.parent()?.canonicalize().ok());
            let near = BTreeSet::from_iter(above).into_iter().collect();
            let link = Self { dir: self.dir.clone(), near, manifest, needed: needed.clone() };
            if link.is_passed_over() {
                return Ok(Some(link));
            }
        }
        let (dir, manifest) = found.with_context(|| {
            let found = match Manifest::read(&beside) {
                Ok(other) => format!("{} is backup {}", beside.display(), other.id()),
                Err(error) => error.to_string(),
            };
            let dir = self.dir.display();
            format!("{dir} adds to backup {id}, which was in {path}, and {found}; put it in either place")
        })?;
        Ok(Some(Self { dir, near: Vec::new(), manifest, needed }))
    }

    /// The folder that this one is a copy of, if that is still where it was taken or beside the earlier backup `base`.
    fn original(&self, base: &Path) -> Option<PathBuf> {
        let (here, taken_in) = (self.dir.canonicalize().ok()?, Manifest::taken_in(&self.dir));
        if taken_in.as_ref().is_some_and(|it| it.canonicalize().is_ok_and(|it| it == here)) {
            return None;
        }
        let beside = base.with_file_name(taken_in.as_ref().unwrap_or(&here).file_name()?);
        let is_twin = |it: &PathBuf| {
            *it != here && Manifest::read(it).is_ok_and(|it| it.id() == self.manifest.id())
        };
        taken_in.into_iter().chain([beside]).filter_map(|it| it.canonicalize().ok()).find(is_twin)
    }

    /// Opens its own files of a shard's events, which checks their hashes.
    fn open(&self, shard: ShardId) -> Result<Events> {
        self.manifest.open_events(&self.dir, shard)
    }

    fn events(&self, shard: ShardId) -> Result<impl Iterator<Item = Result<Event>> + use<>> {
        let (mut events, shard) = (self.open(shard)?, usize::from(shard));
        let forgotten = self.own(shard).saturating_sub(self.needed[shard]);
        events.by_ref().take(forgotten as usize).try_for_each(|it| it.map(drop))?;
        Ok(events)
    }
}

/// Where a folder that was at `former` may be, if it has moved together with one that is now in any of the folders `near`.
/// That is some end of its path, below one of those or a folder above. The nearest come first, and `former` is among them.
fn places<'a>(near: &'a [PathBuf], former: &'a Path) -> impl Iterator<Item = PathBuf> + 'a {
    let ends = former.ancestors().skip(1).filter_map(|above| former.strip_prefix(above).ok());
    near.iter()
        .flat_map(|it| it.ancestors())
        .flat_map(move |above| ends.clone().map(|end| above.join(end)))
}

/// A backup, and then each earlier one that it needs.
pub(crate) fn find(dir: &Path, manifest: &Manifest) -> Result<Vec<Link>> {
    let needed = manifest.shards.iter().map(|it| it.events).collect();
    let mut chain =
        vec![Link { dir: dir.into(), near: Vec::new(), manifest: manifest.clone(), needed }];
    let mut copies = BTreeMap::new();
    loop {
        let last = &chain[chain.len() - 1];
        // A backup that is being taken has no file yet.
        if (chain.len() == 1 || last.dir != chain[chain.len() - 2].dir)
            && let Ok((_, earlier)) = Manifest::read_with(&last.dir)
        {
            copies.extend(earlier.into_iter().map(|it| (it.id(), it)));
        }
        let Some(base) = last.base(&copies)? else { return Ok(chain) };
        chain.push(base);
    }
}

impl Manifest {
    /// How many of a shard's events are in earlier backups.
    pub fn inherited(&self, shard: usize) -> u64 {
        self.base.as_ref().and_then(|base| base.inherited.get(shard)).copied().unwrap_or(0)
    }
}

impl Backup {
    /// All of a shard's events. Only the files of one backup are open at a time.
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
        let earlier = self.chain[1..].iter().filter(|link| link.is_read(shard.into()));
        let links = Vec::from_iter(self.chain[..1].iter().chain(earlier));
        for link in &links {
            for path in link.manifest.files_of(shard).map(|it| Part::Events.path(&link.dir, it)) {
                path.metadata().with_context(|| crate::file::unreadable(&path))?;
            }
        }
        Ok(links)
    }

    /// Where the earlier backups that have some of its events were found, latest first.
    pub fn base_folders(&self) -> impl Iterator<Item = &Path> {
        self.chain[1..].iter().filter(|it| !it.is_passed_over()).map(|it| it.dir.as_path())
    }

    /// Fails if it is a copy, or adds to one, that was made without its base, and so reads its original's.
    pub(crate) fn check_copied_whole(&self) -> Result<()> {
        let earlier = self.chain[1..].iter().filter(|it| !it.is_passed_over());
        let read = Vec::from_iter(self.chain[..1].iter().chain(earlier));
        for (later, base) in read.iter().zip(&read[1..]) {
            let (here, found) = (later.dir.canonicalize()?, base.dir.canonicalize()?);
            let Some(original) =
                later.original(&found).filter(|_| base.dir.parent() != here.parent())
            else {
                continue;
            };
            let is_found = |it: &Path| it.canonicalize().is_ok_and(|it| it == found);
            ensure!(
                !Self::open(&original).is_ok_and(|it| it.base_folders().any(is_found)),
                "{} is a copy of {}, and lacks its base, which was found only in {}; copy that too, \
                 and put it beside the copy",
                here.display(),
                original.display(),
                found.display()
            );
        }
        Ok(())
    }

    /// The manifests of the earlier backups that only lead to others.
    pub(crate) fn passed_over(&self) -> Vec<&Manifest> {
        self.chain[1..].iter().filter(|it| it.is_passed_over()).map(|it| &it.manifest).collect()
    }

    /// Fails unless the copies of those in its own manifest are sound.
    pub(crate) fn check_copies(&self) -> Result<()> {
        let (_, copies) = Manifest::read_with(&self.dir)?;
        ensure!(
            copies.is_empty()
                || copies
                    .iter()
                    .map(Manifest::id)
                    .eq(self.passed_over().into_iter().map(Manifest::id)),
            "the manifest in {} is damaged; use another copy",
            self.dir.display()
        );
        Ok(())
    }

    /// Where each shard's events end, provided that a backup of `cluster` can add to this one.
    pub(crate) fn ends_as_base(&self, cluster: &Cluster) -> Result<Vec<Cursor>> {
        let (dir, Manifest { cluster: theirs, flaw, .. }) = (self.dir.display(), &self.manifest);
        ensure!(
            *theirs == cluster.id,
            "{dir} is a backup of cluster {theirs}, and this is {}; {WITHOUT_BASE}",
            cluster.id
        );
        ensure!(
            self.shard_map() == cluster.shard_map(),
            "{dir} has {} shards, and the cluster has {}; {WITHOUT_BASE}",
            self.shard_count(),
            cluster.shard_count()
        );
        ensure!(flaw.is_none(), "in {dir} {}; {WITHOUT_BASE}", flaw.as_deref().unwrap_or_default());
        let end = |shard| {
            for link in self.links(shard)? {
                _ = link.open(shard).context("a backup that adds to it could not be restored")?;
            }
            let books = self.books(shard)?;
            let (term, nonce) = books.last_leader();
            Ok(Cursor { event: books.last_event(), term, nonce, ..Cursor::default() })
        };
        (0..self.shard_count()).map(end).collect()
    }
}

pub(crate) const WITHOUT_BASE: &str = "take a backup without --base";
