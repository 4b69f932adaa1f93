//! When a replica's own snapshot is due.
//!
//! A snapshot bounds two things: the log on the disk, in bytes, and the replay at the next start, in
//! [work](tollgate_ledger::Op::work). The second bound is the tighter, so it is relaxed where it
//! would cost more than it saves: for very large books that must be saved whole, and for a shard that is
//! running flat out.

use std::time::{Duration, Instant};

use tollgate_ledger::{Op, ReshardStep};
use tollgate_wire::Node;

/// What an entry is taken to cost beyond its data and its ops, so that empty ones count too.
const ENTRY_OVERHEAD_BYTES: u64 = 64;
const ENTRY_OVERHEAD_WORK: u64 = 1;
/// The bound on work is `snapshot_bytes` divided by this. By default that is 131,072 transfers'
/// worth. It also bounds what a server of many replicas must read from its disk at a start.
const BYTES_PER_WORK: u64 = 256;
/// Saving books of so many wallets costs about as much as replaying one or two transfers.
const WALLETS_PER_WORK: u64 = 8;
/// Work alone makes no snapshot due until this long after the last one, or after the start.
const PAUSE: Duration = Duration::from_secs(10);
/// How many different limits replicas have, and a step that spreads consecutive shards over them.
const STAGGER_STEPS: u64 = 256;
const STAGGER_STRIDE: u64 = 159;

/// What an op costs a start. Until a half has its own snapshot, it decodes and halves all of its parent's books.
#[inline]
pub(super) fn work(op: &Op) -> usize {
    if matches!(op, Op::Reshard(ReshardStep::Halve { .. })) { u32::MAX as usize } else { op.work() }
}

pub(super) struct Schedule {
    snapshot_bytes: u64,
    /// Lowers each limit by up to a half, so that replicas which share a shard or a machine, and
    /// get the same load, do not all write at the same moment. Below `STAGGER_STEPS`.
    stagger: u64,
    /// When the last snapshot was taken, and what has been applied since.
    since: Instant,
    bytes: u64,
    work: u64,
}

impl Schedule {
    pub fn new(now: Instant, node: Node, snapshot_bytes: u64) -> Self {
        let by_seat = u64::from(node.seat) * STAGGER_STEPS / 5;
        let stagger = (u64::from(node.shard) * STAGGER_STRIDE + by_seat) % STAGGER_STEPS;
        Self { snapshot_bytes, stagger, since: now, bytes: 0, work: 0 }
    }

    pub fn note_applied(&mut self, bytes: usize, work: usize) {
        self.bytes += bytes as u64 + ENTRY_OVERHEAD_BYTES;
        self.work += work as u64 + ENTRY_OVERHEAD_WORK;
    }

    /// A snapshot has been taken.
    pub fn restart(&mut self, now: Instant) {
        (self.since, self.bytes, self.work) = (now, 0, 0);
    }

    /// How much log has been applied beyond the most that is meant to lie between two snapshots.
    pub fn excess_bytes(&self) -> u64 {
        self.bytes.saturating_sub(self.snapshot_bytes)
    }

    pub fn is_due(&self, now: Instant, wallets: u64) -> bool {
        let cut = |limit: u64| limit / (2 * STAGGER_STEPS) * self.stagger;
        let work_max = (self.snapshot_bytes / BYTES_PER_WORK).max(wallets / WALLETS_PER_WORK);
        let pause = PAUSE - Duration::from_micros(cut(PAUSE.as_micros() as u64));
        // Bytes decide on the busiest shards, where each further snapshot costs throughput.
        self.bytes >= self.snapshot_bytes - cut(self.snapshot_bytes) / 2
            || (self.work >= work_max - cut(work_max) && now >= self.since + pause)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SNAPSHOT_BYTES: u64 = 32 << 20;
    const TICK: Duration = Duration::from_millis(10);

    /// The first tick at which a snapshot is due, if each brings `transfers` of 40 bytes.
    fn first_due(shard: u16, wallets: u64, transfers: usize) -> u32 {
        let start = Instant::now();
        let mut schedule = Schedule::new(start, Node { shard, seat: 0 }, SNAPSHOT_BYTES);
        let is_due = |&tick: &u32| {
            schedule.note_applied(40 * transfers, transfers);
            schedule.is_due(start + tick * TICK, wallets)
        };
        (1..).find(is_due).unwrap()
    }

    /// At these rates the work, the pause and the bytes decide, in that order.
    #[test]
    fn shards_with_the_same_load_take_their_snapshots_at_different_times() {
        for transfers in [20, 500, 1_500] {
            let mut ticks: Vec<_> = (0..64).map(|it| first_due(it, 625_000, transfers)).collect();
            ticks.sort_unstable();
            let fiftieth = ticks[63] / 50;
            let crowd = |&first: &u32| {
                ticks.iter().filter(|&&it| it.abs_diff(first) <= fiftieth / 2).count()
            };
            assert!(ticks.iter().map(crowd).all(|count| count <= 8), "{ticks:?}");
        }
    }

    /// A start reads the log and its events, which is about 100 bytes for each op. After 500 MiB of
    /// snapshots, a disk of 100 MiB a second has time for about 400 more.
    #[test]
    fn a_server_at_the_targets_load_has_little_to_read_besides_its_snapshots() {
        const OPS_PER_TICK: usize = 60;
        let longest = |shard| first_due(shard, 625_000, OPS_PER_TICK) as usize * OPS_PER_TICK;
        // At any moment the replicas are half way to their next snapshots, on average.
        let ops = (0..64).map(longest).sum::<usize>() / 2;
        assert!(ops * 100 <= 400 << 20, "{ops} ops");
    }

    #[test]
    fn only_bytes_count_for_a_shard_that_runs_flat_out_or_has_very_large_books() {
        for (wallets, transfers) in [(625_000, 4_000), (40_000_000, 100)] {
            let ticks = u64::from(first_due(0, wallets, transfers));
            assert!(ticks * (40 * transfers as u64 + ENTRY_OVERHEAD_BYTES) >= SNAPSHOT_BYTES);
        }
    }
}
