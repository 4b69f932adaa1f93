//! Watches the room on a server's volume, and what its replicas take of it.
//!
//! The replicas of a full volume stop only now and then, and would look well in between. Long before
//! that, [a copy gives way](tollgate_replica::Replica::set_disk), and so does a history that was set aside.

use std::{
    collections::BTreeMap,
    io,
    path::{Path, PathBuf},
    sync::{Arc, Mutex},
    thread,
    time::Duration,
};

use tollgate_storage::{ReplicaFolder, Volume};
use tollgate_wire::{DiskRoom, Node, ServerId, clock};

use crate::events::{Event, Notifier};

const INTERVAL: Duration = Duration::from_secs(1);
/// Near its reserve the volume is looked at more often, as if copies could fill it at this rate.
const INTERVAL_MIN: Duration = Duration::from_millis(10);
const FILL_BYTES_PER_S: f64 = 2e9;
/// A smaller change can wait for the next regular report.
const NEWS_BYTES: u64 = 1 << 20;
/// Measuring the folders is followed by a rest that is so many times as long, up to a limit.
const REST_PER_MEASURING: u32 = 200;
const REST_MAX: Duration = Duration::from_secs(30);

/// What was last seen of the volume.
#[derive(Clone)]
pub struct Reading {
    volume: Volume,
    sizes: Arc<Sizes>,
}

#[derive(Default)]
struct Sizes {
    by_replica: BTreeMap<Node, u64>,
    snapshots: BTreeMap<Node, u64>,
    /// The part of each that a copy of another half could link. None unless the server is shared.
    sealed: Option<BTreeMap<Node, u64>>,
    all_bytes: u64,
    largest_snapshot_bytes: u64,
}

impl Reading {
    pub fn is_full(&self) -> bool {
        self.volume.is_full()
    }

    /// None if the file system does not tell its size.
    pub fn room_of(&self, node: Node) -> Option<DiskRoom> {
        (self.volume.bytes > 0).then(|| DiskRoom {
            free_bytes: self.volume.free_bytes,
            reserve_bytes: self.reserve_bytes(),
            own_bytes: self.sizes.by_replica.get(&node).copied().unwrap_or(0),
            snapshot_bytes: self.sizes.snapshots.get(&node).copied().unwrap_or(0),
            sealed_bytes: self.sizes.sealed.as_ref().map(|it| it.get(&node).copied().unwrap_or(0)),
        })
    }

    /// What background work must leave free for the replicas that serve.
    pub fn least_free_bytes(&self) -> u64 {
        self.room_of(Node::joiner(0)).map_or(0, DiskRoom::last_reserve_bytes)
    }

    pub fn reserve_bytes(&self) -> u64 {
        let Sizes { all_bytes, largest_snapshot_bytes, .. } = *self.sizes;
        DiskRoom::reserve(all_bytes, largest_snapshot_bytes, self.volume.bytes)
    }
}

#[derive(Clone)]
pub struct Watcher {
    dir: PathBuf,
    server: ServerId,
    /// How many servers its machine runs. The others are taken to have as much data as this one.
    servers: u64,
    sizes: Arc<Mutex<Arc<Sizes>>>,
}

impl Watcher {
    pub fn new(dir: &Path, server: ServerId, servers: usize) -> Self {
        Self { dir: dir.into(), server, servers: servers as u64, sizes: Arc::default() }
    }

    pub fn read(&self) -> Option<Reading> {
        let sizes = self.sizes.lock().expect("no holder panics").clone();
        Some(Reading { volume: Volume::of(&self.dir).ok()?, sizes })
    }

    /// Keeps every loop informed. Measuring the folders can take long, so that has a thread of its own.
    pub fn start(
        self,
        loops: Vec<Notifier>,
        goes_on: impl Fn() -> bool + Clone + Send + 'static,
    ) -> io::Result<()> {
        let (this, still) = (self.clone(), goes_on.clone());
        thread::Builder::new().name("disk sizes".into()).spawn(move || this.tend(still))?;
        thread::Builder::new()
            .name("disk room".into())
            .spawn(move || self.report(&loops, goes_on))?;
        Ok(())
    }

    fn report(&self, loops: &[Notifier], goes_on: impl Fn() -> bool) {
        let (mut told_bytes, mut due) = (0, clock::now());
        while goes_on() {
            let Some(reading) = self.read() else {
                thread::sleep(INTERVAL);
                continue;
            };
            let free_bytes = reading.volume.free_bytes;
            if clock::now() >= due || free_bytes.abs_diff(told_bytes) >= NEWS_BYTES {
                (told_bytes, due) = (free_bytes, clock::now() + INTERVAL);
                loops.iter().for_each(|it| _ = it.send(Event::Disk(reading.clone())));
            }
            let spare_bytes = free_bytes.saturating_sub(reading.reserve_bytes());
            let time_left = Duration::from_secs_f64(spare_bytes as f64 / FILL_BYTES_PER_S);
            thread::sleep(time_left.clamp(INTERVAL_MIN, INTERVAL));
        }
    }

    fn tend(&self, goes_on: impl Fn() -> bool) {
        let mut due = clock::now();
        loop {
            thread::sleep(INTERVAL);
            if !goes_on() {
                return;
            }
            let began = clock::now();
            if began >= due {
                let sizes = Arc::new(self.measure());
                *self.sizes.lock().expect("no holder panics") = sizes;
                due = began + ((clock::now() - began) * REST_PER_MEASURING).min(REST_MAX);
            }
            self.trim_aside();
        }
    }

    fn measure(&self) -> Sizes {
        let sealed = self.server.is_shared().then(BTreeMap::new);
        let mut sizes = Sizes { sealed, ..Sizes::default() };
        for folder in ReplicaFolder::all(&self.dir, &self.server) {
            let snapshot_bytes = folder.snapshot_bytes();
            let bytes = snapshot_bytes + folder.history_bytes();
            sizes.by_replica.insert(folder.node, bytes);
            sizes.snapshots.insert(folder.node, snapshot_bytes);
            if let Some(sealed) = &mut sizes.sealed {
                sealed.insert(folder.node, folder.sealed_bytes());
            }
            sizes.all_bytes += bytes * self.servers;
            sizes.largest_snapshot_bytes = sizes.largest_snapshot_bytes.max(snapshot_bytes);
        }
        sizes
    }

    fn trim_aside(&self) {
        let Some(reading) = self.read() else { return };
        let wanted_bytes = 2 * reading.reserve_bytes();
        if reading.volume.free_bytes < wanted_bytes && reading.volume.bytes > 0 {
            for folder in ReplicaFolder::all(&self.dir, &self.server) {
                if let Err(error) = folder.trim_aside(wanted_bytes) {
                    tracing::warn!(node = %folder.node, %error, "cannot make room in aside/");
                }
            }
        }
    }
}
