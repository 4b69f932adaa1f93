//! `tollgate found`: formats a new cluster's replicas on one machine.
//!
//! It is a command so that a supervisor needs nothing of a replica but its binary.

use std::{path::PathBuf, thread};

use anyhow::{Context, Result};
use tollgate_local::{Folder, placement::nodes_on, read_cluster};
use tollgate_wire::Node;

use crate::exit::Exit;

/// Formatting waits for syncs, which a disk does better many at a time.
const THREADS_MAX: usize = 16;

#[derive(clap::Args)]
pub struct Args {
    /// The cluster file
    #[arg(long, value_name = "FILE")]
    cluster: PathBuf,
    /// This machine's name in it
    #[arg(long)]
    machine: String,
    /// The machine's folder
    #[arg(long)]
    dir: PathBuf,
}

pub fn run(args: Args) -> Result<Exit> {
    let (cluster, folder) = (read_cluster(&args.cluster)?, Folder::new(args.dir));
    in_parallel(&nodes_on(&cluster, &args.machine), |&node| {
        let dir = folder.replica(&cluster, node);
        tollgate_server::found(&dir, &cluster, node).with_context(|| format!("replica {node}"))
    })?;
    Ok(Exit::Done)
}

/// Formats each of `nodes`.
pub fn in_parallel(nodes: &[Node], format: impl Fn(&Node) -> Result<()> + Sync) -> Result<()> {
    thread::scope(|scope| {
        let shares = nodes.chunks(nodes.len().div_ceil(THREADS_MAX).max(1));
        let threads: Vec<_> =
            shares.map(|share| scope.spawn(|| share.iter().try_for_each(&format))).collect();
        threads.into_iter().try_for_each(|thread| thread.join().expect("formatting panicked"))
    })
}
