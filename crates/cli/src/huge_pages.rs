//! Which processes use transparent huge pages.
//!
//! The allocator asks for them everywhere. They spare a server of many replicas a walk of the page
//! tables for most of what it visits. But they cost any process tens of MiB, and a machine may run a
//! process for each replica. So each process begins without them. `journal/apply-cost.md` has the figures.

const REPLICAS_MIN: usize = 8;
/// They add 150 to 350 MiB to a server of 64 replicas, for which a smaller budget has no room.
const MEMORY_BYTES_MIN: u64 = 2 << 30;

pub fn allow_for_server(replicas: usize, memory_bytes: u64) {
    allow(replicas >= REPLICAS_MIN && memory_bytes >= MEMORY_BYTES_MIN);
}

/// A kernel that refuses changes only speed and memory.
pub fn allow(_is_allowed: bool) {
    #[cfg(target_os = "linux")]
    let _ = rustix::thread::disable_transparent_huge_pages(!_is_allowed);
}
