//! Announcing the address of a machine that was started empty while no peer was running.
//!
//! A new address spreads only with a higher version, which a machine gives it when it sees that its
//! file was edited. This one had no copy to compare that with, so it does so once the peers are back.

use std::{fs, future::pending, path::Path, time::Duration};

use futures::future::join_all;
use tokio::time::sleep;
use tollgate_client::Client;
use tollgate_wire::{Cluster, Node, Reply, Request};

use crate::survey;

const PAUSE: Duration = Duration::from_millis(500);

/// `ours` with a higher version for `machine`, if another machine knows that at another address.
///
/// It gives none once a replica here knows of a term. Such a machine may be an old copy, or may be about
/// to move to the address that a peer has been given early. One without replicas compares only once,
/// if the file `uncompared` is there.
pub(crate) async fn announcement(
    ours: &Cluster,
    machine: &str,
    client: &Client,
    uncompared: &Path,
) -> Cluster {
    let (here, elsewhere): (Vec<_>, Vec<_>) = ours.nodes().partition(|&it| ours.is_on(it, machine));
    let peers = survey::by_machine(ours, elsewhere);
    let term = async |&node: &Node| match client.ask_node(node, Request::Ping).await {
        Ok(Reply::Leadership(known)) => Some(known.term),
        _ => None,
    };
    let compare = async |node| match client.ask_node(node, Request::Describe).await {
        Ok(Reply::Cluster(theirs)) if theirs.check().is_ok() => {
            let version = ours.machine_version(machine);
            let next = theirs.restarted_with(ours, machine).ok()?;
            let is_raised = theirs.machine_version(machine) == version
                && next.machine_version(machine) > version;
            // Nothing else is taken from this one peer, which may have been removed.
            Some(is_raised.then(|| {
                let mut announced = ours.clone();
                announced.machine_versions.insert(machine.into(), next.machine_versions[machine]);
                announced
            }))
        }
        _ => None,
    };
    for turn in 0.. {
        sleep(PAUSE).await;
        let terms = join_all(here.iter().map(term)).await;
        if (here.is_empty() && !uncompared.exists()) || terms.iter().any(|&it| it > Some(0)) {
            break;
        } else if terms.contains(&None) {
            continue;
        }
        let answers = join_all(peers.iter().map(|nodes| compare(nodes[turn % nodes.len()]))).await;
        let is_answered = answers.iter().any(Option::is_some);
        if let Some(announced) = answers.into_iter().flatten().flatten().next() {
            return announced;
        }
        if is_answered {
            fs::remove_file(uncompared).ok();
        }
    }
    pending().await
}
