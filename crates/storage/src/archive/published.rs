//! A list of files that background jobs replace while others read the disk through it.
//!
//! A read-write lock would not do. A job that waited for a slow reader would hold up every later
//! one, and the replica's thread among them.

use std::{
    mem,
    sync::{Arc, Mutex},
    thread,
    time::Duration,
};

const PAUSE: Duration = Duration::from_micros(200);

#[derive(Default)]
pub(super) struct Published<T>(Mutex<Arc<T>>);

impl<T> Published<T> {
    pub fn new(value: T) -> Self {
        Self(Mutex::new(Arc::new(value)))
    }

    /// The current value, which must be dropped before the caller replaces it.
    pub fn get(&self) -> Arc<T> {
        self.0.lock().expect("no holder panics").clone()
    }

    /// Waits for the last reader of the old value, and drops that itself, since it may delete files.
    pub fn replace(&self, value: T) {
        let value = Arc::new(value);
        let mut old = mem::replace(&mut *self.0.lock().expect("no holder panics"), value);
        while let Err(shared) = Arc::try_unwrap(old) {
            old = shared;
            thread::sleep(PAUSE);
        }
    }
}
