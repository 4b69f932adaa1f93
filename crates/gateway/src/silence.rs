//! Why a replica does not answer, as far as its machine's gateway and its peers can tell.

use std::{
    io,
    path::PathBuf,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    thread,
    time::Duration,
};

use serde::{Deserialize, Serialize};
use tollgate_client::Client;
use tollgate_storage::Volume;
use tollgate_wire::{Node, Trouble};

use crate::{api, capacity::machine, survey::Survey};

const DISK_INTERVAL: Duration = Duration::from_secs(1);

/// The answer to `/healthz`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Liveness {
    /// Always `ok`.
    pub status: String,
    /// Present if the volume of this machine's replicas is full.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub disk_full: bool,
}

/// The volume of the replicas on the gateway's machine. It is watched on a thread, since a disk can hang.
pub struct OwnDisk(Arc<AtomicBool>);

impl OwnDisk {
    pub fn watch(data: Option<PathBuf>) -> io::Result<Self> {
        let is_full = Arc::<AtomicBool>::default();
        if let Some(data) = data {
            let watched = Arc::downgrade(&is_full);
            thread::Builder::new().name("disk room".into()).spawn(move || {
                while let Some(is_full) = watched.upgrade() {
                    is_full.store(Volume::of(&data).is_ok_and(Volume::is_full), Relaxed);
                    thread::sleep(DISK_INTERVAL);
                }
            })?;
        }
        Ok(Self(is_full))
    }

    pub fn is_full(&self) -> bool {
        self.0.load(Relaxed)
    }
}

/// Asks a machine's gateway, which shows that the machine runs. A dev cluster's machines have none of their own.
pub async fn look_at_machine(client: &Client, name: &str) -> Option<Liveness> {
    let cluster = client.cluster();
    let answer = client.ask_gateway_of(cluster.machine(name).filter(|_| !cluster.dev)?, "/healthz");
    serde_json::from_slice(&answer.await.ok().filter(|it| it.status == 200)?.body).ok()
}

/// The trouble of a replica that has given no answer.
pub(crate) fn explain(survey: &Survey, node: Node) -> api::Trouble {
    let name = machine(survey, node).unwrap_or_default();
    let unreachable = |reason: &str, remedy| api::Trouble {
        reason: reason.into(),
        remedy,
        ..(&Trouble::Unreachable).into()
    };
    match survey.running.get(name) {
        _ if survey.refused.contains(&node) => (&Trouble::Refused).into(),
        Some(Liveness { disk_full: true, .. }) => (&Trouble::DiskFull).into(),
        Some(_) => unreachable(
            "It does not answer, but its machine runs. It may still be loading its wallets.",
            "Wait. If this lasts, read its log on that machine. If its disk is gone for good, stop \
             that machine, and run `tollgate status` again."
                .into(),
        ),
        None if is_declared_lost(survey, name) => unreachable(
            "Its machine was declared lost, so its shard has one disk less to spare.",
            format!(
                "Give its seats to other machines with `tollgate replace {name}`. If it returns \
                 before that, start it as usual."
            ),
        ),
        None => (&Trouble::Unreachable).into(),
    }
}

fn is_declared_lost(survey: &Survey, name: &str) -> bool {
    let seats = survey.up().flat_map(|it| it.vacant.iter().map(|&seat| Node { seat, ..it.node }));
    seats.into_iter().any(|it| machine(survey, it) == Some(name))
}

/// Has a replica that hears none of its running peers look at its network and its addresses, and not at them.
pub(crate) fn explain_deafness(survey: &Survey, trouble: &Trouble) -> api::Trouble {
    let is_up = |node| survey.replicas.get(node).is_some_and(Option::is_some);
    match trouble {
        Trouble::NoMajority { silent } if !silent.is_empty() && silent.iter().all(is_up) => {
            let remedy = "The silent replicas are running. If any machine has moved or has a new \
                address, restart this one with the latest cluster file. Otherwise repair the network.";
            api::Trouble { remedy: remedy.into(), ..trouble.into() }
        }
        _ => trouble.into(),
    }
}
