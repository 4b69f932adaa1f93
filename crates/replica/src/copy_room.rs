//! Whether a replica's server has room for the copy that it needs, beside the replicas that serve there.
//!
//! A copy stops at the disk's reserve. If that lasts, and the replica has nothing but this copy, it
//! is dropped, so that its neighbours get their room back. It begins again only with more room than it had.
//!
//! The books come last, and their first pages tell how large they are. They need room on the disk, beside those
//! that other copies are about to write. A seat that has moved here also gives
//! them up if they would overfill the memory budget, unless its shard is waiting for it.

use std::time::{Duration, Instant};

use tollgate_ledger::Footprint;
use tollgate_wire::{DiskRoom, Lack, RoomStatus};

use crate::{Allowance, Urgency};

/// How long a copy waits for room before it is dropped. Each waits for a random time in between, since
/// the first to go may leave enough for the others.
const PATIENCE_MIN_MS: u64 = 500;
const PATIENCE_MAX_MS: u64 = 3_000;
/// Books shrink as holds end, so those that were too large are looked at again after this long.
const SIZE_LIFETIME: Duration = Duration::from_secs(60);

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

/// How far the books of a copy have got.
#[derive(Clone, Copy)]
pub(crate) enum Incoming {
    /// Too few of their pages are here to tell their size.
    Unknown,
    Arriving(Footprint),
    /// They are whole, and take the room that was kept for them.
    Saving,
}

pub(crate) struct CopyRoom {
    pub kin_order: KinOrder,
    /// None unless its server measures that.
    pub disk: Option<DiskRoom>,
    /// The events that it has copied and not yet written. A copy can be far ahead of a busy disk.
    pub unwritten_bytes: u64,
    /// Whether it has no books, and no history but what it has copied, and is not mending a damaged one.
    pub is_new: bool,
    has_moved: bool,
    /// After a copy has been dropped, the next needs this much room to begin.
    wanted_bytes: u64,
    /// About how large the books on their way are, once that is known, and when it last was.
    books: Option<(Footprint, Instant)>,
    /// The index of the replica's own books.
    applied: u64,
    /// Whether the disk has filled up as they were saved.
    has_met_full_disk: bool,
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
            unwritten_bytes: 0,
            is_new,
            has_moved,
            wanted_bytes: 0,
            books: None,
            applied: 0,
            has_met_full_disk: false,
            lack: None,
            short_since: None,
            patience: Duration::from_millis(patience_ms),
        }
    }

    pub fn note_dropped(&mut self, bytes: u64) {
        self.wanted_bytes = bytes + bytes / 8;
    }

    pub fn note_full_disk(&mut self) {
        self.has_met_full_disk = true;
    }

    /// Takes the index of the replica's own books. Once that has changed, it has no use for those that were on their way.
    pub fn note_applied(&mut self, index: u64) {
        if std::mem::replace(&mut self.applied, index) != index {
            (self.is_new, self.wanted_bytes, self.books) = (false, 0, None);
        }
    }

    /// Decides whether the copy may go on.
    pub fn review(
        &mut self,
        now: Instant,
        urgency: Urgency,
        incoming: Incoming,
        allowance: &Allowance,
    ) {
        match incoming {
            Incoming::Unknown => _ = self.books.take_if(|it| now >= it.1 + SIZE_LIFETIME),
            Incoming::Arriving(books) => self.books = Some((books, now)),
            Incoming::Saving => return (self.lack, self.short_since) = (None, None),
        }
        let can_wait = self.is_new && urgency == Urgency::Routine;
        let bytes = self.disk.map_or(0, |disk| {
            let reserve = if can_wait { disk.reserve_bytes } else { disk.last_reserve_bytes() };
            // A copy that a shard needs does not give way to others.
            let promised = allowance.neighbours.filter(|_| can_wait).map_or(0, |it| it.page_bytes);
            let needed = reserve + promised + self.wanted_bytes + self.bytes_to_come(urgency);
            needed.saturating_sub(disk.free_bytes)
        });
        self.short_since = (bytes > 0).then(|| self.short_since.unwrap_or(now));
        self.lack = if bytes > 0 {
            Some(Lack::Disk { bytes })
        } else {
            self.wanted_bytes = 0;
            let others = allowance.neighbours.filter(|_| can_wait && self.has_moved);
            let wallets =
                others.map_or(0, |it| excess(self.books(), it, allowance.wallets_max as u64));
            (wallets > 0).then_some(Lack::Memory { wallets })
        };
    }

    fn books(&self) -> Footprint {
        self.books.map(|it| it.0).unwrap_or_default()
    }

    /// What it is known to need of the disk beyond what it has written. A copy that can wait needs room for its next snapshot too.
    pub fn bytes_to_come(&self, urgency: Urgency) -> u64 {
        let bytes = self.books().page_bytes;
        let disk = self.disk.filter(|_| self.is_new && urgency == Urgency::Routine);
        self.unwritten_bytes + bytes + disk.map_or(0, |it| it.bytes_to_rewrite(bytes))
    }

    /// Why it may not copy, whether or not it needs to.
    pub fn lack(&self) -> Option<Lack> {
        self.lack
    }

    /// What its server keeps room for. Books that replace its own are charged to no memory.
    pub fn claim(&self) -> Footprint {
        let books = if self.lack.is_none() { self.books() } else { Footprint::default() };
        let in_memory = if self.is_new { books } else { Footprint::default() };
        Footprint { page_bytes: books.page_bytes + self.unwritten_bytes, ..in_memory }
    }

    /// Whether what it has copied so far is to be deleted.
    pub fn must_drop(&self, now: Instant) -> bool {
        let is_short = self.short_since.is_some_and(|since| now >= since + self.patience);
        self.is_new && (is_short || self.has_met_full_disk)
    }
}

/// By how many wallets `books` would take a server beyond all that one with this budget can come to hold by itself.
fn excess(books: Footprint, others: Footprint, wallets_max: u64) -> u64 {
    let size = books.size_in_wallets + others.size_in_wallets;
    let wallets = books.wallets + others.wallets;
    let slack = wallets_max / RoomStatus::OVERSHOOT;
    let over = |taken: u64, most: u64| taken.saturating_sub(most.saturating_add(slack));
    let holds_over = over(size.saturating_sub(wallets), wallets_max / RoomStatus::BUDGET_PER_HOLDS);
    over(if holds_over > 0 { size } else { wallets }, wallets_max).min(books.size_in_wallets)
}

#[cfg(test)]
mod tests {
    use super::*;

    const MIB: u64 = 1 << 20;

    fn lack_with(room: &mut CopyRoom, now: Instant, urgency: Urgency, free: u64) -> Option<Lack> {
        let disk =
            DiskRoom { free_bytes: free * MIB, reserve_bytes: 424 * MIB, ..DiskRoom::default() };
        room.disk = Some(disk);
        room.review(now, urgency, Incoming::Unknown, &Allowance::UNLIMITED);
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

    /// A budget of 3,200 wallets, of which its neighbours have so much.
    fn beside(neighbours: Footprint) -> Allowance {
        Allowance { wallets_max: 3_200, neighbours: Some(neighbours), ..Allowance::UNLIMITED }
    }

    fn memory(wallets: u64, holds: u64) -> Footprint {
        Footprint { size_in_wallets: wallets + holds, wallets, page_bytes: 0 }
    }

    #[test]
    fn books_that_overfill_the_budget_wait_unless_their_seat_was_always_here_or_is_awaited() {
        let (now, books) = (Instant::now(), Incoming::Arriving(memory(100, 0)));
        for (has_moved, urgency) in [(false, Urgency::Routine), (true, Urgency::Needed)] {
            let mut room = CopyRoom::new(true, has_moved, 0);
            room.review(now, urgency, books, &beside(memory(3_240, 0)));
            assert_eq!(room.lack(), None);
        }
        let mut room = CopyRoom::new(true, true, 0);
        let mut review = |books, spare: u64| {
            room.review(now, Urgency::Routine, books, &beside(memory(3_300 - spare, 0)));
            (room.lack(), room.claim().wallets)
        };
        assert_eq!(review(books, 60), (Some(Lack::Memory { wallets: 40 }), 0));
        assert_eq!(review(Incoming::Unknown, 99), (Some(Lack::Memory { wallets: 1 }), 0));
        assert_eq!(review(Incoming::Unknown, 100), (None, 100));
    }

    /// Bug 691.
    #[test]
    fn holds_count_against_the_budget_beyond_the_part_that_a_full_server_gives_them() {
        let excess = |books, others| excess(books, others, 3_200);
        assert_eq!(excess(memory(1, 2_000), memory(1, 2_000)), 702);
        assert_eq!(excess(memory(2_000, 0), memory(0, 2_000)), 700);
        assert_eq!(excess(memory(1_650, 200), memory(1_650, 200)), 0);
    }

    /// Bug 690.
    #[test]
    fn books_need_the_disk_for_their_snapshot_and_the_next_beside_those_of_other_copies() {
        let pages = |mib| Footprint { page_bytes: mib * MIB, ..Footprint::default() };
        let (now, books) = (Instant::now(), Incoming::Arriving(pages(500)));
        for (is_new, needed) in [(true, 424 + 30 + 500 + 100), (false, 124 + 500)] {
            let mut room = CopyRoom::new(is_new, true, 0);
            lack_with(&mut room, now, Urgency::Routine, 600);
            let mut lack = |at, books| {
                room.review(at, Urgency::Routine, books, &beside(pages(30)));
                room.lack()
            };
            let short = Some(Lack::Disk { bytes: (needed - 600) * MIB });
            assert_eq!([lack(now, books), lack(now, Incoming::Unknown)], [short; 2]);
            assert_eq!(lack(now + SIZE_LIFETIME, Incoming::Unknown), None);
        }
    }

    /// Bug 696.
    #[test]
    fn events_that_are_not_written_yet_count_as_if_they_were() {
        let mut room = CopyRoom::new(true, true, 0);
        room.unwritten_bytes = 20 * MIB;
        let lack = lack_with(&mut room, Instant::now(), Urgency::Routine, 440);
        assert_eq!(
            (lack, room.claim().page_bytes),
            (Some(Lack::Disk { bytes: 4 * MIB }), 20 * MIB)
        );
    }

    /// Bug 690.
    #[test]
    fn a_new_copy_whose_books_fill_the_disk_is_dropped_at_once() {
        for is_new in [true, false] {
            let mut room = CopyRoom::new(is_new, true, 0);
            room.note_full_disk();
            assert_eq!(room.must_drop(Instant::now()), is_new);
        }
    }
}
