//! Making a backup's folder from an object store, so that all which reads a backup can read a store too.

use std::{
    cmp::Reverse,
    collections::BTreeSet,
    fmt, fs,
    path::{Path, PathBuf},
    sync::Mutex,
};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tollgate_ledger::{Cut, PAGES, ShardId};
use tollgate_storage::{Relay, fork_between};
use tollgate_store::{Moment, Replayed, Source, block_on};
use tollgate_wire::{Cluster, StoreStatus, durable};

use crate::{
    Backup, Manifest, ShardManifest, Shared,
    file::{Part, Writer, unwritable},
    flaw, folder,
    turns::replay_each,
};

/// Which moment of a store a backup has. A restored cluster's file has it as text.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StoreMoment {
    /// A hash of the last entry that it has of each shard.
    pub id: String,
    /// The cluster that has written the store.
    pub cluster: String,
    /// It has nothing later than this Unix time.
    pub at_ms: u64,
    /// Whether the operator has chosen to leave out what came later.
    pub is_chosen: bool,
}

impl fmt::Display for StoreMoment {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { id, cluster, at_ms, is_chosen } = self;
        write!(f, "{id}+{}:{at_ms}:{cluster}", if *is_chosen { "at" } else { "latest" })
    }
}

impl StoreMoment {
    /// The one that `cluster` began with, if it was restored from a store.
    pub fn of(cluster: &Cluster) -> Option<Self> {
        let mut words = cluster.restored_from.as_ref()?.split('+');
        let (id, mut moment) = (words.next()?.into(), words.next()?.splitn(3, ':'));
        let (is_chosen, at_ms) = (moment.next()? == "at", moment.next()?.parse().ok()?);
        Some(Self { id, cluster: moment.next()?.into(), at_ms, is_chosen })
    }
}

/// A private folder that is removed again. It replaces one that an interrupted run has left.
pub struct Scratch(PathBuf);

impl Scratch {
    pub fn new(dir: PathBuf) -> Result<Self> {
        let cleared = if dir.exists() { fs::remove_dir_all(&dir) } else { Ok(()) };
        cleared
            .and_then(|()| durable::create_folder(&dir, 0o700))
            .with_context(|| unwritable(&dir))?;
        Ok(Self(dir))
    }

    pub fn path(&self) -> &Path {
        &self.0
    }
}

impl Drop for Scratch {
    fn drop(&mut self) {
        _ = fs::remove_dir_all(&self.0);
    }
}

/// A backup that has been made from a store.
pub struct Fetched {
    pub backup: Backup,
    /// How much later than the backup's time the store's last entry is.
    pub left_out_ms: u64,
}

impl Backup {
    /// Writes the store's latest whole moment, or the one `at_ms`, to `dir`, which must be new or empty.
    pub fn fetch(source: &Source, at_ms: Option<u64>, dir: &Path) -> Result<Fetched> {
        let moment = source.moment(at_ms)?;
        ensure!(
            at_ms.is_none_or(
                |it| it == moment.at_ms && it - moment.whole_ms <= StoreStatus::LAG_MS_MAX
            ),
            "the store lacks some shard's log of that time; the last whole moment before is --at {}",
            moment.whole_ms
        );
        let all = (0..moment.shard_count()).collect();
        let backup = write(source, &moment, at_ms.is_some(), all, dir)?;
        Ok(Fetched { backup, left_out_ms: moment.newest_ms.saturating_sub(moment.whole_ms) })
    }

    /// Writes only these `shards`, as they were at a moment that has been fetched before.
    pub fn fetch_again(
        source: &Source,
        earlier: &StoreMoment,
        shards: BTreeSet<ShardId>,
        dir: &Path,
    ) -> Result<Self> {
        let moment = match source.moment(Some(earlier.at_ms)) {
            Ok(moment) if id(&moment) == earlier.id => moment,
            // No one time names a moment at which each shard goes by its own clock.
            _ if !earlier.is_chosen => source.moment(None)?,
            other => other?,
        };
        ensure!(
            id(&moment) == earlier.id && shards.last() < Some(&moment.shard_count()),
            "the store has changed since `tollgate init --restore`; stop the old cluster, and begin again"
        );
        write(source, &moment, earlier.is_chosen, shards, dir)
    }
}

fn id(moment: &Moment) -> String {
    tollgate_ledger::with_encoding(&moment.positions(), blake3::hash).to_hex()[..32].into()
}

fn write(
    source: &Source,
    moment: &Moment,
    is_chosen: bool,
    wanted: BTreeSet<ShardId>,
    dir: &Path,
) -> Result<Backup> {
    folder::create_for_backup(dir)?;
    let _lock = folder::claim_for_backup(dir)?;
    let absent =
        |it: &tollgate_consensus::Position| ShardManifest { term: it.term, ..Default::default() };
    let shards = Mutex::new(Vec::from_iter(moment.positions().iter().map(|it| (absent(it), None))));
    let replayed_shards = Relay::new(wanted.iter().copied());
    replay_each(&Vec::from_iter(wanted.iter().copied()), |shard| {
        let baton = replayed_shards.baton(shard);
        let scratch = Scratch::new(Part::Replay.path(dir, shard))?;
        let mut replayed = source.replay(moment, shard, u64::MAX, scratch.path())?;
        replayed.finish_doubling(shard, moment.shard_count())?;
        let (forks, cut) = (replayed.books.forks(), replayed.books.cut());
        baton.pass((forks.to_vec(), cut.forgotten));
        let kin =
            wanted.range(..shard).filter_map(|&it| Some((fork_between(forks, shard, it)?, it)));
        let shared =
            kin.max_by_key(|&(fork, it)| (fork.event, Reverse(it))).and_then(|(fork, lower)| {
                let (_, forgotten) =
                    replayed_shards.wait(lower).filter(|it| it.0.contains(&fork))?;
                Shared::plan(&cut, (lower, *forgotten), fork.event)
            });
        let listed = block_on(write_shard(&replayed, (&cut, shared), dir))?;
        shards.lock().expect("nothing panics with it")[usize::from(shard)] = (listed, Some(cut));
        Ok(replayed.books.size_in_wallets())
    })?;
    let (shards, cuts): (Vec<_>, Vec<_>) =
        shards.into_inner().expect("nothing has panicked").into_iter().unzip();
    let cuts = Vec::from_iter(cuts.into_iter().flatten());
    let cluster = source.cluster.clone();
    let manifest = Manifest {
        cluster: cluster.clone(),
        checkpoint: cuts.iter().map(|it| it.number).max().unwrap_or(0),
        at_ms: moment.whole_ms,
        version: cuts.iter().map(|it| it.version).max(),
        flaw: if cuts.len() == shards.len() { flaw(&cuts) } else { None },
        shards,
        base: None,
        from_store: Some(StoreMoment { id: id(moment), cluster, at_ms: moment.at_ms, is_chosen }),
    };
    manifest.write(dir, Vec::new())?;
    Backup::new(dir, manifest)
}

async fn write_shard(
    replayed: &Replayed,
    (cut, shared): (&Cut, Option<Shared>),
    dir: &Path,
) -> Result<ShardManifest> {
    let books = &replayed.books;
    let mut file = Writer::create(Part::Books.path(dir, books.shard())).await?;
    for number in 0..PAGES {
        file.append(&[Bytes::from(books.page(number))]).await?;
    }
    let books_hash = file.finish().await?;
    let mut file = Writer::create(Part::Events.path(dir, books.shard())).await?;
    let (gap, mut before) = (shared.map_or(0..0, |it| it.bounds(cut)), cut.forgotten..);
    for (_, mut events) in replayed.events(cut.forgotten) {
        events.retain(|_| before.next().is_some_and(|it| !gap.contains(&it)));
        file.append(&events).await?;
    }
    let (digest, events, events_hash) =
        (cut.digest.hash, cut.last_event - cut.forgotten, file.finish().await?);
    Ok(ShardManifest { digest, events, term: cut.term, books_hash, events_hash, shared })
}
