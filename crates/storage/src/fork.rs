//! Copying each replica for the shard that a doubling adds.
//!
//! A server does this when it first opens its folder with a doubled cluster file, before any replica runs, and
//! it never speaks to a server with the old file again. The copy has the snapshot, the history and the log with
//! every vote, and whatever speaks against the disk. So to consensus, each of the two shards is the old one
//! going on. It does not matter how far the replica had got, or for how long its server has slept.
//!
//! The originals do not change until every copy is whole, so an interrupted fork is simply made again.

mod apart;
pub(crate) mod inspection;
mod preparation;

use std::sync::Arc;

use tollgate_consensus::Disk;
use tollgate_wire::{Cluster, Node, ServerId};

pub use self::{apart::awaited_original, preparation::Preparation};
pub(crate) use self::{
    apart::move_out,
    preparation::{Kept, STAGED},
};
use crate::{
    Error,
    error::Result,
    files::{ASIDE, Files},
    identity::{IDENTITY, Identity},
    log::{GroupId, SharedLog},
    recovery, snapshot,
    store::{folder_name, node_of_folder},
};

/// An empty file with this name and a number says for how many doublings the replicas have been copied.
/// A replica that has a process of its own makes its copies in a folder of that name (see `apart`).
const DOUBLED: &str = "doubled-";
/// Its name while those copies may be incomplete.
const DOUBLING: &str = "doubling-";

/// Makes the replicas that `cluster` has added to this server by doubling, unless that has been done.
pub(crate) fn fork(
    files: &dyn Files,
    log: &SharedLog,
    cluster: &Cluster,
    server: &ServerId,
    claim_mark: apart::ClaimMark,
) -> Result<()> {
    let names = files.list()?;
    let done = doublings_done(files, &names, cluster, server);
    if done > cluster.doublings {
        return Err(Error::Doubled);
    } else if done == cluster.doublings {
        if done > highest(&names, DOUBLED) {
            files.open(&format!("{DOUBLED}{done}"))?;
            files.sync_names()?;
        }
        return Ok(());
    }
    let [begun, ended] = [DOUBLING, DOUBLED].map(|name| format!("{name}{}", cluster.doublings));
    let shards = cluster.founding_shards() << done;
    if let &ServerId::Replica(node) = server {
        apart::copy_all((files, log), (cluster, node), (&begun, shards), claim_mark)?;
    } else {
        files.open(&begun)?;
        files.sync_names()?;
        for node in server.nodes(cluster).into_iter().filter(|node| node.shard >= shards) {
            let copy = GroupId::new(cluster, node)?;
            // A seat that has moved since has a later generation, and is filled by its peers.
            let original = GroupId { node: Node { shard: node.shard % shards, ..node }, ..copy };
            let [from, to] = [original, copy].map(|id| folder_name(server, id));
            log.retire(copy);
            if names.contains(&from) {
                copy_replica((files, log), cluster, (&from, original), (&to, copy), |_| Ok(None))?;
            }
        }
        log.flush()?;
    }
    files.rename(&begun, &ended)?;
    tracing::info!("copied the replicas for {} shards", cluster.shard_count());
    Ok(files.sync_names()?)
}

/// An original that has been halved must never be copied again. So a whole copy counts too, in case somebody
/// has deleted the file that says so.
fn doublings_done(files: &dyn Files, names: &[String], cluster: &Cluster, server: &ServerId) -> u8 {
    let noted = highest(names, DOUBLED);
    let are_whole = server.is_shared() && highest(names, DOUBLING) <= noted;
    let needed = |name: &String| {
        let node =
            node_of_folder(name).filter(|it| are_whole && it.shard < cluster.shard_count())?;
        let needed = (node.shard / cluster.founding_shards()).checked_ilog2()? as u8 + 1;
        // An operator may have made the folder, or mounted a volume there.
        let is_unused = || {
            let names = files.subfolder(name).and_then(|it| it.list());
            names.is_ok_and(|names| !names.iter().any(|it| recovery::is_own(it) || it == ASIDE))
        };
        (needed > noted && !is_unused()).then_some(needed)
    };
    names.iter().filter_map(needed).fold(noted, u8::max)
}

fn highest(names: &[String], prefix: &str) -> u8 {
    names.iter().filter_map(|name| name.strip_prefix(prefix)?.parse().ok()).max().unwrap_or(0)
}

/// Copies the replica in the folder `from` to the folder `to`. If `make_log` gives none for that, the two share one.
fn copy_replica(
    (files, log): (&dyn Files, &SharedLog),
    cluster: &Cluster,
    (from, original): (&str, GroupId),
    (to, copy): (&str, GroupId),
    make_log: impl FnOnce(&Arc<dyn Files>) -> Result<Option<SharedLog>>,
) -> Result<()> {
    let source = files.subfolder(from)?;
    let identity = source.read(IDENTITY)?.unwrap_or_default();
    let is_own = Identity::of_group(cluster, original).check(&identity).is_ok();
    let mut names = source.list()?;
    names.retain(|name| is_own && recovery::is_own(name) && name != IDENTITY);
    files.copy_folder(from, to, &names)?;
    if is_own {
        let target = files.subfolder(to)?;
        Identity::of_group(cluster, copy).write(&*target, IDENTITY)?;
        let (own_log, found) = (make_log(&target)?, source.stamp(IDENTITY)?);
        // Only a folder whose times have changed needs its snapshot read, to show that it is current.
        let disk = match log.verdict(original, found, 0).disk {
            Disk::Copied => log.verdict(original, found, snapshot::index(&*source)?).disk,
            disk => disk,
        };
        let into = own_log.as_ref().unwrap_or(log);
        into.copy_group(log, (original, disk), (copy, target.stamp(IDENTITY)?))?;
        own_log.iter().try_for_each(SharedLog::flush)?;
    }
    Ok(())
}
