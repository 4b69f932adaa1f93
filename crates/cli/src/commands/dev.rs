//! `tollgate dev`: a whole cluster on this machine.

use std::{path::PathBuf, time::Duration};

use anstream::println;
use anyhow::{Context, Result, ensure};
use futures::future::try_join_all;
use tollgate_client::{Client, new_key};
use tollgate_ledger::{Amount, Kind, Status, Tier, Transfer, TransferId, WalletId};
use tollgate_local::{Config, Folder, LocalCluster, birth};
use tollgate_server::{
    default_memory_bytes,
    loops::{self, cores},
};
use tollgate_store::Url;
use tollgate_wire::{Cluster, Homes, Settings, StoreTarget};

use crate::{
    exit::Exit,
    logging::Logging,
    memory::Memory,
    output::{BOLD, counted},
    settings::Overrides,
    signals,
    sizing::{self, Shards},
    store_flags,
};

/// Far above the numbers that people, and the traffic that they replay, pick for their own.
const WALLETS: [u64; 4] = [1_000_000_001, 1_000_000_002, 1_000_000_003, 1_000_000_004];
const FUNDS: Amount = Amount(10_000);
const FUNDING_MAX: Duration = Duration::from_secs(120);
/// Up to this many processes a core keep up with the default heartbeats.
const PROCESSES_PER_CORE: usize = 8;
/// So do up to this many pairs of shards.
const PAIRS_PER_CORE: usize = 64 * 64;
/// However few the cores, this many processes get the default timeouts.
const PROCESSES_FEW: usize = 40;

#[derive(clap::Args)]
pub struct Args {
    /// How many shards, or `auto` for one on each event loop of the `--machines` [default: 4, or as
    /// many as the folder has]
    #[arg(long, value_name = "COUNT|auto")]
    shards: Option<Shards>,
    /// How many cores each of those machines is taken to have, for `--shards auto` [default: its
    /// share of this machine's]
    #[arg(long, value_parser = clap::value_parser!(u16).range(1..))]
    cores: Option<u16>,
    /// Wallets whose numbers are equal modulo this share a shard for life. It is a multiple of the shards
    /// [default: 3840, or near it]
    #[arg(long)]
    families: Option<u16>,
    /// How many replicas a shard: 1, 3 or 5 [default: 5, or as many as the folder has]
    #[arg(long)]
    replicas: Option<u8>,
    /// Run this many servers, each with its share of the replicas, as `tollgate up` does on real
    /// machines [default: a process for each replica, or as the folder has it]
    #[arg(long)]
    machines: Option<u16>,
    #[command(flatten)]
    memory: Memory,
    /// Where to keep data and logs. A cluster that has run there resumes, with its settings
    #[arg(long, default_value = "tollgate-data")]
    dir: PathBuf,
    /// The gateway's port; 0 for any
    #[arg(long, default_value_t = 7400)]
    port: u16,
    /// Lead the shards in these regions, in turn, as `init --homes` does. Unless you say otherwise, each gets
    /// two machines and two shards
    #[arg(long, value_name = "REGION,...")]
    homes: Option<Homes>,
    /// A round trip between replicas to imitate, such as 2ms. With --homes it is only between regions, and
    /// clients are in the home of the wallet that they ask about
    #[arg(long, value_parser = humantime::parse_duration)]
    rtt: Option<Duration>,
    /// Use TLS and tokens, as a real cluster does
    #[arg(long)]
    secure: bool,
    /// Back up continuously to s3://bucket/prefix or file:///folder
    #[arg(long, value_name = "URL")]
    store: Option<Url>,
    /// Encrypt the store for the key in this file, which is created if it is missing
    #[arg(long, value_name = "FILE", requires = "store")]
    store_key: Option<PathBuf>,
    #[command(flatten)]
    overrides: Overrides,
    #[command(flatten)]
    logging: Logging,
}

pub async fn run(args: Args) -> Result<Exit> {
    args.logging.start();
    let mut stop = Box::pin(signals::stop()?);
    let config = configure(&args)?;
    let store = args.store.map(|url| store_flags::target(&url, args.store_key.as_deref(), true));
    let store = store.transpose()?;
    let shape =
        format!("{} of {}", counted(config.shards, "shard"), counted(config.replicas, "replica"));
    let on = config.machines.map(|count| format!(" on {}", counted(count, "machine")));
    let shape = shape + &on.unwrap_or_default();
    println!("Starting {shape} in {} ...", config.dir.display());
    explain_pace(&config);
    let mut cluster = tokio::select! {
        cluster = start(config, store) => cluster?,
        () = &mut stop => return Ok(Exit::Done),
    };
    greet(&cluster);
    tokio::select! {
        () = stop => {}
        () = cluster.follow_doublings() => {}
    }
    println!("Stopping.");
    cluster.stop().await;
    Ok(Exit::Done)
}

fn configure(args: &Args) -> Result<Config> {
    let saved = Folder::new(&args.dir).saved_cluster()?;
    let saved = saved.as_ref();
    let new = Config::new(std::env::current_exe()?, &args.dir);
    let replicas = args.replicas.or(saved.map(Cluster::seat_count)).unwrap_or(new.replicas);
    let homes = args.homes.as_ref().or(saved.map(|it| &it.settings.homes)).cloned();
    let homes = homes.unwrap_or_default();
    let two_for_each_home = Some(homes.period().saturating_mul(2)).filter(|_| !homes.is_empty());
    let machines = args.machines.or(saved.map_or(two_for_each_home, Config::machines_of));
    sizing::check_cores(args.shards, args.cores)?;
    let shards = match (args.shards, saved) {
        // The line that founded a cluster also resumes it once it has been resharded.
        (Some(Shards::Count(count)), _) if Some(count) != saved.map(Cluster::founding_shards) => {
            count
        }
        (_, Some(saved)) => saved.shard_count(),
        (Some(Shards::Auto), None) => fit_shards(args, machines)?,
        (_, None) => two_for_each_home.unwrap_or(new.shards),
    };
    let mut settings = match saved {
        Some(saved) => saved.settings.clone(),
        None => paced(shards, processes(shards, replicas, machines)),
    };
    settings.families = args.families.or(settings.families);
    settings.homes = homes;
    if let Some(rtt) = args.rtt {
        settings.simulated_rtt_us = rtt.as_micros().try_into()?;
        // An election takes two round trips, and a debit one to commit.
        let rtt_ms = settings.simulated_rtt_us / 1_000;
        settings.election_timeout_ms = settings.election_timeout_ms.max(4 * rtt_ms);
    }
    Ok(Config {
        shards,
        replicas,
        machines,
        memory_bytes: args.memory.memory,
        port: args.port,
        settings: args.overrides.apply(settings)?,
        secure: args.secure || saved.is_some_and(|saved| saved.root_token_hash.is_some()),
        gateway: false,
        json_logs: args.logging.json_logs,
        ..new
    })
}

fn fit_shards(args: &Args, machines: Option<u16>) -> Result<u16> {
    let machines = usize::from(machines.context("--shards auto needs --machines")?);
    let loops = match args.cores {
        Some(cores) => loops::most(cores.into(), 1),
        None => {
            let memory_bytes = args.memory.memory.unwrap_or_else(default_memory_bytes);
            loops::most(cores(), machines).min(loops::most_within(memory_bytes))
        }
    };
    let (families, homes) = (args.families, args.homes.clone().unwrap_or_default());
    let settings = args.overrides.apply(Settings { families, homes, ..Settings::default() })?;
    Ok(sizing::fit(machines, loops, &settings))
}

/// How many server processes a dev cluster has.
pub fn processes(shards: u16, replicas: u8, machines: Option<u16>) -> usize {
    machines.map_or(usize::from(shards) * usize::from(replicas), usize::from)
}

/// Slows heartbeats and elections down if this machine could not keep up with them. Processes that
/// wait their turn for a core may otherwise depose leaders that are doing the same.
pub fn paced(shards: u16, processes: usize) -> Settings {
    let slowdown = slowdown(shards, processes, cores());
    let mut settings = Settings::default();
    settings.heartbeat_ms *= slowdown;
    settings.election_timeout_ms *= slowdown;
    settings
}

/// Every two shards exchange messages as they elect leaders. If that holds heartbeats up, it causes more elections.
fn slowdown(shards: u16, processes: usize, cores: usize) -> u64 {
    let for_processes = processes.div_ceil(PROCESSES_FEW.max(cores * PROCESSES_PER_CORE));
    let for_shards = usize::from(shards).pow(2).div_ceil(cores * PAIRS_PER_CORE);
    for_processes.max(for_shards).max(1) as u64
}

fn explain_pace(Config { shards, replicas, machines, settings, .. }: &Config) {
    let processes = processes(*shards, *replicas, *machines);
    let Settings { heartbeat_ms, election_timeout_ms, .. } = *settings;
    if slowdown(*shards, processes, cores()) > 1 {
        let cores = counted(cores() as u64, "core");
        println!(
            "That is {shards} shards in {processes} processes on {cores}: heartbeat_ms is {heartbeat_ms} and \
             election_timeout_ms {election_timeout_ms}, which --set can change."
        );
    }
}

/// The gateway comes last, so whoever waits for its port finds everything ready.
async fn start(config: Config, store: Option<StoreTarget>) -> Result<LocalCluster> {
    let mut cluster = LocalCluster::start(config).await?;
    if cluster.is_new() {
        fund(&cluster.client().with_deadline(FUNDING_MAX)).await?;
    }
    if let Some(target) = &store {
        super::store::begin(&cluster.client(), target).await?;
    }
    cluster.start_gateway().await?;
    Ok(cluster)
}

async fn fund(client: &Client) -> Result<()> {
    let wallets = WALLETS.map(|number| WalletId::new(number).expect("it is not zero"));
    client.open(wallets).await?;
    let fund = async |wallet| {
        let id = TransferId { wallet, key: new_key() };
        let issue = Transfer::new(id, Kind::Issue, FUNDS);
        let status = client.submit(issue, Tier::Safe, false).settled().await?.status;
        ensure!(status == Status::Completed, "funding wallet {wallet} was {status}");
        Ok(())
    };
    try_join_all(wallets.map(fund)).await.map(drop)
}

fn greet(cluster: &LocalCluster) {
    let [alice, bob, .., last] = WALLETS;
    println!("{BOLD}Ready at {}{BOLD:#}", cluster.url());
    if cluster.is_new() {
        println!("Wallets {alice} to {last} are open, with {FUNDS} each.");
    }
    println!("\nIn another terminal, try:\n");
    if let Ok(binary) = std::env::current_exe()
        && let Some(folder) = binary.parent()
        && !std::env::split_paths(&std::env::var_os("PATH").unwrap_or_default())
            .any(|p| p == folder)
    {
        println!("  export PATH={}:$PATH", folder.display());
    }
    if cluster.url() != "http://127.0.0.1:7400" {
        println!("  export TOLLGATE_URL={}", cluster.url());
    }
    if let Some(ca) = cluster.ca_path() {
        let token = birth::root_token_path(&cluster.folder().secrets());
        println!("  export TOLLGATE_CA={} TOLLGATE_TOKEN=$(cat {})", ca.display(), token.display());
    }
    let payment = format!("--from {alice} --to {bob} --amount 25 --key {}", new_key());
    println!("  tollgate transfer {payment} --tier instant --follow");
    println!("  tollgate wallet show {bob}");
    let has_homes = !cluster.cluster().settings.homes.is_empty();
    println!("  tollgate fault {} --shard 0", if has_homes { "lose-home" } else { "kill-leader" });
    println!("  tollgate status");
    println!("  tollgate audit");
    println!("\nLogs are in {}. Ctrl-C stops everything.", cluster.folder().logs().display());
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn many_shards_on_few_cores_are_slowed_down_even_in_few_processes() {
        let shapes = [(64, 5, 1), (256, 5, 32), (256, 5, 4), (256, 5, 2), (64, 320, 4)];
        assert_eq!(
            shapes.map(|(shards, processes, cores)| slowdown(shards, processes, cores)),
            [1, 1, 4, 8, 8]
        );
    }
}
