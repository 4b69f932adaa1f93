//! Whether `up --found-if-new` may take an empty folder for a new machine's.
//!
//! A founded disk begins nothing while any other disk of the cluster may know better. Replicas see to
//! that, and these checks are not needed for it. They are for what replicas cannot tell from a first
//! start, which is a cluster whose disks are all lost or not mounted (journal/one-start-command.md).

use std::time::{Duration, SystemTime};

use anyhow::Result;
use tollgate_local::{Supervisor, birth};

/// How long after `init` a cluster may be founded without an operator's word.
const NEW_FOR: Duration = Duration::from_secs(24 * 3_600);

/// Why this machine's empty folder must not be founded, if there is a reason.
pub async fn objection(supervisor: &Supervisor, machine: &str) -> Result<Option<&'static str>> {
    let cluster = supervisor.cluster();
    if cluster.restored_from.is_some() {
        return Ok(Some("the cluster begins with a backup, which `tollgate restore` loads"));
    }
    if cluster.revision != 1 || supervisor.has_any_shard_begun().await? {
        return Ok(Some("the cluster has run before"));
    }
    for server in supervisor.layout().servers(cluster, machine) {
        if tollgate_storage::mark_path(cluster, &server)?.exists() {
            return Ok(Some("this machine has run the cluster before, on another folder"));
        }
    }
    // The clock of the machine that ran `init` may be ahead of ours.
    let now = SystemTime::now();
    let is_recent = |time| (now - NEW_FOR..now + NEW_FOR).contains(&time);
    if !birth::time_of(cluster).is_some_and(is_recent) {
        return Ok(Some("`tollgate init` wrote the cluster file over a day ago"));
    }
    Ok(None)
}
