//! Spreads a long wave of turns over several cores.
//!
//! A turn usually takes a few microseconds, which is less than it costs to wake another thread. So
//! the main thread begins every wave alone, and calls for help only with what it has not finished
//! soon. It goes on working meanwhile, so a worker that is slow to wake delays nobody.

use std::{num::NonZero, thread, time::Duration};

use rayon::{ThreadPool, ThreadPoolBuildError, ThreadPoolBuilder, prelude::*};
use tollgate_host::Turn;
use tollgate_storage::DiskArchive;
use tollgate_wire::clock;

use crate::server::SystemClock;

/// For how long the main thread works alone on a wave.
const ALONE: Duration = Duration::from_micros(200);
/// The main thread counts as one. Idle workers spin for a while, so more would cost more than they gain.
const THREADS_MAX: usize = 4;

pub struct Workers(Option<ThreadPool>);

impl Workers {
    /// Must be called on the main thread. A server of one replica has no use for workers.
    pub fn new(is_shared: bool) -> Result<Self, ThreadPoolBuildError> {
        // The other half of the cores is for the network, the disk and the background threads.
        let cores = thread::available_parallelism().map_or(1, NonZero::get);
        let threads = cores.div_ceil(2).min(THREADS_MAX);
        let pool = ThreadPoolBuilder::new()
            .num_threads(threads)
            .thread_name(|_| "worker".into())
            .use_current_thread();
        Ok(Self((is_shared && threads > 1).then(|| pool.build()).transpose()?))
    }

    pub fn take_all(&self, mut turns: &mut [Turn<DiskArchive>]) {
        let began = clock::now();
        while let Some(turn) = turns.split_off_first_mut() {
            turn.take(&SystemClock);
            if let Some(pool) = &self.0
                && turns.len() > 1
                && clock::now() - began > ALONE
            {
                let turns = turns.par_iter_mut().with_max_len(1);
                return pool.install(|| turns.for_each(|turn| _ = turn.take(&SystemClock)));
            }
        }
    }
}
