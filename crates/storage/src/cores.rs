//! Which cores each of a server's threads may run on, under Linux.
//!
//! No priority helps against a thread that is inside a kernel which does not preempt itself. And two
//! event loops that land on one core both fall behind, never sleep, and so stay there for tens of
//! milliseconds. A large machine's cores are therefore divided (`journal/waiting-for-a-core.md`).
//!
//! The background gets the first quarter, and the loops divide all the rest. So no core lies idle
//! because several servers on one host have made the same choice.

use std::sync::OnceLock;

/// A smaller machine needs every core for every kind of work.
const CORES_MIN: usize = 8;

static CORES: OnceLock<Cores> = OnceLock::new();

/// What a thread does.
#[derive(Clone, Copy)]
pub enum Duty {
    /// Work that no client waits for.
    Background,
    /// Syncing the log.
    Log,
    /// The server's event loop with this index.
    EventLoop(usize),
}

/// A server's place among those that are known to share its cores.
#[derive(Clone, Copy)]
pub struct Tenancy {
    /// Below `servers`.
    pub server: usize,
    /// It counts this one.
    pub servers: usize,
    /// How many event loops each has.
    pub loops: usize,
}

struct Cores {
    allowed: Vec<usize>,
    tenancy: Tenancy,
}

impl Cores {
    /// Each loop and each log must have a core to itself.
    fn new(allowed: Vec<usize>, tenancy: Tenancy) -> Option<Self> {
        let cores = Self { allowed, tenancy };
        let has_room = cores.of(Duty::Log).len() >= tenancy.servers * (tenancy.loops + 1);
        (has_room && tenancy.loops > 1 && cores.allowed.len() >= CORES_MIN).then_some(cores)
    }

    fn of(&self, duty: Duty) -> &[usize] {
        let (background, rest) = self.allowed.split_at(self.allowed.len() / 4);
        let Tenancy { server, servers, loops } = self.tenancy;
        let first_of = |index| rest.len() * (server * loops + index) / (servers * loops);
        match duty {
            Duty::Background => background,
            Duty::Log => rest,
            Duty::EventLoop(index) => &rest[first_of(index)..first_of(index + 1)],
        }
    }
}

/// Divides the cores that the calling thread may use, if there are enough.
pub fn divide_cores(tenancy: Tenancy) {
    Cores::new(allowed(), tenancy).map(|cores| CORES.set(cores));
}

/// Keeps the calling thread to the cores of its duty, if they have been divided.
pub fn settle(duty: Duty) {
    CORES.get().inspect(|cores| allow(cores.of(duty)));
}

#[cfg(target_os = "linux")]
fn allowed() -> Vec<usize> {
    let set = rustix::thread::sched_getaffinity(None).unwrap_or_default();
    (0..rustix::thread::CpuSet::MAX_CPU).filter(|&core| set.is_set(core)).collect()
}

/// A kernel that refuses changes only speed.
#[cfg(target_os = "linux")]
fn allow(cores: &[usize]) {
    let mut set = rustix::thread::CpuSet::new();
    cores.iter().for_each(|&core| set.set(core));
    rustix::thread::sched_setaffinity(None, &set).ok();
}

#[cfg(not(target_os = "linux"))]
fn allowed() -> Vec<usize> {
    Vec::new()
}

#[cfg(not(target_os = "linux"))]
fn allow(_: &[usize]) {}

#[cfg(test)]
mod tests {
    use super::*;

    fn cores(count: usize, server: usize, servers: usize, loops: usize) -> Option<Cores> {
        Cores::new((10..).step_by(2).take(count).collect(), Tenancy { server, servers, loops })
    }

    #[test]
    fn every_allowed_core_goes_to_the_background_or_to_one_loop() {
        for (count, servers, loops) in [(32, 5, 3), (8, 1, 4), (97, 1, 2)] {
            let first = cores(count, 0, servers, loops).unwrap();
            let mut given = first.of(Duty::Background).to_vec();
            for cores in (0..servers).map(|server| cores(count, server, servers, loops).unwrap()) {
                for own in (0..loops).map(|index| cores.of(Duty::EventLoop(index))) {
                    assert!(!own.is_empty());
                    given.extend(own);
                }
            }
            assert_eq!(given, first.allowed);
        }
    }

    #[test]
    fn a_small_or_crowded_machine_is_not_divided_nor_is_a_lone_loop_confined() {
        for (count, servers, loops) in [(0, 1, 2), (7, 1, 2), (8, 1, 6), (32, 5, 4), (32, 1, 1)] {
            assert!(cores(count, 0, servers, loops).is_none());
        }
    }
}
