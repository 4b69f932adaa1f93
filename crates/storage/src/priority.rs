//! Which of a server's threads gets a core first. Only Linux lets a single thread say so.
//!
//! Even on a machine with idle cores, the kernel often wakes a thread on one that is taken. It then
//! waits for the rest of the other thread's time slice, which is up to 3 ms. The log's thread wakes
//! two or three times for each sync, so those waits look like a slow disk (`journal/waiting-for-a-core.md`).

use crate::cores::{Duty, settle};

/// Lowers the calling thread's claim on the CPU. Every thread that no client waits for calls this.
pub fn give_way() {
    settle(Duty::Background);
    #[cfg(target_os = "linux")]
    linux::change(|it| {
        // However nice it is, an ordinary thread that wakes may take a loop's core.
        it.sched_policy = libc::SCHED_BATCH as u32;
        it.sched_runtime = linux::BACKGROUND_SLICE_NS;
        it.sched_nice += linux::NICENESS;
    });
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

    pub fn attributes() -> Option<sched_attr> {
        // SAFETY: zeros are valid attributes, and the kernel writes no more than their size.
        unsafe {
            let mut it: sched_attr = std::mem::zeroed();
            let code = libc::syscall(libc::SYS_sched_getattr, 0, &raw mut it, size_of_val(&it), 0);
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
