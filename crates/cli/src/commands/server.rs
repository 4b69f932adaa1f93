//! `tollgate server` and `tollgate replica`: the process of a machine's replicas, or of one of them.

use std::{env, io, os::unix::process::CommandExt, path::PathBuf, process::Command};

use anyhow::{Context, Result};
use tollgate_ledger::ShardId;
use tollgate_local::read_cluster;
use tollgate_server::{MEMORY_BYTES_DEFAULT, Options, default_memory_bytes};
use tollgate_wire::{LoopId, Node, Seat, ServerId};

use crate::{exit::Exit, logging::Logging, memory::Memory};

#[derive(clap::Args)]
pub struct ServerArgs {
    /// This machine's name in the cluster file
    #[arg(long, value_name = "NAME")]
    machine: String,
    #[command(flatten)]
    memory: Memory,
    /// How many event loops share its replicas [default: one for each shard that it leads, if its cores
    /// and memory allow]
    #[arg(long, env = "TOLLGATE_LOOPS", value_name = "COUNT")]
    #[arg(value_parser = clap::value_parser!(u8).range(1..=i64::from(LoopId::COUNT_MAX)))]
    loops: Option<u8>,
    #[command(flatten)]
    common: Common,
}

#[derive(clap::Args)]
pub struct ReplicaArgs {
    /// Its shard
    #[arg(long)]
    shard: ShardId,
    /// Its seat there
    #[arg(long)]
    seat: Seat,
    /// This machine's name [default: that of the machine which has the seat]
    #[arg(long, value_name = "NAME")]
    machine: Option<String>,
    #[command(flatten)]
    common: Common,
}

#[derive(clap::Args)]
struct Common {
    /// The cluster file
    #[arg(long, default_value = "cluster.toml", value_name = "FILE")]
    cluster: PathBuf,
    /// Its own data folder. If that is empty, its peers fill it
    #[arg(long)]
    dir: PathBuf,
    /// The folder of certificates, if the cluster has TLS
    #[arg(long, value_name = "DIR")]
    secrets: Option<PathBuf>,
    /// Agree to run without TLS and tokens
    #[arg(long)]
    insecure: bool,
    #[command(flatten)]
    old_folder: OldFolder,
    #[command(flatten)]
    logging: Logging,
}

#[derive(clap::Args)]
pub struct OldFolder {
    /// Open a folder that is still at version 17 or 18. Stop all machines first, and start each with
    /// this. There is no way back
    #[arg(long, alias = "leave-version-17", env = "TOLLGATE_LEAVE_OLD_VERSION")]
    pub leave_old_version: bool,
}

pub fn run_server(ServerArgs { machine, memory, loops, common }: ServerArgs) -> Result<Exit> {
    run(ServerId::Machine(machine), None, memory.memory, loops, common)
}

pub fn run_replica(ReplicaArgs { shard, seat, machine, common }: ReplicaArgs) -> Result<Exit> {
    run(ServerId::Replica(Node { shard, seat }), machine, Some(MEMORY_BYTES_DEFAULT), None, common)
}

fn run(
    server: ServerId,
    machine: Option<String>,
    memory_bytes: Option<u64>,
    loops: Option<u8>,
    Common { cluster, dir, secrets, insecure, old_folder, logging }: Common,
) -> Result<Exit> {
    logging.start();
    let (watch, cluster) = (Some(cluster.clone()), read_cluster(&cluster)?);
    let memory_bytes = memory_bytes.unwrap_or_else(default_memory_bytes);
    crate::huge_pages::allow_for_server(server.nodes(&cluster).len(), memory_bytes);
    crate::purging::move_to_background();
    let exit = tollgate_server::run(Options {
        cluster,
        watch,
        server,
        machine,
        dir,
        secrets,
        insecure,
        leaves_old_version: old_folder.leave_old_version,
        memory_bytes,
        loops,
        is_supervised: tollgate_local::is_supervised(),
    })?;
    if exit == tollgate_server::Exit::Doubled {
        return Err(start_again()).context("cannot start again after the shards were doubled");
    }
    Ok(Exit::Done)
}

/// Runs the same command in place of this process, which keeps its ID and so its supervisor.
fn start_again() -> io::Error {
    let mut words = env::args_os();
    // The program may have been replaced on the disk since it started.
    let program = env::current_exe().ok().filter(|path| path.exists());
    let program = program.unwrap_or_else(|| "/proc/self/exe".into());
    Command::new(program).arg0(words.next().unwrap_or_default()).args(words).exec()
}
