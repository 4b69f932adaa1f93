//! Takes records from any thread, and writes or checks them on one of its own.

use std::{
    fs::File,
    io::{self, BufWriter, Write},
    path::Path,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
        mpsc::{self, Receiver, SyncSender, TryRecvError},
    },
    thread::{self, JoinHandle},
    time::Duration,
};

use anyhow::{Context, Result, anyhow};

use super::Record;
use crate::check::{Checker, Verdict};

/// The most records waiting for that thread. Beyond it the clients wait, and show as late.
const QUEUE_MAX: usize = 1 << 18;

/// How long that thread sleeps when it has no record.
const NAP: Duration = Duration::from_millis(5);

/// Where records go. The default drops them, at no cost.
#[derive(Clone, Default)]
pub(crate) struct Recorder(Option<Arc<Queue>>);

struct Queue {
    /// None ends the history.
    records: SyncSender<Option<Record>>,
    calls: AtomicU64,
}

/// The other end of a [`Recorder`].
pub(crate) struct Recording(Option<(Arc<Queue>, Keeper)>);

type Keeper = JoinHandle<io::Result<Recorded>>;

/// What is left of a history once it has ended.
#[derive(Default)]
pub(crate) struct Recorded {
    /// Present if it was to be checked.
    pub verdict: Option<Verdict>,
    /// Empty unless they were to be kept.
    pub records: Vec<Record>,
}

impl Recorder {
    /// Starts a history that is written to a file, or checked, or both, or neither.
    pub fn start(path: Option<&Path>, check: bool) -> Result<(Self, Recording)> {
        Self::start_keeping(path, check, false)
    }

    /// The same, and with `keeps` its records also stay in memory.
    pub fn start_keeping(
        path: Option<&Path>,
        check: bool,
        keeps: bool,
    ) -> Result<(Self, Recording)> {
        if path.is_none() && !check && !keeps {
            return Ok((Self(None), Recording(None)));
        }
        let create = |path: &Path| {
            File::create(path).with_context(|| format!("cannot create {}", path.display()))
        };
        let file = path.map(create).transpose()?;
        let (records, arrivals) = mpsc::sync_channel(QUEUE_MAX);
        let thread = thread::Builder::new().name("history".into());
        let thread =
            thread.spawn(move || keep(&arrivals, file, check.then(Checker::default), keeps))?;
        let queue = Arc::new(Queue { records, calls: AtomicU64::new(1) });
        Ok((Self(Some(queue.clone())), Recording(Some((queue, thread)))))
    }

    /// Adds a record, which is only made if somebody wants it.
    pub fn record(&self, record: impl FnOnce() -> Record) {
        if let Some(queue) = &self.0 {
            // If the thread has ended, `finish` says why.
            let _ = queue.records.send(Some(record()));
        }
    }

    /// A number for a new call.
    pub fn next_call(&self) -> u64 {
        self.0.as_ref().map_or(0, |queue| queue.calls.fetch_add(1, Ordering::Relaxed))
    }
}

impl Recording {
    /// Ends the history.
    pub async fn finish(self) -> Result<Recorded> {
        let Some((queue, thread)) = self.0 else { return Ok(Recorded::default()) };
        let ended = tokio::task::spawn_blocking(move || {
            let _ = queue.records.send(None);
            thread.join().map_err(|_| anyhow!("the checker panicked"))
        });
        ended.await??.context("cannot write the history")
    }
}

fn keep(
    arrivals: &Receiver<Option<Record>>,
    file: Option<File>,
    mut checker: Option<Checker>,
    keeps: bool,
) -> io::Result<Recorded> {
    let mut records = Vec::new();
    let mut file = file.map(|file| BufWriter::with_capacity(1 << 20, file));
    while let Some(record) = next(arrivals) {
        if let Some(file) = &mut file {
            serde_json::to_writer(&mut *file, &record)?;
            file.write_all(b"\n")?;
        }
        if keeps {
            records.push(record.clone());
        }
        if let Some(checker) = &mut checker {
            checker.add(record);
        }
    }
    file.iter_mut().try_for_each(Write::flush)?;
    Ok(Recorded { verdict: checker.map(Checker::finish), records })
}

/// Waits without blocking on the channel, which would make each sender wake this thread.
fn next(arrivals: &Receiver<Option<Record>>) -> Option<Record> {
    loop {
        match arrivals.try_recv() {
            Err(TryRecvError::Empty) => thread::sleep(NAP),
            arrival => return arrival.ok().flatten(),
        }
    }
}
