//! Telling the cluster the new address of a machine that has no replica to do so.
//!
//! `up` greets a replica as a server without seats would, under this machine's certificate. It is
//! turned away, but the address in that greeting is taken.

use std::{collections::BTreeMap, time::Duration};

use anyhow::{Context, Result};
use rand::seq::IteratorRandom;
use tokio::{
    io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt},
    time::timeout,
};
use tokio_rustls::TlsConnector;
use tollgate_client::connect_tcp;
use tollgate_ledger::Versions;
use tollgate_wire::{
    Cluster, LoopId, ServerId, ServerInfo,
    frame::{self, Hello},
    tls::{SecretsDir, replica_name},
};

use crate::{Launch, placement::nodes_on};

const GREETING_MAX: Duration = Duration::from_secs(2);

/// Greets one replica, if this machine has no seats, and a later address than `theirs` has for it.
pub(crate) async fn announce_address(launch: &Launch, ours: &Cluster, theirs: &Cluster) {
    let name = &launch.machine;
    if ours.machine_version(name) > theirs.machine_version(name) && nodes_on(ours, name).is_empty()
    {
        // If this fails, the next look at another machine's file leads here again.
        _ = timeout(GREETING_MAX, greet(launch, ours)).await;
    }
}

async fn greet(Launch { machine, secrets, .. }: &Launch, cluster: &Cluster) -> Result<()> {
    let node = cluster.nodes().choose(&mut rand::rng()).expect("a cluster has replicas");
    let from = ServerInfo {
        id: ServerId::Machine(machine.clone()),
        process: rand::random(),
        event_loop: LoopId::ONLY,
        machine: cluster.machine(machine).context("it has been removed")?.clone(),
        machine_version: cluster.machine_version(machine).expect("it is listed"),
        seats: Vec::new(),
        stops: BTreeMap::new(),
    };
    let hello = Hello {
        versions: Versions::OURS,
        cluster: Some(cluster.id.clone()),
        to: Some(node),
        from: Some(from.into()),
        epoch: cluster.epoch(),
        purpose: None,
    };
    let (_, holder, seat) = cluster.locate(node).expect("the cluster file was checked");
    let socket = connect_tcp(&holder.host, seat.port).await?;
    let Some(secrets) = secrets else { return send(&hello, socket).await };
    let connector = TlsConnector::from(SecretsDir::new(secrets).replica(machine)?.dial);
    send(&hello, connector.connect(replica_name(Some(&holder.name)), socket).await?).await
}

/// Returns once the answer begins.
async fn send(hello: &Hello, mut socket: impl AsyncRead + AsyncWrite + Unpin) -> Result<()> {
    let mut bytes = Vec::new();
    frame::encode(hello, &mut bytes);
    socket.write_all(&bytes).await?;
    socket.flush().await?;
    Ok(socket.read_u8().await.map(drop)?)
}
