//! How a shared server divides its memory budget.
//!
//! Each pool gets a fixed fraction, and the rest is for the books. Those cannot be evicted, so once
//! they fill their part, the server's shards take no new wallets. Books that are larger still open.

use std::{
    path::Path,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use tollgate_host::Pools;
use tracing::warn;

use crate::cgroup;

/// A server's budget, unless it is given another or has less room. It holds 40 million wallets.
pub const MEMORY_BYTES_DEFAULT: u64 = 4 << 30;
/// With less, a leader could never admit the largest batch.
pub const MEMORY_BYTES_MIN: u64 = 1 << 30;
const SORTING_BYTES_MAX: u64 = 256 << 20;

/// What a wallet takes on average, with what the allocator loses around it.
const WALLET_BYTES: u64 = 64;
const CHECK_PAUSE: Duration = Duration::from_secs(60);

/// The budget of a shared server that is given none. It leaves a quarter of its control group's limit
/// for the gateway and the page cache.
pub fn default_memory_bytes() -> u64 {
    default_under(Path::new("/"))
}

fn default_under(root: &Path) -> u64 {
    let room = cgroup::memory_limit(root).unwrap_or(u64::MAX) / 4 * 3;
    if room < MEMORY_BYTES_MIN {
        warn!(
            "this server may be killed under load, since its control group allows too little \
             memory for the least budget of 1GiB; raise that limit to 1536MiB or more"
        );
    }
    room.clamp(MEMORY_BYTES_MIN, MEMORY_BYTES_DEFAULT)
}

/// Each event loop has a clone.
#[derive(Clone)]
pub struct MemoryBudget {
    bytes: u64,
    /// The wallets of all loops, and of this one, as of their last checks.
    wallets: Arc<AtomicU64>,
    own_wallets: u64,
    check_at: Instant,
}

impl MemoryBudget {
    pub fn new(now: Instant, bytes: u64) -> Self {
        Self { bytes, wallets: Arc::default(), own_wallets: 0, check_at: now }
    }

    pub fn archive_bytes(&self) -> u64 {
        self.bytes / 8
    }

    /// What a store's history may be sorted in, before that needs the disk. It is part of the sixteenth that the
    /// books leave, of which the least budget has nothing to spare.
    pub fn sorting_bytes(&self) -> usize {
        (self.bytes.saturating_sub(MEMORY_BYTES_MIN) / 32).min(SORTING_BYTES_MAX) as usize
    }

    pub fn pools(&self) -> Pools {
        let bytes = usize::try_from(self.bytes).unwrap_or(usize::MAX);
        let wallets = (self.books_bytes() / WALLET_BYTES) as usize;
        Pools { log_bytes: bytes / 32 * 3, request_bytes: bytes / 16, wallets, ..Pools::default() }
    }

    /// Followers let a leader commit without its own disk, so writes can pile up behind a sync that
    /// is stuck. At this much the server waits for it, and its shards elect other leaders.
    pub fn unwritten_bytes_max(&self) -> usize {
        self.pools().request_bytes
    }

    /// What the pools leave, less a sixteenth for connections, copies of books, and the like.
    fn books_bytes(&self) -> u64 {
        self.bytes / 32 * 21
    }

    /// Warns, now and then, once the books have nearly filled their part.
    pub fn check_books(&mut self, now: Instant, own_wallets: impl FnOnce() -> u64) {
        if now >= self.check_at {
            self.check_at = now + CHECK_PAUSE;
            let before = std::mem::replace(&mut self.own_wallets, own_wallets());
            self.wallets.fetch_add(self.own_wallets.wrapping_sub(before), Relaxed);
            let (wallets, room) = (self.wallets.load(Relaxed), self.pools().wallets as u64);
            if wallets > room / 20 * 19 {
                warn!(
                    wallets,
                    room,
                    "this server has little or no room for wallets, and without room its shards refuse \
                     new ones; raise --memory, or move replicas to other machines"
                );
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::fs;

    use tollgate_wire::clock;

    use super::*;

    #[test]
    fn the_default_budget_fits_the_limit_of_a_control_group() {
        let default_mib = |groups: &str, limits: &[(&str, &str)]| {
            let root = tempfile::tempdir().unwrap();
            let limits = limits.iter().map(|(file, text)| (format!("sys/fs/cgroup/{file}"), *text));
            for (file, text) in limits.chain([("proc/self/cgroup".into(), groups)]) {
                let path = root.path().join(file);
                fs::create_dir_all(path.parent().unwrap()).unwrap();
                fs::write(path, format!("{text}\n")).unwrap();
            }
            default_under(root.path()) >> 20
        };
        let two_gib = "2147483648";
        assert_eq!(default_mib("0::/", &[]), 4096);
        assert_eq!(default_mib("0::/", &[("memory.max", "max")]), 4096);
        assert_eq!(default_mib("0::/", &[("memory.max", two_gib)]), 1536);
        assert_eq!(default_mib("0::/", &[("memory.max", "1000000")]), 1024);
        assert_eq!(
            default_mib("0::/a/b", &[("a/b/memory.max", "max"), ("a/memory.max", two_gib)]),
            1536
        );
        assert_eq!(default_mib("0::/", &[("memory.max", "max"), ("memory.high", two_gib)]), 1536);
        let version_1 = "5:cpu:/docker/a\n4:memory:/docker/a\n0::/";
        assert_eq!(default_mib(version_1, &[("memory/memory.limit_in_bytes", two_gib)]), 1536);
    }

    #[test]
    fn the_parts_of_the_default_budget_add_up_and_hold_forty_million_wallets() {
        let budget = MemoryBudget::new(clock::now(), MEMORY_BYTES_DEFAULT);
        let Pools { log_bytes, request_bytes, .. } = budget.pools();
        let pools = (log_bytes + request_bytes) as u64 + budget.archive_bytes();
        assert_eq!(pools + budget.books_bytes(), MEMORY_BYTES_DEFAULT / 16 * 15);
        assert!(budget.books_bytes() >= 40_000_000 * WALLET_BYTES);
        assert_eq!(budget.pools(), Pools::default());
    }
}
