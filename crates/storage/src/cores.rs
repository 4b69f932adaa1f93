//! Which cores each of a server's threads may run on, under Linux.
//!
//! No priority helps against a thread that is inside a kernel which does not preempt itself. So on a
//! large machine the background gets the first quarter of the cores, and the loops and the log share
//! the rest (`journal/waiting-for-a-core.md`).

use std::sync::OnceLock;

use tollgate_wire::cores;

static CORES: OnceLock<Cores> = OnceLock::new();

/// What a thread does.
#[derive(Clone, Copy)]
pub enum Duty {
    /// Work that no client waits for.
    Background,
    /// Running an event loop, or syncing the log.
    Foreground,
}

struct Cores(Vec<usize>);

impl Cores {
    /// Each of the `busy` threads of the foreground must find a core.
    fn new(all: Vec<usize>, busy: usize) -> Option<Self> {
        Some(Self(all)).filter(|cores| cores.of(Duty::Foreground).len() >= busy)
    }

    fn of(&self, duty: Duty) -> &[usize] {
        let (background, foreground) = self.0.split_at(self.0.len().div_ceil(4));
        match duty {
            Duty::Background => background,
            Duty::Foreground => foreground,
        }
    }
}

/// Divides the cores that the calling thread may use, if that leaves one for each of so many `busy` threads.
/// Says whether it has.
pub fn divide_cores(busy: usize) -> bool {
    cores::undisturbed()
        .and_then(|all| Cores::new(all, busy))
        .map(|cores| CORES.set(cores))
        .is_some()
}

/// Keeps the calling thread to the cores of its duty, if they have been divided.
pub fn settle(duty: Duty) {
    CORES.get().inspect(|all| cores::keep_to(all.of(duty)));
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_background_gets_a_quarter_unless_that_would_crowd_the_foreground() {
        let divided = |busy| Cores::new(vec![0, 1, 2, 4, 5, 6, 9], busy);
        let cores = divided(5).unwrap();
        assert_eq!(cores.of(Duty::Background), [0, 1]);
        assert_eq!(cores.of(Duty::Foreground), [2, 4, 5, 6, 9]);
        assert!(divided(6).is_none());
    }
}
