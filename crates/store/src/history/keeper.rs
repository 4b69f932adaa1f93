//! What one leader does for its shelf: which task runs next, and which step it logs.

use std::{
    collections::VecDeque,
    io,
    sync::{Arc, Mutex},
    time::{Duration, Instant},
};

use anyhow::Result;
use tokio::{
    sync::{Semaphore, SemaphorePermit},
    task::JoinHandle,
};
use tollgate_consensus::Position;
use tollgate_ledger::{Books, Shelf, ShelfStep, VERSION_19};
use tollgate_replica::Replica;
use tollgate_storage::DiskArchive;
use tollgate_wire::StoreTarget;

use super::{
    Archive, DAY_MS,
    catalogue::{self, Catalogue},
    inspector::Inspector,
    list::List,
    mend::Mending,
    pieces::Pieces,
    proof::{Lack, Prover},
    reader::Reader,
    scratch::Scratch,
    write::Job,
};
use crate::{Lane, bucket::Bucket, layout, lock};

/// Sorting so many takes up to 4 GB of disk. A volume ends sooner if the disk lacks that.
const VOLUME_EVENTS_MAX: u64 = 1 << 25;
/// So many are sorted without any.
const VOLUME_EVENTS_MIN: u64 = 1 << 14;
/// After so long, a list is written again if it names another store.
const LIST_PAUSE: Duration = Duration::from_secs(300);
const LIST_PAUSE_AFTER_ERROR: Duration = Duration::from_secs(30);
const PAUSE_MIN: Duration = Duration::from_secs(1);
const PAUSE_MAX: Duration = Duration::from_secs(16);

/// One shard of a server writes at a time, which bounds the memory and the disk that this takes.
static TURN: Semaphore = Semaphore::const_new(1);

pub struct Keeper {
    /// An entry of its term.
    pub led: Position,
    reader: Arc<Reader>,
    /// What it has written, until the books have it.
    steps: Arc<Mutex<VecDeque<ShelfStep>>>,
    /// It has one at a time that writes.
    task: Option<JoinHandle<Result<Done>>>,
    /// A store that is attached later inherits no proof, no error and no pause.
    home: Option<Home>,
    /// Dropping this ends the calls to that store, which may hang.
    calls: Arc<()>,
    prover: Prover,
    listed: Option<Listed>,
    /// The shelf's catalogue, decoded and as the books have it.
    catalogue: (Catalogue, Arc<[u8]>),
    /// When to look at the stores that the books name, and to index the latest events.
    upkeep_at: Instant,
    next_at: Instant,
    pause: Duration,
    events_max: u64,
    spare_bytes: usize,
    /// What its server keeps free on the disk.
    pub reserve_bytes: u64,
    /// It has stored all events before this time, or is doing so.
    tried_until_ms: Option<u64>,
    error: Option<String>,
}

/// What a task has done.
enum Done {
    Written,
    Mended,
    Listed(Listed),
}

/// A [list](super::LIST) that has been written.
struct Listed {
    /// The URL and the folder of each node that the shelf then had.
    nodes: Vec<(String, String)>,
    /// When to write it again, if it may change.
    again_at: Option<Instant>,
    /// Why an earlier store could not be read for it.
    error: Option<String>,
}

/// A store, and a shard's folder of history there.
#[derive(Clone, PartialEq, Eq)]
struct Home {
    target: StoreTarget,
    folder: String,
}

impl Home {
    fn of(replica: &Replica<DiskArchive>) -> Option<Self> {
        let (target, books) = (replica.store()?, replica.books());
        let key_name = layout::key_name(target.key_bytes());
        let cluster = layout::cluster_folder(&replica.cluster().id, &key_name);
        let shard = layout::shard_folder(books.shard(), books.shards());
        Some(Self { target, folder: format!("{cluster}/{shard}/history") })
    }
}

impl Keeper {
    pub fn new(now: Instant, replica: &Replica<DiskArchive>, spare_bytes: usize) -> Self {
        let (books, shard) = (replica.books(), replica.books().shard());
        if replica.store().is_none() && books.shelf().is_some_and(|it| it.is_growing) {
            tracing::warn!(
                shard,
                "nothing more is forgotten until `tollgate store attach` or `detach`"
            );
        } else if books.version() < VERSION_19 && replica.retention().is_some() {
            tracing::warn!(shard, "nothing is forgotten until `tollgate upgrade finalize`");
        }
        let (steps, events) = (Arc::default(), replica.archive().handle().reader());
        Self {
            led: replica.applied(),
            reader: Reader::new(Archive { events, leader: Arc::downgrade(&steps) }).into(),
            steps,
            task: None,
            home: None,
            calls: Arc::default(),
            prover: Prover::new(now),
            listed: None,
            catalogue: Default::default(),
            upkeep_at: now,
            next_at: now,
            pause: PAUSE_MIN,
            events_max: VOLUME_EVENTS_MAX,
            spare_bytes,
            reserve_bytes: 0,
            tried_until_ms: None,
            error: None,
        }
    }

    pub fn poll(&mut self, now: Instant, replica: &mut Replica<DiskArchive>) {
        let home = Home::of(replica);
        if now >= self.upkeep_at || self.home != home {
            self.keep_up(replica, home.as_ref());
            self.upkeep_at = now + PAUSE_MIN;
        }
        self.end_task(now);
        if self.home != home {
            (self.calls, self.prover) = (Arc::default(), Prover::new(now));
            // The last store's task must end first, since it may yet add a step.
            if self.task.is_none() {
                (self.home, self.error, self.listed) = (home.clone(), None, None);
                (self.next_at, self.pause) = (now, PAUSE_MIN);
            }
        }
        let error = self
            .error
            .as_ref()
            .or(self.prover.error.as_ref())
            .filter(|_| self.home == home)
            .cloned();
        let step = self.next_step(replica.books(), home.is_some());
        // Until the books have the steps of a mending, they name volumes that it has replaced.
        let can_prove = self.home == home && lock(&self.steps).is_empty();
        let is_idle = step.is_none() && self.task.is_none() && now >= self.next_at;
        let Some(shelving) = replica.shelving() else { return };
        shelving.reader = Some(self.reader.clone());
        (shelving.step, shelving.error, shelving.proven) = (step, error, self.prover.proven(now));
        shelving.unread = self.listed.as_ref().and_then(|it| it.error.clone());
        let now_ms = shelving.wall_ms;
        if let Some(Home { target, .. }) = home.as_ref().filter(|_| can_prove) {
            self.prover.poll((now, now_ms), replica.books(), replica.retention(), target);
        }
        if is_idle
            && let Some(shelf) = replica.books().shelf().filter(|it| it.is_growing)
            && !self.note_stores(shelf)
        {
            self.begin_task(now, replica, shelf, now_ms);
        }
    }

    /// Tells the reader where to look, and has it index the latest events.
    fn keep_up(&self, replica: &Replica<DiskArchive>, home: Option<&Home>) {
        let (books, copy) = (replica.books(), &replica.cluster().settings.store_copy);
        let copies = home.iter().map(|it| &it.target.url).chain(copy).cloned().collect();
        self.reader.set_pieces(Pieces { copies, earlier: catalogue::known_stores(books) });
        if let Some(shelf) = books.shelf().filter(|_| books.horizon().forgotten() > 0) {
            self.reader.keep_up(shelf.clone(), books.horizon().at_ms());
        }
    }

    /// Has the catalogue name the stores that the reader now asks, so that later leaders ask them too.
    /// Says whether that takes a step.
    fn note_stores(&mut self, shelf: &Shelf) -> bool {
        if !Arc::ptr_eq(&self.catalogue.1, &shelf.catalogue) {
            // The next task reports one that it cannot read.
            let Ok(decoded) = Catalogue::decode(&shelf.catalogue) else { return false };
            self.catalogue = (decoded, shelf.catalogue.clone());
        }
        let mut new = self.reader.pieces().copies;
        new.dedup();
        new.retain(|it| !self.catalogue.0.stores.contains(it));
        if new.is_empty() {
            return false;
        }
        let mut catalogue = self.catalogue.0.clone();
        catalogue.stores.append(&mut new);
        lock(&self.steps).push_back(catalogue.replacing(shelf));
        true
    }

    fn end_task(&mut self, now: Instant) {
        let Some(task) = self.task.take_if(|it| it.is_finished()) else { return };
        let Some(result) = futures::FutureExt::now_or_never(task) else { return };
        match result.unwrap_or_else(|panic| Err(panic.into())) {
            Ok(done) => {
                match done {
                    Done::Written => {}
                    Done::Mended => self.prover.lack = None,
                    Done::Listed(listed) => self.listed = Some(listed),
                }
                self.events_max = VOLUME_EVENTS_MAX.min(2 * self.events_max);
                (self.pause, self.error) = (PAUSE_MIN, None);
            }
            Err(error) => {
                self.tried_until_ms = None;
                // The retention may be all that can free a full disk.
                if error.is::<io::Error>() {
                    self.events_max = VOLUME_EVENTS_MIN.max(self.events_max / 16);
                }
                let error = format!("cannot store the history: {error:#}");
                if self.error.replace(error).is_none() {
                    tracing::warn!(error = self.error, "the retention waits for the store");
                }
                self.next_at = now + self.pause;
                self.pause = PAUSE_MAX.min(2 * self.pause);
            }
        }
    }

    /// What the leader should log. To log it twice does no harm, since the next is not given before it is applied.
    fn next_step(&self, books: &Books, has_store: bool) -> Option<ShelfStep> {
        let Some(shelf) = books.shelf().filter(|it| it.is_growing) else {
            lock(&self.steps).clear();
            return (has_store && books.version() >= VERSION_19).then_some(ShelfStep::Open);
        };
        let mut steps = lock(&self.steps);
        let is_stale = |step: &mut ShelfStep| match *step {
            ShelfStep::Extend { after, through, until_ms, ref catalogue } => {
                after != shelf.through
                    || (through, until_ms, &catalogue[..])
                        == (shelf.through, shelf.until_ms, &shelf.catalogue[..])
            }
            ShelfStep::Open => true,
        };
        while steps.pop_front_if(is_stale).is_some() {}
        steps.front().cloned()
    }

    fn begin_task(
        &mut self,
        now: Instant,
        replica: &Replica<DiskArchive>,
        shelf: &Shelf,
        now_ms: u64,
    ) {
        let books = replica.books();
        // A volume has half a retention at most, so that the retention need not wait for it.
        let half_ms = replica.retention().map_or(DAY_MS, |it| it.as_millis() as u64 / 2);
        // Until the books' own clock has passed a time, an entry of before then may be on its way.
        let passed_ms = now_ms.min(books.clock_ms());
        let until_ms = passed_ms - passed_ms % half_ms.clamp(1_000, DAY_MS);
        // Only a retention needs to be told that there was nothing to store.
        let logs_all = replica.retention().is_some();
        let is_done =
            shelf.until_ms == until_ms || !logs_all && self.tried_until_ms == Some(until_ms);
        let is_due = !is_done && shelf.through < books.last_event();
        let lack = self.prover.lack.clone();
        let Catalogue { nodes, late, .. } = &self.catalogue.0;
        let nodes = nodes.iter().map(|it| (&it.url, &it.folder));
        let is_listed = self.listed.as_ref().is_some_and(|it| {
            it.nodes.iter().map(|(url, folder)| (url, folder)).eq(nodes.clone())
                && it.again_at.is_none_or(|at| now < at)
        });
        let (reader, calls) = (self.reader.clone(), Arc::downgrade(&self.calls));
        let open = move |home: &Home| {
            anyhow::Ok(Bucket::attached(&home.target, Lane::Bulk)?.owned_by(calls))
        };
        if let Some(home) =
            self.home.clone().filter(|_| (is_due || lack.is_some()) && !books.is_paused())
            && let Ok(turn) = TURN.try_acquire()
        {
            self.tried_until_ms = if lack.is_some() { self.tried_until_ms } else { Some(until_ms) };
            let (books, events_max, spare_bytes) =
                (books.clone(), self.events_max, self.spare_bytes);
            let task = Writing {
                _turn: turn,
                reader,
                until_ms,
                now_ms,
                events_max,
                spare_bytes,
                reserve_bytes: self.reserve_bytes,
                logs_all,
            };
            let write = move || task.run(books, open(&home)?, home, lack);
            self.task = Some(Lane::Bulk.runtime().spawn_blocking(write));
        } else if let Some(home) =
            self.home.clone().filter(|_| shelf.through > shelf.after && !is_listed)
        {
            let shelves = Vec::from_iter(catalogue::shelves(books).cloned());
            let nodes = nodes.map(|(url, folder)| (url.clone(), folder.clone())).collect();
            let list = move || {
                let bucket = open(&home)?.within(&home.folder);
                let List { may_change, error, .. } =
                    reader.write_list(&shelves, &home.target.url, &bucket)?;
                let pause = if error.is_some() { LIST_PAUSE_AFTER_ERROR } else { LIST_PAUSE };
                Ok(Done::Listed(Listed {
                    nodes,
                    again_at: may_change.then_some(now + pause),
                    error,
                }))
            };
            self.task = Some(Lane::Bulk.runtime().spawn_blocking(list));
        } else if let Some(home) =
            self.home.clone().filter(|_| reader.has_index_to_save(shelf, late.as_ref()))
        {
            let (shelf, steps) = (shelf.clone(), Arc::downgrade(&self.steps));
            let save = move || {
                let bucket = open(&home)?.within(&home.folder);
                let late = Some(reader.save_index(home.target.url, &bucket)?);
                let catalogue = Catalogue { late, ..Catalogue::decode(&shelf.catalogue)? };
                steps.upgrade().inspect(|it| lock(it).push_back(catalogue.replacing(&shelf)));
                Ok(Done::Written)
            };
            self.task = Some(Lane::Bulk.runtime().spawn_blocking(save));
        }
    }
}

/// A task that writes volumes.
struct Writing {
    _turn: SemaphorePermit<'static>,
    reader: Arc<Reader>,
    until_ms: u64,
    now_ms: u64,
    events_max: u64,
    spare_bytes: usize,
    reserve_bytes: u64,
    /// Whether to log a step that has no events.
    logs_all: bool,
}

impl Writing {
    /// Mends the shelf if the store has a `lack`, and otherwise extends it.
    fn run(self, books: Books, store: Bucket, home: Home, lack: Option<Lack>) -> Result<Done> {
        let (Self { until_ms, now_ms, events_max, .. }, archive) = (&self, self.reader.archive());
        let job = Job {
            events: archive,
            scratch: Scratch {
                folder: archive.events.scratch_folder()?,
                reserve_bytes: self.reserve_bytes,
            },
            spare_bytes: self.spare_bytes,
            url: home.target.url,
            bucket: store.within(&home.folder),
            until_ms: *until_ms,
            now_ms: *now_ms,
            events_max: *events_max,
        };
        let logs_all = self.logs_all || lack.is_some();
        let log = |step| {
            let is_empty =
                matches!(step, ShelfStep::Extend { after, through, .. } if after == through);
            if let Some(steps) = archive.leader.upgrade().filter(|_| logs_all || !is_empty) {
                lock(&steps).push_back(step);
            }
        };
        let Some(Lack { damaged }) = lack else {
            return job.run(books, log).map(|()| Done::Written);
        };
        let Pieces { mut copies, earlier } = self.reader.pieces();
        copies.extend(earlier);
        let job = Job { until_ms: u64::MAX, ..job };
        Mending { job, store: Inspector(store), copies, damaged }
            .run(books, log)
            .map(|()| Done::Mended)
    }
}
