//! History beyond the disks: each leader [writes](write) its events to the store as Parquet, logs that they are
//! on its [shelf](Shelf), and [reads](read) them from there once the retention has forgotten them.

mod catalogue;
mod late;
mod list;
mod pieces;
mod read;
mod reader;
mod sort;
mod table;
#[cfg(test)]
mod tests;
mod write;

use std::{
    collections::{BTreeMap, VecDeque},
    io, mem,
    ops::ControlFlow,
    sync::{Arc, Mutex, MutexGuard, PoisonError},
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use tokio::{sync::Semaphore, task::JoinHandle};
use tollgate_consensus::Position;
use tollgate_ledger::{Books, Event, Shelf, ShelfStep, VERSION_19};
use tollgate_replica::Replica;
use tollgate_storage::{DiskArchive, EventReader};
use tollgate_wire::Node;

use self::reader::Reader;
pub use self::reader::check_shelf;
use crate::{bucket::Bucket, layout};

const DAY_MS: u64 = 86_400_000;
/// Lists the files of entries. Any others in the folder are from attempts that were not logged.
const LIST: &str = "files.csv";
/// For a read, which is less than a gateway gives it.
const DEADLINE: Duration = Duration::from_secs(3);
/// Sorting so many takes up to 4 GB of disk.
const VOLUME_EVENTS_MAX: u64 = 1 << 25;
/// So many are sorted without any.
const VOLUME_EVENTS_MIN: u64 = 1 << 14;
const LIST_PAUSE: Duration = Duration::from_secs(600);
const PAUSE_MIN: Duration = Duration::from_secs(1);
const PAUSE_MAX: Duration = Duration::from_secs(16);

/// One shard of a server writes at a time, which bounds the memory and the disk that this takes.
static TURN: Semaphore = Semaphore::const_new(1);

/// The events that a replica keeps.
trait Events {
    fn last(&self) -> Result<u64>;

    /// Gives `take` those `after` one number and `through` another, until it breaks.
    fn each(&self, after: u64, through: u64, take: &mut Take) -> Result<()>;
}

type Take<'a> = dyn FnMut(u64, Event) -> Result<ControlFlow<()>> + 'a;

/// A leader's archive. It fails once that leader is gone, which ends all work on its behalf.
#[derive(Clone)]
struct Archive {
    events: EventReader,
    leader: std::sync::Weak<Mutex<VecDeque<ShelfStep>>>,
}

impl Events for Archive {
    fn last(&self) -> Result<u64> {
        self.leader.upgrade().context("the replica no longer leads")?;
        Ok(self.events.last()?)
    }

    fn each(&self, mut after: u64, through: u64, take: &mut Take) -> Result<()> {
        while after < through {
            self.last()?;
            let events = self.events.read(after + 1..through.min(after + 1_024) + 1)?;
            ensure!(!events.is_empty(), "event {} has been forgotten", after + 1);
            for event in events {
                after += 1;
                if take(after, event)?.is_break() {
                    return Ok(());
                }
            }
        }
        Ok(())
    }
}

/// Looks after the shelves of the shards that one event loop leads.
#[derive(Default)]
pub struct Shelves(BTreeMap<Node, Keeper>);

impl Shelves {
    /// Looks at all of the loop's replicas. It waits for nothing.
    pub fn poll<'a>(
        &mut self,
        now: Instant,
        replicas: impl Iterator<Item = &'a mut Replica<DiskArchive>>,
    ) {
        let mut earlier = mem::take(&mut self.0);
        for replica in replicas.filter(|it| it.is_leader()) {
            if replica.books().shelf().is_none() && replica.store().is_none() {
                continue;
            }
            let keeper = earlier.remove(&replica.node());
            let keeper = keeper.filter(|it| it.led.has_leader_of(replica.applied()));
            let mut keeper = keeper.unwrap_or_else(|| Keeper::new(now, replica));
            keeper.poll(now, replica);
            self.0.insert(replica.node(), keeper);
        }
    }
}

/// What one leader does for its shelf.
struct Keeper {
    /// An entry of its term.
    led: Position,
    reader: Arc<Reader>,
    /// What it has written, until the books have it.
    steps: Arc<Mutex<VecDeque<ShelfStep>>>,
    /// It has one at a time, which gives the shelf that it has listed, if it was for that.
    task: Option<JoinHandle<Result<Option<Listed>>>>,
    /// Where its last task wrote. A store that is attached later inherits no error, and no pause.
    home: Option<Home>,
    listed: Option<Listed>,
    next_at: Instant,
    pause: Duration,
    events_max: u64,
    /// It has stored all events before this time, or is doing so.
    tried_until_ms: Option<u64>,
    error: Option<String>,
}

/// A [`LIST`] that has been written.
struct Listed {
    home: Home,
    through: u64,
    /// When to write it again, if it is not whole.
    again_at: Option<Instant>,
}

/// The URL of a store, and a shard's folder of history there.
#[derive(Clone, PartialEq, Eq)]
struct Home {
    url: String,
    folder: String,
}

impl Home {
    fn of(replica: &Replica<DiskArchive>) -> Option<Self> {
        let (target, books) = (replica.store()?, replica.books());
        let key_name = layout::key_name(target.key_bytes());
        let cluster = layout::cluster_folder(&replica.cluster().id, &key_name);
        let shard = layout::shard_folder(books.shard(), books.shards());
        Some(Self { url: target.url, folder: format!("{cluster}/{shard}/history") })
    }

    /// It may wait for the disk.
    fn open(&self) -> Result<Bucket> {
        Ok(Bucket::open(&self.url.parse()?)?.within(&self.folder))
    }
}

impl Keeper {
    fn new(now: Instant, replica: &Replica<DiskArchive>) -> Self {
        if replica.store().is_none() && replica.books().shelf().is_some_and(|it| it.is_growing) {
            let shard = replica.books().shard();
            tracing::warn!(
                shard,
                "nothing more is forgotten until `tollgate store attach` or `detach`"
            );
        }
        let (steps, events) = (Arc::default(), replica.archive().handle().reader());
        Self {
            led: replica.applied(),
            reader: Reader::new(Archive { events, leader: Arc::downgrade(&steps) }).into(),
            steps,
            task: None,
            home: None,
            listed: None,
            next_at: now,
            pause: PAUSE_MIN,
            events_max: VOLUME_EVENTS_MAX,
            tried_until_ms: None,
            error: None,
        }
    }

    fn poll(&mut self, now: Instant, replica: &mut Replica<DiskArchive>) {
        let home = Home::of(replica);
        let copy = &replica.cluster().settings.store_copy;
        self.reader.set_copies(home.iter().map(|it| &it.url).chain(copy).cloned().collect());
        self.end_task(now);
        if self.task.is_none() && self.home != home {
            (self.home, self.error) = (home.clone(), None);
            (self.next_at, self.pause) = (now, PAUSE_MIN);
        }
        let error = self.error.clone().filter(|_| self.home == home);
        let step = self.next_step(replica.books(), home.is_some());
        let is_idle = step.is_none() && self.task.is_none() && now >= self.next_at;
        let Some(shelving) = replica.shelving() else { return };
        shelving.reader = Some(self.reader.clone());
        (shelving.step, shelving.error) = (step, error);
        let now_ms = shelving.wall_ms;
        if is_idle && let Some(shelf) = replica.books().shelf() {
            self.begin_task(now, replica, shelf, home, now_ms);
        }
    }

    fn end_task(&mut self, now: Instant) {
        let Some(task) = self.task.take_if(|it| it.is_finished()) else { return };
        let Some(result) = futures::FutureExt::now_or_never(task) else { return };
        match result.unwrap_or_else(|panic| Err(panic.into())) {
            Ok(listed) => {
                self.listed = listed.or(self.listed.take());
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

    /// What the leader should log. To log it twice does no harm.
    fn next_step(&self, books: &Books, has_store: bool) -> Option<ShelfStep> {
        let Some(shelf) = books.shelf().filter(|it| it.is_growing) else {
            return (has_store && books.version() >= VERSION_19).then_some(ShelfStep::Open);
        };
        let mut steps = lock(&self.steps);
        let is_stale = |step: &mut ShelfStep| match *step {
            ShelfStep::Extend { after, through, until_ms, .. } => {
                after != shelf.through || (through, until_ms) == (shelf.through, shelf.until_ms)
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
        home: Option<Home>,
        now_ms: u64,
    ) {
        let books = replica.books();
        // A volume has half a retention at most, so that the retention need not wait for it.
        let half_ms = replica.retention().map_or(DAY_MS, |it| it.as_millis() as u64 / 2);
        let until_ms = now_ms - now_ms % half_ms.clamp(1_000, DAY_MS);
        // Only a retention needs to be told that there was nothing to store.
        let logs_all = replica.retention().is_some();
        let is_done =
            shelf.until_ms == until_ms || !logs_all && self.tried_until_ms == Some(until_ms);
        let is_due = !is_done && shelf.through < books.last_event();
        let (reader, shelf) = (self.reader.clone(), shelf.clone());
        if let Some(home) = home.clone().filter(|_| is_due && !books.is_paused())
            && let Ok(turn) = TURN.try_acquire()
        {
            let (books, events_max) = (books.clone(), self.events_max);
            self.tried_until_ms = Some(until_ms);
            let write = move || {
                let (_turn, archive) = (turn, reader.archive());
                let (scratch, bucket) = (archive.events.scratch_folder()?, home.open()?);
                let (events, url) = (archive, home.url);
                let job = write::Job { events, scratch, url, bucket, until_ms, now_ms, events_max };
                let log = |step| {
                    let is_empty = matches!(step, ShelfStep::Extend { after, through, .. } if after == through);
                    if let Some(steps) = archive.leader.upgrade().filter(|_| logs_all || !is_empty)
                    {
                        lock(&steps).push_back(step);
                    }
                };
                job.run(books, log).map(|()| None)
            };
            self.task = Some(crate::bulk_runtime().spawn_blocking(write));
        } else if let Some(home) = home.filter(|_| shelf.through > shelf.after)
            && self.listed.as_ref().is_none_or(|it| {
                (&it.home, it.through) != (&home, shelf.through)
                    || it.again_at.is_some_and(|at| at <= now)
            })
        {
            let list = move || {
                let again_at = (!reader.write_list(&shelf, &home)?).then_some(now + LIST_PAUSE);
                Ok(Some(Listed { home, through: shelf.through, again_at }))
            };
            self.task = Some(crate::bulk_runtime().spawn_blocking(list));
        } else if !is_due && books.horizon().forgotten() > 0 {
            reader.keep_up(shelf);
            self.next_at = now + PAUSE_MIN;
        }
    }
}

/// A task that has panicked must not take an event loop with it.
fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}
