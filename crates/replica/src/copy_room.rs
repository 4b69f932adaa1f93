//! Whether a replica's server has room for the copy that it needs, beside the replicas that serve there.
//!
//! A copy stops at the disk's reserve. If that lasts, and the replica has nothing but this copy, it
//! is dropped, so that its neighbours get their room back. It begins again only with more room than it had.
//!
//! The books come last, and their first pages tell how large they are. A seat that has moved here gives
//! them up if they would overfill the memory budget, unless its shard is waiting for it.

use std::time::{Duration, Instant};

use tollgate_wire::{DiskRoom, Lack};

use crate::Urgency;

/// How long a copy waits for room before it is dropped. Each waits for a random time in between, since
/// the first to go may leave enough for the others.
const PATIENCE_MIN_MS: u64 = 500;
const PATIENCE_MAX_MS: u64 = 3_000;
/// About what a wallet takes in a snapshot.
const SNAPSHOT_BYTES_PER_WALLET: u64 = 8;

/// The copy that a replica without books wants.
#[derive(Clone, Copy, Debug)]
pub struct FirstCopy {
    /// How much it matters to its shard.
    pub urgency: Urgency,
    /// Whether a peer has offered it.
    pub has_donor: bool,
    /// Whether its server has the disk and the memory to go on.
    pub has_room: bool,
}

/// How a replica is to go on with that, since its server has another half of its shard.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum KinOrder {
    /// As any other replica would.
    Copy,
    /// It copies nothing, because it can soon link much of the history.
    Wait,
    /// It is to be stopped, so that its history can be replaced.
    Restart,
}

pub(crate) struct CopyRoom {
    pub kin_order: KinOrder,
    /// None unless its server measures that.
    pub disk: Option<DiskRoom>,
    /// Whether it has no books, and no history but what it has copied, and is not mending a damaged one.
    pub is_new: bool,
    has_moved: bool,
    /// After a copy has been dropped, the next needs this much room to begin.
    wanted_bytes: u64,
    /// About how many wallets the books on their way have, once that is known.
    wallets: u64,
    lack: Option<Lack>,
    short_since: Option<Instant>,
    patience: Duration,
}

impl CopyRoom {
    pub fn new(is_new: bool, has_moved: bool, random: u64) -> Self {
        let patience_ms = PATIENCE_MIN_MS + random % (PATIENCE_MAX_MS - PATIENCE_MIN_MS);
        Self {
            kin_order: KinOrder::Copy,
            disk: None,
            is_new,
            has_moved,
            wanted_bytes: 0,
            wallets: 0,
            lack: None,
            short_since: None,
            patience: Duration::from_millis(patience_ms),
        }
    }

    pub fn note_dropped(&mut self, bytes: u64) {
        self.wanted_bytes = bytes + bytes / 8;
    }

    /// The replica has books now, which its server charges it with.
    pub fn note_books(&mut self) {
        (self.is_new, self.wanted_bytes, self.wallets) = (false, 0, 0);
    }

    /// Takes the size of the books that are arriving, if it is known, and what its server's budget has left for them.
    pub fn review(&mut self, now: Instant, urgency: Urgency, wallets: Option<u64>, spare: u64) {
        self.wallets = wallets.filter(|_| self.is_new).unwrap_or(self.wallets);
        let can_wait = self.is_new && urgency == Urgency::Routine;
        let bytes = self.disk.map_or(0, |disk| {
            let reserve = if can_wait { disk.reserve_bytes } else { disk.last_reserve_bytes() };
            let needed = reserve + self.wanted_bytes + self.wallets * SNAPSHOT_BYTES_PER_WALLET;
            needed.saturating_sub(disk.free_bytes)
        });
        self.short_since = (bytes > 0).then(|| self.short_since.unwrap_or(now));
        self.lack = if bytes > 0 {
            Some(Lack::Disk { bytes })
        } else {
            self.wanted_bytes = 0;
            let wallets = self.wallets.saturating_sub(spare);
            (can_wait && self.has_moved && wallets > 0).then_some(Lack::Memory { wallets })
        };
    }

    /// Why it may not copy, whether or not it needs to.
    pub fn lack(&self) -> Option<Lack> {
        self.lack
    }

    /// The wallets for which its server keeps room.
    pub fn claimed_wallets(&self) -> u64 {
        if self.lack.is_none() { self.wallets } else { 0 }
    }

    /// Whether what it has copied so far is to be deleted.
    pub fn must_drop(&self, now: Instant) -> bool {
        self.is_new && self.short_since.is_some_and(|since| now >= since + self.patience)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MIB: u64 = 1 << 20;

    fn lack_with(room: &mut CopyRoom, now: Instant, urgency: Urgency, free: u64) -> Option<Lack> {
        let disk = DiskRoom {
            free_bytes: free * MIB,
            reserve_bytes: 424 * MIB,
            own_bytes: 0,
            sealed_bytes: None,
        };
        room.disk = Some(disk);
        room.review(now, urgency, None, u64::MAX);
        room.lack()
    }

    #[test]
    fn only_a_repair_or_an_awaited_copy_may_take_part_of_the_reserve() {
        let stops = |is_new, urgency, free| {
            lack_with(&mut CopyRoom::new(is_new, true, 0), Instant::now(), urgency, free).is_some()
        };
        for (free, expected) in [(424, [false; 3]), (124, [true, false, false]), (123, [true; 3])] {
            let copies =
                [(true, Urgency::Routine), (false, Urgency::Routine), (true, Urgency::Needed)];
            assert_eq!(copies.map(|(is_new, urgency)| stops(is_new, urgency, free)), expected);
        }
    }

    #[test]
    fn a_new_copy_is_dropped_if_the_disk_stays_short_and_begins_again_only_with_more_room() {
        let (now, later) = (Instant::now(), Instant::now() + Duration::from_secs(4));
        for is_new in [true, false] {
            let mut room = CopyRoom::new(is_new, true, 0);
            lack_with(&mut room, now, Urgency::Routine, 0);
            assert_eq!([now, later].map(|at| room.must_drop(at)), [false, is_new]);
        }
        let mut room = CopyRoom::new(true, true, 0);
        room.note_dropped(800 * MIB);
        let lacks = [1_224, 1_324, 500].map(|it| lack_with(&mut room, now, Urgency::Routine, it));
        assert_eq!(lacks, [Some(Lack::Disk { bytes: 100 * MIB }), None, None]);
    }

    #[test]
    fn books_that_overfill_the_budget_wait_unless_their_seat_was_always_here_or_is_awaited() {
        let now = Instant::now();
        for (has_moved, urgency) in [(false, Urgency::Routine), (true, Urgency::Needed)] {
            let mut room = CopyRoom::new(true, has_moved, 0);
            room.review(now, urgency, Some(100), 60);
            assert_eq!(room.lack(), None);
        }
        let mut room = CopyRoom::new(true, true, 0);
        let mut review = |wallets, spare| {
            room.review(now, Urgency::Routine, wallets, spare);
            (room.lack(), room.claimed_wallets())
        };
        assert_eq!(review(Some(100), 60), (Some(Lack::Memory { wallets: 40 }), 0));
        assert_eq!(review(None, 99), (Some(Lack::Memory { wallets: 1 }), 0));
        assert_eq!(review(None, 100), (None, 100));
    }
}
