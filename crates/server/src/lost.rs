//! Carrying out `tollgate lost`, and putting the replicas' objections to that and to `trust-disk` into words.

use tollgate_consensus::Objection;
use tollgate_host::Host;
use tollgate_replica::Replica;
use tollgate_storage::DiskArchive;
use tollgate_wire::{Cluster, Node};

use crate::Answer;

/// How much later than this server the other survivors may have started.
const START_MS: u64 = 2_000;

/// Tells every replica that these machines are lost. Each shard decides for itself.
pub fn declare(host: &mut Host<DiskArchive>, machines: &[String], is_loading: bool) -> Answer {
    if let Some(name) = machines.iter().find(|name| host.cluster().machine(name).is_none()) {
        return Answer::Refused(format!("the cluster has no machine {name}"));
    }
    let (mut reached, mut objections) = (Vec::new(), Vec::new());
    for node in Vec::from_iter(host.replicas().map(Replica::node)) {
        match host.replica_mut(node).expect("it is running").declare_lost(machines) {
            Ok(()) => reached.push(node),
            Err(objection) => objections.extend(explain(host.cluster(), node, objection)),
        }
    }
    objections.extend(is_loading.then_some(Answer::Loading));
    objections.into_iter().fold(Answer::Reached(reached), Answer::and)
}

/// The answer to `trust-disk` for a replica that knows of no disk from after the last doubling.
pub fn refuse_undoubled_disk(cluster: &Cluster, node: Node) -> Answer {
    let why = format!(
        "replica {node} was not trusted, since its disk and those of the peers that it hears are \
         empty or from before a doubling of the shards, and cannot serve the doubled cluster; start \
         a machine with a later disk and run this again, restore a backup, or see \"A disk from \
         before a doubling\" in docs/disks.md"
    );
    not_yet(cluster, why)
}

/// Survivors that have just started need two election timeouts to call a seat silent.
fn not_yet(cluster: &Cluster, why: String) -> Answer {
    Answer::NotYet(2 * cluster.settings.election_timeout_ms + START_MS, why)
}

fn explain(cluster: &Cluster, Node { shard, .. }: Node, objection: Objection) -> Option<Answer> {
    let machine = |seat| cluster.placement(Node { shard, seat }).map(|it| &it.machine);
    let not_yet = |why| not_yet(cluster, why);
    Some(match objection {
        Objection::NotWaiting => return None,
        Objection::Heard(seat) => not_yet(format!(
            "machine {} is not lost, since shard {shard} still hears from it",
            machine(seat)?
        )),
        Objection::Silent(seat) => not_yet(format!(
            "shard {shard} does not hear from machine {} either; bring that back, or name it too",
            machine(seat)?
        )),
        Objection::Majority => Answer::Refused(format!(
            "most disks of shard {shard} would be lost or doubted, and a commit may be on those \
             alone; bring a machine back, or restore a backup"
        )),
        Objection::MissingCommit => Answer::Refused(format!(
            "shard {shard} has a commit that none of its surviving disks holds, so some have gone \
             back; bring the machine back, or restore a backup"
        )),
        Objection::NeverBegun => Answer::Refused(format!(
            "shard {shard} has never had a leader, and a first start needs every machine"
        )),
    })
}
