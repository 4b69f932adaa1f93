//! The pace at which the archive's files reach the disk: a write chunk at a time.
//!
//! The rest that goes with a write chunk is taken in short naps, so that a waking event loop never finds
//! its core long taken.

use std::{
    io,
    sync::{
        Arc, Mutex, MutexGuard,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    thread,
    time::{Duration, Instant},
};

use super::{JOB_CANCELLED, pool::Pool};
use crate::{background::rest_for, files::WRITE_CHUNK_BYTES};

/// A few hundred entries of the index, which take about 200 µs.
const SIP_BYTES: usize = WRITE_CHUNK_BYTES / 32;
/// A shorter rest is saved up.
const NAP_MIN: Duration = Duration::from_micros(500);
/// How many times longer a compaction rests, at first: it comes only once in so many batches. That
/// halves with each batch that fills meanwhile.
pub(super) const COMPACTION_LEISURE: u32 = 8;

/// The pace of all a pool's writing, which follows how quickly batches fill in all its archives.
pub(super) struct Tempo(Mutex<Beat>);

#[derive(Clone, Copy)]
struct Beat {
    /// How many batches have filled, and when the last did.
    batches: u32,
    filled_at: Instant,
    /// For each write chunk.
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
    /// Set when the archive has failed or been dropped. Its writing then ends at the next write chunk.
    pub is_stopped: Arc<AtomicBool>,
    /// Whether compaction is falling behind, and must take no rests.
    pub is_pressed: Arc<AtomicBool>,
}

impl Pacing {
    pub fn new(pool: &Arc<Pool>, is_stopped: &Arc<AtomicBool>) -> Self {
        Self { pool: pool.clone(), is_stopped: is_stopped.clone(), is_pressed: Arc::default() }
    }

    /// For one job, whose rests are `leisure` times the usual.
    pub fn rests(&self, leisure: u32) -> Rests {
        let first_batch = self.pool.tempo.lock().batches;
        Rests { pacing: self.clone(), bytes: 0, leisure, first_batch, owed: Duration::ZERO }
    }
}

pub(super) struct Rests {
    pacing: Pacing,
    /// Since the last write chunk ended.
    bytes: usize,
    leisure: u32,
    first_batch: u32,
    owed: Duration,
}

impl Rests {
    /// So many bytes are being written. Says whether that ends a write chunk, which the caller must sync.
    pub fn take(&mut self, bytes: usize) -> io::Result<bool> {
        let sips = (self.bytes + bytes) / SIP_BYTES - self.bytes / SIP_BYTES;
        self.bytes += bytes;
        if sips > 0 {
            self.nap(sips as u32);
        }
        if self.bytes < WRITE_CHUNK_BYTES {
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
            self.owed += rest * leisure * sips / (WRITE_CHUNK_BYTES / SIP_BYTES) as u32;
        }
        if self.owed >= NAP_MIN {
            let rest = std::mem::take(&mut self.owed);
            if !is_stopped.load(Relaxed) && !pool.has_backlog() {
                thread::sleep(rest);
            }
        }
    }
}
