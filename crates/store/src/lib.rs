//! A cluster's continuous backup in an object store: shipping it, and reading it back.
//!
//! Each shard's leader [ships](Shipments) what has committed: the log every second, and now and then a *base*,
//! which is the books with all their events. A [restore](Source) picks one place in each shard's log, and
//! replays up to there from the base before. `docs/formats.md` describes the objects.
//!
//! Nothing here can delay a payment. An event loop only puts slices of its log in a queue, and if the queue
//! overflows, the log has a gap, after which the leader ships a new base.
//!
//! No two leaders write the same name with different contents, and all they write is committed. So there
//! are no locks and no conditional writes, and a leader that has been deposed does no harm.

mod bucket;
mod history;
mod http;
mod key;
mod layout;
mod object;
mod read;
mod ship;

use std::sync::OnceLock;

use tokio::runtime::{Builder, Runtime};

pub use self::{
    bucket::Url,
    history::{Shelves, check_shelf},
    key::Key,
    read::{Choice, Moment, Replayed, Source},
    ship::Shipments,
};

/// Waits for work that needs the store's threads. It must not be called from an async task.
pub fn block_on<T>(work: impl Future<Output = T>) -> T {
    runtime().block_on(work)
}

/// A process that has no store starts no thread for it.
fn runtime() -> &'static Runtime {
    static RUNTIME: OnceLock<Runtime> = OnceLock::new();
    let settle = || tollgate_storage::settle(tollgate_storage::Duty::Background);
    RUNTIME.get_or_init(|| new_runtime("store", settle))
}

/// Bases have their own thread, so that the log never waits for one.
fn bulk_runtime() -> &'static Runtime {
    static RUNTIME: OnceLock<Runtime> = OnceLock::new();
    RUNTIME.get_or_init(|| new_runtime("store-bases", tollgate_storage::give_way))
}

fn new_runtime(name: &str, on_start: fn()) -> Runtime {
    /// Each write to a folder takes one of these, for good if the folder's file server hangs.
    const FILE_THREADS_MAX: usize = 32;
    let mut builder = Builder::new_multi_thread();
    builder.worker_threads(1).max_blocking_threads(FILE_THREADS_MAX).enable_all();
    builder.thread_name(name).on_thread_start(on_start).build().expect("a thread can be started")
}
