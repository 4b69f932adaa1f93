//! A cluster's continuous backup in an object store: shipping it, and reading it back.
//!
//! Each shard's leader [ships](Shipments) what has committed: the log every second, and now and then a *base*,
//! which is the books with all their events. A [restore](Source) picks one place in each shard's log, and
//! replays up to there from the base before. `docs/formats.md` describes the objects.
//!
//! Nothing here can delay a payment. An event loop only puts slices of its log in a queue, and if the queue
//! overflows, the log has a gap, after which the leader ships a new base.
//!
//! A write that has succeeded proves nothing later. So a leader calls its store current only while it finds there
//! what a restore would read, and its retention forgets only the history that it has read back.
//!
//! No two leaders write the same name with different contents, and all they write is committed. So there
//! are no locks and no conditional writes, and a leader that has been deposed does no harm.

mod bucket;
mod history;
mod key;
mod layout;
mod object;
mod read;
mod ship;

use std::sync::{Mutex, MutexGuard, OnceLock, PoisonError};

use tokio::runtime::{Builder, Handle, Runtime};

pub use self::{
    bucket::Url,
    history::{Shelves, check_shelf},
    key::Key,
    object::Unsound,
    read::{Choice, Moment, Replayed, Source},
    ship::Shipments,
};

/// Waits for work that needs the store's threads. It must not be called from an async task.
pub fn block_on<T>(work: impl Future<Output = T>) -> T {
    Lane::Log.runtime().block_on(work)
}

/// For each lane. A folder that hangs keeps a few dozen, so this is never reached.
const THREADS_MAX: usize = 1 << 16;

/// Kinds of work that never wait for each other. Each has its own thread, and its own connections to each store.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Lane {
    /// Ships and checks the log. A command does all its work here.
    Log,
    /// Writes bases and history, at a low priority.
    Bulk,
    /// Reads old history for clients, at the priority at which an archive reads the rest.
    Reads,
}

impl Lane {
    /// Where to spawn its tasks. A test keeps them on its own runtime, whose time it may have paused.
    fn handle(self) -> Handle {
        if cfg!(test) { Handle::current() } else { self.runtime().handle().clone() }
    }

    /// A process that has no store starts no thread for it.
    fn runtime(self) -> &'static Runtime {
        static RUNTIMES: [OnceLock<Runtime>; 3] = [const { OnceLock::new() }; 3];
        let settle = || tollgate_storage::settle(tollgate_storage::Duty::Background);
        let (name, on_start): (_, fn()) = match self {
            Self::Log => ("store", settle),
            Self::Bulk => ("store-bases", tollgate_storage::give_way),
            Self::Reads => ("store-reads", tollgate_storage::give_way),
        };
        RUNTIMES[self as usize].get_or_init(|| {
            let mut builder = Builder::new_multi_thread();
            builder
                .worker_threads(1)
                .max_blocking_threads(THREADS_MAX)
                .enable_all()
                .thread_name(name);
            builder.on_thread_start(on_start).build().expect("a thread can be started")
        })
    }
}

/// A task that has panicked must not take an event loop with it.
fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}
