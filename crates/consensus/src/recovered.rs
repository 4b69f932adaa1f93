//! Rebuilds a replica's log and standing from what storage found on its disk.

use std::collections::VecDeque;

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
    /// Empty or damaged.
    Lost,
}

/// The state read back from a disk.
#[derive(Clone, Debug)]
pub struct Recovered {
    pub(crate) disk: Disk,
    pub(crate) snapshot: Position,
    pub(crate) standing: Option<Standing>,
    pub(crate) commit: u64,
    /// Consecutive entries after the snapshot.
    pub(crate) entries: VecDeque<Entry>,
    /// The position just before `entries`, as the records have it. The entries continue the
    /// snapshot only if this is the snapshot's own position.
    pub(crate) base: Position,
}

impl Recovered {
    /// Starts from the durable snapshot, or from the default position if there is none.
    pub fn new(disk: Disk, snapshot: Position) -> Self {
        Self { disk, snapshot, standing: None, commit: 0, entries: VecDeque::new(), base: snapshot }
    }

    /// Takes the next record, in the order of writing.
    pub fn replay(&mut self, record: Record) {
        match record {
            Record::Standing(standing) => self.standing = Some(standing),
            Record::Commit(index) => self.commit = self.commit.max(index),
            Record::Reset(position) => self.restart_at(position),
            Record::Entry(entry) if entry.position.index <= self.snapshot.index => {
                self.restart_at(entry.position);
            }
            Record::Entry(entry) => self.append(entry),
        }
    }

    fn restart_at(&mut self, base: Position) {
        self.entries.clear();
        self.base = base;
    }

    fn append(&mut self, entry: Entry) {
        let before = entry.position.index - 1;
        match before.checked_sub(self.base.index) {
            Some(kept) if kept <= self.entries.len() as u64 => {
                self.entries.truncate(kept as usize);
                self.entries.push_back(entry);
            }
            // Records are missing, whatever their checksums say.
            _ => self.disk = Disk::Lost,
        }
    }
}
