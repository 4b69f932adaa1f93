//! Bounds how many connections are read before they have shown a valid token.
//!
//! The HTTP library can be made to hold hundreds of KiB for a connection, in heads that never end and
//! answers that are never read. So a new connection waits for one of a few places before it is read.
//! It gives that up with its first success. While others wait it has only a moment to show a token.

use std::{
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// How many connections may be read that have shown no valid token.
pub const NEWCOMERS_MAX: usize = 1_024;
/// How long one has to show a token while another waits. Its own wait counts, since it can send meanwhile.
pub const TURN: Duration = Duration::from_millis(500);
/// How long it is read at least. All the connections of a full gateway get that within a second.
pub const TURN_MIN: Duration = Duration::from_millis(100);

/// The places for such connections.
pub struct Newcomers {
    places: Arc<Semaphore>,
    waiting: AtomicUsize,
}

struct Waiting<'a>(&'a AtomicUsize);

impl Newcomers {
    pub fn new() -> Self {
        Self { places: Semaphore::new(NEWCOMERS_MAX).into(), waiting: AtomicUsize::new(0) }
    }

    /// Waits for a place. They are given in the order of arrival.
    pub async fn take_place(&self) -> OwnedSemaphorePermit {
        self.waiting.fetch_add(1, Relaxed);
        let _waiting = Waiting(&self.waiting);
        self.places.clone().acquire_owned().await.expect("it is never closed")
    }

    /// Whether a connection waits for a place.
    pub fn is_crowded(&self) -> bool {
        self.places.available_permits() == 0 && self.waiting.load(Relaxed) > 0
    }
}

impl Drop for Waiting<'_> {
    fn drop(&mut self) {
        self.0.fetch_sub(1, Relaxed);
    }
}
