//! All that a server has learnt of the cluster file, kept in its data folder.
//!
//! Replicas pass changes on among themselves, so the file that one is started with may be behind.
//! Going back to it would let a replaced peer in again.

use std::{
    fs::{self, File},
    io::{self, Write},
    path::{Path, PathBuf},
    thread,
    time::Duration,
};

use anyhow::{Context, Result};
use tollgate_wire::Cluster;
use tracing::warn;

use crate::events::{Event, Notifier};

const WATCH_INTERVAL: Duration = Duration::from_millis(200);

pub struct SavedCluster {
    path: PathBuf,
    saved: Option<Cluster>,
}

impl SavedCluster {
    /// A damaged file is passed over, since peers know better.
    pub fn read(dir: &Path) -> Self {
        let path = dir.join("cluster.toml");
        let saved = fs::read(&path).ok().and_then(|bytes| {
            let saved = String::from_utf8_lossy(&bytes).parse::<Cluster>();
            saved.inspect_err(|error| warn!(%error, "ignoring {}", path.display())).ok()
        });
        Self { path, saved }
    }

    /// What a server on `machine` goes by when it is started with `given`. A folder of another
    /// cluster is for storage to refuse.
    pub fn combine(&self, given: &Cluster, machine: &str) -> Result<Cluster> {
        match self.saved.as_ref().filter(|saved| saved.id == given.id) {
            Some(saved) => Ok(saved.restarted_with(given, machine)?),
            None => Ok(given.clone()),
        }
    }

    /// Returns once `cluster` is on disk.
    pub fn save(&mut self, cluster: &Cluster) -> Result<()> {
        if self.saved.as_ref() != Some(cluster) {
            self.write(cluster).with_context(|| format!("cannot write {}", self.path.display()))?;
            self.saved = Some(cluster.clone());
        }
        Ok(())
    }

    fn write(&self, cluster: &Cluster) -> io::Result<()> {
        let draft = self.path.with_extension("toml.new");
        let mut file = File::create(&draft)?;
        file.write_all(cluster.to_string().as_bytes())?;
        file.sync_all()?;
        fs::rename(draft, &self.path)?;
        File::open(self.path.with_file_name("."))?.sync_all()
    }
}

/// Reports the cluster file at `path`, and each later revision of it, from a thread of its own.
pub fn watch(path: PathBuf, notifier: Notifier) -> io::Result<()> {
    let mut seen = None;
    let mut look = move || {
        let modified = fs::metadata(&path).and_then(|file| file.modified()).ok();
        if std::mem::replace(&mut seen, modified) == modified {
            return None;
        }
        let cluster = fs::read_to_string(&path).ok()?.parse::<Cluster>();
        cluster.inspect_err(|error| warn!(%error, "ignoring {}", path.display())).ok()
    };
    let watch = move || {
        while look().is_none_or(|cluster| notifier.send(Event::Cluster(cluster.into()))) {
            thread::sleep(WATCH_INTERVAL);
        }
    };
    thread::Builder::new().name("watch".into()).spawn(watch).map(drop)
}
