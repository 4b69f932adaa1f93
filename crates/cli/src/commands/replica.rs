//! `tollgate replica`: one replica's process.

use std::path::PathBuf;

use anyhow::Result;
use tollgate_ledger::ShardId;
use tollgate_local::read_cluster;
use tollgate_wire::{Node, Seat};

use crate::{exit::Exit, logging::Logging};

#[derive(clap::Args)]
pub struct Args {
    /// The cluster file
    #[arg(long, default_value = "cluster.toml", value_name = "FILE")]
    cluster: PathBuf,
    /// Its shard
    #[arg(long)]
    shard: ShardId,
    /// Its seat there
    #[arg(long)]
    seat: Seat,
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
    logging: Logging,
}

pub fn run(Args { cluster, shard, seat, dir, secrets, insecure, logging }: Args) -> Result<Exit> {
    logging.start();
    let (cluster, node) = (read_cluster(&cluster)?, Node { shard, seat });

    tollgate_server::run(tollgate_server::Options { cluster, node, dir, secrets, insecure })?;
    Ok(Exit::Done)
}
