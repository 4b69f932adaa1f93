//! What goes on beside the load: progress for people, the bare round trip, and the escrow.

use std::{
    io::{IsTerminal, stderr},
    ops::Range,
    sync::atomic::Ordering::Relaxed,
    time::Duration,
};

use futures::{StreamExt, future::join_all, stream};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, interval_at};
use tollgate_wire::{Reply, Request};

use crate::load::{Clock, Latencies, Load, LoadContext};

const SECOND: Duration = Duration::from_secs(1);

/// One shard after another is pinged, this far apart.
const PING_GAP_US: usize = 5_000;

/// How long a ping or a question about escrow may take before its shard is left out.
const ASK_MAX: Duration = Duration::from_millis(900);

/// Progress on stderr: one line that is redrawn on a terminal, and a line a second elsewhere.
#[derive(Clone, Copy)]
pub struct Progress {
    quiet: bool,
}

impl Progress {
    pub fn new(quiet: bool) -> Self {
        Self { quiet }
    }

    pub fn say(self, text: &str) {
        if !self.quiet {
            eprintln!("{text}");
        }
    }

    pub async fn during<T>(
        self,
        work: impl Future<Output = T>,
        mut line: impl FnMut() -> String,
    ) -> T {
        const CLEAR: &str = "\r\x1b[K";
        let redraws = !self.quiet && stderr().is_terminal();
        let mut seconds = interval_at(Instant::now() + SECOND, SECOND);
        let mut work = std::pin::pin!(work);
        let done = loop {
            tokio::select! {
                done = &mut work => break done,
                _ = seconds.tick() => match redraws {
                    true => eprint!("{CLEAR}{}", line()),
                    false => self.say(&line()),
                },
            }
        };
        if redraws {
            eprint!("{CLEAR}");
        }
        done
    }
}

/// Says how a load has done since it was last asked.
pub fn load_line(clock: Clock, load: &Load) -> impl FnMut() -> String + use<> {
    let (meter, start_us, mut before) = (load.meter.clone(), load.start_us, [0; 3]);
    move || {
        let Some(elapsed_us) = clock.now_us().checked_sub(start_us) else {
            return "waiting for --start-at".into();
        };
        let now = [&meter.sent, &meter.answered, &meter.prompt].map(|count| count.load(Relaxed));
        let [sent, answered, prompt] = [0, 1, 2].map(|index| now[index] - before[index]);
        before = now;
        format!(
            "{:5.0} s {sent:8} sent {answered:8} answered {:7.2}% on time {:8} waiting",
            elapsed_us as f64 / 1e6,
            100.0 * prompt as f64 / answered.max(1) as f64,
            now[0].saturating_sub(now[1]),
        )
    }
}

/// What was seen of the cluster while the load was scored.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Watch {
    /// To a leader and back, with no work done there.
    pub round_trips: Latencies,
    /// The receipts in escrow on the shards that answered, each second.
    pub escrow: Vec<u64>,
}

impl Watch {
    pub async fn keep(context: &LoadContext, during_us: Range<u64>, counts_escrow: bool) -> Self {
        let client = &context.client.with_deadline(ASK_MAX);
        // The first ping to a shard also finds its leader, and shakes hands with it.
        join_all((0..context.shards()).map(|shard| client.ping(shard))).await;
        let at = |gap_us| {
            stream::iter(during_us.clone().step_by(gap_us)).then(|at| context.clock.sleep_until(at))
        };
        let pings = (at(PING_GAP_US).zip(stream::iter((0..context.shards()).cycle())))
            .map(|((), shard)| client.ping(shard))
            .buffer_unordered(ASK_MAX.as_micros() as usize / PING_GAP_US + 1)
            .fold(Latencies::default(), async |mut all, ping| {
                ping.into_iter().for_each(|time| all.record(time.as_micros() as u64));
                all
            });
        let escrow =
            at(1_000_000).take(if counts_escrow { usize::MAX } else { 0 }).then(async |()| {
                let replies =
                    join_all((0..context.shards()).map(|shard| client.ask(shard, Request::Status)));
                let receipts = |reply| match reply {
                    Ok(Reply::Status(status)) => {
                        status.leader.map_or(0, |leader| leader.escrow_count)
                    }
                    _ => 0,
                };
                replies.await.into_iter().map(receipts).sum::<u64>()
            });
        let (round_trips, escrow) = tokio::join!(pings, escrow.collect());
        Self { round_trips, escrow }
    }
}
