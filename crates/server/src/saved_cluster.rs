//! All that a server has learnt of the cluster file, kept in its data folder.
//!
//! Replicas pass changes on among themselves, so the file that one is started with may be behind.
//! Going back to it would let a replaced peer in again.
//!
//! Saving takes two syncs, and a cluster that is growing changes its file hundreds of times. So the
//! server waits only for the changes that its own replicas rely on.

use std::{
    fs::{self, File},
    io::{self, Write},
    path::{Path, PathBuf},
    sync::{Arc, Mutex, PoisonError},
    thread,
    time::Duration,
};

use anyhow::{Context, Result};
use tollgate_wire::{Cluster, Node};
use tracing::warn;

use crate::events::{Event, Notifier};

const WATCH_INTERVAL: Duration = Duration::from_millis(200);

pub struct SavedCluster {
    /// What is on the disk, or is on its way there.
    saved: Option<Arc<Cluster>>,
    /// Counts the saves, so that a late one cannot replace a later one.
    number: u64,
    file: Arc<Mutex<SavedFile>>,
}

struct SavedFile {
    path: PathBuf,
    number: u64,
}

impl SavedCluster {
    /// A damaged file is passed over, since peers know better.
    pub fn read(dir: &Path) -> Self {
        let path = dir.join("cluster.toml");
        let saved = fs::read(&path).ok().and_then(|bytes| {
            let saved = String::from_utf8_lossy(&bytes).parse::<Cluster>();
            saved.inspect_err(|error| warn!(%error, "ignoring {}", path.display())).ok()
        });
        let file = Arc::new(Mutex::new(SavedFile { path, number: 0 }));
        Self { saved: saved.map(Arc::new), number: 0, file }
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
    pub fn save(&mut self, cluster: &Arc<Cluster>) -> Result<()> {
        if self.saved.as_ref() == Some(cluster) {
            return Ok(());
        }
        self.begin_save(cluster)()
    }

    /// The same if the machines have changed, or a seat has moved in a shard that `is_ours`. Any other
    /// change is saved in the background, and a crash that loses it only makes us hear of it again.
    pub fn update(&mut self, cluster: &Arc<Cluster>, is_ours: impl Fn(Node) -> bool) -> Result<()> {
        let can_wait = self.saved.as_ref().is_some_and(|saved| {
            let mut ours = cluster.nodes().filter(|&node| is_ours(node));
            (&saved.machines, &saved.settings) == (&cluster.machines, &cluster.settings)
                && ours.all(|node| saved.placement(node) == cluster.placement(node))
        });
        if !can_wait {
            return self.save(cluster);
        }
        let save = self.begin_save(cluster);
        let save = move || save().unwrap_or_else(|error| warn!("{error:#}"));
        Ok(thread::Builder::new().name("cluster-file".into()).spawn(save).map(drop)?)
    }

    fn begin_save(&mut self, cluster: &Arc<Cluster>) -> impl FnOnce() -> Result<()> + use<> {
        (self.saved, self.number) = (Some(cluster.clone()), self.number + 1);
        let (cluster, number, file) = (cluster.clone(), self.number, self.file.clone());
        move || {
            let mut file = file.lock().unwrap_or_else(PoisonError::into_inner);
            if file.number < number {
                file.write(&cluster)
                    .with_context(|| format!("cannot write {}", file.path.display()))?;
                file.number = number;
            }
            Ok(())
        }
    }
}

impl SavedFile {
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
