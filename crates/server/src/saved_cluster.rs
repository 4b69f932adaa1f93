//! All that a server has learnt of the cluster file, kept in its data folder.
//!
//! Replicas pass changes on among themselves, so the file that one is started with may be behind.
//!
//! Saving takes two syncs, so another thread does it, and the server acts on a peer's news at once. That
//! is safe, because consensus logs who holds each seat before it votes or acknowledges anything. A
//! server that crashes in between only has to hear of the change again, so some disk must still have
//! it. The host's driver therefore makes three things wait for the save:
//!
//! - A move that a replica has read in its log. Until then nobody acts on it, or is told of it.
//! - A snapshot, since it lets a replica discard the log entry that made a move.
//! - The answer to an operator who has changed the machines or the settings, which no log records.

use std::{
    fs::{self, File},
    io::{self, Write},
    path::{Path, PathBuf},
    sync::{Arc, Mutex},
    thread,
    time::{Duration, SystemTime},
};

use anyhow::{Context, Result};
use tollgate_wire::{BadCluster, Cluster, Introduction};
use tracing::warn;

use crate::{
    events::{Event, Notifier},
    pool::Pool,
};

const WATCH_INTERVAL: Duration = Duration::from_millis(200);

/// The file in the data folder. Any thread may bring it up to date.
pub struct SavedCluster {
    path: PathBuf,
    latest: Mutex<Option<Arc<Cluster>>>,
    /// Locked for the whole of a write.
    on_disk: Mutex<Option<Arc<Cluster>>>,
}

impl SavedCluster {
    /// A damaged file is passed over, since peers know better.
    pub fn read(dir: &Path) -> Self {
        let path = dir.join("cluster.toml");
        let saved = if_sound(&path, Cluster::read_sealed(&path)).map(Arc::new);
        // The file of an earlier release has no checksum, so the first flush writes it again.
        let is_sealed =
            |it: &Arc<Cluster>| fs::read_to_string(&path).is_ok_and(|text| text == it.sealed());
        let on_disk = Mutex::new(saved.clone().filter(is_sealed));
        Self { path, latest: Mutex::new(saved), on_disk }
    }

    /// What a server on `machine` goes by when it is started with `given`. A folder of another
    /// cluster is for storage to refuse.
    pub fn combine(&self, given: &Cluster, machine: &str) -> Result<Cluster> {
        match self.latest().filter(|saved| saved.id == given.id) {
            Some(saved) => saved
                .restarted_with(given, machine)
                .with_context(|| format!("compared with {}", self.path.display())),
            None => Ok(given.clone()),
        }
    }

    /// Gives the next flush something new to write. This never waits for the disk.
    pub fn set(&self, cluster: &Arc<Cluster>) {
        *self.latest.lock().expect("no holder panics") = Some(cluster.clone());
    }

    /// The same, but keeps what other event loops have added, which `cluster` may still lack.
    pub fn add(&self, cluster: &Arc<Cluster>) {
        let mut latest = self.latest.lock().expect("no holder panics");
        *latest = Some(latest.as_ref().map_or(cluster.clone(), |it| cluster.merged(it).into()));
    }

    /// Returns once all that was set before the call is on disk.
    pub fn flush(&self) -> Result<()> {
        let mut on_disk = self.on_disk.lock().expect("no holder panics");
        if let Some(latest) = self.latest().filter(|latest| on_disk.as_ref() != Some(latest)) {
            self.write(&latest).with_context(|| format!("cannot write {}", self.path.display()))?;
            *on_disk = Some(latest);
        }
        Ok(())
    }

    fn latest(&self) -> Option<Arc<Cluster>> {
        self.latest.lock().expect("no holder panics").clone()
    }

    fn write(&self, cluster: &Cluster) -> io::Result<()> {
        let draft = self.path.with_extension("toml.new");
        let mut file = File::create(&draft)?;
        file.write_all(cluster.sealed().as_bytes())?;
        file.sync_all()?;
        fs::rename(draft, &self.path)?;
        File::open(self.path.with_file_name("."))?.sync_all()
    }
}

/// Flushes the file on a thread of its own.
pub struct ClusterWriter {
    pub file: Arc<SavedCluster>,
    thread: Pool,
}

impl ClusterWriter {
    pub fn new(file: Arc<SavedCluster>, notifier: &Notifier) -> io::Result<Self> {
        Ok(Self { file, thread: Pool::new("cluster-file", 1, || {}, notifier)? })
    }

    /// Begins a flush. An [`Event::ClusterSaved`] follows.
    pub fn begin_flush(&self) {
        let file = self.file.clone();
        self.thread.run(move || Event::ClusterSaved(file.flush()));
    }
}

/// Reports the cluster file at `path`, each later revision of it, and each newcomer that `up` leaves
/// beside it from now on. It does so from a thread of its own.
pub fn watch(
    path: PathBuf,
    loops: Vec<Notifier>,
    goes_on: impl Fn() -> bool + Send + 'static,
) -> io::Result<()> {
    let newcomer_path = Introduction::path_beside(&path);
    let (mut cluster_seen, mut newcomer_seen) = (None, modified(&newcomer_path));
    let read = Cluster::reader_for(&path);
    let mut look = move || {
        let is_news = has_changed(&path, &mut cluster_seen);
        let cluster = is_news.then(|| if_sound(&path, read(&path))).flatten();
        // One that is read while it is being written is written again, for as long as it is news.
        let newcomer = has_changed(&newcomer_path, &mut newcomer_seen)
            .then(|| fs::read_to_string(&newcomer_path))
            .and_then(|text| text.ok()?.parse::<Introduction>().ok());
        loops.iter().all(|notifier| {
            let cluster = cluster.clone().map(|it| Event::Cluster(it.into()));
            let newcomer = newcomer.clone().map(|it| Event::Newcomer(it.into()));
            cluster.into_iter().chain(newcomer).all(|event| notifier.send(event))
        })
    };
    let watch = move || {
        while goes_on() && look() {
            thread::sleep(WATCH_INTERVAL);
        }
    };
    thread::Builder::new().name("watch".into()).spawn(watch).map(drop)
}

fn if_sound(path: &Path, read: Result<Option<Cluster>, BadCluster>) -> Option<Cluster> {
    read.inspect_err(|error| warn!(%error, "ignoring {}", path.display())).ok()?
}

fn has_changed(path: &Path, seen: &mut Option<SystemTime>) -> bool {
    std::mem::replace(seen, modified(path)) != *seen
}

fn modified(path: &Path) -> Option<SystemTime> {
    fs::metadata(path).and_then(|file| file.modified()).ok()
}
