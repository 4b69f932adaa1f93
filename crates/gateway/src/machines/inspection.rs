//! Which certificates a machine's processes are using, as their handshakes show.

use std::time::Duration;

use futures::future::join_all;
use tokio::time::timeout;
use tollgate_client::{Shown, inspect, router::Loss};
use tollgate_wire::{
    Cluster, Machine,
    tls::{Roots, replica_name},
};

const ANSWER_WAIT: Duration = Duration::from_secs(3);

/// Why a port has shown no certificate of its machine.
pub enum Unseen {
    Silent,
    /// It has shown one that no authority in our `ca.pem` has made for it.
    Foreign,
}

pub type Seen = Result<Shown, Unseen>;

/// What each replica of a machine shows. Each may be a process of its own.
pub async fn replicas(cluster: &Cluster, machine: &str, roots: &Roots) -> Vec<Seen> {
    let nodes = cluster.nodes().filter(|&it| cluster.is_on(it, machine));
    let addresses = nodes.filter_map(|it| cluster.address(it));
    join_all(addresses.map(|at| in_time(inspect(at, replica_name(Some(machine)), roots)))).await
}

pub async fn gateway(machine: &Machine, roots: &Roots) -> Seen {
    let name = "localhost".try_into().expect("it is a valid name");
    in_time(inspect((&machine.host, machine.gateway_port), name, roots)).await
}

async fn in_time(look: impl Future<Output = Result<Shown, Loss>>) -> Seen {
    match timeout(ANSWER_WAIT, look).await {
        Ok(Ok(shown)) => Ok(shown),
        Ok(Err(Loss::Mismatch(_))) => Err(Unseen::Foreign),
        Ok(Err(Loss::Broken(_))) | Err(_) => Err(Unseen::Silent),
    }
}
