//! Gathers records into numbered writes, and knows what each sync has made durable.
//!
//! A sync is dear, so only entries and promises cause one. The commit index, and what is known of
//! other seats' progress, ride along. A new term or count of starts rides along too if it can, and
//! otherwise waits until there is a leader and the disk is at rest: on a slow disk its sync would
//! hold up the vote or the entry that is about to follow.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use crate::entry::BySeat;
use crate::record::{Doubt, Holder};
use crate::{Entry, Position, Record, Seat, Standing, Write};

/// How often a standing that holds no new promise rides along with entries.
const STANDING_EVERY: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct Writer {
    records: Vec<Record>,
    unsynced: VecDeque<Unsynced>,
    issued: u64,
    synced: u64,
    /// The standing last written, and when.
    standing: Option<(Standing, Instant)>,
    /// Each seat's holder as last written, and the write that first held it.
    holders: BySeat<(Holder, u64)>,
    /// The last write that took a doubt off the disk.
    clearing_write: u64,
    commit: u64,
    /// A commit index that is written as soon as it is reached.
    wanted_commit: u64,
    /// The complete index that a restart would find, and one that is written as soon as it is reached.
    synced_complete: u64,
    wanted_complete: u64,
    /// The same for the term of the lineage's latest leader.
    synced_lineage: u64,
    wanted_lineage: u64,
    /// When the disk began the sync that it is busy with.
    busy_since: Option<Instant>,
    /// When its last sync ended, and how long that took.
    last_sync: Option<(Instant, Duration)>,
    /// A sync has been reported, and the time is not known until the next flush.
    has_synced: bool,
}

struct Unsynced {
    /// How much of the *present* log is durable once this write is.
    index: u64,
    complete: u64,
    lineage: u64,
    issued_at: Instant,
}

impl Writer {
    /// Goes on from the standing that is on disk.
    pub fn new(standing: Option<&Standing>) -> Self {
        let holders = standing.map(holders).unwrap_or_default().map(|holder| (holder, 0));
        Self { holders, ..Self::default() }
    }

    pub fn put(&mut self, entry: Entry) {
        // Only a replaced entry lowers anything, and the newest write reaches furthest.
        if self.unsynced.back().is_some_and(|write| write.index >= entry.position.index) {
            self.limit_unsynced(entry.position.index - 1);
        }
        self.records.push(Record::Entry(entry));
    }

    pub fn reset(&mut self, snapshot: Position) {
        self.limit_unsynced(snapshot.index);
        self.records.push(Record::Reset(snapshot));
    }

    pub fn skip(&mut self, to: Position) {
        self.records.push(Record::Skip(to));
    }

    /// Makes the next flush write the standing, as if it held a new promise.
    pub fn restate(&mut self) {
        self.standing = None;
    }

    /// Writes the commit index as soon as it has reached `index`.
    pub fn want_commit(&mut self, index: u64) {
        self.wanted_commit = index;
    }

    /// Writes the standing as soon as its complete index has reached `index`.
    pub fn want_complete(&mut self, index: u64) {
        self.wanted_complete = self.wanted_complete.max(index);
    }

    pub fn synced_complete(&self) -> u64 {
        self.synced_complete
    }

    /// Writes the standing as soon as its lineage has reached `term`. Returns whether that is on disk.
    pub fn want_lineage(&mut self, term: u64) -> bool {
        self.wanted_lineage = term;
        self.synced_lineage >= term
    }

    /// The entries after `index` have left the log, so no sync vouches for them.
    pub fn limit_unsynced(&mut self, index: u64) {
        for write in &mut self.unsynced {
            write.index = write.index.min(index);
        }
    }

    /// The next write, if one is needed. `last` and `commit` are the log's indexes as of now.
    pub fn flush(
        &mut self,
        now: Instant,
        standing: Standing,
        last: u64,
        commit: u64,
        has_leader: bool,
    ) -> Option<Write> {
        self.time_syncs(now);
        let rides_along = match &self.standing {
            None => true,
            Some((written, at)) => {
                let has_changed = promises_more(&standing, written);
                let bonds = |it: &Standing| (it.doubt, it.promise, holders(it));
                let is_binding = has_changed && bonds(&standing) != bonds(written);
                let is_wanted = (written.complete + 1..=standing.complete)
                    .contains(&self.wanted_complete)
                    || (written.lineage.latest_term() + 1..=standing.lineage.latest_term())
                        .contains(&self.wanted_lineage);
                let is_urgent =
                    is_binding || is_wanted || (has_changed && has_leader && self.is_at_rest(now));
                let owes_commit = (self.commit + 1..=commit).contains(&self.wanted_commit);
                if !is_urgent && !owes_commit && self.records.is_empty() {
                    return None;
                }
                let has_new_leader = standing.lineage != written.lineage;
                has_changed || has_new_leader || is_wanted || now >= *at + STANDING_EVERY
            }
        };
        self.issued += 1;
        for (written, holder) in self.holders.iter_mut().zip(holders(&standing)) {
            if written.0 != holder {
                *written = (holder, self.issued);
            }
        }
        if self.has_written_doubt() && standing.doubt == Doubt::None {
            self.clearing_write = self.issued;
        }
        let mut records = std::mem::take(&mut self.records);
        if rides_along {
            // First, so that no crash keeps an entry without the term and holders it came with.
            records.insert(0, Record::Standing(Box::new(standing.clone())));
            self.standing = Some((standing, now));
        }
        if commit > self.commit {
            records.push(Record::Commit(commit));
            self.commit = commit;
        }
        let complete = self.standing.as_ref().map_or(0, |(written, _)| written.complete);
        let lineage = self.standing.as_ref().map_or(0, |(it, _)| it.lineage.latest_term());
        self.unsynced.push_back(Unsynced { index: last, complete, lineage, issued_at: now });
        self.busy_since.get_or_insert(now);
        Some(Write { number: self.issued, records })
    }

    /// Whether a restart would find evidence against the disk in what this process has written.
    pub fn holds_doubt(&self) -> bool {
        self.has_written_doubt() || self.synced < self.clearing_write
    }

    fn has_written_doubt(&self) -> bool {
        self.standing.as_ref().is_some_and(|(written, _)| written.doubt != Doubt::None)
    }

    /// Whether the disk has been idle for as long as its last sync took.
    fn is_at_rest(&self, now: Instant) -> bool {
        self.is_idle() && self.last_sync.is_none_or(|(ended, took)| now >= ended + took)
    }

    fn time_syncs(&mut self, now: Instant) {
        if std::mem::take(&mut self.has_synced) {
            self.last_sync = self.busy_since.map(|since| (now, now - since));
            self.busy_since = (self.synced < self.issued).then_some(now);
        }
    }

    /// Leaves out of our sync's time the wait before it, as for another replica's on a shared log.
    pub fn handle_sync_began(&mut self, at: Instant, previous: Duration) {
        // If the sync before was ours, the next flush starts the clock again.
        if self.busy_since.is_some() && !self.has_synced {
            (self.busy_since, self.last_sync) = (Some(at), Some((at, previous)));
        }
    }

    /// How long a sync takes here, by the one under way and by the last if it ended `within` that.
    pub fn sync_time(&self, now: Instant, within: Duration) -> Duration {
        let last = self.last_sync.filter(|(ended, _)| now - *ended <= within).map(|(_, took)| took);
        last.max(self.busy_since.map(|since| now - since)).unwrap_or_default()
    }

    /// Whether no sync has ever ended, or the one under way has taken twice the last and `slack` more.
    pub fn seems_stuck(&self, now: Instant, slack: Duration) -> bool {
        let Some((_, took)) = self.last_sync else { return !self.has_synced };
        !self.has_synced && self.busy_since.is_some_and(|since| now > since + 2 * took + slack)
    }

    /// Returns the index up to which the log is now durable, if the sync is news.
    pub fn handle_synced(&mut self, number: u64) -> Option<u64> {
        assert!(number <= self.issued, "write {number} was never issued");
        let count = number.saturating_sub(self.synced);
        self.synced += count;
        self.has_synced |= count > 0;
        let newest = self.unsynced.drain(..count as usize).next_back()?;
        (self.synced_complete, self.synced_lineage) = (newest.complete, newest.lineage);
        Some(newest.index)
    }

    pub fn issued(&self) -> u64 {
        self.issued
    }

    pub fn synced(&self) -> u64 {
        self.synced
    }

    /// The number of the write that will hold whatever changes now.
    pub fn next(&self) -> u64 {
        self.issued + 1
    }

    /// The write that first held the present holder of `seat`.
    pub fn holder_write(&self, seat: Seat) -> u64 {
        self.holders[usize::from(seat)].1
    }

    pub fn is_idle(&self) -> bool {
        self.records.is_empty() && self.unsynced.is_empty()
    }

    /// When the oldest write still unsynced was issued.
    pub fn waiting_since(&self) -> Option<Instant> {
        self.unsynced.front().map(|write| write.issued_at)
    }
}

fn holders(standing: &Standing) -> BySeat<Holder> {
    standing.seats.map(|seat| seat.holder)
}

fn promises_more(new: &Standing, old: &Standing) -> bool {
    let mut seats = new.seats.iter().zip(&old.seats);
    (new.term, new.vote, new.doubt, new.promise) != (old.term, old.vote, old.doubt, old.promise)
        || seats.any(|(new, old)| (new.holder, new.boots) != (old.holder, old.boots))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_sync_does_not_vouch_for_entries_that_were_replaced_after_it_was_issued() {
        let mut writer = Writer::default();
        for (term, indexes) in [(1, 1..=3), (2, 2..=3)] {
            for index in indexes {
                writer.put(Entry {
                    position: Position { term, index, nonce: 0 },
                    data: Default::default(),
                });
            }
            writer.flush(Instant::now(), Standing::default(), 3, 0, true);
        }
        assert_eq!([writer.handle_synced(1), writer.handle_synced(2)], [Some(1), Some(3)]);
    }
}
