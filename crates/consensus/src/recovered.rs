//! Rebuilds a replica's log and standing from what storage found on its disk.

use crate::log::Log;
use crate::record::Doubt;
use crate::{Entry, Limits, Position, Record, Standing};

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
    /// Consecutive entries, all beyond the snapshot's index. Its base is as the records have it.
    log: Log,
    /// Records are missing before that base, whatever the checksums say.
    gap: bool,
    /// The positions that the log was allowed to skip to.
    skips: Vec<Position>,
    /// The last consecutive entries that the snapshot stands in for.
    covered: Log,
    /// Beyond this, the oldest entries of either are evicted.
    memory_bytes: usize,
}

impl Recovered {
    /// Starts from the durable snapshot, or from the default position if there is none.
    ///
    /// A shard founded with any state at all must give its snapshot an index above 0: that is how
    /// an empty replica later finds out that the log alone is not enough.
    pub fn new(disk: Disk, snapshot: Position) -> Self {
        Self {
            disk,
            snapshot,
            standing: None,
            commit: 0,
            log: Log::new(snapshot),
            gap: false,
            skips: Vec::new(),
            covered: Log::default(),
            memory_bytes: Limits::default().log_only_bytes,
        }
    }

    /// Replaces the default limit on the entries that it keeps in memory.
    #[must_use]
    pub fn with_memory_bytes(self, memory_bytes: usize) -> Self {
        Self { memory_bytes, ..self }
    }

    /// Takes the next record, in the order of writing.
    pub fn replay(&mut self, record: Record) {
        match record {
            Record::Standing(standing) => self.standing = Some(*standing),
            Record::Commit(index) => self.commit = self.commit.max(index),
            Record::Reset(position) => {
                self.restart_at(position);
                self.covered.reset(position);
            }
            Record::Skip(position) => self.skip(position),
            Record::Entry(entry) if entry.position.index <= self.snapshot.index => {
                self.restart_at(entry.position);
                put(&mut self.covered, entry, self.memory_bytes);
            }
            Record::Entry(entry) => {
                if !put(&mut self.log, entry, self.memory_bytes) {
                    // What follows is kept, since a later skip may excuse what is missing.
                    (self.commit, self.gap) = (0, true);
                }
            }
        }
    }

    /// The last standing among the records.
    pub fn standing(&self) -> Option<&Standing> {
        self.standing.as_ref()
    }

    /// The entries after the snapshot, as the records have them. Of a very long log, only the last.
    pub fn entries(&self) -> impl Iterator<Item = &Entry> {
        self.log.read(self.log.memory_base().index, self.log.last().index, usize::MAX)
    }

    /// The position after which the log begins: the snapshot's, or a later one after a skip.
    pub fn start(&self) -> Position {
        let base = self.log.base();
        let is_log_only = self.skips.contains(&base) && base.index > self.snapshot.index;
        if is_log_only && !self.gap { base } else { self.snapshot }
    }

    /// Whether the records show that their replica never saved this snapshot, unless they have lost
    /// writes. A snapshot is saved only once the disk has the lineage that leads to it.
    pub fn disowns_snapshot(&self) -> bool {
        let (snapshot, base) = (self.snapshot, self.log.base());
        let is_unknown = |Standing { lineage, doubt, .. }: &Standing| {
            // A joiner can be given its seat while it is saving one.
            let is_too_new = *doubt == Doubt::None && lineage.latest_term() < snapshot.term;
            is_too_new || lineage.excludes(snapshot)
        };
        let has_rival = base.index == snapshot.index
            && base != snapshot
            && (1..=self.commit).contains(&base.index);
        has_rival || self.standing.as_ref().is_some_and(is_unknown)
    }

    /// If the log does not hold `to`, a reset comes next.
    fn skip(&mut self, to: Position) {
        if self.log.position(to.index) == Some(to) {
            self.log.cut(to);
            self.gap = false;
        }
        self.skips.push(to);
    }

    fn restart_at(&mut self, base: Position) {
        self.log.reset(base);
        (self.commit, self.gap) = (0, false);
    }

    /// Storage's verdict, corrected by what the records themselves show.
    pub(crate) fn disk(&self) -> Disk {
        let incomplete = self.gap || self.log.base().index > self.start().index;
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
    pub(crate) fn take_prefix(&mut self) -> Option<Log> {
        let mut prefix = std::mem::take(&mut self.covered);
        let kept_from = self.standing.as_ref()?.log_kept_from(self.snapshot.index);
        prefix.position(kept_from).into_iter().for_each(|base| prefix.cut(base));
        let connects = prefix.last() == self.snapshot && self.start() == self.snapshot;
        (connects && prefix.base() != prefix.last()).then_some(prefix)
    }

    /// The entries after the [start](Self::start), and an index known to be committed. `None` if the records
    /// do not continue the snapshot, as after a crash just after saving one fetched from a peer.
    pub(crate) fn into_log(self) -> Option<(Log, u64)> {
        let commit = self.commit.min(self.log.last().index);
        (self.log.base() == self.start() && !self.gap).then_some((self.log, commit))
    }
}

/// Adds an entry in place of any with the same or a higher index. If it does not connect, this says
/// so, and the log begins again after it.
fn put(log: &mut Log, entry: Entry, memory_bytes: usize) -> bool {
    if !(log.base().index + 1..=log.last().index + 1).contains(&entry.position.index) {
        log.reset(entry.position);
        return false;
    }
    log.put(entry);
    while log.bytes() > memory_bytes {
        log.evict(..);
    }
    true
}
