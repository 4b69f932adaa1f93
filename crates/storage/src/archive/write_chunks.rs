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

use super::{JOB_CANCELLED, batch::EVENTS_MAX, pool::Pool};
use crate::{background::rest_for, files::WRITE_CHUNK_BYTES};

/// A few hundred entries of the index, which take about 200 µs.
const SIP_BYTES: usize = WRITE_CHUNK_BYTES / 32;
/// A shorter rest is saved up.
const NAP_MIN: Duration = Duration::from_micros(500);
/// How many times longer a compaction rests, at first: it comes only once in so many batches. That
/// halves with each batch that fills meanwhile.
pub(super) const COMPACTION_LEISURE: u32 = 8;
/// A pool is busy while its batches fill more often than this, which takes about 300,000 events a second.
/// The disk's throughput then counts for more than its latency.
const BUSY_PERIOD: Duration = Duration::from_millis(125);
/// A pool that is not busy rests so many times as long as its usual period would have it.
const CALM_LEISURE: u32 = 2;
/// About so many batches count toward the usual period.
const PERIODS_AVERAGED: u32 = 8;

/// The pace of all a pool's writing, which follows how quickly batches fill in all its archives.
pub(super) struct Tempo(Mutex<Beat>);

#[derive(Clone, Copy)]
struct Beat {
    /// How many batches have filled, and when the last did.
    batches: u32,
    filled_at: Instant,
    /// The usual time from one to the next.
    period: Duration,
    /// For each write chunk.
    rest: Duration,
    /// That rest while the pool is not busy. It is an average, or batches that happen to fill together
    /// would all be written flat out.
    calm_rest: Duration,
}

impl Tempo {
    pub fn new() -> Self {
        let (period, rest) = (2 * BUSY_PERIOD, Duration::ZERO);
        let beat = Beat { batches: 0, filled_at: Instant::now(), period, rest, calm_rest: rest };
        Self(Mutex::new(beat))
    }

    /// A batch has filled, and now this many of its archive wait for the disk.
    ///
    /// Many archives have small batches, which fill more often at the same rate of events. So times
    /// count as if the `capacity` were the largest.
    pub fn note_full(&self, capacity: usize, unwritten: usize) {
        let mut beat = self.lock();
        let time = beat.filled_at.elapsed().mul_f64(EVENTS_MAX as f64 / capacity as f64);
        let average = |usual, latest| (usual * (PERIODS_AVERAGED - 1) + latest) / PERIODS_AVERAGED;
        // A long lull must not keep the next burst from being noticed.
        beat.period = average(beat.period, time.min(4 * BUSY_PERIOD));
        beat.calm_rest = average(beat.calm_rest, rest_for(time * CALM_LEISURE));
        let rest = if beat.period < BUSY_PERIOD { rest_for(time) } else { beat.calm_rest };
        beat.rest = if unwritten > 1 { Duration::ZERO } else { rest };
        (beat.batches, beat.filled_at) = (beat.batches.wrapping_add(1), Instant::now());
    }

    pub fn is_busy(&self) -> bool {
        let beat = self.lock();
        beat.period < BUSY_PERIOD && beat.filled_at.elapsed() < PERIODS_AVERAGED * BUSY_PERIOD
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
    /// So many bytes are being written. Says whether the caller must now wait for the disk to take them.
    pub fn take(&mut self, bytes: usize) -> io::Result<bool> {
        let sips = (self.bytes + bytes) / SIP_BYTES - self.bytes / SIP_BYTES;
        self.bytes += bytes;
        if sips > 0 {
            self.nap(sips as u32);
            crate::let_others_run();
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn batches_that_fill_together_keep_their_rests_unless_an_archive_is_behind() {
        let tempo = Tempo::new();
        let rest_after = |time, unwritten| {
            tempo.lock().filled_at -= time;
            tempo.note_full(EVENTS_MAX, unwritten);
            tempo.lock().rest
        };
        let usual = (0..4 * PERIODS_AVERAGED).map(|_| rest_after(3 * BUSY_PERIOD, 1)).max();
        assert!(rest_after(Duration::ZERO, 1) > usual.unwrap() / 2);
        assert_eq!(rest_after(Duration::ZERO, 2), Duration::ZERO);
    }

    #[test]
    fn a_pool_is_busy_by_its_rate_of_events_and_not_of_batches() {
        let is_busy = |capacity| {
            let tempo = Tempo::new();
            for _ in 0..4 * PERIODS_AVERAGED {
                tempo.lock().filled_at -= BUSY_PERIOD / 4;
                tempo.note_full(capacity, 1);
            }
            tempo.is_busy()
        };
        assert_eq!([EVENTS_MAX, EVENTS_MAX / 8].map(is_busy), [true, false]);
    }
}
