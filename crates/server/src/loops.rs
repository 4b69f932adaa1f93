//! How many event loops a server has, and running them side by side.

use std::{
    num::NonZero,
    panic::{self, AssertUnwindSafe},
    sync::mpsc,
    thread,
};

use anyhow::{Result, anyhow};
use tollgate_storage::Duty;
use tollgate_wire::Cluster;

use crate::{Exit, MEMORY_BYTES_MIN, event_loop::EventLoop};

/// More loops have only meant more packets. See `journal/event-loops.md`.
const LOOPS_MAX: usize = 4;
/// A loop's replicas share its packets and wake-ups, so each loop should have several.
const REPLICAS_PER_LOOP_MIN: usize = 8;
/// Each loop has its own connections, and so sends nearly as many packets as one alone would. What a
/// machine's network can take grows with its cores, so it gets a loop for so many of them, unless
/// that gives a loop more than so many replicas. See `journal/fewer-packets.md`.
const MACHINE_CORES_PER_LOOP: usize = 4;
const REPLICAS_PER_LOOP_MAX: usize = 32;

/// How many loops a shared server has, unless it is told.
pub fn default_count(cluster: &Cluster, memory_bytes: u64) -> u8 {
    let cores = thread::available_parallelism().map_or(1, NonZero::get);
    let machines = cluster.machines.len();
    // The servers of a dev cluster all share this machine's cores.
    let own_cores = if cluster.dev { cores / machines } else { cores };
    // A new machine has no seats yet, and will get its share while it runs.
    let replicas = cluster.nodes().count() / machines;
    count_for(own_cores, replicas, memory_bytes).min(most_for_network(cores, replicas))
}

fn most_for_network(machine_cores: usize, replicas: usize) -> u8 {
    let by_cores = machine_cores / MACHINE_CORES_PER_LOOP;
    by_cores.max(replicas.div_ceil(REPLICAS_PER_LOOP_MAX)).clamp(1, LOOPS_MAX) as u8
}

/// Half the cores are left for the kernel, the archives and the gateway. Each loop's connections may
/// hold as much as the least budget allows for.
fn count_for(cores: usize, replicas: usize, memory_bytes: u64) -> u8 {
    let by_memory = (memory_bytes / MEMORY_BYTES_MIN) as usize;
    (cores / 2).min(replicas / REPLICAS_PER_LOOP_MIN).min(by_memory).clamp(1, LOOPS_MAX) as u8
}

/// Keeps a server's background work off the cores of its `loops`, if it has several and the machine has enough.
/// Says whether it has.
pub fn divide_cores(cluster: &Cluster, loops: u8) -> bool {
    let servers = if cluster.dev { cluster.machines.len() } else { 1 };
    // A log's thread runs for under half of the time.
    loops > 1 && tollgate_storage::divide_cores(servers * usize::from(loops) + servers.div_ceil(2))
}

/// Whether a core is likely to be idle beside a lone loop, its log and its archives.
pub fn has_spare_core() -> bool {
    thread::available_parallelism().is_ok_and(|cores| cores.get() >= 4)
}

/// Runs the loops until all have drained, or one has ended for another reason.
pub fn run(mut loops: Vec<EventLoop>) -> Result<Exit> {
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
    fn a_second_loop_takes_cores_replicas_and_memory() {
        let sizes = [(64, 64, 4), (4, 64, 4), (1, 64, 4), (8, 8, 4), (8, 64, 1)];
        let counts = sizes.map(|(cores, replicas, gib)| count_for(cores, replicas, gib << 30));
        assert_eq!(counts, [4, 2, 1, 1, 1]);
    }

    #[test]
    fn a_small_machine_has_few_loops_unless_it_has_very_many_replicas() {
        let sizes = [(4, 32), (4, 64), (8, 64), (8, 256), (16, 64)];
        assert_eq!(
            sizes.map(|(cores, replicas)| most_for_network(cores, replicas)),
            [1, 2, 2, 4, 4]
        );
    }
}
