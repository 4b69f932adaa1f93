//! Has the engine's tables reach the disk a gulp at a time.
//!
//! The engine syncs a table once, when all of it is written. But every entry passes through our
//! hands on its way, in an ingestion and, as a filter that drops nothing, in a compaction. After
//! each gulp of entries we sync whichever new tables have grown, by their paths. The rest that goes
//! with a gulp is taken in short naps, so that a waking event loop never finds its core long taken.

use std::{
    collections::BTreeMap,
    fs,
    io::{self, ErrorKind},
    path::PathBuf,
    sync::{
        Arc, Mutex, MutexGuard, OnceLock,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    thread,
    time::{Duration, Instant},
};

use lsm_tree::{
    SequenceNumberCounter, TableId,
    compaction::{CompactionFilter, Factory, ItemAccessor, Verdict, filter::Context},
};

use super::{JOB_CANCELLED, pool::Pool};
use crate::{background::rest_for, files::GULP_BYTES};

/// A few hundred entries of the index, which take about 200 µs.
const SIP_BYTES: usize = GULP_BYTES / 32;
/// A shorter rest is saved up.
const NAP_MIN: Duration = Duration::from_micros(500);
/// How many times longer a compaction rests, at first: it comes only once in so many batches. That
/// halves with each batch that fills meanwhile.
pub(super) const COMPACTION_LEISURE: u32 = 8;
/// So many of the newest tables may have a number and no file yet: one for each thread that writes.
const UNMADE_MAX: TableId = 3;

/// The pace of all a pool's writing, which follows how quickly batches fill in all its archives.
pub(super) struct Tempo(Mutex<Beat>);

#[derive(Clone, Copy)]
struct Beat {
    /// How many batches have filled, and when the last did.
    batches: u32,
    filled_at: Instant,
    /// For each gulp.
    rest: Duration,
}

impl Tempo {
    pub fn new() -> Self {
        let beat = Beat { batches: 0, filled_at: Instant::now(), rest: Duration::ZERO };
        Self(Mutex::new(beat))
    }

    /// A batch has filled, and now this many of its archive wait for the disk.
    pub fn note_full(&self, unwritten: usize) {
        let mut beat = self.lock();
        let rest = if unwritten > 1 { Duration::ZERO } else { rest_for(beat.filled_at.elapsed()) };
        *beat = Beat { batches: beat.batches.wrapping_add(1), filled_at: Instant::now(), rest };
    }

    fn lock(&self) -> MutexGuard<'_, Beat> {
        self.0.lock().expect("no holder panics")
    }
}

/// What decides the rests of those who write one set of files.
#[derive(Clone)]
pub(super) struct Pacing {
    pub pool: Arc<Pool>,
    /// Set when the archive has failed or been dropped. Its writing then ends at the next gulp.
    pub is_stopped: Arc<AtomicBool>,
    /// Whether compaction is falling behind, and must take no rests.
    pub is_pressed: Arc<AtomicBool>,
}

impl Pacing {
    /// For one job, whose rests are `leisure` times the usual.
    pub fn rests(&self, leisure: u32) -> Rests {
        let first_batch = self.pool.tempo.lock().batches;
        Rests { pacing: self.clone(), bytes: 0, leisure, first_batch, owed: Duration::ZERO }
    }
}

pub(super) struct Rests {
    pacing: Pacing,
    /// Since the last gulp ended.
    bytes: usize,
    leisure: u32,
    first_batch: u32,
    owed: Duration,
}

impl Rests {
    /// So many bytes are being written. Says whether that ends a gulp, which the caller must sync.
    pub fn take(&mut self, bytes: usize) -> io::Result<bool> {
        let sips = (self.bytes + bytes) / SIP_BYTES - self.bytes / SIP_BYTES;
        self.bytes += bytes;
        if sips > 0 {
            self.nap(sips as u32);
        }
        if self.bytes < GULP_BYTES {
            return Ok(false);
        }
        if self.pacing.is_stopped.load(Relaxed) {
            return Err(io::Error::other(JOB_CANCELLED));
        }
        self.bytes = 0;
        Ok(true)
    }

    fn nap(&mut self, sips: u32) {
        let Pacing { pool, is_stopped, is_pressed } = &self.pacing;
        let Beat { batches, rest, .. } = *pool.tempo.lock();
        let leisure = self.leisure.unbounded_shr(batches.wrapping_sub(self.first_batch));
        if !is_pressed.load(Relaxed) {
            self.owed += rest * leisure * sips / (GULP_BYTES / SIP_BYTES) as u32;
        }
        if self.owed >= NAP_MIN {
            let rest = std::mem::take(&mut self.owed);
            if !is_stopped.load(Relaxed) && !pool.has_backlog() {
                thread::sleep(rest);
            }
        }
    }
}

/// Where one tree's tables appear.
#[derive(Clone)]
pub(super) struct Tables {
    pub dir: PathBuf,
    /// The number of the next. The tree has one only once it is open.
    pub next_id: Arc<OnceLock<SequenceNumberCounter>>,
    pub pacing: Pacing,
}

impl Tables {
    /// For an ingestion or a compaction, which may have just made its first table. Its rests are
    /// `leisure` times the usual.
    pub fn gulps(&self, leisure: u32) -> Gulps {
        Gulps {
            tables: self.clone(),
            first_id: self.next_id().saturating_sub(1),
            synced: BTreeMap::new(),
            rests: self.pacing.rests(leisure),
        }
    }

    fn next_id(&self) -> TableId {
        self.next_id.get().expect("the tree is open").get()
    }
}

pub(super) struct Gulps {
    tables: Tables,
    /// Tables below this are looked at only if they are in `synced`.
    first_id: TableId,
    /// The length of each table when it was last synced.
    synced: BTreeMap<TableId, u64>,
    rests: Rests,
}

impl Gulps {
    /// An entry of so many bytes is being written.
    pub fn take(&mut self, bytes: usize) -> io::Result<()> {
        if self.rests.take(bytes)? { self.sync_grown() } else { Ok(()) }
    }

    /// Thousands of tables come and go during a long merge, so those that have gone are forgotten.
    fn sync_grown(&mut self) -> io::Result<()> {
        let next_id = self.tables.next_id();
        let older: Vec<_> = self.synced.range(..self.first_id).map(|(&id, _)| id).collect();
        older.into_iter().chain(self.first_id..next_id).try_for_each(|id| self.sync(id))?;
        self.first_id = self.first_id.max(next_id.saturating_sub(UNMADE_MAX));
        Ok(())
    }

    fn sync(&mut self, id: TableId) -> io::Result<()> {
        let file = match fs::File::open(self.tables.dir.join(id.to_string())) {
            Err(error) if error.kind() == ErrorKind::NotFound => {
                self.synced.remove(&id);
                return Ok(());
            }
            file => file?,
        };
        let length = file.metadata()?.len();
        if self.synced.insert(id, length) == Some(length) { Ok(()) } else { file.sync_data() }
    }
}

impl Factory for Tables {
    fn name(&self) -> &str {
        "gulps"
    }

    fn make_filter(&self, _: &Context) -> Box<dyn CompactionFilter> {
        Box::new(self.gulps(COMPACTION_LEISURE))
    }
}

impl CompactionFilter for Gulps {
    fn filter_item(&mut self, item: ItemAccessor<'_>, _: &Context) -> lsm_tree::Result<Verdict> {
        self.take(item.key().len() + item.value()?.len())?;
        Ok(Verdict::Keep)
    }
}
