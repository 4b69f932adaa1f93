//! Keeping background threads out of the way of those that clients wait for.

/// Enough that a waking event loop always goes first, and little enough that a saturated machine
/// still gives the background about a tenth of a loop's share.
#[cfg(target_os = "linux")]
const NICENESS: i32 = 10;

/// Lowers the calling thread's claim on the CPU. Only Linux has that for a single thread.
pub fn give_way() {
    #[cfg(target_os = "linux")]
    let _ = rustix::process::nice(NICENESS);
}
