//! Turns the events that a shelf lacks into volumes. It runs on a thread that may wait.

use std::{
    io, mem,
    ops::{ControlFlow, Range},
};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use tollgate_ledger::{Books, Event, ShardId, ShardMap, ShelfStep, Signed, WalletId};

use super::{
    DAY_MS, Events,
    balances::{Balances, CHANGES_AT_ONCE},
    catalogue::{Bounds, Catalogue, Extent, FAN_OUT, INDEX, Node, Part, Table, topic_key},
    scratch::Scratch,
    sort::Sorter,
    table::{self, FileWriter},
};
use crate::{Lane, bucket::Bucket};

/// What each of the two sorted tables may hold in memory.
const RUN_BYTES: usize = 8 << 20;
/// An event that is dated further ahead than this has a wrong date, and does not wait for it.
const LEAD_MAX_MS: u64 = 60_000;
const PUTS_MAX: usize = 3;

pub struct Job<'a> {
    pub events: &'a dyn Events,
    pub scratch: Scratch,
    /// What sorting may hold in memory beside its runs.
    pub spare_bytes: usize,
    pub url: String,
    /// The shard's folder of history.
    pub bucket: Bucket,
    /// It stores the events from before this time.
    pub until_ms: u64,
    pub now_ms: u64,
    /// The most that a volume has.
    pub events_max: u64,
}

/// Where a job stands between two events.
pub struct Place {
    shard: (ShardId, ShardMap),
    pub through: u64,
    balances: Balances,
}

impl Place {
    /// The one after the last event of `books`.
    pub fn of(books: Books) -> Self {
        let (shard, through) = ((books.shard(), books.shard_map()), books.last_event());
        Self { shard, through, balances: Balances::of(books) }
    }

    /// Takes the balances to just after another event.
    pub fn seek(&mut self, events: &dyn Events, through: u64) -> Result<()> {
        let ((shard, map), sign) = (self.shard, if through < self.through { -1 } else { 1 });
        let mut changes = Vec::new();
        events.each(through.min(self.through), through.max(self.through), &mut |_, event| {
            for id in event.histories().filter(|&id| map.shard_of(id) == shard) {
                changes.push((id, sign * event.change_of(id)));
            }
            if changes.len() >= CHANGES_AT_ONCE {
                self.balances.add(&mut changes);
                changes.clear();
            }
            Ok(ControlFlow::Continue(()))
        })?;
        self.balances.add(&mut changes);
        self.through = through;
        Ok(())
    }
}

impl Job<'_> {
    /// Gives the steps that extend the shelf of `books` to `log`, each once its volume is whole.
    pub fn run(&self, books: Books, mut log: impl FnMut(ShelfStep)) -> Result<()> {
        let shelf = books.shelf().context("no shelf")?;
        let (mut catalogue, through) = (Catalogue::decode(&shelf.catalogue)?, shelf.through);
        // A store that is down should not cost a pass over the events.
        Lane::Bulk.runtime().block_on(self.bucket.has(super::LIST))?;
        let (last, mut place) = (books.last_event(), Place::of(books));
        place.seek(self.events, through)?;
        loop {
            let after = place.through;
            if self.next_ms(place.through, last)?.is_some() {
                catalogue.nodes.push(self.write_volume(&mut place, last)?);
                self.gather(&mut catalogue.nodes)?;
            }
            let next_ms = self.next_ms(place.through, last)?;
            let until_ms = next_ms.filter(|&it| it < self.until_ms);
            let until_ms = until_ms.unwrap_or(self.until_ms - u64::from(next_ms.is_some()));
            let catalogue = catalogue.encode();
            log(ShelfStep::Extend { after, through: place.through, until_ms, catalogue });
            if next_ms.is_none() {
                return Ok(());
            }
        }
    }

    fn is_due(&self, event: &Event) -> bool {
        !(self.until_ms..self.now_ms + LEAD_MAX_MS).contains(&event.at_ms)
    }

    /// The time of the event `after` this one, if that is due and not beyond the `last`.
    fn next_ms(&self, after: u64, last: u64) -> Result<Option<u64>> {
        let mut at_ms = None;
        self.events.each(after, last, &mut |_, event| {
            at_ms = self.is_due(&event).then_some(event.at_ms);
            Ok(ControlFlow::Break(()))
        })?;
        Ok(at_ms)
    }

    /// Writes some of the events that follow `place`, through number `last` at most.
    pub fn write_volume(&self, place: &mut Place, last: u64) -> Result<Node> {
        let (after, (shard, map)) = (place.through, place.shard);
        let mut volume = Volume::new(self.new_folder(after));
        let [mut entries, mut keys] = [4, 1].map(|fifths| {
            Sorter::new(&self.scratch, RUN_BYTES).with_spare(self.spare_bytes / 5 * fifths)
        });
        let (mut waiting, mut record, mut day) = (Waiting::default(), Vec::new(), None);
        let (mut times, mut topic_keys) = (Bounds::default(), [Bounds::default(); 2]);
        let last = last.min(after + self.events_max);
        self.events.each(after, last, &mut |number, event| {
            if !self.is_due(&event)
                || *day.get_or_insert(event.at_ms / DAY_MS) < event.at_ms / DAY_MS
            {
                return Ok(ControlFlow::Break(()));
            }
            let start = waiting.events.len();
            event.encode(&mut waiting.events);
            let bytes = &waiting.events[start..];
            table::record((0, number), Signed(0), bytes, &mut record);
            volume.push(Table::Events, &record, Some(event.at_ms))?;
            // From before a doubling, each half stores the entries of its own wallets.
            for id in event.histories().filter(|&id| map.shard_of(id) == shard) {
                waiting.changes.push((id, event.change_of(id)));
                waiting.places.push((number, start..waiting.events.len()));
            }
            let topic = event.topic().map(|topic| {
                let key = topic_key(topic);
                topic_keys[usize::from(topic.1.is_some())].add(key);
                (key, &[][..])
            });
            let chains = event.shared_chains().into_iter().flatten();
            for (key, event) in chains.map(|it| (it.into(), bytes)).chain(topic) {
                table::record((key, number), Signed(0), event, &mut record);
                keys.push((key, number), &record)?;
            }
            if number.is_multiple_of(CHANGES_AT_ONCE as u64) {
                waiting.enter(&mut place.balances, &mut entries)?;
            }
            if volume.scratch.is_none() && (entries.has_file() || keys.has_file()) {
                volume.scratch = Some(self.scratch.clone());
            }
            times.add(event.at_ms);
            place.through = number;
            let is_full = entries.is_full() || keys.is_full();
            Ok(if is_full { ControlFlow::Break(()) } else { ControlFlow::Continue(()) })
        })?;
        waiting.enter(&mut place.balances, &mut entries)?;
        ensure!(place.through > after, "a volume has no events");
        volume.end_file(Table::Events)?;
        entries.close()?;
        keys.close()?;
        for (table, sorter) in [(Table::Entries, entries), (Table::Keys, keys)] {
            sorter.finish(|record| volume.push(table, record, None))?;
            volume.end_file(table)?;
            // Its replica may no longer lead.
            self.events.last()?;
        }
        let Volume { bucket, mut index, files, .. } = volume;
        let contents = Extent::append(&mut index, &files);
        put(&bucket, INDEX, index.into())?;
        Ok(Node {
            level: 0,
            url: self.url.clone(),
            folder: bucket.full_name(""),
            contents,
            after,
            through: place.through,
            times,
            topic_keys,
            entry_files: files[Table::Entries as usize].len(),
        })
    }

    /// Replaces each full level at the end of `nodes` by one node, so that the books list only a few.
    fn gather(&self, nodes: &mut Vec<Node>) -> Result<()> {
        while let Some(all @ [first, .., last]) = nodes.last_chunk::<FAN_OUT>()
            && first.level == last.level
        {
            let node = self.write_parent(all, first.level + 1)?;
            nodes.truncate(nodes.len() - FAN_OUT);
            nodes.push(node);
        }
        Ok(())
    }

    /// Writes a node that lists `all` these.
    pub fn write_parent(&self, all: &[Node], level: u8) -> Result<Node> {
        let (first, last) = all.first().zip(all.last()).context("a node lists no others")?;
        let (bucket, mut index) = (self.new_folder(first.after), Vec::new());
        let mut node = Node {
            level,
            url: self.url.clone(),
            folder: bucket.full_name(""),
            contents: Extent::append(&mut index, &all),
            through: last.through,
            entry_files: 0,
            ..*first
        };
        for child in all {
            node.times.join(child.times);
            node.topic_keys.iter_mut().zip(child.topic_keys).for_each(|(it, more)| it.join(more));
        }
        put(&bucket, INDEX, index.into()).map(|()| node)
    }

    fn new_folder(&self, after: u64) -> Bucket {
        self.bucket.within(&format!("{after:012}-{:016x}", rand::random::<u64>()))
    }
}

/// Entries that wait for their balances.
#[derive(Default)]
struct Waiting {
    events: Vec<u8>,
    changes: Vec<(WalletId, i128)>,
    /// For each change: the number of its event, and where that is in `events`.
    places: Vec<(u64, Range<usize>)>,
}

impl Waiting {
    fn enter(&mut self, balances: &mut Balances, entries: &mut Sorter) -> io::Result<()> {
        balances.add(&mut self.changes);
        let mut record = Vec::new();
        for ((id, balance), (number, place)) in self.changes.drain(..).zip(self.places.drain(..)) {
            table::record((id.get(), number), Signed(balance), &self.events[place], &mut record);
            entries.push((id.get(), number), &record)?;
        }
        self.events.clear();
        Ok(())
    }
}

/// A volume that is being written, one table after the other.
struct Volume {
    bucket: Bucket,
    index: Vec<u8>,
    files: [Vec<Part>; 3],
    file: Option<FileWriter>,
    /// Set once sorting has taken some of the disk, which a slow store must not keep from the replicas.
    scratch: Option<Scratch>,
}

impl Volume {
    fn new(bucket: Bucket) -> Self {
        Self { bucket, index: Vec::new(), files: Default::default(), file: None, scratch: None }
    }

    fn push(&mut self, table: Table, record: &[u8], at_ms: Option<u64>) -> Result<()> {
        let file = match &mut self.file {
            Some(file) => file,
            none => none.insert(FileWriter::new(table)?),
        };
        if file.push(record, at_ms)? { self.end_file(table) } else { Ok(()) }
    }

    fn end_file(&mut self, table: Table) -> Result<()> {
        let Some(file) = mem::take(&mut self.file) else { return Ok(()) };
        let ((bytes, groups), files) = (file.finish()?, &mut self.files[table as usize]);
        let extent = Extent::append(&mut self.index, &(&groups, Extent::cover(&bytes)));
        let name = table.file(files.len());
        let put = try_put(&self.bucket, &name, bytes);
        Lane::Bulk.runtime().block_on(async {
            let Some(scratch) = &self.scratch else { return put.await };
            tokio::select! {
                biased;
                error = scratch.run_short() => Err(error.into()),
                result = put => result,
            }
        })?;
        let mut file = Part { extent, ..groups[0] };
        for group in &groups[1..] {
            file.rows += group.rows;
            file.times.join(group.times);
        }
        files.push(file);
        Ok(())
    }
}

pub fn put(bucket: &Bucket, name: &str, bytes: Bytes) -> Result<()> {
    Lane::Bulk.runtime().block_on(try_put(bucket, name, bytes))
}

/// One put that fails should not waste a day's volume.
async fn try_put(bucket: &Bucket, name: &str, bytes: Bytes) -> Result<()> {
    for _ in 1..PUTS_MAX {
        if bucket.put(name, bytes.clone()).await.is_ok() {
            return Ok(());
        }
    }
    bucket.put(name, bytes).await
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Url;

    /// Bug 692.
    #[test]
    fn a_volume_that_is_sorted_on_the_disk_is_given_up_at_the_reserve() {
        let folder = tempfile::tempdir().unwrap();
        let url: Url = format!("file://{}", folder.path().display()).parse().unwrap();
        let mut volume = Volume::new(Bucket::open(&url, Lane::Bulk).unwrap());
        volume.scratch = Some(Scratch { folder: folder.path().into(), reserve_bytes: u64::MAX });
        let (mut books, mut archive) =
            (Books::new(0, 1), tollgate_ledger::MemoryArchive::default());
        books.apply(&tollgate_ledger::Op::Begin(1, [1; 32], 1), 0, &mut archive).unwrap();
        let (mut event, mut record) = (Vec::new(), Vec::new());
        tollgate_ledger::Archive::read(&archive, 1, 1)[0].encode(&mut event);
        table::record((0, 1), Signed(0), &event, &mut record);
        volume.push(Table::Events, &record, Some(0)).unwrap();
        let error = volume.end_file(Table::Events).unwrap_err();
        assert_eq!(error.downcast::<io::Error>().unwrap().kind(), io::ErrorKind::StorageFull);
    }
}
