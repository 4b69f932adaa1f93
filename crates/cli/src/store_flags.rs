//! What the commands that name an object store have in common.

use std::{
    path::{Path, PathBuf},
    time::{Duration, SystemTime},
};

use anyhow::{Context, Result, bail, ensure};
use tollgate_backup::{Backup, Fetched, SCRATCH, Scratch, StoreMoment};
use tollgate_store::{Choice, Key, Source, Url};
use tollgate_wire::{Cluster, Settings, StoreStatus, StoreTarget};

use crate::{
    output::{note, printable, rfc3339, warn},
    period::unix_ms,
};

/// Which cluster's backup to read in a store.
#[derive(Clone, clap::Args)]
pub struct SourceFlags {
    /// The file with the store's key. `init --store` creates it if it is missing
    #[arg(long, value_name = "FILE")]
    pub store_key: Option<PathBuf>,
    /// The ID of the cluster to read, if the store has several
    #[arg(long, value_name = "CLUSTER")]
    of: Option<String>,
    /// The log to follow, if the store has two histories of a shard. May be repeated
    #[arg(long, value_name = "NAME")]
    branch: Vec<String>,
}

/// Which moment of that backup to read.
#[derive(clap::Args)]
pub struct StoreMomentFlags {
    #[command(flatten)]
    pub source: SourceFlags,
    /// Take a store as it was at this time, such as 2027-01-31T09:30:00Z or Unix milliseconds
    /// [default: the latest]
    #[arg(long, value_name = "TIME", value_parser = past_ms)]
    at: Option<u64>,
}

fn past_ms(text: &str) -> Result<u64, &'static str> {
    let is_past =
        |&ms: &u64| SystemTime::UNIX_EPOCH + Duration::from_millis(ms) <= SystemTime::now();
    Some(unix_ms(text)?).filter(is_past).ok_or("that time is yet to come")
}

/// The store that a path on the command line stands for, if it is a URL.
pub fn as_url(path: &Path) -> Result<Option<Url>> {
    path.to_str().filter(|it| Url::is_meant(it)).map(str::parse).transpose()
}

/// The setting of that name, for a cluster that is restored from `source`. Its books name the store that their
/// history was written to, of which this may be the only copy.
pub fn store_copy(source: Option<&Path>) -> Result<Option<String>> {
    Ok(source.map(as_url).transpose()?.flatten().map(|url| url.to_string()))
}

/// Fails if a setting names a store in a way that the flags refuse, as with a password. Anybody may read those.
pub fn check_urls(settings: &Settings) -> Result<()> {
    let mut urls = settings.store.iter().map(|it| &it.url).chain(&settings.store_copy);
    urls.try_for_each(|it| it.parse::<Url>().map(drop))
}

/// Prepares a store and its key for a cluster to ship to.
pub fn target(url: &Url, key_file: Option<&Path>, is_dev: bool) -> Result<StoreTarget> {
    let read = |path: &Path| {
        if Key::create(path)? {
            note(format_args!(
                "Wrote a new key to {}. Nothing can be restored without it, so keep a copy away from the \
                 cluster, whose machines do not need it.",
                path.display()
            ));
        }
        Key::read(path).map(|it| it.public_text())
    };
    let target =
        StoreTarget { url: url.to_string(), public_key: key_file.map(read).transpose()?, id: None };
    if let Some(flaw) = target.flaw(is_dev) {
        bail!(flaw);
    }
    url.create_folder().map(|id| StoreTarget { id, ..target })
}

impl SourceFlags {
    /// Opens the store. The file of a cluster that has been `restored` says what in it is meant.
    pub fn open(&self, url: &Url, restored: Option<&Cluster>) -> Result<Source> {
        let cluster = restored.and_then(StoreMoment::of).map(|it| it.cluster).or(self.of.clone());
        ensure!(
            self.of.is_none() || self.of == cluster,
            "the cluster file was made for cluster {}; leave out --of",
            cluster.unwrap_or_default()
        );
        let key = self.store_key.as_deref().map(Key::read).transpose()?;
        let source = Source::open(url, Choice { key, cluster, branches: self.branch.clone() })?;
        if source.has_other_key {
            warn("the store also has this cluster under another key, and that copy may be newer");
        }
        if let Some((at_ms, next)) = source.successor() {
            let fate = match Url::recorded(&next) {
                Ok(next) => format!("Later payments are in {}", printable(&next.root())),
                Err(_) => "It has nothing later".into(),
            };
            warn(format_args!(
                "the cluster stopped shipping to this store at {}. {fate}",
                rfc3339(at_ms)
            ));
        }
        Ok(source)
    }
}

impl StoreMomentFlags {
    /// Makes a backup of the store in `dir`.
    pub fn fetch(&self, url: &Url, dir: &Path) -> Result<Backup> {
        let Fetched { backup, left_out_ms } =
            Backup::fetch(&self.source.open(url, None)?, self.at, dir)?;
        if self.at.is_none() && left_out_ms > StoreStatus::LAG_MS_MAX {
            warn(format_args!(
                "some shard's log in the store ends at {}, and others go on for {} s; `tollgate recover` \
                 brings back what a restore has to leave out",
                rfc3339(backup.manifest().at_ms),
                left_out_ms / 1_000,
            ));
        }
        Ok(backup)
    }

    /// Opens a backup's folder, or fetches a store into a folder in `dir`, which lasts as long as its `Scratch`.
    /// For one `machine` of a cluster it fetches only that one's shards, at the moment that the file names.
    pub fn open_backup(
        &self,
        source: Option<&Path>,
        dir: &Path,
        machine: Option<(&Cluster, &str)>,
    ) -> Result<Option<(Backup, Option<Scratch>)>> {
        let Some(url) = source.map(as_url).transpose()?.flatten() else {
            ensure!(
                self.at.is_none() && self.source.of.is_none() && self.source.branch.is_empty(),
                "--at, --of and --branch are for restoring a store, such as file:///folder"
            );
            return source.map(|it| Ok((Backup::open(it)?, None))).transpose();
        };
        let new_scratch = || {
            std::fs::create_dir_all(dir)
                .with_context(|| format!("cannot make {}", dir.display()))?;
            Scratch::new(dir.join(SCRATCH))
        };
        let Some((cluster, machine)) = machine else {
            let scratch = new_scratch()?;
            return Ok(Some((self.fetch(&url, scratch.path())?, Some(scratch))));
        };
        let origin = StoreMoment::of(cluster)
            .context("a store needs a new cluster file: run `tollgate init --restore URL`")?;
        ensure!(
            self.at.is_none_or(|at| origin.is_chosen && at >= origin.at_ms),
            "the cluster file has chosen the moment already; give --at to `tollgate init --restore`"
        );
        let source = self.source.open(&url, Some(cluster))?;
        let shards = cluster.nodes().filter(|&it| cluster.is_on(it, machine)).map(|it| it.shard);
        let scratch = new_scratch()?;
        let backup = Backup::fetch_again(&source, &origin, shards.collect(), scratch.path())?;
        Ok(Some((backup, Some(scratch))))
    }
}
