//! All that a replica keeps on disk for consensus: one append-only sequence of [`Record`]s.
//!
//! Storage may drop a *prefix* of that sequence once a snapshot is durable, on two conditions:
//! every dropped record's [`Record::index`] is *below* [`Standing::log_kept_from`], and the latest
//! [`Record::Standing`] survives (repeating it at the head of each new segment does that).
//! A durable [`Record::Skip`] allows the same as a snapshot at its position.

use serde::{Deserialize, Serialize};

use crate::entry::{BySeat, Entry, Position, Read, Seat};
use crate::lineage::Lineage;

/// One durable fact.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Record {
    /// An entry. It replaces any earlier one with the same or a higher index.
    Entry(Entry),
    /// Everything but the entries. It replaces the one before.
    Standing(Box<Standing>),
    /// The log was discarded for a snapshot at this position, or for a skip to it.
    Reset(Position),
    /// Entries up to this index are committed. A hint that shortens a restart; it only ever
    /// rides along with other records.
    Commit(u64),
    /// The log may begin after this position, even though the snapshot is older.
    Skip(Position),
}

impl Record {
    /// The index that a snapshot must *exceed* before this record may be dropped.
    pub fn index(&self) -> Option<u64> {
        match self {
            Self::Entry(Entry { position, .. }) | Self::Reset(position) | Self::Skip(position) => {
                Some(position.index)
            }
            Self::Standing(_) | Self::Commit(_) => None,
        }
    }
}

/// A replica's vote, and what it knows of every seat's past. Opaque to storage.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "StoredStanding", into = "StoredStanding")]
pub struct Standing {
    pub(crate) term: u64,
    pub(crate) vote: Option<Seat>,
    /// The replica that wrote this.
    pub(crate) holder: Holder,
    /// Kept on disk, because a second restart would find nothing wrong with the files.
    pub(crate) doubt: Doubt,
    pub(crate) seats: BySeat<Known>,
    /// The complete index, as far as it was known.
    pub(crate) complete: u64,
    pub(crate) lineage: Lineage,
    pub(crate) promise: Option<Promise>,
}

/// A replica's word that it helps to vacate no other seat (see `recovery::promises`).
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Promise {
    pub seat: Seat,
    /// The holder that the seat is to get.
    pub vacancy: Holder,
    /// Where the log of the replica that asked for it ended.
    pub asked_at: Position,
}

/// A standing without a promise has the bytes that it had before version 19.
#[derive(Serialize, Deserialize)]
struct StoredStanding {
    term: u64,
    vote: Option<Seat>,
    holder: Holder,
    doubt: StoredDoubt,
    seats: BySeat<Known>,
    complete: u64,
    lineage: Lineage,
}

#[derive(Serialize, Deserialize)]
enum StoredDoubt {
    None,
    Copied,
    Forgot,
    Superseded,
    WithPromise(Doubt, Promise),
}

impl From<Standing> for StoredStanding {
    fn from(standing: Standing) -> Self {
        let Standing { term, vote, holder, doubt, seats, complete, lineage, promise } = standing;
        let doubt = match (doubt, promise) {
            (doubt, Some(promise)) => StoredDoubt::WithPromise(doubt, promise),
            (Doubt::None, None) => StoredDoubt::None,
            (Doubt::Copied, None) => StoredDoubt::Copied,
            (Doubt::Forgot, None) => StoredDoubt::Forgot,
            (Doubt::Superseded, None) => StoredDoubt::Superseded,
        };
        Self { term, vote, holder, doubt, seats, complete, lineage }
    }
}

impl From<StoredStanding> for Standing {
    fn from(stored: StoredStanding) -> Self {
        let StoredStanding { term, vote, holder, doubt, seats, complete, lineage } = stored;
        let (doubt, promise) = match doubt {
            StoredDoubt::WithPromise(doubt, promise) => (doubt, Some(promise)),
            StoredDoubt::None => (Doubt::None, None),
            StoredDoubt::Copied => (Doubt::Copied, None),
            StoredDoubt::Forgot => (Doubt::Forgot, None),
            StoredDoubt::Superseded => (Doubt::Superseded, None),
        };
        Self { term, vote, holder, doubt, seats, complete, lineage, promise }
    }
}

impl Standing {
    /// Whether its replica began on an empty disk, and has since neither joined its shard nor heard
    /// that the shard ever committed anything.
    pub fn is_blank(&self) -> bool {
        let has_commits = self.seats.iter().any(|seat| seat.reached != Position::default());
        self.doubt >= Doubt::Forgot && self.term == 0 && !has_commits
    }

    /// The index below which records may be dropped, once a snapshot at `snapshot` is durable. A
    /// fetched one can be beyond the complete index, and the log in between may be needed by a peer.
    ///
    /// It never falls, or records that one start had dropped could come back at the next.
    pub fn log_kept_from(&self, snapshot: u64) -> u64 {
        snapshot.min(self.complete)
    }
}

/// The evidence against a disk that has not caught up since, weakest first.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Doubt {
    #[default]
    None,
    /// It may have forgotten something.
    Copied,
    /// It has: it was empty or damaged, or a peer knows it to be old.
    Forgot,
    /// Another disk has held its seat since, and may have told other shards what the seat had.
    Superseded,
}

/// Names a disk that holds a seat, or once did. Of two, the greater fences the other out.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Holder {
    /// Rises when the seat is moved.
    pub generation: u32,
    /// Rises when a disk that is empty, copied or old takes the seat within that generation.
    pub disk_epoch: u64,
    /// Random, since two disks may make the same claim at once.
    pub tiebreak: u32,
}

impl Holder {
    /// The tiebreak that no disk has.
    const VACANT: u32 = u32::MAX;

    /// Whether the process with this incarnation made the claim, and did not find it on its disk.
    pub(crate) fn is_claim_of(self, incarnation: u64) -> bool {
        self.disk_epoch > 0 && self.tiebreak == Self::tiebreak_of(incarnation)
    }

    pub(crate) fn tiebreak_of(incarnation: u64) -> u32 {
        (incarnation as u32).min(Self::VACANT - 1)
    }

    /// Makes it a holder that is no disk. That fences this one out, and any later claim outranks it.
    pub(crate) fn vacate(&mut self) {
        self.tiebreak = Self::VACANT;
    }

    pub(crate) fn is_vacancy(self) -> bool {
        self.tiebreak == Self::VACANT
    }

    /// The first of a generation.
    pub fn first(generation: u32) -> Self {
        Self { generation, ..Self::default() }
    }
}

/// The most that one seat is known to have reached. A disk that shows less is old.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Known {
    pub holder: Holder,
    /// Counts only the starts that got as far as taking part, so that an old disk cannot make up
    /// the difference by restarting alone.
    pub boots: u64,
    /// A committed entry that the seat had synced. No honest disk ever falls below it.
    pub reached: Position,
}

/// Records to append and sync, after those of every earlier write.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Write {
    /// Counts from 1 in each process. Report it back once the records are on disk.
    pub number: u64,
    /// Never empty. A crash must keep all of them or none: a skip is not valid without its reset.
    pub records: Vec<Record>,
}

impl Read {
    /// Gathers the answer from a disk's records, which are to be shown to it in the order of writing.
    pub fn answer(self) -> Answer {
        Answer { read: self, entries: Vec::new(), bytes: 0, is_done: false }
    }
}

/// The entries for a [`Read`], as far as they have been found.
pub struct Answer {
    read: Read,
    /// They are consecutive.
    pub entries: Vec<Entry>,
    bytes: usize,
    /// Whether later records would add nothing.
    pub is_done: bool,
}

impl Answer {
    /// Takes the next record.
    pub fn take(&mut self, record: Record) {
        let Record::Entry(entry) = record else { return };
        if self.is_done || (self.entries.is_empty() && entry.position != self.read.first) {
            return;
        }
        let is_next = entry.position.index == self.read.first.index + self.entries.len() as u64;
        self.bytes += entry.weight();
        self.is_done = !is_next || self.bytes >= self.read.bytes;
        self.entries.extend(is_next.then_some(entry));
    }
}
