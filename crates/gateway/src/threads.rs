//! The gateway's threads. Each has its own runtime, and its own connections to callers and leaders.
//!
//! A single payment or read stays on one thread from its first byte to its last, so it wakes no other.
//! All other requests share the first thread's connections to the leaders, and so do single ones that
//! pile up. A leader gives each connection a share of its budgets, and a gateway must not get more
//! shares for having more threads.

use std::{io, thread};

use tokio::{
    runtime::{Builder, Handle},
    sync::{Semaphore, SemaphorePermit},
};
use tokio_util::sync::CancellationToken;
use tollgate_client::Client;

/// The most requests that wait on one thread's own connections. A thread that is fully busy has so
/// many only if answers take 20 ms, which is a safe payment's budget.
const OWN_REQUESTS_MAX: usize = 2_048;

/// Starts a thread that runs tasks until `ended`.
pub fn start(ended: &CancellationToken) -> io::Result<Handle> {
    let (runtime, ended) = (Builder::new_current_thread().enable_all().build()?, ended.clone());
    let handle = runtime.handle().clone();
    let run = move || runtime.block_on(ended.cancelled());
    thread::Builder::new().name("gateway".into()).spawn(run)?;
    Ok(handle)
}

/// One thread's own client.
pub struct OwnClient {
    client: Client,
    places: Semaphore,
}

impl OwnClient {
    pub fn new(client: Client) -> Self {
        Self { client, places: Semaphore::new(OWN_REQUESTS_MAX) }
    }

    /// This client, with a place to keep until the answer has come, or else the `shared` one.
    pub fn or<'a>(&'a self, shared: &'a Client) -> (&'a Client, Option<SemaphorePermit<'a>>) {
        self.places.try_acquire().map_or((shared, None), |place| (&self.client, Some(place)))
    }
}
