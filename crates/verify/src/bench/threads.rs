//! How many threads send a load, and in how many streams a seed draws it.

use anyhow::Result;

use super::{Args, args::Via};
use crate::load::{LoadContext, connections_per_lane, cores};

/// The requests a second that one thread is given if its writes are full, well within what it can do.
const RATE_PER_THREAD_MAX: f64 = 190_000.0;

/// The same if nearly every request is a write of its own.
const RATE_PER_THREAD_MIN: f64 = 30_000.0;

/// In between, a thread is given this much divided by the number of its connections.
const RATE_TIMES_CONNECTIONS: f64 = 1_920_000.0;

/// Threads are added for the sake of writes only up to this many, or one for every few connections.
/// Beyond that it is better for the servers that writes become fuller.
const WRITERS_MAX: usize = 8;
const CONNECTIONS_PER_WRITER: usize = 4;

/// The requests a second for one thread over HTTP/1.1, where each is a write, and over HTTP/2.
/// A thread that has more is late with the answers, which then look like the gateway's fault.
const HTTP1_RATE_PER_THREAD: f64 = 30_000.0;
const HTTP2_RATE_PER_THREAD: f64 = 120_000.0;

/// As few as are punctual, because each thread has its own connections, and so its own packets.
pub async fn threads(args: &Args, context: &LoadContext, rate: f64) -> Result<usize> {
    Ok(match (args.threads, args.via) {
        (Some(threads), _) => threads.into(),
        (None, Via::Http) if args.http2 => sharing(rate, HTTP2_RATE_PER_THREAD),
        (None, Via::Http) => sharing(rate, HTTP1_RATE_PER_THREAD),
        (None, Via::Native) if rate <= RATE_PER_THREAD_MIN => 1,
        (None, Via::Native) => {
            let connections = connections_per_lane(context).await?;
            let each = RATE_PER_THREAD_MIN.max(RATE_TIMES_CONNECTIONS / connections as f64);
            let writers_max = WRITERS_MAX.max(connections / CONNECTIONS_PER_WRITER);
            sharing(rate, each).min(writers_max).max(sharing(rate, RATE_PER_THREAD_MAX))
        }
    })
}

/// This decides what a seed draws, so it must never change.
pub fn streams(args: &Args, shards: u16, rate: f64) -> usize {
    let each = match (args.via, shards) {
        (Via::Http, _) => 8_000.0,
        (Via::Native, 1) => 100_000.0,
        (Via::Native, _) => 30_000.0,
    };
    args.threads.map_or_else(|| sharing(rate, each), usize::from)
}

fn sharing(rate: f64, each: f64) -> usize {
    ((rate / each).ceil() as usize).clamp(1, cores())
}
