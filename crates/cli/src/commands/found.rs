//! `tollgate found`: formats a new cluster's replicas on one machine.
//!
//! A machine that was first started without `--found` can still be founded, because its replicas
//! have promised nothing. A folder that has been used is never touched.
//!
//! It is a command so that a supervisor needs nothing of a replica but its binary.

use std::{
    fs,
    path::{Path, PathBuf},
    thread,
};

use anyhow::{Context, Result, ensure};
use tollgate_local::{Folder, placement::nodes_on, read_cluster};
use tollgate_storage::FolderState;
use tollgate_wire::{Cluster, Node, ServerId};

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
    let mut states = Vec::new();
    for node in nodes_on(&cluster, &args.machine) {
        let state = tollgate_storage::inspect(&folder.replica(&cluster, node));
        states.push((node, state.with_context(|| format!("replica {node}"))?));
    }
    let has_run = states.iter().any(|&(_, state)| state == FolderState::Used);
    states.retain(|(_, state)| match state {
        // Beside folders that have been used, an empty one has been lost. Its peers must fill it.
        FolderState::Empty => !has_run,
        FolderState::Unfounded => true,
        FolderState::Founded | FolderState::Used => false,
    });
    ensure!(
        !has_run || !states.is_empty(),
        "{} has run this cluster before; start it without --found",
        folder.path().display()
    );
    let nodes: Vec<_> = states.into_iter().map(|(node, _)| node).collect();
    in_parallel(&nodes, |&node| {
        let dir = folder.replica(&cluster, node);
        found(&dir, &cluster, node)
            .with_context(|| format!("cannot found replica {node} in {}", dir.display()))
    })?;
    Ok(Exit::Done)
}

fn found(dir: &Path, cluster: &Cluster, node: Node) -> Result<()> {
    if tollgate_storage::inspect(dir)? == FolderState::Unfounded {
        fs::remove_dir_all(dir)?;
    }
    Ok(tollgate_storage::found(dir, cluster, &ServerId::Replica(node))?)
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
