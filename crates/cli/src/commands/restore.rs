//! `tollgate restore`: founds one machine's replicas, or a dev cluster, on a backup.

use std::{fs, path::PathBuf};

use anstream::println;
use anyhow::{Context, Result, ensure};
use tollgate_backup::Backup;
use tollgate_local::{Folder, birth, placement, read_cluster, write_cluster};
use tollgate_wire::{Cluster, Machine, Node, ServerId};

use super::{dev::paced, found::in_parallel};
use crate::{exit::Exit, output::counted};

#[derive(clap::Args)]
pub struct Args {
    /// The backup's folder
    backup: PathBuf,
    /// This machine's name in the cluster file
    #[arg(long, required_unless_present = "dev", conflicts_with = "dev")]
    machine: Option<String>,
    /// The cluster file, as `tollgate init --restore` wrote it
    #[arg(long, default_value = "cluster.toml", value_name = "FILE", conflicts_with = "dev")]
    cluster: PathBuf,
    /// Make a whole cluster for `tollgate dev`, open to anyone on this machine
    #[arg(long)]
    dev: bool,
    /// With --dev, how many replicas a shard: 1, 3 or 5
    #[arg(long, default_value_t = 5, conflicts_with = "machine")]
    replicas: u8,
    /// Where to keep data and logs
    #[arg(long, default_value = "tollgate-data")]
    dir: PathBuf,
}

pub fn run(args: Args) -> Result<Exit> {
    let backup = Backup::open(&args.backup)?;
    let (dir, file) = (args.dir.display(), args.cluster.display());
    let (cluster, machine, next) = match args.machine {
        Some(machine) => {
            let cluster = read_cluster(&args.cluster)?;
            let open = if cluster.root_token_hash.is_none() { " --insecure" } else { "" };
            let next = format!("up --cluster {file} --machine {machine} --dir {dir}{open}");
            (cluster, machine, next)
        }
        None => {
            let cluster = dev_cluster(&backup, args.replicas)?;
            let machine = cluster.machines[0].name.clone();
            (cluster, machine, format!("dev --dir {dir}"))
        }
    };
    let replicas = restore(&backup, &cluster, &machine, &Folder::new(&args.dir))?;
    let (replicas, checkpoint) = (counted(replicas, "replica"), backup.manifest().checkpoint);
    println!("Restored {replicas} at checkpoint {checkpoint}. Next:\n\n  tollgate {next}");
    Ok(Exit::Done)
}

/// Gives how many replicas the machine has.
fn restore(backup: &Backup, cluster: &Cluster, machine: &str, folder: &Folder) -> Result<u64> {
    backup.check_heir(cluster)?;
    cluster.machine(machine).with_context(|| format!("the cluster has no machine {machine}"))?;
    ensure!(
        cluster.revision == 1,
        "this cluster has run before, for its file has been revised; an empty replica is filled by \
         its peers, so just run `tollgate up`"
    );
    let _lock = folder.lock()?;
    for path in [folder.cluster_file(), folder.replicas()] {
        ensure!(!path.exists(), "{} exists; restore into a new --dir", path.display());
    }
    let nodes = placement::nodes_on(cluster, machine);
    let restore = |&node: &Node| {
        backup.restore(cluster, &ServerId::Replica(node), &folder.replica(cluster, node))
    };
    in_parallel(&nodes, restore)
        // So that it can be tried again. It was not there before, so all that is in it is ours.
        .inspect_err(|_| _ = fs::remove_dir_all(folder.replicas()))?;
    // The cluster file comes last, so a folder that has one is whole.
    write_cluster(&folder.cluster_file(), cluster)?;
    Ok(nodes.len() as u64)
}

/// `tollgate dev` replaces these ports with free ones each time that it starts.
fn dev_cluster(backup: &Backup, replicas: u8) -> Result<Cluster> {
    ensure!([1, 3, 5].contains(&replicas), "--replicas must be 1, 3 or 5");
    let (name, host, zone) = ("local".into(), "127.0.0.1".into(), "local".into());
    let machines = vec![Machine { name, host, zone, gateway_port: 7400 }];
    let shards = placement::place(&machines, backup.shard_count(), replicas, 7401)?;
    let settings = paced(shards.len() * usize::from(replicas));
    let restored_from = Some(backup.manifest().id());
    Ok(Cluster { dev: true, restored_from, ..birth::cluster(machines, shards, settings) })
}
