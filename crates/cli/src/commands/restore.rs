//! `tollgate restore`: founds one machine's replicas, or a dev cluster, on a backup.

use std::{collections::BTreeSet, fs, path::PathBuf};

use anyhow::{Context, Result, ensure};
use tollgate_backup::Backup;
use tollgate_local::{Folder, Layout, birth, dev_machines, placement, read_cluster};
use tollgate_storage::in_parallel;
use tollgate_wire::{Cluster, durable};

use super::dev::{paced, processes};
use crate::{
    exit::Exit,
    output::{counted, note, println, rfc3339, warn},
    store_flags::{StoreMomentFlags, store_copy},
};

/// This file says that the data beside it is from a restore that has not finished.
const UNFINISHED: &str = "restoring";

#[derive(clap::Args)]
pub struct Args {
    /// The backup's folder, or a store: s3://bucket/prefix or file:///folder
    backup: PathBuf,
    #[command(flatten)]
    from_store: StoreMomentFlags,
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
    /// With --dev, how many shared servers [default: a process for each replica]
    #[arg(long, conflicts_with = "machine", value_parser = clap::value_parser!(u16).range(1..))]
    machines: Option<u16>,
    /// Give each of this machine's replicas a process of its own, as for `tollgate up`
    #[arg(long, conflicts_with = "dev")]
    process_per_replica: bool,
    /// Restore it although its books do not add up or do not fit its events, because a shard had lost commits
    #[arg(long)]
    unbalanced: bool,
    /// Where to keep data and logs
    #[arg(long, default_value = "tollgate-data")]
    dir: PathBuf,
}

pub fn run(args: Args) -> Result<Exit> {
    let folder = Folder::new(&args.dir);
    let cluster = args.machine.as_ref().map(|_| read_cluster(&args.cluster)).transpose()?;
    let opened = args.from_store.open_backup(
        Some(&args.backup),
        &args.dir,
        cluster.as_ref().zip(args.machine.as_deref()),
    )?;
    let (backup, scratch) = opened.expect("a source is named");
    // A machine need not have all books, since `init` has added them up.
    match backup.flaw().unwrap_or_default() {
        Some(flaw) if args.unbalanced => warn(format!(
            "in the restored cluster {flaw}; a shard that shows `books_disagree` serves only after \
             `tollgate vouch` on a majority of its machines"
        )),
        Some(flaw) => return Ok(refuse(&flaw)),
        None => {}
    }
    let (dir, file) = (args.dir.display(), args.cluster.display());
    let (cluster, machine, layout, next) = match cluster.zip(args.machine) {
        Some((cluster, machine)) => {
            let open = if cluster.root_token_hash.is_none() { " --insecure" } else { "" };
            let next = format!("up --cluster {file} --machine {machine} --dir {dir}{open}");
            (cluster, machine, folder.layout(args.process_per_replica)?, next)
        }
        None => {
            let mut cluster = dev_cluster(&backup, args.replicas, args.machines)?;
            cluster.settings.store_copy = store_copy(Some(&args.backup))?;
            let (machine, layout) = (cluster.machines[0].name.clone(), Layout::of_dev(&cluster));
            (cluster, machine, layout, format!("dev --dir {dir}"))
        }
    };
    let replicas = restore(&backup, &cluster, &machine, layout, &folder, args.unbalanced)?;
    let (replicas, manifest) = (counted(replicas, "replica"), backup.manifest());
    let moment = match manifest.from_store {
        Some(_) => format!("as of {}", rfc3339(manifest.at_ms)),
        None => format!("at checkpoint {}", manifest.checkpoint),
    };
    println!("Restored {replicas} {moment}. Next:\n\n  tollgate {next}");
    let key = args.from_store.source.store_key.map(|it| format!(" --store-key {}", it.display()));
    let store = scratch.map(|_| format!(" {}{}", args.backup.display(), key.unwrap_or_default()));
    let store = store.unwrap_or_default();
    note(format_args!(
        "Once it runs, bring back what the backup lacks with `tollgate recover{store}`, and then run \
         `tollgate set --reset recovering`. Until then the backup's escrow waits.",
    ));
    Ok(Exit::Done)
}

/// Says why nothing was done with a backup whose books do not add up.
pub fn refuse(flaw: &str) -> Exit {
    note(format_args!(
        "Nothing was written. In this backup {flaw}, so money may have been created or lost. \
         Use a backup from before the loss, or pass --unbalanced to go on with these books."
    ));
    Exit::No
}

/// Gives how many replicas the machine has.
fn restore(
    backup: &Backup,
    cluster: &Cluster,
    machine: &str,
    layout: Layout,
    folder: &Folder,
    may_be_unbalanced: bool,
) -> Result<u64> {
    backup.check_target(cluster)?;
    cluster.machine(machine).with_context(|| format!("the cluster has no machine {machine}"))?;
    ensure!(
        cluster.is_unrevised(),
        "this cluster has run before, for its file has been revised; an empty replica is filled by \
         its peers, so just run `tollgate up`"
    );
    let _lock = folder.lock()?;
    let data = [Layout::Shared, Layout::ProcessPerReplica].map(|layout| folder.data(layout));
    let unfinished = folder.path().join(UNFINISHED);
    if unfinished.exists() && !has_started(folder)? {
        data.iter().filter(|path| path.exists()).try_for_each(fs::remove_dir_all)?;
    }
    for path in [folder.cluster_file()].into_iter().chain(data) {
        ensure!(!path.exists(), "{} exists; restore into a new --dir", path.display());
    }
    let servers = layout.servers(cluster, machine);
    let nodes = Vec::from_iter(servers.iter().flat_map(|server| server.nodes(cluster)));
    if !may_be_unbalanced {
        let shards = BTreeSet::from_iter(nodes.iter().map(|node| node.shard));
        in_parallel(&Vec::from_iter(shards), |&shard| backup.check_history(shard))?;
    }
    fs::write(&unfinished, "").and_then(|()| durable::sync_folder(folder.path()))?;
    in_parallel(&servers, |server| {
        backup.restore(cluster, server, &folder.server(cluster, server))
    })
    // So that it can be tried again. It was not there before, so all that is in it is ours.
    .inspect_err(|_| _ = fs::remove_dir_all(folder.data(layout)))?;
    // The cluster file comes last, so a folder that has one is whole.
    folder.save_cluster(cluster)?;
    fs::remove_file(unfinished).and_then(|()| durable::sync_folder(folder.path()))?;
    Ok(nodes.len() as u64)
}

/// Whether the restore was whole, or `up` or any server has started here since. Each saves the cluster file first.
fn has_started(folder: &Folder) -> Result<bool> {
    let has_file =
        |dir: &PathBuf| Folder::new(dir).cluster_file().exists() || Folder::is_in_use(dir);
    Ok(folder.cluster_file().exists() || folder.server_folders()?.iter().any(has_file))
}

/// `tollgate dev` replaces these ports with free ones each time that it starts.
fn dev_cluster(backup: &Backup, replicas: u8, machines: Option<u16>) -> Result<Cluster> {
    ensure!([1, 3, 5].contains(&replicas), "--replicas must be 1, 3 or 5");
    let settings = paced(backup.shard_count(), processes(backup.shard_count(), replicas, machines));
    let machines = dev_machines(machines, &settings.homes, 7400);
    let shards =
        placement::place(&machines, &settings.homes, backup.shard_count(), replicas, 7401)?;
    let (restored_from, first_version) = (Some(backup.origin(false)), Some(backup.first_version()));
    let mut cluster = Cluster {
        dev: true,
        restored_from,
        first_version,
        ..birth::cluster(machines, shards, settings)
    };
    cluster.descend_from(&backup.manifest().cluster);
    Ok(cluster)
}
