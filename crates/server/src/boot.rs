//! From options to a server that is ready to run, or to an error that says what to do.

use std::{
    sync::{Arc, atomic::AtomicBool},
    time::{Duration, Instant},
};

use anyhow::{Context, Result, anyhow, ensure};
use signal_hook::consts::{SIGINT, SIGTERM};
use tollgate_replica::{Boot, Replica};
use tollgate_storage::Opened;
use tollgate_wire::{
    Cluster, ServerId,
    tls::{ReplicaTls, SecretsDir},
};
use tracing::info;

use crate::{
    Options,
    log_writer::LogWriter,
    net::Network,
    saved_cluster::SavedCluster,
    server::{Server, log_departure},
    snapshot_writer::SnapshotWriter,
};

/// Gives none if the seat has moved.
pub fn boot(options: &Options) -> Result<Option<Server>> {
    let Options { cluster: given, node, dir, .. } = options;
    let node = *node;
    given.check()?;
    let placement = given.placement(node).with_context(|| {
        let (shards, seats) = (given.shard_count(), given.seat_count());
        format!("there is no replica {node}: the cluster has {shards} shards of {seats} seats")
    })?;
    let mut saved_cluster = SavedCluster::read(dir);
    let cluster = saved_cluster.combine(given, &placement.machine)?;
    if cluster.generation(node) != given.generation(node) {
        log_departure(given, &cluster, node);
        return Ok(None);
    }
    let tls = tls(options, &cluster)?;
    let stop = stop_flag()?;

    let (Opened { books, snapshot, recovered, disk, snapshots, archive, folder, .. }, log) =
        tollgate_storage::open(dir, &cluster, &ServerId::Replica(node))
            .and_then(|(store, log)| Ok((store.open_replica(&cluster, node)?, log)))
            .with_context(|| format!("cannot run replica {node} in {}", dir.display()))?;
    saved_cluster.save(&cluster)?;
    // Only now, so that until we can answer, callers are refused and try another replica.
    let network = Network::bind(cluster.clone(), node, tls.clone())?;
    let waker = Arc::new(network.waker()?);
    let (revision, port) = (cluster.revision, cluster.address(node).map(|(_, port)| port));
    info!(port, tls = tls.is_some(), revision, ?disk, snapshot = snapshot.index, "listening");

    let slow_sync = Duration::from_millis(cluster.settings.election_timeout_ms) / 3;
    let mut entropy = [0; 32];
    getrandom::fill(&mut entropy).map_err(|error| anyhow!("no random numbers: {error}"))?;
    let boot = Boot { cluster: cluster.into(), node, books, snapshot, recovered, entropy };
    let replica = Replica::new(boot, archive, Instant::now());
    Ok(Some(Server {
        node,
        cluster_digest: replica.cluster_digest(),
        replica,
        output: Default::default(),
        network,
        log: LogWriter::new((node, log), slow_sync, waker.clone())?,
        snapshots: SnapshotWriter::new(snapshots, waker)?,
        folder,
        saved_cluster,
        faults: Default::default(),
        stop,
    }))
}

/// A cluster with tokens always has TLS, whatever the flags say.
fn tls(options: &Options, cluster: &Cluster) -> Result<Option<ReplicaTls>> {
    if cluster.root_token().is_none() {
        ensure!(
            cluster.dev || options.insecure,
            "this cluster has no TLS and no tokens, so whoever can reach it can make money; \
             make one that has with `tollgate init`, or pass --insecure"
        );
        return Ok(None);
    }
    let secrets = options.secrets.as_ref().context(
        "this cluster has TLS; pass --secrets with the folder that `tollgate init` made",
    )?;
    let placement = cluster.placement(options.node).expect("it was checked");
    Ok(Some(SecretsDir::new(secrets).replica(&placement.machine)?))
}

fn stop_flag() -> Result<Arc<AtomicBool>> {
    let stop = Arc::<AtomicBool>::default();
    for signal in [SIGTERM, SIGINT] {
        signal_hook::flag::register(signal, stop.clone())?;
    }
    Ok(stop)
}
