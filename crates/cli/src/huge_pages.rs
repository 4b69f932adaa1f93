//! Which processes use transparent huge pages.
//!
//! The allocator asks for them everywhere. They spare a server of many replicas a walk of the page
//! tables for most of what it visits. But they cost any process tens of MiB, and a machine may run a
//! process for each replica. So each process begins without them. `journal/apply-cost.md` has the figures.

const REPLICAS_MIN: usize = 8;
/// They add 150 to 350 MiB to a server of 64 replicas, for which a smaller budget has no room.
const MEMORY_BYTES_MIN: u64 = 2 << 30;

/// They are off unless the allocator's own switch asks for them. They raise a saturated server's rate
/// by about a tenth. But where a hypervisor backs memory only once it is touched, each new page stops an
/// event loop for about 8 ms (`journal/late-payments.md`). Ask for them if the memory is all there.
pub fn allow_for_server(replicas: usize, memory_bytes: u64) {
    let is_asked = std::env::var_os("MIMALLOC_ALLOW_THP").is_some_and(|it| it == "1");
    allow(is_asked && replicas >= REPLICAS_MIN && memory_bytes >= MEMORY_BYTES_MIN);
}

/// A kernel that refuses changes only speed and memory.
pub fn allow(_is_allowed: bool) {
    #[cfg(target_os = "linux")]
    let _ = rustix::thread::disable_transparent_huge_pages(!_is_allowed);
}
