//! How many event loops a server has, and running them side by side.

use std::{
    num::NonZero,
    panic::{self, AssertUnwindSafe},
    sync::mpsc,
    thread,
};

use anyhow::{Result, anyhow};
use tollgate_storage::Duty;
use tollgate_wire::{Cluster, LoopId};

use crate::{Exit, MEMORY_BYTES_MIN, event_loop::EventLoop};

/// What a machine keeps for the kernel and the gateway, before its loops get half of the rest.
const CORES_KEPT: usize = 2;
const CORES_PER_PLANNED_LOOP: usize = 8;
/// A loop that has so many to itself may [spin](crate::net) on one long before it is saturated.
const CORES_PER_HASTY_LOOP: usize = 4;
/// One loop is saturated by about twice so many replicas, so even a small machine gets another for them.
const REPLICAS_PER_LOOP_MAX: usize = 32;

/// How many cores this process may use at once.
pub fn cores() -> usize {
    thread::available_parallelism().map_or(1, NonZero::get)
}

/// The most loops that pay for each of so many `servers`, if they share a machine of so many `cores`.
///
/// Each loop has its own connections, and sends nearly as many packets as one alone would. It also needs
/// room beside it for the log and the archives. See `journal/leader-per-loop.md`.
pub fn most(cores: usize, servers: usize) -> u8 {
    let loops = cores.saturating_sub(CORES_KEPT) / 2 / servers.max(1);
    loops.clamp(1, LoopId::COUNT_MAX.into()) as u8
}

/// How many loops a new cluster is planned for, on separate machines of so many `cores`.
///
/// Three loops on 8 cores sent twice the packets of one, and were twice as slow. They do carry more, but
/// shards can be doubled once that is needed, and never halved. See `journal/queueing.md`.
pub fn planned(cores: usize) -> u8 {
    (cores / CORES_PER_PLANNED_LOOP).clamp(1, LoopId::COUNT_MAX.into()) as u8
}

/// The most loops that a budget allows. Each one's connections may hold as much as the least budget is for.
pub fn most_within(memory_bytes: u64) -> u8 {
    (memory_bytes / MEMORY_BYTES_MIN).clamp(1, LoopId::COUNT_MAX.into()) as u8
}

/// How many loops a shared server has, unless it is told.
pub(crate) fn default_count(cluster: &Cluster, memory_bytes: u64) -> u8 {
    let shape = (cluster.shards.len(), cluster.seat_count().into(), cluster.machines.len());
    count_for(shape, (cores(), servers_here(cluster))).min(most_within(memory_bytes))
}

/// A loop for each leader, as far as the cores go. A new machine has no seats yet, so this goes by its share.
fn count_for(
    (shards, seats, machines): (usize, usize, usize),
    (cores, servers): (usize, usize),
) -> u8 {
    let for_replicas = (shards * seats / machines).div_ceil(REPLICAS_PER_LOOP_MAX);
    let for_replicas = for_replicas.min(cores / servers / 2).min(LoopId::COUNT_MAX.into());
    shards.div_ceil(machines).min(for_replicas.max(most(cores, servers).into())) as u8
}

/// The servers of a dev cluster all share this machine.
fn servers_here(cluster: &Cluster) -> usize {
    if cluster.dev { cluster.machines.len() } else { 1 }
}

/// Keeps a server's background work off the cores of its `loops`, if it has several and the machine has enough.
/// Says whether it has.
pub(crate) fn divide_cores(cluster: &Cluster, loops: u8) -> bool {
    let servers = servers_here(cluster);
    // A log's thread runs for under half of the time.
    loops > 1 && tollgate_storage::divide_cores(servers * usize::from(loops) + servers.div_ceil(2))
}

/// Whether so many `loops` leave most of the server's cores idle.
pub(crate) fn has_cores_to_spare(cluster: &Cluster, loops: u8) -> bool {
    !cluster.dev && cores() >= CORES_PER_HASTY_LOOP * usize::from(loops)
}

/// Whether a core is likely to be idle beside a lone loop, its log and its archives.
pub(crate) fn has_spare_core() -> bool {
    cores() >= 4
}

/// Runs the loops until all have drained, or one has ended for another reason.
pub(crate) fn run(mut loops: Vec<EventLoop>) -> Result<Exit> {
    if loops.len() == 1 {
        return loops.remove(0).run();
    }
    let (ended, ends) = mpsc::channel();
    for (index, event_loop) in loops.into_iter().enumerate() {
        let ended = ended.clone();
        thread::Builder::new().name(format!("loop-{index}")).spawn(move || {
            tollgate_storage::settle(Duty::Foreground);
            let end = panic::catch_unwind(AssertUnwindSafe(|| event_loop.run()));
            ended.send(end.unwrap_or_else(|_| Err(anyhow!("an event loop has died")))).ok();
        })?;
    }
    drop(ended);
    ends.iter().find(|end| !matches!(end, Ok(Exit::Drained))).unwrap_or(Ok(Exit::Drained))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_leader_has_a_loop_as_far_as_the_cores_go() {
        let count = |(shards, machines, cores)| count_for((shards, 5, machines), (cores, 1));
        assert_eq!([(1, 5, 32), (5, 5, 8), (10, 5, 8), (15, 5, 8)].map(count), [1, 1, 2, 3]);
        assert_eq!([(30, 5, 8), (30, 10, 8), (30, 5, 16), (64, 5, 8)].map(count), [3, 3, 6, 3]);
        assert_eq!([1, 4, 64].map(|gib| most_within(gib << 30)), [1, 4, 16]);
    }

    #[test]
    fn a_small_machine_has_one_loop_unless_it_has_very_many_replicas() {
        let count = |(machines, cores)| count_for((64, 5, machines), (cores, 1));
        assert_eq!([(40, 4), (10, 4), (5, 4), (5, 2), (5, 1)].map(count), [1, 1, 2, 1, 1]);
    }

    #[test]
    fn the_servers_of_a_dev_cluster_share_the_cores() {
        let count = |(shards, cores)| count_for((shards, 5, 5), (cores, 5));
        assert_eq!([(15, 32), (64, 32), (15, 16), (64, 8)].map(count), [3, 3, 1, 1]);
    }
}
