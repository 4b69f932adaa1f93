//! What every part of a run has in common: the cluster, the clock and the history.

use std::{
    num::NonZeroUsize,
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result};
use futures::{FutureExt, future::BoxFuture};
use rustix::time::{ClockId, clock_gettime};
use tokio::{runtime, sync::oneshot};
use tollgate_client::{Audit, Client, HttpVersion, Options};
use tollgate_ledger::ShardMap;

use crate::history::{self, Record, Recorder};

/// Microseconds since the run was set going.
#[derive(Clone, Copy)]
pub struct Clock(Instant);

impl Clock {
    pub fn now_us(self) -> u64 {
        self.0.elapsed().as_micros() as u64
    }

    pub async fn sleep_until(self, at_us: u64) {
        tokio::time::sleep_until((self.0 + Duration::from_micros(at_us)).into()).await;
    }
}

/// The result of work on another thread.
pub type Task<T> = BoxFuture<'static, Result<T>>;

/// A run's way to its cluster.
#[derive(Clone)]
pub struct LoadContext {
    pub client: Client,
    /// For the clients of other threads.
    pub options: Options,
    /// The URLs to send transfers to. With none, they go straight to the leaders.
    pub gateways: Vec<String>,
    pub http_version: HttpVersion,
    /// Whether to prefer the gateway that is hinted for a shard.
    pub follows_hints: bool,
    /// The least time between two wake-ups of a lane's timer.
    pub tick_us: u64,
    /// How many lanes share the gateways.
    pub lanes: usize,
    /// The most requests a second that they will send together, if that is known.
    pub peak_per_s: f64,
    pub clock: Clock,
    pub recorder: Recorder,
}

impl LoadContext {
    /// At most a fiftieth of the tightest budget, and half of that on average.
    pub const TICK_US: u64 = 100;

    pub fn new(client: Client, options: Options, recorder: Recorder) -> Self {
        let clock = Clock(Instant::now());
        Self {
            client,
            options,
            gateways: Vec::new(),
            http_version: HttpVersion::Http1,
            follows_hints: true,
            tick_us: Self::TICK_US,
            lanes: 1,
            peak_per_s: 0.0,
            clock,
            recorder,
        }
    }

    pub fn shards(&self) -> u16 {
        self.client.shard_count()
    }

    pub fn shard_map(&self) -> ShardMap {
        self.client.shard_map()
    }

    /// Does `work` on a new thread, with a client whose sockets only that thread touches.
    pub fn spawn<T: Send + 'static>(
        &self,
        name: &str,
        work: impl AsyncFnOnce(Self) -> Result<T> + Send + 'static,
    ) -> Result<Task<T>> {
        let context = Self { recorder: self.recorder.for_another_thread(), ..self.clone() };
        let (done, result) = oneshot::channel();
        let run = move || {
            runtime::Builder::new_current_thread().enable_all().build()?.block_on(async {
                let client =
                    Client::new((*context.client.cluster()).clone(), context.options.clone())?;
                work(Self { client: context.client.through(&client), ..context }).await
            })
        };
        thread::Builder::new().name(name.into()).spawn(move || done.send(run()).ok())?;
        Ok(result.map(|result| result.context("a thread of the load generator panicked")?).boxed())
    }

    /// Puts a remark for people in the history.
    pub fn note(&self, text: &str) {
        self.recorder.record(|| Record::Note { at_us: self.clock.now_us(), text: text.into() });
    }

    /// Audits the cluster, and records the audit if every shard took part.
    pub async fn audit(&self) -> Audit {
        let asked_us = self.clock.now_us();
        let audit = self.client.audit().await;
        if audit.unreachable.is_empty() {
            let Audit { issued, r#final, escrow, balanced, .. } = audit;
            let at_us = self.clock.now_us();
            let audit = history::Audit { asked_us, at_us, issued, r#final, escrow, balanced };
            self.recorder.record(|| Record::Audit(audit));
        }
        audit
    }
}

/// How many threads can run at once.
pub fn cores() -> usize {
    thread::available_parallelism().map_or(1, NonZeroUsize::get)
}

/// For how long the calling thread has run.
pub fn thread_cpu_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap_or_default()
}
