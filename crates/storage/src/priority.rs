//! Which of a server's threads gets a core first. Only Linux lets a single thread say so.
//!
//! Even on a machine with idle cores, the kernel often wakes a thread on one that is taken. It then
//! waits for the rest of the other thread's time slice, which is up to 3 ms. The log's thread wakes
//! two or three times for each sync, so those waits look like a slow disk (`journal/waiting-for-a-core.md`).

use std::{
    cell::Cell,
    thread,
    time::{Duration, Instant},
};

use crate::cores::{Duty, settle};

/// For how long a background thread runs before it offers its core to others.
const STRETCH: Duration = Duration::from_micros(150);
/// After a long wait it runs for this part of that time, so a loop that never sleeps does not starve it.
const WAIT_PER_STRETCH: u32 = 12;
/// A longer wait says nothing of the core, as when the process was stopped.
const STRETCH_MAX: Duration = Duration::from_millis(4);
/// So many items are sorted within about a stretch.
const SORTED_AT_ONCE: usize = 4_096;

thread_local! {
    /// When this thread next offers its core, if it has given way.
    static YIELD_AT: Cell<Option<Instant>> = const { Cell::new(None) };
}

/// Lowers the calling thread's claim on the CPU. Every thread that no client waits for calls this.
pub fn give_way() {
    settle(Duty::Background);
    YIELD_AT.set(Some(Instant::now()));
    #[cfg(target_os = "linux")]
    linux::change(|it| {
        // However nice it is, an ordinary thread that wakes may take a loop's core.
        it.sched_policy = libc::SCHED_BATCH as u32;
        it.sched_runtime = linux::BACKGROUND_SLICE_NS;
        // It may have been started by a thread that has given way already.
        it.sched_nice = linux::niceness_of_process() + linux::NICENESS;
    });
}

/// Long work calls this every 100 µs or so, and never under a lock that a loop takes. It does nothing unless the
/// thread has [given way](give_way).
///
/// The kernel ends a time slice only at its next tick, so a loop that wakes behind the nicest thread can wait for
/// 4 ms (`journal/cost-of-a-store.md`).
pub fn let_others_run() {
    let Some(due) = YIELD_AT.get() else { return };
    let began = Instant::now();
    if began >= due {
        thread::yield_now();
        let now = Instant::now();
        YIELD_AT.set(Some(now + stretch_after(now - began)));
    }
}

fn stretch_after(wait: Duration) -> Duration {
    (wait / WAIT_PER_STRETCH).clamp(STRETCH, STRETCH_MAX)
}

/// An unstable sort that [lets others run](let_others_run).
pub fn sort_in_steps<T, K: Ord>(items: &mut [T], key: impl Fn(&T) -> K + Copy) {
    let_others_run();
    if items.len() <= SORTED_AT_ONCE {
        return items.sort_unstable_by_key(key);
    }
    let (lower, _, upper) = items.select_nth_unstable_by_key(items.len() / 2, key);
    sort_in_steps(lower, key);
    sort_in_steps(upper, key);
}

/// Lets the log's thread run as soon as it wakes, from Linux 6.12 on. Its share of the CPU stays
/// the same, so this takes no privilege.
pub fn go_first() {
    settle(Duty::Foreground);
    #[cfg(target_os = "linux")]
    linux::change(|it| it.sched_runtime = linux::SHORTEST_SLICE_NS);
}

#[cfg(target_os = "linux")]
#[allow(unsafe_code, reason = "no library here sets a thread's time slice")]
mod linux {
    use libc::sched_attr;

    /// Enough that a waking event loop goes first, and little enough that a saturated machine still
    /// gives the background about a tenth of a loop's share.
    pub const NICENESS: i32 = 10;
    pub const SHORTEST_SLICE_NS: u64 = 100_000;
    /// The kernel's own workers take part in every sync, and may have to wait for this long.
    pub const BACKGROUND_SLICE_NS: u64 = 3 * SHORTEST_SLICE_NS;

    /// Those of the calling thread.
    pub fn attributes() -> Option<sched_attr> {
        attributes_of(0)
    }

    /// That of its first thread.
    pub fn niceness_of_process() -> i32 {
        attributes_of(std::process::id()).map_or(0, |it| it.sched_nice)
    }

    fn attributes_of(thread: u32) -> Option<sched_attr> {
        // SAFETY: zeros are valid attributes, and the kernel writes no more than their size.
        unsafe {
            let mut it: sched_attr = std::mem::zeroed();
            let code =
                libc::syscall(libc::SYS_sched_getattr, thread, &raw mut it, size_of_val(&it), 0);
            (code == 0).then_some(it)
        }
    }

    /// A kernel that refuses changes only speed.
    pub fn change(change: impl FnOnce(&mut sched_attr)) {
        let Some(mut attributes) = attributes() else { return };
        change(&mut attributes);
        // SAFETY: the kernel only reads them, and they state their own size.
        unsafe { libc::syscall(libc::SYS_sched_setattr, 0, &raw const attributes, 0) };
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use std::{sync::mpsc, thread};

    use super::*;
    use crate::files::{Files, RealFiles};

    #[test]
    fn a_thread_that_a_background_thread_starts_is_no_nicer_than_that() {
        let niceness = || {
            give_way();
            linux::attributes().unwrap().sched_nice
        };
        let both = thread::spawn(move || (niceness(), thread::spawn(niceness).join().unwrap()));
        let (parent, child) = both.join().unwrap();
        assert_eq!(parent, child);
    }

    #[test]
    fn a_thread_that_offers_its_core_keeps_a_share_of_it() {
        for wait in [0, 1, 4, 10, 40].map(Duration::from_millis) {
            assert!(stretch_after(wait) >= wait / 16);
        }
        assert!(stretch_after(Duration::from_secs(60)) < Duration::from_millis(10));
    }

    #[test]
    fn a_sort_in_steps_gives_what_any_sort_would() {
        for (count, kinds) in [(0, 1), (SORTED_AT_ONCE + 1, usize::MAX), (9 * SORTED_AT_ONCE, 7)] {
            let mut items = Vec::from_iter((0..count).map(|it| it.reverse_bits() % kinds));
            let mut expected = items.clone();
            expected.sort();
            sort_in_steps(&mut items, |&it| it);
            assert_eq!(items, expected);
        }
    }

    #[test]
    fn a_chore_of_the_log_gives_way_though_the_thread_that_starts_it_goes_first() {
        let (dir, (sender, receiver)) = (tempfile::tempdir().unwrap(), mpsc::channel());
        let files = RealFiles::lock(dir.path()).unwrap();
        thread::spawn(move || {
            go_first();
            files.spawn(Box::new(move || sender.send(linux::attributes().unwrap()).unwrap()))
        });
        let (usual, chore) = (linux::attributes().unwrap(), receiver.recv().unwrap());
        assert_eq!(
            (chore.sched_policy, chore.sched_nice),
            (libc::SCHED_BATCH as u32, 19.min(usual.sched_nice + 10))
        );
    }
}
