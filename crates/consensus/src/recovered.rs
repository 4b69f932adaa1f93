//! Rebuilds a replica's log and standing from what storage found on its disk.

use std::collections::VecDeque;

use crate::backfill::Prefix;
use crate::record::Doubt;
use crate::{Entry, Position, Record, Standing};

/// What storage can tell about its own files.
///
/// A verdict other than `Intact` must be repeated on every start until one write has been synced:
/// from then on the records themselves remember it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Disk {
    /// Explicitly formatted for the shard's first start, and not written since.
    Founding,
    /// The very files that this replica wrote.
    Intact,
    /// Valid, but with other inodes or change times: perhaps an old copy.
    Copied,
    /// The very files that this replica wrote, but without some writes that were synced.
    Old,
    /// Empty or damaged.
    Lost,
}

/// The state read back from a disk.
#[derive(Clone, Debug)]
pub struct Recovered {
    disk: Disk,
    pub(crate) snapshot: Position,
    pub(crate) standing: Option<Standing>,
    commit: u64,
    /// Consecutive entries after `base`, all beyond the snapshot's index.
    entries: VecDeque<Entry>,
    /// The position just before `entries`, as the records have it.
    base: Position,
    /// Records are missing before `base`, whatever the checksums say.
    gap: bool,
    /// The positions that the log was allowed to skip to.
    skips: Vec<Position>,
    /// The last consecutive entries that the snapshot stands in for.
    covered: Prefix,
}

impl Recovered {
    /// Starts from the durable snapshot, or from the default position if there is none.
    ///
    /// A shard founded with any state at all must give its snapshot an index above 0: that is how
    /// an empty replica later finds out that the log alone is not enough.
    pub fn new(disk: Disk, snapshot: Position) -> Self {
        let entries = VecDeque::new();
        Self {
            disk,
            snapshot,
            standing: None,
            commit: 0,
            entries,
            base: snapshot,
            gap: false,
            skips: Vec::new(),
            covered: Prefix::default(),
        }
    }

    /// Takes the next record, in the order of writing.
    pub fn replay(&mut self, record: Record) {
        match record {
            Record::Standing(standing) => self.standing = Some(*standing),
            Record::Commit(index) => self.commit = self.commit.max(index),
            Record::Reset(position) => {
                self.restart_at(position);
                self.covered = Prefix { base: position, entries: Vec::new() };
            }
            Record::Skip(position) => self.skip(position),
            Record::Entry(entry) if entry.position.index <= self.snapshot.index => {
                self.restart_at(entry.position);
                self.covered.put(entry);
            }
            Record::Entry(entry) => self.append(entry),
        }
    }

    /// The entries after the snapshot, as the records have them.
    pub fn entries(&self) -> impl Iterator<Item = &Entry> {
        self.entries.iter()
    }

    /// The position after which the log begins: the snapshot's, or a later one after a skip.
    pub fn start(&self) -> Position {
        let is_log_only = self.skips.contains(&self.base) && self.base.index > self.snapshot.index;
        if is_log_only && !self.gap { self.base } else { self.snapshot }
    }

    /// If the log does not hold `to`, a reset comes next.
    fn skip(&mut self, to: Position) {
        let held = self.entries.iter().position(|entry| entry.position == to);
        if let Some(count) = held.map(|place| place + 1).or((self.base == to).then_some(0)) {
            self.entries.drain(..count);
            (self.base, self.gap) = (to, false);
        }
        self.skips.push(to);
    }

    fn restart_at(&mut self, base: Position) {
        self.entries.clear();
        (self.base, self.commit, self.gap) = (base, 0, false);
    }

    fn append(&mut self, entry: Entry) {
        match (entry.position.index - 1).checked_sub(self.base.index) {
            Some(kept) if kept <= self.entries.len() as u64 => {
                self.entries.truncate(kept as usize);
                self.entries.push_back(entry);
            }
            // What follows is kept, since a later skip may excuse what is missing.
            _ => {
                self.restart_at(entry.position);
                self.gap = true;
            }
        }
    }

    /// Storage's verdict, corrected by what the records themselves show.
    pub(crate) fn disk(&self) -> Disk {
        let incomplete = self.gap || self.base.index > self.start().index;
        match (self.disk, &self.standing) {
            _ if incomplete => Disk::Lost,
            (Disk::Founding, Some(_)) => Disk::Intact,
            (Disk::Intact | Disk::Copied | Disk::Old, None) => Disk::Lost,
            (disk, _) => disk,
        }
    }

    /// The evidence against the disk, found now or remembered.
    pub(crate) fn doubt(&self) -> Doubt {
        let found = match self.disk() {
            Disk::Founding | Disk::Intact => Doubt::None,
            Disk::Copied => Doubt::Copied,
            Disk::Old | Disk::Lost => Doubt::Forgot,
        };
        self.standing.as_ref().map_or(found, |standing| standing.doubt.max(found))
    }

    /// The log from the complete index up to a snapshot that was fetched beyond it, if that is where
    /// the log begins. Without it a leader could offer a follower neither the log nor a skip.
    pub(crate) fn take_prefix(&mut self) -> Option<Prefix> {
        let mut prefix = std::mem::take(&mut self.covered);
        let kept_from = self.standing.as_ref()?.log_kept_from(self.snapshot.index);
        let needless = prefix.entries.partition_point(|entry| entry.position.index <= kept_from);
        prefix.base =
            prefix.entries.drain(..needless).next_back().map_or(prefix.base, |it| it.position);
        let connects = prefix.last() == self.snapshot && self.start() == self.snapshot;
        (connects && !prefix.entries.is_empty()).then_some(prefix)
    }

    /// The entries after the [start](Self::start), and an index known to be committed. `None` if the records
    /// do not continue the snapshot, as after a crash just after saving one fetched from a peer.
    pub(crate) fn into_log(self) -> Option<(VecDeque<Entry>, u64)> {
        let last = self.base.index + self.entries.len() as u64;
        (self.base == self.start() && !self.gap).then(|| (self.entries, self.commit.min(last)))
    }
}
