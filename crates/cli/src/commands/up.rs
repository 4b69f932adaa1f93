//! `tollgate up`: this machine's replicas and gateway, kept running.

mod newness;

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use tollgate_local::{Folder, Launch, Layout, Supervisor, read_cluster};
use tollgate_wire::{Cluster, tcp};

use crate::{exit::Exit, logging::Logging, memory::Memory, output::counted, signals};

#[derive(clap::Args)]
pub struct Args {
    /// The cluster file
    #[arg(long, default_value = "cluster.toml", value_name = "FILE")]
    cluster: PathBuf,
    /// This machine's name in it
    #[arg(long, env = "TOLLGATE_MACHINE")]
    machine: String,
    /// Where to keep data and logs
    #[arg(long, default_value = "tollgate-data")]
    dir: PathBuf,
    /// The folder of certificates [default: secrets, beside the cluster file]
    #[arg(long, value_name = "DIR")]
    secrets: Option<PathBuf>,
    #[command(flatten)]
    company: super::gateway::CompanyFiles,
    /// Found the folder if it is empty, `init` ran less than a day ago, and nothing shows that the
    /// cluster has run. It can stay on for every boot, but a cluster that loses all its disks within
    /// that day starts again empty
    #[arg(long, conflicts_with = "found")]
    found_if_new: bool,
    /// Your word that the cluster is new, for one start. Never for a machine that has lost its disk, or that joins later
    #[arg(long)]
    found: bool,
    /// Give each replica a process of its own, in place of one server for all. A folder that has
    /// data keeps its layout, so this is needed only for a new one
    #[arg(long, env = "TOLLGATE_PROCESS_PER_REPLICA")]
    process_per_replica: bool,
    #[command(flatten)]
    memory: Memory,
    /// Agree to run a cluster that has no TLS and no tokens
    #[arg(long)]
    insecure: bool,
    /// Write the logs of all processes to standard output, and none to files
    #[arg(long, env = "TOLLGATE_LOG_TO_STDOUT")]
    log_to_stdout: bool,
    #[command(flatten)]
    logging: Logging,
}

pub async fn run(args: Args) -> Result<Exit> {
    if args.log_to_stdout {
        args.logging.start_on_stdout();
    } else {
        args.logging.start();
    }
    let stop = signals::stop()?;
    check_formats(&args.dir)?;
    let cluster = read_cluster(&args.cluster)?;
    let mut supervisor = Supervisor::open(launch(&args, &cluster)?, cluster).await?;
    supervisor.check_ports()?;
    if !tcp::has_short_timers() {
        tracing::warn!(
            "on this kernel a lost packet can cost 200 ms; use Linux 6.15 or later, or give the \
             routes to other machines `rto_min 5ms quickack 1` (see docs/operations.md)"
        );
    }
    if args.found {
        supervisor.found().await?;
    } else if args.found_if_new && supervisor.is_unformatted() {
        found_if_new(&supervisor, &args.machine).await?;
    } else if !supervisor.folder().cluster_file().exists() {
        tracing::info!("the folder is new, so its replicas wait to be filled by their peers");
        tracing::info!("(if the whole cluster is new, stop this and start it again with --found)");
    }
    supervisor.start_servers().await?;
    supervisor.start_gateway(None).await;
    let replicas = counted(supervisor.nodes().len() as u64, "replica");
    let layout = match supervisor.layout() {
        Layout::Shared => "in one server",
        Layout::ProcessPerReplica => "with a process each",
    };
    let logs = match args.log_to_stdout {
        true => String::new(),
        false => format!("; logs are in {}", supervisor.folder().logs().display()),
    };
    tracing::info!("running {replicas} {layout}, and a gateway{logs}");

    let followed = tokio::select! {
        followed = supervisor.follow() => followed,
        () = stop => Ok(()),
    };
    tracing::info!("draining");
    supervisor.drain().await;
    followed.map(|()| Exit::Done)
}

/// Its servers would refuse such folders too, but only after it had rewritten the cluster file.
fn check_formats(dir: &Path) -> Result<()> {
    let servers = Folder::new(dir).server_folders().unwrap_or_default();
    servers.iter().try_for_each(|it| {
        tollgate_storage::check_format(it).with_context(|| format!("cannot run {}", it.display()))
    })
}

async fn found_if_new(supervisor: &Supervisor, machine: &str) -> Result<()> {
    if let Some(objection) = newness::objection(supervisor, machine).await? {
        tracing::warn!("the folder is new, and waits to be filled by its peers, since {objection}");
        return Ok(());
    }
    tracing::info!("the folder is new, and so is the cluster as far as can be seen; founding it");
    supervisor.found().await
}

fn launch(args: &Args, cluster: &Cluster) -> Result<Launch> {
    let is_secure = cluster.root_token_hash.is_some();
    ensure!(!cluster.dev, "that is a dev cluster's file; run it with `tollgate dev --dir`");
    ensure!(
        is_secure || args.insecure,
        "this cluster has no TLS and no tokens, so whoever can reach it can make money; pass \
         --insecure if that is what you want"
    );
    let beside = || args.cluster.parent().unwrap_or(Path::new("")).join("secrets");
    let folder = Folder::new(&args.dir);
    Ok(Launch {
        binary: std::env::current_exe()?,
        layout: folder.layout(args.process_per_replica)?,
        folder,
        machine: args.machine.clone(),
        secrets: is_secure.then(|| args.secrets.clone().unwrap_or_else(beside)),
        gateway_arguments: args.company.arguments(cluster)?,
        insecure: args.insecure,
        memory_bytes: args.memory.memory,
        json_logs: args.logging.json_logs,
        log_to_stdout: args.log_to_stdout,
    })
}
