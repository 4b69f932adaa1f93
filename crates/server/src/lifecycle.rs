//! Which replicas an event loop runs, and all that it does with their folders.
//!
//! A replica is loaded, and replays its log, on another thread, so the rest serve meanwhile. In a
//! shared server, one that stops or cannot be loaded is tried again after a pause, as a supervisor
//! would restart a process.
//! A server of one replica ends with it, unless that has only been superseded.

use std::{
    collections::BTreeMap,
    io,
    num::NonZero,
    panic::{self, AssertUnwindSafe},
    path::PathBuf,
    sync::{Arc, Mutex, PoisonError, Weak},
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, anyhow, bail, ensure};
use tollgate_consensus::{Position, Read};
use tollgate_host::{SnapshotOrder, Stop};
use tollgate_ledger::Unsummed;
use tollgate_replica::{Boot, Replica, Snapshot};
use tollgate_storage::{
    ArchiveHandle, DiskArchive, Folder, Opened, ReplicaFolder, Snapshots, Store, Volume,
};
use tollgate_wire::{Cluster, LoopId, Node, ServerId, clock};
use tracing::{debug, error, info, warn};

use crate::{
    donors::Donors,
    events::{Event, Notifier},
    kin::{Kin, Next},
    pool::Pool,
    saved_cluster::SavedCluster,
};

/// The threads of a shared server that save snapshots. At least as many load replicas.
const THREADS: usize = 4;
const LOADERS_MAX: usize = 16;
/// The pause before a replica is started again. It doubles with each failure in a row.
const RESTART_PAUSE_MIN: Duration = Duration::from_millis(100);
const RESTART_PAUSE_MAX: Duration = Duration::from_secs(5);
/// A replica that has run for this long has not failed in a row.
const STEADY: Duration = Duration::from_secs(30);
/// A snapshot that fails loses nothing, and a full disk may get room, so it is tried again.
const SNAPSHOT_RETRY_AFTER: Duration = Duration::from_secs(1);
/// A snapshot that has queued for this long takes no rests, since others are queuing behind it.
const SNAPSHOT_PATIENCE: Duration = Duration::from_secs(5);

const DIVERGED: &str = "its books differ from those of most of its peers";

/// A replica that is ready to run.
pub struct Loaded {
    pub replica: Replica<DiskArchive>,
    snapshots: Snapshots,
    folder: Folder,
}

pub struct Lifecycle {
    server: ServerId,
    event_loop: LoopId,
    machine: String,
    /// The cluster file as [seen from](Cluster::seen_from) this machine, which names the folders.
    view: Arc<Cluster>,
    dir: PathBuf,
    store: Store,
    donors: Donors,
    /// See [`Options::leaves_old_version`](crate::Options::leaves_old_version).
    leaves_old_version: bool,
    seats: BTreeMap<Node, Seat>,
    /// Whether they all ran at the last poll, and none has stopped or been added since.
    is_settled: bool,
    threads: Threads,
    notifier: Notifier,
}

/// The threads that work on replicas' folders and books, for all of a server's loops.
pub struct Threads {
    loaders: Pool,
    savers: Pool,
    readers: Pool,
    /// One thread, since all shards cut at the same moment and would otherwise take every core.
    summer: Pool,
    /// It starts its own, to link the history that replicas share.
    kin: Kin,
}

impl Threads {
    pub fn new(server: &ServerId, notifier: &Notifier) -> io::Result<Self> {
        let threads = if server.is_shared() { THREADS } else { 1 };
        // A start is mostly page faults, which every core can take at once.
        let cores = thread::available_parallelism().map_or(1, NonZero::get);
        let loaders = if server.is_shared() { cores.clamp(THREADS, LOADERS_MAX) } else { 1 };
        Ok(Self {
            loaders: Pool::new("loader", loaders, || {}, notifier)?,
            savers: Pool::new("snapshot", threads, tollgate_storage::give_way, notifier)?,
            readers: Pool::new("log reader", 1, || {}, notifier)?,
            summer: Pool::new("checkpoint", 1, tollgate_storage::give_way, notifier)?,
            kin: Kin::default(),
        })
    }

    fn share(&self, notifier: &Notifier) -> Self {
        let pools = [&self.loaders, &self.savers, &self.readers, &self.summer];
        let [loaders, savers, readers, summer] = pools.map(|pool| pool.share(notifier));
        Self { loaders, savers, readers, summer, kin: self.kin.clone() }
    }
}

struct Seat {
    state: State,
    /// The view with which it was last loaded.
    cluster: Option<Arc<Cluster>>,
    failures: u32,
    /// Set if what it has copied is to be deleted before its next start, to how much more it would have needed.
    out_of_room: Option<u64>,
    /// What else is to be done to that, for the sake of the history that it shares.
    for_kin: Option<Next>,
}

enum State {
    /// Not running. It is looked at again at this time, if the disk has finished its earlier work.
    Down(Instant),
    Loading,
    Running {
        since: Instant,
        snapshots: Arc<Mutex<Snapshots>>,
        archive: ArchiveHandle,
        folder: Folder,
    },
}

impl Lifecycle {
    pub fn new(
        now: Instant,
        (server, event_loop, machine, dir): (ServerId, LoopId, String, PathBuf),
        cluster: &Cluster,
        (store, donors, leaves_old_version): (Store, Donors, bool),
        threads: &Threads,
        notifier: Notifier,
    ) -> Self {
        let mut lifecycle = Self {
            server,
            event_loop,
            view: Arc::new(cluster.seen_from(&machine)),
            machine,
            dir,
            store,
            donors,
            leaves_old_version,
            seats: BTreeMap::new(),
            is_settled: false,
            threads: threads.share(&notifier),
            notifier,
        };
        lifecycle.reconfigure(now, cluster);
        lifecycle
    }

    /// Takes on the seats and joiners that the cluster file has newly given to this loop.
    pub fn reconfigure(&mut self, now: Instant, cluster: &Cluster) {
        self.view = Arc::new(cluster.seen_from(&self.machine));
        self.is_settled = false;
        let is_served = |it: &Node| self.event_loop.serves(it.shard, cluster.shard_count());
        for node in self.server.nodes(&self.view).into_iter().filter(is_served) {
            let new = Seat {
                state: State::Down(now),
                cluster: None,
                failures: 0,
                out_of_room: None,
                for_kin: None,
            };
            self.seats.entry(node).or_insert(new);
        }
    }

    /// Begins to load the replicas that are due, and lets go of those whose seats have moved away.
    pub fn poll(&mut self, now: Instant, cluster: &Arc<Cluster>, can_start: impl Fn(Node) -> bool) {
        if self.is_settled {
            return;
        }
        let mut due = Vec::new();
        self.seats.retain(|&node, seat| {
            if !matches!(seat.state, State::Down(until) if until <= now && can_start(node)) {
                return true;
            }
            let is_ours =
                self.server.runs(&self.view, node) && self.view.is_on(node, &self.machine);
            if is_ours {
                (seat.state, seat.cluster) = (State::Loading, Some(self.view.clone()));
                due.push((node, (seat.out_of_room, seat.for_kin.take())));
            }
            is_ours
        });
        self.is_settled = self.loading().count() == 0;
        // A shard's first seat is to lead it, and must keep up for a while before it may. The rest go
        // by shard, so that machines which start together give each shard all its replicas together.
        due.sort_by_key(|(node, _)| (node.seat != 0, node.shard));
        for (node, (out_of_room, for_kin)) in due {
            let (view, machine) = (self.view.clone(), self.machine.clone());
            let (store, cluster, dir) = (self.store.clone(), cluster.clone(), self.dir.clone());
            let (donors, leaves_old) = (self.donors.clone(), self.leaves_old_version);
            let server = self.server.clone();
            self.threads.loaders.run(move || {
                let dropped = match for_kin {
                    Some(Next::Adopt) => store.adopt_linked(&view, node).map(|()| 0),
                    _ if let Some(more) = out_of_room => {
                        store.drop_copy(&view, node).map(|it| it + more)
                    }
                    Some(Next::DropCopy) => store.drop_copy(&view, node).map(|_| 0),
                    None => Ok(0),
                };
                let loaded = dropped.map_err(anyhow::Error::from).and_then(|bytes| {
                    let folder = ReplicaFolder::of(&dir, &server, &view, node)?;
                    give_up_shared_history((&store, &donors), &view, &folder)?;
                    let mut loaded =
                        load((&store, &donors), cluster, (&view, &machine), node, leaves_old)?;
                    loaded.replica.note_dropped_copy(bytes);
                    Ok(loaded)
                });
                let context = || format!("cannot run replica {node} in {}", dir.display());
                Event::Loaded(node, loaded.with_context(context))
            });
        }
    }

    /// The replicas that are being loaded, or that wait for their next load.
    pub fn loading(&self) -> impl Iterator<Item = Node> {
        self.seats.iter().filter_map(|(&node, seat)| match seat.state {
            State::Loading | State::Down(_) => Some(node),
            State::Running { .. } => None,
        })
    }

    /// Keeps the folder of a replica that has been loaded, and gives the replica.
    pub fn note_started(&mut self, now: Instant, loaded: Loaded) -> Replica<DiskArchive> {
        let Loaded { mut replica, snapshots, folder } = loaded;
        let (node, notifier) = (replica.node(), self.notifier.clone());
        replica.archive_mut().set_waker(move || _ = notifier.send(Event::ArchiveChanged(node)));
        let (snapshots, archive) = (Arc::new(Mutex::new(snapshots)), replica.archive().handle());
        let seat = self.seat(node);
        seat.state = State::Running { since: now, snapshots, archive, folder };
        seat.out_of_room = None;
        replica
    }

    /// Has a replica share history with the server's other halves of its shard, while the disk has so much free.
    pub fn review_copy(&self, replica: &mut Replica<DiskArchive>, least_free_bytes: u64) {
        let (cluster, dir) = (replica.cluster(), &self.dir);
        if self.server.is_shared() && (cluster.doublings > 0 || cluster.restored_from.is_some()) {
            let folder = |node| ReplicaFolder::of(dir, &self.server, &self.view, node).ok();
            let dir = dir.clone();
            let has_room =
                move || Volume::of(&dir).is_ok_and(|it| it.free_bytes >= least_free_bytes);
            self.threads.kin.review(replica, folder, has_room);
        }
    }

    /// Takes note that the host has dropped a replica. Fails if that is the end of the server.
    pub fn note_stopped(&mut self, now: Instant, node: Node, stop: Stop) -> Result<()> {
        self.is_settled = false;
        let (view, for_kin) = (self.view.clone(), self.threads.kin.note_stopped(node));
        let seat = self.seat(node);
        let State::Running { since, archive, folder, .. } =
            std::mem::replace(&mut seat.state, State::Down(now))
        else {
            unreachable!("only a replica that runs can stop");
        };
        if now >= since + STEADY {
            seat.failures = 0;
        }
        let error = match stop {
            Stop::Moved | Stop::Replaced(_) => {
                let before = seat.cluster.as_ref().expect("it was loaded");
                log_departure(before, &view, node);
                if let Stop::Replaced(end) = stop {
                    // Without the mark the folder is merely kept.
                    folder.mark_replaced(end).ok();
                }
                return Ok(());
            }
            Stop::Diverged => {
                folder.mark_damaged(DIVERGED).context("cannot mark the data folder as damaged")?;
                anyhow!("{DIVERGED}; once it is started again, it will rebuild itself from them")
            }
            Stop::Superseded => {
                let pause = self.restart_later(now, node);
                warn!(%node, "another data folder has claimed this seat; claiming it back in {pause:?}");
                return Ok(());
            }
            Stop::ForKin => {
                seat.for_kin = for_kin;
                return Ok(());
            }
            Stop::OutOfRoom(bytes) => {
                seat.out_of_room = Some(bytes);
                warn!(%node, "the disk has no room for this replica's copy, so that is deleted");
                self.restart_later(now, node);
                return Ok(());
            }
            Stop::Failed(why) => anyhow!(why),
        };
        if !self.server.is_shared() {
            // The process is about to end. This returns once any damage to the archive is marked.
            let _failure = archive.make_durable(0);
        }
        self.note_failed(now, node, error.context(format!("replica {node} has stopped")))
    }

    /// Plans another start of a replica that has failed, or fails if that is the end of the server.
    pub fn note_failed(&mut self, now: Instant, node: Node, error: anyhow::Error) -> Result<()> {
        if !self.server.is_shared() {
            return Err(error);
        }
        let pause = self.restart_later(now, node);
        error!("{error:#}; the other replicas go on, and this one is tried again in {pause:?}");
        Ok(())
    }

    /// Gives the pause before the next start.
    fn restart_later(&mut self, now: Instant, node: Node) -> Duration {
        let seat = self.seat(node);
        let pause = (RESTART_PAUSE_MIN * 2u32.pow(seat.failures.min(8))).min(RESTART_PAUSE_MAX);
        (seat.state, seat.failures) = (State::Down(now + pause), seat.failures.saturating_add(1));
        pause
    }

    /// Saves a snapshot on another thread, so that it never pauses a shard. It takes no rests if
    /// other replicas are waiting to freeze their books.
    pub fn save(
        &mut self,
        now: Instant,
        SnapshotOrder { node, snapshot, is_awaited }: SnapshotOrder,
        cluster_file: Arc<SavedCluster>,
        are_others_waiting: bool,
    ) {
        let State::Running { snapshots, .. } = &self.seat(node).state else {
            unreachable!("only a replica that runs has snapshots");
        };
        let (snapshots, notifier) = (Arc::downgrade(snapshots), self.notifier.clone());
        let pool = if is_awaited { &self.threads.loaders } else { &self.threads.savers };
        pool.run(move || {
            let _span = tracing::error_span!("replica", %node).entered();
            let is_urgent =
                is_awaited || are_others_waiting || clock::now() - now > SNAPSHOT_PATIENCE;
            let on_full_disk = || _ = notifier.send(Event::SnapshotMetFullDisk(node));
            Event::SnapshotEnded(
                node,
                save(&snapshots, snapshot, &cluster_file, is_urgent, on_full_disk),
            )
        });
    }

    /// Reads back entries that a replica has evicted, on another thread.
    pub fn read(&self, node: Node, read: Read) {
        let store = self.store.clone();
        self.threads.readers.run(move || Event::Read(node, store.read_log(node, read)));
    }

    /// Adds up a replica's books at a checkpoint, on another thread.
    pub fn sum(&self, node: Node, books: Unsummed) {
        let sum = move || books.cut_pausing(tollgate_storage::let_others_run);
        self.threads.summer.run(move || Event::Summed(node, Box::new(sum())));
    }

    /// Keeps the end of a replica's log in its folder, and waits for the disk. One that has stopped
    /// meanwhile hands it out again at its next start.
    pub fn save_tail(&mut self, node: Node, tail: &tollgate_replica::SavedTail) -> Result<()> {
        let State::Running { folder, .. } = &self.seat(node).state else { return Ok(()) };
        folder.save_tail(tail.end, &tail.text).context("cannot save the end of a replica's log")
    }

    fn seat(&mut self, node: Node) -> &mut Seat {
        self.seats.get_mut(&node).expect("a seat is kept until its replica is down")
    }
}

/// A history in which two replicas have written cannot be believed. It is set aside once the peers can supply another.
fn give_up_shared_history(
    (store, donors): (&Store, &Donors),
    view: &Cluster,
    folder: &ReplicaFolder,
) -> Result<()> {
    let Some(other) = folder.sharer_of_history() else { return Ok(()) };
    let why = format!("a symbolic link has given it the same history as {}", other.display());
    ensure!(
        donors.can_rebuild(view, &[folder.node]),
        "{why}; it waits for a majority of other replicas to copy from, and without those you must restore a backup"
    );
    Ok(store.mark_damaged(view, folder.node, &why)?)
}

fn load(
    (store, donors): (&Store, &Donors),
    cluster: Arc<Cluster>,
    (view, machine): (&Cluster, &str),
    node: Node,
    leaves_old_version: bool,
) -> Result<Box<Loaded>> {
    let _span = tracing::error_span!("replica", %node).entered();
    store.give_up_unreadable(view, node, || donors.can_rebuild(view, &[node]))?;
    let Opened { books, snapshot, recovered, disk, snapshots, archive, folder, .. } =
        store.open_replica(view, node)?;
    let port = view.address(node).map(|(_, port)| port);
    let mut entropy = [0; 32];
    getrandom::fill(&mut entropy).map_err(|error| anyhow!("no random numbers: {error}"))?;
    let boot = Boot { cluster, node, books, snapshot, recovered, entropy };
    let handle = archive.handle();
    let replica = panic::catch_unwind(AssertUnwindSafe(|| {
        let mut replica = Replica::on_machine(machine, boot, archive, clock::now());
        if leaves_old_version {
            replica.allow_leaving_old_version();
        }
        replica.replay();
        replica.search_log(|read| store.read_log(node, read)).map(|()| replica)
    }));
    let Ok(replica) = replica else {
        // If the archive has failed, this says why, once any damage has been marked.
        handle.make_durable(0)?;
        bail!("what is on its disk breaks an invariant");
    };
    let mut replica = replica?;
    if folder.has_history_aside()? {
        replica.note_repair();
    }
    info!(port, ?disk, snapshot = snapshot.index, applied = replica.applied().index, "loaded");
    Ok(Box::new(Loaded { replica, snapshots, folder }))
}

/// Keeps trying for as long as the replica runs.
fn save(
    snapshots: &Weak<Mutex<Snapshots>>,
    snapshot: Snapshot,
    cluster_file: &SavedCluster,
    is_urgent: bool,
    on_full_disk: impl Fn(),
) -> Option<Position> {
    let (start, Snapshot { position, books }) = (clock::now(), snapshot);
    let pages = snapshots.upgrade()?.lock().unwrap_or_else(PoisonError::into_inner).encode(books);
    loop {
        let shared = snapshots.upgrade()?;
        let mut snapshots = shared.lock().unwrap_or_else(PoisonError::into_inner);
        if is_urgent {
            snapshots.stop_resting();
        }
        // Until now the log would bring back any move that the file had lost in a crash.
        match cluster_file.flush().and_then(|()| Ok(snapshots.save_pages(position, &pages)?)) {
            Ok(()) => break,
            Err(error) => {
                if error
                    .downcast_ref()
                    .is_some_and(|it: &io::Error| it.kind() == io::ErrorKind::StorageFull)
                {
                    on_full_disk();
                }
                let error = format!("{error:#}");
                error!(%error, "cannot save a snapshot, so the log keeps growing; is the disk full?");
                thread::sleep(SNAPSHOT_RETRY_AFTER);
            }
        }
    }
    let (took, is_increment) = (clock::now() - start, pages.is_increment());
    debug!(index = position.index, ?took, is_increment, "saved a snapshot");
    Some(position)
}

/// Says why a replica that was started by the file `old` no longer serves as `node`.
pub fn log_departure(old: &Cluster, new: &Cluster, node: Node) {
    let (host, port) = new.address(node).expect("the cluster has that seat");
    if new.generation(node) < old.generation(node) {
        info!(%node, "the move of this seat to this machine has been called off");
    } else if new.generation(node) == old.generation(node) {
        // It may be restarted there, with this very folder.
        info!(%node, "this replica now belongs at {host}:{port}");
    } else {
        info!(%node, "this seat has moved to {host}:{port}; keep this data folder until that replica serves, \
            and for longer if the override has given up commits that it holds");
    }
}
