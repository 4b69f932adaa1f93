//! Work on many replicas' files at once, while no server is running.

use std::{
    collections::BTreeMap,
    sync::{
        OnceLock,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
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

/// The results of work on several items, for work on later ones that builds on them. All must be begun in
/// their order, and each may wait only for earlier ones.
pub struct Relay<K, T>(BTreeMap<K, OnceLock<Option<T>>>);

/// The duty to give one item's result. If it is dropped, those who wait for that get none.
pub struct Baton<'a, T>(&'a OnceLock<Option<T>>);

impl<K: Ord, T> Relay<K, T> {
    /// For these items.
    pub fn new(items: impl IntoIterator<Item = K>) -> Self {
        Self(items.into_iter().map(|it| (it, OnceLock::new())).collect())
    }

    /// The work on an item must take this before anything can fail.
    pub fn baton(&self, item: K) -> Baton<'_, T> {
        Baton(&self.0[&item])
    }

    /// Waits until the work on an item has given its result, or has failed.
    pub fn wait(&self, item: K) -> Option<&T> {
        self.0[&item].wait().as_ref()
    }
}

impl<T> Baton<'_, T> {
    /// Gives the result.
    pub fn pass(&self, result: T) {
        _ = self.0.set(Some(result));
    }
}

impl<T> Drop for Baton<'_, T> {
    fn drop(&mut self) {
        _ = self.0.set(None);
    }
}
