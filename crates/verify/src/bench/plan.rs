//! Turns the flags into wallets, traffic and faults.

use std::{
    sync::Arc,
    time::{Duration, UNIX_EPOCH},
};

use anyhow::{Result, ensure};
use tollgate_wire::Cluster;
use uuid::Builder;

use super::{
    Args,
    args::{MixName, Via},
    replay::{Replay, Saboteur},
    result::Description,
    threads::{streams, threads},
};
use crate::load::{
    Dealer, Grid, Interleaved, Listed, LoadContext, Order, Population, Scoring, Traffic, Workload,
};

const WARMUP: Duration = Duration::from_secs(2);

/// A replay's busiest lane is taken to have this many times its share, because all the requests of
/// a hot wallet go through one lane.
const REPLAY_SKEW: f64 = 1.5;

pub struct Plan {
    pub description: Description,
    pub population: Arc<dyn Population>,
    pub traffic: Vec<Box<dyn Traffic>>,
    pub saboteur: Saboteur,
    /// The most requests a second that this part sends.
    pub peak_per_s: f64,
}

impl Plan {
    pub async fn new(args: &Args, context: &LoadContext) -> Result<Self> {
        let is_alone = args.spread.part.is_none_or(|(_, parts)| parts == 1);
        let has_start = args.spread.start_at.is_some();
        ensure!(is_alone || has_start || args.setup_only, "--part needs --start-at");
        match &args.replay {
            Some(dir) => Self::replayed(args, context, Replay::read(dir, context.shards())?).await,
            None => Self::drawn(args, context).await,
        }
    }

    async fn drawn(args: &Args, context: &LoadContext) -> Result<Self> {
        let (drawn, warmup) = (&args.drawn, args.warmup.unwrap_or(WARMUP));
        let (part, parts) = args.spread.part.unwrap_or((0, 1));
        let mut grid =
            Grid::new(context.shards(), drawn.first_wallet, drawn.wallets, (part, parts))?;
        if let Some(at) = args.spread.start_at.and_then(|at| at.duration_since(UNIX_EPOCH).ok()) {
            let key = Builder::from_unix_timestamp_millis(at.as_millis() as u64, &[0; 10]);
            grid.shared_key = key.into_uuid().into();
        }
        let mix = drawn.mix(context.shards(), warmup)?;
        // A part needs two rows of relays that pass money on, and one that stays empty.
        ensure!(mix.declines == 0.0 || parts <= 85, "with declines there may be 85 parts at most");
        let (burst_us, warmup_us) = (&mix.burst.0, warmup.as_micros() as u64);
        let factor = if burst_us.is_empty() { 1.0 } else { mix.burst.1 };
        let peak = mix.peak_requests_per_s() * factor;
        let streams = streams(args, context.shards(), peak / f64::from(parts));
        let threads = threads(args, context, peak / f64::from(parts)).await?.min(streams);
        let seed = drawn.seed.unwrap_or_else(|| rand::random::<u32>().into());
        let share = 1.0 / (f64::from(parts) * streams as f64);
        let workload = |stream| {
            let index = usize::from(part) * streams + stream;
            let own = index as f64 * share..(index + 1) as f64 * share;
            let payers = if drawn.split_by_shard { own } else { 0.0..1.0 };
            let seed = seed ^ (u64::from(part) << 48 | (stream as u64) << 32);
            Workload::new(&mix, &grid, share, payers, seed)
        };
        Ok(Self {
            traffic: Interleaved::deal((0..streams).map(workload).collect(), threads),
            population: Arc::new(grid),
            saboteur: Saboteur::default(),
            peak_per_s: peak / f64::from(parts),
            description: Description {
                seeds: vec![seed],
                burst_us: Some(burst_us.start - warmup_us..burst_us.end - warmup_us)
                    .filter(|it| !it.is_empty()),
                ..describe(args, context, warmup, drawn.duration, threads)
            },
        })
    }

    async fn replayed(args: &Args, context: &LoadContext, mut replay: Replay) -> Result<Self> {
        let (warmup, end) = (args.warmup.unwrap_or_default(), replay.end());
        let is_empty = replay.orders.is_empty() && replay.reads.is_empty();
        ensure!(!is_empty || args.setup_only, "transfers.csv has no rows to replay");
        ensure!(warmup < end, "the warm-up is longer than the replay");
        let (part, parts) = args.spread.part.unwrap_or((0, 1));
        if !args.skip_setup {
            replay.resume_funding(&context.client).await?;
        }
        let dealer = Dealer::new(&replay.orders);
        let moved_by_others = replay.keep_part(&dealer, part, parts);
        let ended_before = replay.ended_before(context).await?;
        let rate = replay.peak_requests_per_s() * REPLAY_SKEW;
        let Replay { funding, funding_key, hash, orders, reads, mut faults, .. } = replay;
        let threads = threads(args, context, rate).await?;
        let mut description = describe(args, context, warmup, end - warmup, threads);
        description.replay_hash = Some(hash);
        let apart = &mut description.scoring.apart;
        if apart.is_empty() {
            apart.extend(faults.iter().map(|(_, fault)| fault.shard));
            apart.sort_unstable();
            apart.dedup();
        }
        // Only the first part makes the faults.
        faults.retain(|_| part == 0);
        let named = orders.iter().flat_map(Order::wallets).chain(reads.iter().map(|it| it.wallet));
        let population = Listed::new(funding, funding_key, named).sharing(&moved_by_others);
        Ok(Self {
            description,
            peak_per_s: rate,
            saboteur: Saboteur::new(
                &gateways(args, &context.client.cluster())[0],
                context,
                faults,
            )?,
            population: Arc::new(population),
            traffic: dealer.deal(
                (orders, reads),
                ended_before,
                (threads, parts),
                context.shard_map(),
            ),
        })
    }
}

fn describe(
    args: &Args,
    context: &LoadContext,
    warmup: Duration,
    duration: Duration,
    threads: usize,
) -> Description {
    let (cluster, (part, parts)) = (context.client.cluster(), args.spread.part.unwrap_or((0, 1)));
    let warmup_us = warmup.as_micros() as u64;
    let mix = match (&args.replay, args.drawn.mix) {
        (Some(_), _) => "replay",
        (None, MixName::Wallet) => "wallet",
        (None, MixName::Brief) => "brief",
        (None, MixName::National) => "national",
        (None, MixName::Market) => "market",
    };
    let (apart, dependents_apart) = (args.apart.clone(), mix != "brief");
    let homes = cluster.settings.homes.clone();
    Description {
        cluster: cluster.id.clone(),
        shards: cluster.shard_count(),
        replicas: cluster.seat_count(),
        via: match args.via {
            Via::Native => "native",
            Via::Http if args.http2 => "http2",
            Via::Http => "http",
        }
        .into(),
        mix: mix.into(),
        replay_hash: None,
        scoring: Scoring { network: args.network, warmup_us, apart, dependents_apart, homes },
        duration_us: duration.as_micros() as u64,
        burst_us: None,
        start_at: args.spread.start_at,
        part,
        parts,
        threads,
        seeds: Vec::new(),
    }
}

/// The URLs of the gateways to use. There is at least one.
pub fn gateways(args: &Args, cluster: &Cluster) -> Vec<String> {
    let scheme = if cluster.root_token_hash.is_some() { "https" } else { "http" };
    if !args.gateways.is_empty() {
        args.gateways.clone()
    } else if args.remote.cluster.is_some() {
        cluster.machines.iter().map(|machine| format!("{scheme}://{}", machine.gateway())).collect()
    } else {
        vec![args.remote.url.clone()]
    }
}
