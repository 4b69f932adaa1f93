//! The archive's two threads. One writes batches. The other drops and compacts, and when it has
//! nothing to compact, slowly verifies every file. Both sleep until a batch is sealed.

use std::{
    io,
    panic::{self, AssertUnwindSafe},
    process,
    sync::{Arc, Condvar, Mutex, MutexGuard},
    thread::{self, JoinHandle},
    time::{Duration, Instant},
};

use super::{
    filter::Filter,
    recent::Recent,
    store::{Store, Writer},
};
use crate::{Error, Folder, error::Result};

/// The exit code of a process whose archive has failed: `EX_IOERR`.
pub const EXIT_ARCHIVE_FAILED: i32 = 74;

/// Opening verifies files, the newest first, until it has done this much for this long.
const OPENING_BYTES: u64 = 32 << 20;
const OPENING_TIME: Duration = Duration::from_millis(300);
const SCRUB_BYTES_PER_S: f64 = (4 << 20) as f64;
/// Between the end of one pass over the files and the start of the next.
const SCRUB_PAUSE: Duration = Duration::from_secs(3_600);

pub(super) struct Shared {
    pub store: Store,
    recent: Mutex<Recent>,
    /// Signalled when a batch is sealed or written, after compaction, and on closing.
    changed: Condvar,
    folder: Folder,
}

impl Shared {
    pub fn new(store: Store, writer: &Writer, folder: Folder) -> Result<Self> {
        let filter = Filter::new(store.high_water()?);
        let recent = Mutex::new(Recent::new(writer.last(), writer.floor(), filter));
        Ok(Self { store, recent, changed: Condvar::new(), folder })
    }

    pub fn recent(&self) -> MutexGuard<'_, Recent> {
        self.recent.lock().expect("no holder panics")
    }

    pub fn notify(&self) {
        self.changed.notify_all();
    }

    pub fn wait_while<'a>(
        &self,
        recent: MutexGuard<'a, Recent>,
        condition: impl FnMut(&mut Recent) -> bool,
    ) -> MutexGuard<'a, Recent> {
        self.changed.wait_while(recent, condition).expect("no holder panics")
    }

    pub fn or_die<T>(&self, result: Result<T>) -> T {
        result.unwrap_or_else(|error| {
            tracing::error!("the archive has failed, so the replica stops: {error}");
            if let Error::Damaged(why) = &error
                && let Err(error) = self.folder.mark_damaged(why)
            {
                tracing::error!("the data folder could not be marked as damaged: {error}");
            }
            process::exit(EXIT_ARCHIVE_FAILED)
        })
    }

    fn write(&self, mut writer: Writer) -> Result<()> {
        let cluttered = || self.store.trees().iter().any(|tree| tree.is_cluttered());
        loop {
            let idle = |it: &mut Recent| !it.closing && (it.unwritten() == 0 || cluttered());
            let recent = self.wait_while(self.recent(), idle);
            if recent.closing {
                return Ok(());
            }
            let (batches, floor, mut filter) =
                (recent.to_write(), recent.floor, recent.filter.clone());
            drop(recent);
            batches.iter().for_each(|batch| filter.add(batch));
            let count = batches.len();
            writer.write(&self.store, batches, floor)?;
            self.recent().durable_floor = writer.floor();
            let _needless = self.recent().note_written(count, filter);
            self.notify();
        }
    }

    fn tend(&self, mut scrub: Scrub) -> Result<()> {
        loop {
            let (mut busy, seen) = (false, self.recent().durable());
            let floor = self.recent().durable_floor;
            self.store.drop_below(floor)?;
            for tree in self.store.trees() {
                busy |= tree.tidy()?;
            }
            if scrub.due <= Instant::now() {
                scrub.step(&self.store)?;
            }
            let recent = self.recent();
            self.notify();
            let patience = scrub.due.saturating_duration_since(Instant::now());
            let idle = |it: &mut Recent| !busy && !it.closing && it.durable() == seen;
            let waited = self.changed.wait_timeout_while(recent, patience, idle);
            if waited.expect("no holder panics").0.closing {
                return Ok(());
            }
        }
    }
}

/// A walk over every file of both trees, again and again.
struct Scrub {
    /// For each tree, the number of the file last verified.
    below: [u64; 2],
    due: Instant,
}

impl Scrub {
    fn start(store: &Store) -> Result<Self> {
        let (began, mut bytes) = (Instant::now(), 0);
        let mut scrub = Self { below: [u64::MAX; 2], due: began };
        while (bytes < OPENING_BYTES || began.elapsed() < OPENING_TIME)
            && let more @ 1.. = scrub.step(store)?
        {
            bytes += more;
        }
        Ok(scrub)
    }

    /// Verifies the next file of each tree, and gives their size: 0 at the end of a pass.
    fn step(&mut self, store: &Store) -> Result<u64> {
        let mut total = 0;
        for (tree, below) in store.trees().into_iter().zip(&mut self.below) {
            let (number, bytes) = tree.verify(*below)?.unwrap_or_default();
            (*below, total) = (number, total + bytes);
        }
        let mut rest = Duration::from_secs_f64(total as f64 / SCRUB_BYTES_PER_S);
        if total == 0 {
            (self.below, rest) = ([u64::MAX; 2], SCRUB_PAUSE);
        }
        self.due = Instant::now() + rest;
        Ok(total)
    }
}

/// Stops the threads when dropped. What they had not written, the log still has.
pub(super) struct Workers {
    shared: Arc<Shared>,
    threads: Vec<JoinHandle<()>>,
}

impl Workers {
    pub fn start(shared: &Arc<Shared>, writer: Writer) -> Result<Self> {
        let scrub = Scrub::start(&shared.store)?;
        let mut workers = Self { shared: shared.clone(), threads: Vec::new() };
        workers.spawn("archive-write", move |shared| shared.write(writer))?;
        workers.spawn("archive-tend", move |shared| shared.tend(scrub))?;
        Ok(workers)
    }

    fn spawn(
        &mut self,
        name: &str,
        work: impl FnOnce(&Shared) -> Result<()> + Send + 'static,
    ) -> io::Result<()> {
        let shared = self.shared.clone();
        self.threads.push(thread::Builder::new().name(name.into()).spawn(move || {
            crate::give_way();
            let result = panic::catch_unwind(AssertUnwindSafe(|| work(&shared)));
            shared.or_die(result.unwrap_or_else(|_| Err(io::Error::other("a panic").into())));
        })?);
        Ok(())
    }
}

impl Drop for Workers {
    fn drop(&mut self) {
        // The lock is poisoned if this is the unwinding of one of the archive's own assertions.
        self.shared.recent.clear_poison();
        self.shared.recent().closing = true;
        self.shared.store.tempo.stop_resting();
        self.shared.notify();
        self.threads.drain(..).for_each(|thread| drop(thread.join()));
    }
}
