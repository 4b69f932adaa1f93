//! Room for a process's open files and sockets.

use std::io;

use rustix::io::fcntl_dupfd_cloexec;

/// A table of this size takes 1 MiB of the kernel's memory.
const TABLE_MAX: u64 = 1 << 17;

/// Makes room for `wanted` descriptors, and says for how many of them the process's limit has room.
///
/// Linux doubles a process's table of descriptors when that is full. Every thread that opens a file or a
/// socket meanwhile sleeps for tens of milliseconds. So the table is grown now, before anybody waits for
/// an answer. See `journal/failover.md`.
pub fn reserve(wanted: u64) -> u64 {
    let allowed = rlimit::increase_nofile_limit(wanted).unwrap_or(wanted).min(wanted);
    let last = allowed.min(TABLE_MAX).saturating_sub(1);
    // The table never shrinks, so the copy can be closed at once. Without it, the table only grows later.
    fcntl_dupfd_cloexec(io::stderr(), last as i32).ok();
    allowed
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    #[test]
    fn the_table_need_not_grow_for_any_descriptor_that_was_reserved() {
        let allowed = super::reserve(3_000);
        let status = std::fs::read_to_string("/proc/self/status").unwrap();
        let size = status.lines().find_map(|line| line.strip_prefix("FDSize:")).unwrap();
        assert!(size.trim().parse::<u64>().unwrap() >= allowed, "{size} of {allowed}");
    }
}
