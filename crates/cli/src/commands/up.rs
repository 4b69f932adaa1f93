//! `tollgate up`: this machine's replicas and gateway, kept running.

use std::path::Path;

use anyhow::{Context, Result};
use tollgate_local::{Folder, Launch, Layout, Supervisor};
use tollgate_wire::tcp;

use super::place::Place;
use crate::{exit::Exit, logging::Logging, memory::Memory, output::counted, signals};

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    place: Place,
    #[command(flatten)]
    company: super::gateway::CompanyFiles,
    #[command(flatten)]
    old_folder: super::server::OldFolder,
    /// Do `tollgate found` first. It fails on a folder that has been used, so it is not for boot scripts
    #[arg(long)]
    found: bool,
    #[command(flatten)]
    memory: Memory,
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
    check_formats(&args.place.dir)?;
    let (launch, cluster) = args.place.read()?;
    let launch = Launch {
        gateway_arguments: args.company.arguments(&cluster)?,
        memory_bytes: args.memory.memory,
        leaves_old_version: args.old_folder.leave_old_version,
        json_logs: args.logging.json_logs,
        log_to_stdout: args.log_to_stdout,
        ..launch
    };
    let mut supervisor = Supervisor::open(launch, cluster).await?;
    for dir in supervisor.due_folders().iter().filter(|_| !args.old_folder.leave_old_version) {
        tollgate_storage::check_finalized(dir, supervisor.cluster())
            .with_context(|| format!("cannot run {}", dir.display()))?;
    }
    supervisor.check_ports()?;
    if !tcp::has_short_timers() {
        tracing::warn!(
            "on this kernel a lost packet can cost 200 ms; use Linux 6.15 or later, or give the \
             routes to other machines `rto_min 5ms quickack 1` (see docs/operations.md)"
        );
    }
    if args.found {
        supervisor.found().await?;
    } else if !supervisor.folder().cluster_file().exists() {
        tracing::info!("the folder is new, so its replicas wait to be filled by their peers");
        tracing::info!("(if the whole cluster is new, stop this and run `tollgate found` first)");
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
