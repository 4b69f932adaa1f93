//! `tollgate format`: formats a new cluster's replicas on one machine.
//!
//! A machine that was started too early can still be founded, because its replicas
//! have promised nothing. A folder that has been used is never touched.
//!
//! It is a command so that a supervisor needs nothing of a replica but its binary.

use std::{
    fs,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, ensure};
use tollgate_local::{Folder, Layout, read_cluster};
use tollgate_storage::{FolderState, in_parallel};
use tollgate_wire::{Cluster, ServerId};

use crate::exit::Exit;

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
    /// Give each replica a folder of its own
    #[arg(long)]
    process_per_replica: bool,
}

pub fn run(args: Args) -> Result<Exit> {
    let (cluster, folder) = (read_cluster(&args.cluster)?, Folder::new(args.dir));
    let layout = folder.layout(args.process_per_replica)?;
    let mut states = Vec::new();
    for server in layout.servers(&cluster, &args.machine) {
        let state = tollgate_storage::inspect(&folder.server(&cluster, &server));
        let state = state.with_context(|| server.to_string())?;
        states.push((server, state));
    }
    let has_run = states.iter().any(|&(_, state)| match state {
        FolderState::Used => true,
        // A shared server has no neighbour to show that it has lost its data, but its machine does.
        FolderState::Empty => layout == Layout::Shared && folder.has_run(),
        FolderState::Unfounded | FolderState::Founded => false,
    });
    states.retain(|(_, state)| match state {
        // Beside folders that have been used, an empty one has been lost. Its peers must fill it.
        FolderState::Empty => !has_run,
        FolderState::Unfounded => true,
        FolderState::Founded | FolderState::Used => false,
    });
    ensure!(
        !has_run || !states.is_empty(),
        "{} has run this cluster before; start it with `tollgate up`, without --found",
        folder.path().display()
    );
    if !has_run {
        // Otherwise a folder that was cleared just before an interruption would seem to be lost.
        folder.forget_run()?;
    }
    let servers: Vec<_> = states.into_iter().map(|(server, _)| server).collect();
    in_parallel(&servers, |server| {
        let dir = folder.server(&cluster, server);
        found(&dir, &cluster, server)
            .with_context(|| format!("cannot found {server} in {}", dir.display()))
    })?;
    Ok(Exit::Done)
}

fn found(dir: &Path, cluster: &Cluster, server: &ServerId) -> Result<()> {
    let saved_cluster = Folder::new(dir).cluster_file();
    if tollgate_storage::clear_unfounded(dir)? && saved_cluster.exists() {
        fs::remove_file(saved_cluster)?;
    }
    Ok(tollgate_storage::found(dir, cluster, server)?)
}
