//! `tollgate drill`: the failures that bite, made on real processes under load.
//!
//! Each drill starts a dev cluster of its own, records all that its clients send and hear, and has
//! the checker go through it. A broken promise is a violation, and fails the drill. Times depend on
//! the machine, so they are reported against their aims and fail nothing; the one exception is the
//! ten seconds that escrow is promised, in a drill of full size.

mod blackout;
mod cascade;
mod exposure;
mod hostile_client;
mod hot_merchant;
mod memory;
mod observer;
mod random;
mod report;
mod test_cluster;
mod trial;

use std::{path::PathBuf, time::Duration};

use anyhow::Result;
use clap::ValueEnum;
use tollgate_wire::Settings;

use self::{report::DrillReport, test_cluster::TestCluster};
use crate::bench::args::duration;

/// The flags of `tollgate drill`.
#[derive(Debug, clap::Args)]
pub struct Args {
    /// Which drill
    #[arg(value_enum)]
    drill: Drill,
    /// A small and quick version, which checks the same promises and has no aims
    #[arg(long)]
    small: bool,
    /// How many shards [default: the drill's own]
    #[arg(long, value_parser = clap::value_parser!(u16).range(3..))]
    shards: Option<u16>,
    /// Run this many shared servers, so that a kill, a pause or a bad disk strikes many replicas
    /// [default: a process for each replica]
    #[arg(long)]
    machines: Option<u16>,
    /// How long `random` makes faults, or `hot-merchant` goes without a majority
    #[arg(long, value_name = "TIME", value_parser = duration)]
    duration: Option<Duration>,
    /// How many transfers the cut-off leader of `cascade` acknowledges [default: 3000]
    #[arg(long, value_parser = clap::value_parser!(u64).range(1..=12_000))]
    roots: Option<u64>,
    /// How many unrelated transfers a second run beside `cascade` [default: 5000]
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..))]
    rate: Option<u32>,
    /// Have `cascade` replace the cut-off leader without killing it, so that a shared server keeps its other leaders.
    #[arg(long)]
    no_kill: bool,
    /// What the traffic and the faults are drawn from [default: a fresh one]
    #[arg(long)]
    seed: Option<u64>,
    /// Write down all that was sent and heard, for `tollgate check`
    #[arg(long, value_name = "FILE")]
    history: Option<PathBuf>,
    /// A new folder for the cluster, which is kept [default: a temporary one, kept on a violation]
    #[arg(long)]
    dir: Option<PathBuf>,
    /// Report as JSON
    #[arg(long)]
    json: bool,
    /// Do not tell what is happening meanwhile
    #[arg(long, short)]
    quiet: bool,
}

#[derive(Clone, Copy, Debug, ValueEnum)]
enum Drill {
    /// A cut-off leader's instant transfers are spent onward across the cluster, and then it dies
    Cascade,
    /// One wallet takes 8,000 payments a second while its shard fails in three ways
    HotMerchant,
    /// Commits are slowed while instant demand rises, and then a leader is lost
    Exposure,
    /// Three replicas of five are lost and one returns; then every process is killed at once
    Blackout,
    /// A seeded mix of all faults, with wiped, old and damaged disks
    Random,
}

/// The cluster that a drill needs.
struct Needs {
    shards: u16,
    replicas: u8,
    settings: Settings,
}

/// Runs a drill with the settings that `adjust` makes of its own, and gives whether it passed.
pub async fn run(args: &Args, adjust: impl FnOnce(Settings) -> Result<Settings>) -> Result<bool> {
    let Needs { shards, replicas, settings } = match args.drill {
        Drill::Cascade => cascade::needs(args.small),
        Drill::HotMerchant => hot_merchant::needs(args.small),
        Drill::Exposure => exposure::needs(args.small),
        Drill::Blackout => blackout::needs(args.small),
        Drill::Random => random::needs(args.small),
    };
    let needs =
        Needs { shards: args.shards.unwrap_or(shards), replicas, settings: adjust(settings)? };
    let test_cluster = TestCluster::start(args, needs).await?;
    let name = args.drill.to_possible_value().expect("none is hidden");
    let mut report = DrillReport::new(name.get_name(), &test_cluster);
    let ran = match args.drill {
        Drill::Cascade => cascade::run(&test_cluster, &mut report).await,
        Drill::HotMerchant => hot_merchant::run(&test_cluster, &mut report).await,
        Drill::Exposure => exposure::run(&test_cluster, &mut report).await,
        Drill::Blackout => blackout::run(&test_cluster, &mut report).await,
        Drill::Random => random::run(&test_cluster, &mut report).await,
    };
    test_cluster.close(ran, &mut report).await?;
    crate::print(args.json, &report)?;
    Ok(report.verdict.count == 0)
}

/// The first in a drill of full size, and the second in a small one.
fn sized<T>(small: bool, full: T, reduced: T) -> T {
    if small { reduced } else { full }
}
