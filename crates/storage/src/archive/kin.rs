//! Begins an archive with the events that its shard shares with another, by links to that one's files.
//!
//! The other archive may be in use. Only its head and tables that never change are read, and all that is
//! taken from it is verified, so neither damage nor a race can get into the new one.
//!
//! Its index also has later keys, and mixes those with the shared ones. So only settled tables that hold
//! nothing else are linked, and the other keys are indexed again.

use std::{collections::BTreeSet, fs, io, ops::Range, path::Path, sync::Arc};

use tollgate_ledger::{EventOrigin, Fork, ShardId};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::{
    ArchivePool, JOB_CANCELLED,
    disk::{self, Disk, EVENT_TABLES, Name, RUN_TABLES, SETTLED_TABLES},
    events::{Events, Head, TABLE_EVENTS},
    key::DatedKey,
    reindex::WRITE_EVENTS,
    store::{Floor, Store},
    table::{Builder, Cursor, Settled, Table},
    write_chunks::Pacing,
};
use crate::{
    error::{Result, damaged},
    files::copy_file,
    space::entries,
};

/// Fewer events than this are as quickly copied, and take next to no room.
pub const LINKED_EVENTS_MIN: u64 = TABLE_EVENTS;

/// The doubling that has parted two shards, among the `forks` of either. None if they never were one.
pub fn fork_between(forks: &[Fork], one: ShardId, other: ShardId) -> Option<Fork> {
    let are_one = |shards: u32| u32::from(one) % shards == u32::from(other) % shards;
    forks.iter().copied().find(|it| are_one(it.shards.into()) && !are_one(2 * u32::from(it.shards)))
}

/// Makes an archive in the new folder `to`, durably, with those events of the one in `from` that come after the
/// `forgotten` ones and end with `last`. Gives false, and makes nothing, if `from` has dropped some of them.
pub(crate) fn link(
    (from, to): (&Path, &Path),
    forgotten: u64,
    last: EventOrigin,
    goes_on: impl Fn() -> bool,
) -> Result<bool> {
    let pool = ArchivePool::for_one().shared.clone();
    let pacing = || Pacing::new(&pool, &Arc::default());
    let disk = |dir: &Path, archive| Disk { dir: dir.into(), archive, cache: pool.cache.clone() };
    let (from, to) = (disk(from, 0), disk(to, 1));
    let source = Events::open(from.clone(), pacing())?;
    let theirs = source.head();
    if theirs.floor.dropped > forgotten {
        return Ok(false);
    } else if !(forgotten + 1..=theirs.last).contains(&last.0) {
        return damaged("the other half lacks the shared events");
    }
    let mut head = source.head_at(&theirs, last.0)?.without_index();
    (head.floor, head.copied) = (Floor { dropped: forgotten, keys_before_ms: 0 }, Some(last));

    let events = Events::open(to.clone(), pacing())?;
    for folder in [EVENT_TABLES, RUN_TABLES, SETTLED_TABLES] {
        disk::make_folder(&to.dir.join(folder), 3)?;
    }
    for name in (forgotten / TABLE_EVENTS..head.table()).map(Name::Events) {
        fs::hard_link(from.path(name), to.path(name))?;
    }
    if head.has_begun_table() {
        let name = Name::Events(head.table());
        copy_file(&from.path(name), &to.path(name))?;
    }
    disk::sync_folder(&to.dir.join(EVENT_TABLES))?;
    events.replace_head(&head)?;

    let kept = forgotten + 1..last.0 + 1;
    let mut linked = LinkedKeys::new(kept.clone());
    linked.link((&from, &to), &theirs, &goes_on)?;
    linked.enter_in(&mut head, &theirs, (&to, pacing()))?;
    let (store, mut writer) = Store::open_index(&to, events, head, &pacing)?;
    for first in kept.clone().step_by(WRITE_EVENTS) {
        let numbers = first..kept.end.min(first + WRITE_EVENTS as u64);
        writer.index_stored(&store, numbers, |key, number| linked.has(&store, key, number))?;
        while goes_on() && store.merge_index(&writer.0, writer.floor())? {}
        if !goes_on() {
            return Err(io::Error::other(JOB_CANCELLED).into());
        }
    }
    if linked.unmatched != 0 {
        return damaged("the other half's index has keys of other events");
    }
    store.events.replace_head(&writer.0).map(|()| true)
}

/// The keys in the settled tables that have been linked.
struct LinkedKeys {
    settled: Settled,
    events: Range<u64>,
    /// A bit for each of those events, which is set if a table leads to it.
    bits: Vec<u64>,
    /// The sum of the hashes of those entries, less that of the events' own keys.
    unmatched: u64,
}

impl LinkedKeys {
    fn new(events: Range<u64>) -> Self {
        let bits = vec![0; (events.end - events.start).div_ceil(64) as usize];
        Self { settled: Settled::default(), events, bits, unmatched: 0 }
    }

    /// Links the oldest tables, up to the first that is not sound or has a later event's key.
    fn link(
        &mut self,
        (from, to): (&Disk, &Disk),
        theirs: &Head,
        goes_on: impl Fn() -> bool,
    ) -> Result<()> {
        let names = entries(&from.dir.join(SETTLED_TABLES));
        let numbers =
            BTreeSet::from_iter(names.filter_map(|it| it.file_name().to_str()?.parse().ok()));
        let first = numbers.first().copied().unwrap_or(0);
        self.settled.tables = first..first;
        for number in (first..).take_while(|it| numbers.contains(it) && goes_on()) {
            let name = Name::Settled(number);
            if fs::hard_link(from.path(name), to.path(name)).is_err() {
                break;
            } else if !self.take(to, number, theirs).unwrap_or(false) {
                fs::remove_file(to.path(name))?;
                break;
            }
        }
        // A new table will take the name of the one that was of no use.
        to.clear_cache();
        disk::sync_folder(&to.dir.join(SETTLED_TABLES))
    }

    /// Reads the next table, and counts its keys if it is of use.
    fn take(&mut self, disk: &Disk, number: u64, theirs: &Head) -> Result<bool> {
        let table = Table::open(disk, Name::Settled(number))?;
        let summary = table.summary.clone();
        if summary.index != theirs.dated_id
            || theirs.origins.settled.of(number) != Some(summary.settled.life)
            || summary.low <= self.settled.high
        {
            return Ok(false);
        }
        let (mut cursor, mut events, mut sum) = (Cursor::new(table), Vec::new(), self.unmatched);
        while cursor.advance(disk)? {
            let (key, event) = (&cursor.entry.key, cursor.entry.number);
            if event >= self.events.end {
                return Ok(false);
            } else if event >= self.events.start {
                sum = sum.wrapping_add(xxh3_64_with_seed(key, event));
                events.push(event);
            }
            if events.len().is_multiple_of(1 << 10) {
                crate::let_others_run();
            }
        }
        for (word, bit) in events.into_iter().map(|it| place(&self.events, it)) {
            self.bits[word] |= bit;
        }
        (self.settled.tables.end, self.settled.high, self.unmatched) =
            (number + 1, summary.high, sum);
        Ok(true)
    }

    /// Makes an empty run that names the tables the first write of the index of `head`.
    fn enter_in(
        &self,
        head: &mut Head,
        theirs: &Head,
        (disk, pacing): (&Disk, Pacing),
    ) -> Result<()> {
        if !self.settled.tables.is_empty() {
            let run = Builder::new(disk, Name::Run(0, 1), theirs.dated_id)?;
            run.finish(self.settled.clone(), &mut pacing.rests(1))?;
            (head.dated_writes, head.origins.settled) = (1, theirs.origins.settled.clone());
        }
        Ok(())
    }

    /// Whether an event's key must be left out of the runs. It is asked of each event once, in their order.
    fn has(&mut self, store: &Store, key: &DatedKey, event: u64) -> Result<bool> {
        let (word, bit) = place(&self.events, event);
        if self.bits[word] & bit != 0 {
            self.unmatched = self.unmatched.wrapping_sub(xxh3_64_with_seed(key, event));
            return Ok(true);
        }
        // In a run, it would hide a later event that has the same key.
        Ok(key[..] <= self.settled.high[..] && store.dated.find(key)? > Some(event))
    }
}

fn place(events: &Range<u64>, event: u64) -> (usize, u64) {
    let offset = event - events.start;
    ((offset / 64) as usize, 1 << (offset % 64))
}
