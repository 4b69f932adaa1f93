//! Work on many replicas' files at once, while no server is running.

use std::{
    sync::atomic::{AtomicUsize, Ordering::Relaxed},
    thread,
};

/// Such work waits for syncs, which a disk does better many at a time.
const THREADS_MIN: usize = 16;

/// Does `work` on each item, with at least a thread for each core. None is begun after one has failed.
pub fn in_parallel<T: Sync, E: Send>(
    items: &[T],
    work: impl Fn(&T) -> Result<(), E> + Sync,
) -> Result<(), E> {
    let next = AtomicUsize::new(0);
    let drain = || {
        let mut own = std::iter::from_fn(|| items.get(next.fetch_add(1, Relaxed)));
        own.try_for_each(&work).inspect_err(|_| next.store(items.len(), Relaxed))
    };
    let count = thread::available_parallelism().map_or(0, usize::from).max(THREADS_MIN);
    thread::scope(|scope| {
        let threads = Vec::from_iter((0..count.min(items.len())).map(|_| scope.spawn(drain)));
        threads.into_iter().try_for_each(|thread| thread.join().expect("the work panicked"))
    })
}
