//! What the archives of one server share: threads, a block cache, and a budget of memory and disk.
//!
//! No code of an archive runs under any lock here, so no archive's failure can poison one.

use std::{
    collections::HashMap,
    io,
    path::{Path, PathBuf},
    sync::{Arc, Condvar, Mutex, MutexGuard},
    thread::{self, JoinHandle},
    time::{Duration, Instant},
};

use super::{
    budget::{BASE_BYTES_MAX, Share, Verified, cache_bytes},
    disk::{self, Cache},
    jobs::{Job, JobQueue, Kind},
    write_chunks::Tempo,
};
use crate::{Error, error::Result};

/// Reads, writes and upkeep each have a thread for each archive, up to this many.
const THREADS_MAX: usize = 4;
/// Files are verified at this rate for each archive, up to the second for the whole pool.
const SCRUB_BYTES_PER_S: usize = 4 << 20;
const POOL_SCRUB_BYTES_PER_S: usize = 16 << 20;
/// A server that has just started needs all of its disk to load its replicas, so scrubbing waits.
pub(super) const SCRUB_DELAY: Duration = Duration::from_secs(if cfg!(test) { 2 } else { 30 });
/// How long opening a folder waits for the jobs of the archive that last had it.
const CLOSING_MAX: Duration = Duration::from_secs(10);

/// The threads, cache and memory of all the archives in one server. Clones are the same pool.
///
/// Every archive keeps its pool alive. Dropping the last of them all waits for the threads.
#[derive(Clone)]
pub struct ArchivePool {
    pub(super) shared: Arc<Pool>,
    threads: Arc<Threads>,
}

pub(super) struct Pool {
    memory_bytes: u64,
    replicas: usize,
    pub cache: Arc<Cache>,
    pub tempo: Tempo,
    pub began: Instant,
    /// The [sweep](super::sweep) that is under way holds a clone.
    pub sweep_turn: Arc<()>,
    /// Apart, so that a batch never waits for a thread behind a long compaction.
    writes: JobQueue,
    upkeep: JobQueue,
    reads: JobQueue,
    /// Jobs that take seconds or minutes, for undated keys and for markers. They share one thread.
    long_jobs: JobQueue,
    state: Mutex<State>,
    /// Signalled when an archive has left.
    left: Condvar,
}

struct State {
    members: HashMap<PathBuf, Entry>,
    next_id: u64,
    verified: Verified,
    /// When the scrubbing that has been booked so far is paid for.
    scrub_free_at: Instant,
}

#[derive(Default)]
struct Entry {
    /// Batches beyond its share.
    borrowed: usize,
    is_closing: bool,
}

impl ArchivePool {
    /// The least for a replica that has a process of its own. Its largest filter then has 64 MiB.
    pub const OWN_PROCESS_BYTES_MIN: u64 = BASE_BYTES_MAX + (72 << 20);

    /// A pool that divides `memory_bytes` among the archives of so many `replicas`. If more are
    /// opened, all shares shrink.
    pub fn new(memory_bytes: u64, replicas: usize) -> Self {
        let replicas = replicas.max(1);
        let (members, next_id, verified) = Default::default();
        let scrub_free_at = Instant::now() + SCRUB_DELAY;
        let shared = Arc::new(Pool {
            memory_bytes,
            replicas,
            cache: Arc::new(disk::new_cache(cache_bytes(memory_bytes, replicas))),
            tempo: Tempo::new(),
            began: Instant::now(),
            sweep_turn: Arc::default(),
            writes: JobQueue::default(),
            upkeep: JobQueue::default(),
            reads: JobQueue::default(),
            long_jobs: JobQueue::default(),
            state: Mutex::new(State { members, next_id, verified, scrub_free_at }),
            left: Condvar::new(),
        });
        let threads = Arc::new(Threads { pool: shared.clone(), handles: Mutex::default() });
        Self { shared, threads }
    }

    /// A pool for filling one archive, which looks no key up and so needs no large filter.
    pub fn for_one() -> Self {
        Self::new(BASE_BYTES_MAX, 1)
    }

    /// Waits until no archive under `dir` that has been dropped still has a job running. Until then
    /// its folder stays in use, and its files must be left alone.
    pub(crate) fn wait_until_closed(&self, dir: &Path) -> Result<()> {
        let is_closing = |state: &mut State| {
            state.members.iter().any(|(path, entry)| entry.is_closing && path.starts_with(dir))
        };
        let waited =
            self.shared.left.wait_timeout_while(self.shared.lock(), CLOSING_MAX, is_closing);
        if waited.expect("no holder panics").1.timed_out() {
            return Err(io::Error::other("the archive's last write has not ended").into());
        }
        Ok(())
    }

    #[cfg(test)]
    pub(super) fn thread_count(&self) -> usize {
        self.threads.handles.lock().unwrap().len()
    }

    /// Admits the archive in `dir`.
    pub(super) fn join(&self, dir: &Path) -> Result<Member> {
        self.wait_until_closed(dir)?;
        let mut state = self.shared.lock();
        if state.members.contains_key(dir) {
            return Err(Error::InUse);
        }
        state.members.insert(dir.into(), Entry::default());
        state.next_id += 1;
        let (id, count) = (state.next_id, state.members.len());
        drop(state);
        let member = Member { pool: self.shared.clone(), id, dir: dir.into() };
        self.threads.grow_to(count.min(THREADS_MAX))?;
        Ok(member)
    }
}

impl Pool {
    pub fn submit(
        &self,
        archive: u64,
        kind: Kind,
        due: Instant,
        run: impl FnOnce() + Send + 'static,
    ) {
        let queue = match kind {
            Kind::Read => &self.reads,
            Kind::Write | Kind::MarkDamaged | Kind::Close => &self.writes,
            Kind::Compact | Kind::Shed | Kind::Scrub => &self.upkeep,
            Kind::BuildFilter | Kind::SaveMarkers | Kind::Sweep => &self.long_jobs,
        };
        queue.submit(Job { archive, kind, due, run: Box::new(run) });
    }

    /// Whether any job is waiting for a thread, so that those which have one should not rest.
    pub fn has_backlog(&self) -> bool {
        self.writes.has_backlog() || self.upkeep.has_backlog()
    }

    pub fn share(&self) -> Share {
        Share::new(self.memory_bytes, self.archives(&self.lock()))
    }

    /// Whether an archive that is being opened, and has verified `own`, may verify more.
    pub fn may_verify(&self, own: Verified) -> bool {
        let state = self.lock();
        !own.is_enough(self.archives(&state)) && !state.verified.is_enough(1)
    }

    pub fn note_verified(&self, more: Verified) {
        self.lock().verified.add(more);
    }

    /// Books so many bytes of scrubbing behind all others, and says when they will be paid for.
    pub fn book_scrub(&self, bytes: u64) -> Instant {
        let mut state = self.lock();
        let rate = (SCRUB_BYTES_PER_S * self.archives(&state)).min(POOL_SCRUB_BYTES_PER_S);
        let time = Duration::from_secs_f64(bytes as f64 / rate as f64);
        state.scrub_free_at = state.scrub_free_at.max(Instant::now()) + time;
        state.scrub_free_at
    }

    fn archives(&self, state: &State) -> usize {
        self.replicas.max(state.members.len())
    }

    fn lock(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("no holder panics")
    }
}

/// One archive's place in a pool. Dropping it returns what was borrowed.
pub(super) struct Member {
    pub pool: Arc<Pool>,
    pub id: u64,
    dir: PathBuf,
}

impl Member {
    pub fn dir(&self) -> &Path {
        &self.dir
    }

    /// Borrows or returns spare batches so as to hold `batches` in all. Says whether it may.
    pub fn hold(&self, batches: usize) -> bool {
        let mut state = self.pool.lock();
        let share = Share::new(self.pool.memory_bytes, self.pool.archives(&state));
        let all: usize = state.members.values().map(|entry| entry.borrowed).sum();
        let entry = state.members.get_mut(&self.dir).expect("it has joined");
        let available = entry.borrowed + share.spare_batches.saturating_sub(all);
        let wanted = batches.saturating_sub(share.batches);
        entry.borrowed = wanted.min(available);
        wanted <= available
    }

    pub fn note_closing(&self) {
        self.pool.lock().members.get_mut(&self.dir).expect("it has joined").is_closing = true;
    }
}

impl Drop for Member {
    fn drop(&mut self) {
        self.pool.lock().members.remove(&self.dir);
        self.pool.left.notify_all();
    }
}

/// Stops the threads when dropped. No job holds this, so a thread never waits for itself.
struct Threads {
    pool: Arc<Pool>,
    /// The one for long jobs, and then by turns one that writes, one for upkeep and one that reads.
    handles: Mutex<Vec<JoinHandle<()>>>,
}

impl Threads {
    fn grow_to(&self, each: usize) -> io::Result<()> {
        let mut handles = self.handles.lock().expect("no holder panics");
        while handles.len() <= 3 * each {
            let (name, queue): (_, fn(&Pool) -> &JobQueue) = match handles.len() {
                0 => ("archive-long", |pool| &pool.long_jobs),
                count if count % 3 == 1 => ("archive-write", |pool| &pool.writes),
                count if count % 3 == 2 => ("archive-upkeep", |pool| &pool.upkeep),
                _ => ("archive-read", |pool| &pool.reads),
            };
            let pool = self.pool.clone();
            handles.push(thread::Builder::new().name(name.into()).spawn(move || {
                crate::give_way();
                queue(&pool).serve();
            })?);
        }
        Ok(())
    }
}

impl Drop for Threads {
    fn drop(&mut self) {
        self.pool.writes.close();
        self.pool.upkeep.close();
        self.pool.reads.close();
        self.pool.long_jobs.close();
        let handles = self.handles.get_mut().expect("no holder panics");
        handles.drain(..).for_each(|thread| drop(thread.join()));
        // The last job of upkeep may have asked for a folder to be marked.
        self.pool.writes.serve();
    }
}
