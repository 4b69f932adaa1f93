//! How a shared server divides its memory budget.
//!
//! Each pool gets a fixed fraction, and the rest is for the books. Those cannot be evicted, and a
//! follower cannot refuse a wallet that its shard has opened. So books that outgrow their part take
//! the server beyond its budget, and all that it can do is to say so.

use std::time::{Duration, Instant};

use tollgate_host::Pools;
use tracing::warn;

/// A server's budget, unless it is given another. It holds 40 million wallets.
pub const MEMORY_BYTES_DEFAULT: u64 = 4 << 30;
/// With less, a leader could never admit the largest batch.
pub const MEMORY_BYTES_MIN: u64 = 1 << 30;

/// What a wallet takes on average, with what the allocator loses around it.
const WALLET_BYTES: u64 = 64;
const CHECK_PAUSE: Duration = Duration::from_secs(60);

pub struct MemoryBudget {
    bytes: u64,
    check_at: Instant,
}

impl MemoryBudget {
    pub fn new(now: Instant, bytes: u64) -> Self {
        Self { bytes, check_at: now }
    }

    pub fn archive_bytes(&self) -> u64 {
        self.bytes / 8
    }

    pub fn pools(&self) -> Pools {
        let bytes = usize::try_from(self.bytes).unwrap_or(usize::MAX);
        Pools { log_bytes: bytes / 32 * 3, request_bytes: bytes / 16, ..Pools::default() }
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

    /// Warns, now and then, while the books have outgrown their part.
    pub fn check_books(&mut self, now: Instant, wallets: impl FnOnce() -> u64) {
        if now >= self.check_at {
            self.check_at = now + CHECK_PAUSE;
            let (wallets, room) = (wallets(), self.books_bytes() / WALLET_BYTES);
            if wallets > room {
                warn!(
                    wallets,
                    room,
                    "this server has more wallets than its memory budget has room for, and may \
                     exceed it; raise --memory, or move replicas to other machines"
                );
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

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
