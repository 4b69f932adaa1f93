//! What all calls to one store share. Nothing is shared between stores, so one that hangs holds up no other.

use std::{
    collections::HashMap,
    sync::{
        Arc, LazyLock, Mutex, Weak,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use anyhow::{Result, ensure};
use bytes::Bytes;
use futures::future::BoxFuture;
use tokio::{
    sync::{OwnedSemaphorePermit, Semaphore, SemaphorePermit},
    time::{Instant, timeout},
};

use super::{Url, folder::Folder, s3::S3, url::Place};
use crate::{Lane, lock};

/// How often a call that waits looks for progress.
const TICK: Duration = Duration::from_millis(100);
/// The uploads in flight have this many bytes at most. So on a slow link a few end, rather than all crawl.
const UPLOAD_BYTES: usize = 16 << 20;
/// A smaller upload does not wait for its turn.
const SMALL_BYTES: usize = 64 << 10;
/// Buffers on the way hide the progress of an upload. So it may be silent once more for each so many bytes sent.
const HIDDEN_BYTES: f64 = (1 << 20) as f64;

static WORKERS: LazyLock<Mutex<HashMap<Key, Arc<Worker>>>> = LazyLock::new(Mutex::default);

/// A store's URL, and the lane whose calls the worker makes.
type Key = (String, Lane);

/// A kind of store. Names are from its URL on. It tells each [`Call`] of its progress, and has no deadlines.
#[async_trait::async_trait]
pub trait Backend: Send + Sync {
    /// How many calls it takes at once.
    fn slots(&self) -> usize;

    /// Writes an object durably, and either whole or not at all.
    async fn put(&self, name: &str, bytes: Bytes, call: Call) -> Result<()>;

    /// An object, or as much of `range` as it has.
    async fn get(
        &self,
        name: &str,
        range: Option<std::ops::Range<u64>>,
        call: Call,
    ) -> Result<Option<Bytes>>;

    async fn has(&self, name: &str, call: Call) -> Result<bool>;

    /// The names directly in `folder`. With `after`, the folder has only objects, and later ones are wanted.
    async fn list(&self, folder: &str, after: Option<&str>, call: Call) -> Result<Vec<String>>;
}

pub struct Worker {
    backend: Arc<dyn Backend>,
    slots: Arc<Semaphore>,
    upload_bytes: Semaphore,
    /// When any of its calls last began or made progress.
    moved_at: Arc<Mutex<Instant>>,
}

/// One call's slot and its progress. A thread that is stuck keeps its clone, and so the slot.
#[derive(Clone)]
pub struct Call(Arc<Progress>);

struct Progress {
    steps: AtomicU64,
    sent_bytes: AtomicU64,
    moved_at: Arc<Mutex<Instant>>,
    _slot: OwnedSemaphorePermit,
}

impl Call {
    pub fn note_progress(&self) {
        self.0.steps.fetch_add(1, Relaxed);
        *lock(&self.0.moved_at) = Instant::now();
    }

    /// These bytes are on their way, and may still be in a buffer.
    pub fn note_sent(&self, bytes: usize) {
        self.0.sent_bytes.fetch_add(bytes as u64, Relaxed);
        self.note_progress();
    }
}

impl Worker {
    pub fn of(url: &Url, lane: Lane) -> Result<Arc<Self>> {
        let key = (url.to_string(), lane);
        if let Some(worker) = lock(&WORKERS).get(&key) {
            return Ok(worker.clone());
        }
        let backend: Arc<dyn Backend> = match &url.place {
            Place::Folder(dir) => Arc::new(Folder::new(dir, lane)),
            Place::S3(place) => Arc::new(S3::new(place, std::env::vars_os())?),
        };
        Ok(Self::install(key, backend))
    }

    /// Has `backend` serve a URL, unless another does already.
    pub fn install(key: Key, backend: Arc<dyn Backend>) -> Arc<Self> {
        let worker = Self {
            slots: Semaphore::new(backend.slots()).into(),
            upload_bytes: Semaphore::new(UPLOAD_BYTES),
            moved_at: Mutex::new(Instant::now()).into(),
            backend,
        };
        lock(&WORKERS).entry(key).or_insert(worker.into()).clone()
    }

    pub fn backend(&self) -> &dyn Backend {
        &*self.backend
    }

    /// Waits for an upload's turn. That needs no deadline, since each upload before it ends or fails.
    pub async fn room_for(&self, bytes: usize) -> Option<SemaphorePermit<'_>> {
        if bytes <= SMALL_BYTES {
            return None;
        }
        self.upload_bytes.acquire_many(bytes.min(UPLOAD_BYTES / 2) as u32).await.ok()
    }

    /// Runs `work` until it ends, has been silent for too long, or has lost its `owner`.
    pub async fn call<'a, T>(
        &self,
        patience: Duration,
        owner: Option<&Weak<()>>,
        work: impl FnOnce(Call) -> BoxFuture<'a, Result<T>>,
    ) -> Result<T> {
        let check_owner = || {
            ensure!(owner.is_none_or(|it| it.strong_count() > 0), "it is no longer needed");
            Ok(())
        };
        check_owner()?;
        let mut turn = std::pin::pin!(self.slots.clone().acquire_owned());
        let _slot = loop {
            if let Ok(slot) = timeout(TICK, &mut turn).await {
                break slot?;
            }
            let silence = lock(&self.moved_at).elapsed();
            ensure!(
                silence < patience,
                "no answer in {} s to any of {} calls",
                patience.as_secs(),
                self.backend.slots()
            );
            check_owner()?;
        };
        let (steps, sent_bytes, moved_at) = (0.into(), 0.into(), self.moved_at.clone());
        let call = Call(Arc::new(Progress { steps, sent_bytes, moved_at, _slot }));
        call.note_progress();
        // It counts ticks, since time in which this process did not run says nothing of the store.
        let (mut work, mut steps, mut silence) = (work(call.clone()), 0, Duration::ZERO);
        loop {
            if let Ok(result) = timeout(TICK, &mut work).await {
                return result;
            }
            let earlier = std::mem::replace(&mut steps, call.0.steps.load(Relaxed));
            silence = if steps == earlier { silence + TICK } else { Duration::ZERO };
            let hidden = call.0.sent_bytes.load(Relaxed) as f64 / HIDDEN_BYTES;
            ensure!(
                silence < patience.mul_f64(1.0 + hidden),
                "no answer in {} s",
                silence.as_secs()
            );
            check_owner()?;
        }
    }
}
