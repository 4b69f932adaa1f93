//! The archive's two trees: blocks of events by number, and event numbers by key.
//!
//! A batch goes into the index first and into the events second, so after a crash the index may be
//! ahead, and is never behind. Being ahead is harmless: the events were committed, and will be
//! appended again under the same numbers. Being behind would forget IDs, and a backup taken while
//! running can cause it. So each block names an *anchor*, the last indexed event of its batch, and
//! an index that does not know the last block's anchor is damaged.
//!
//! Each block also carries the [`Floor`], and no file is deleted before the last block says that it
//! may be. So what was dropped is never mistaken for what was lost.

use std::{iter, ops::Range, path::Path, sync::Arc};

use tollgate_ledger::Event;

use super::{
    batch::Batch,
    key::{self, HighWater, IndexKey, KINDS},
    lsm::{Lsm, Resources},
    tree::{Sink, Tree, Usage},
};
use crate::{
    Error,
    error::{Result, damaged},
};

/// Enough that the engine's cost for each key vanishes, and few enough to read one event cheaply.
pub(super) const BLOCK_EVENTS: u64 = 64;

pub(super) struct Store {
    events: Box<dyn Tree>,
    index: Box<dyn Tree>,
}

/// What the store need no longer hold.
#[derive(Clone, Copy, Default)]
pub(super) struct Floor {
    /// The events through this number.
    pub dropped: u64,
    /// The keys dated before this.
    pub keys_before_ms: u64,
}

/// What the one thread that writes to the store remembers.
#[derive(Default)]
pub(super) struct Writer {
    last: u64,
    anchor: u64,
    floor: Floor,
    /// The events of the last block, if that is not full. The next batch writes it again.
    partial: Vec<u8>,
}

impl Store {
    pub fn open(dir: &Path, resources: Resources) -> Result<(Self, Writer)> {
        let events = Box::new(Lsm::open(&dir.join("events"), Usage::Events, resources.clone())?);
        let index = Box::new(Lsm::open(&dir.join("index"), Usage::Index, resources)?);
        let store = Self { events, index };
        let writer = store.resume()?;
        store.check_anchor(&writer)?;
        Ok((store, writer))
    }

    pub fn trees(&self) -> [&dyn Tree; 2] {
        [&*self.index, &*self.events]
    }

    pub fn index(&self) -> &dyn Tree {
        &*self.index
    }

    pub fn high_water(&self) -> Result<HighWater> {
        let mut high = HighWater::default();
        for kind in 0..KINDS as u8 {
            self.index.last_key(&[kind])?.inspect(|key| high.raise(key));
        }
        Ok(high)
    }

    /// Deletes the files that are wholly below `floor`. Both trees are in the order of time.
    pub fn drop_below(&self, floor: Floor) -> Result<()> {
        self.events.drop_below(&place(floor.dropped + 1).0.to_be_bytes())?;
        self.index.drop_below(&key::boundary(floor.keys_before_ms))
    }

    pub fn find(&self, key: &[u8]) -> Result<Option<u64>> {
        let value = self.index.get(key)?;
        value.map(|value| postcard::from_bytes(&value).map_err(unreadable)).transpose()
    }

    /// Adds the first of `wanted` to `events`, and any more that are in its block.
    pub fn read(&self, wanted: Range<u64>, events: &mut Vec<Event>) -> Result<()> {
        let (number, skipped) = place(wanted.start);
        let (block, before) = (self.block(number)?, events.len());
        let encoded = split(&block)?.1.skip(skipped).take((wanted.end - wanted.start) as usize);
        for event in encoded {
            events.push(postcard::from_bytes(event).map_err(unreadable)?);
        }
        if events.len() > before { Ok(()) } else { damaged("a block of events is short") }
    }

    fn block(&self, number: u64) -> Result<Vec<u8>> {
        self.events.get(&number.to_be_bytes())?.map_or_else(|| damaged("events are missing"), Ok)
    }

    fn resume(&self) -> Result<Writer> {
        let Some(key) = self.events.last_key(&[])? else { return Ok(Writer::default()) };
        let number = u64::from_be_bytes(key.try_into().map_err(unreadable)?);
        let block = self.block(number)?;
        let ([anchor, dropped, keys_before_ms], events) = split(&block)?;
        let floor = Floor { dropped, keys_before_ms };
        let count = events.clone().count() as u64;
        let partial = if count < BLOCK_EVENTS { events.0.to_vec() } else { Vec::new() };
        Ok(Writer { last: number * BLOCK_EVENTS + count, anchor, floor, partial })
    }

    fn check_anchor(&self, &Writer { anchor, floor, .. }: &Writer) -> Result<()> {
        if anchor <= floor.dropped {
            return Ok(());
        }
        let mut events = Vec::new();
        self.read(anchor..anchor + 1, &mut events)?;
        match events[0].mark() {
            Some((_, id)) if id.key.date_ms() < floor.keys_before_ms => Ok(()),
            Some((mark, id)) if self.find(&IndexKey::new(mark, id))? == Some(anchor) => Ok(()),
            _ => damaged("the archive's index is behind its events"),
        }
    }
}

impl Writer {
    pub fn last(&self) -> u64 {
        self.last
    }

    pub fn floor(&self) -> Floor {
        self.floor
    }

    /// Adds the next batches to `store`, durably. Any number of them take the same syncs.
    pub fn write(&mut self, store: &Store, batches: Vec<Arc<Batch>>, floor: Floor) -> Result<()> {
        // The last block says where the archive ends, so it always stays.
        let last = batches.last().expect("there is one to write").numbers().end - 1;
        self.floor = Floor { dropped: floor.dropped.min(last - 1), ..floor };
        self.write_index(store, &batches)?;
        self.write_events(store, &batches)
    }

    fn write_index(&mut self, store: &Store, batches: &[Arc<Batch>]) -> Result<()> {
        let mut entries: Vec<_> = batches.iter().flat_map(|batch| batch.index()).collect();
        let Some(&(_, anchor)) = entries.last() else { return Ok(()) };
        self.anchor = anchor;
        entries.sort_unstable_by(|(a, _), (b, _)| key::compare(a, b));
        store.index.ingest(&mut |sink| {
            let mut value = [0; 10];
            entries.iter().try_for_each(|(key, number)| {
                sink(key, postcard::to_slice(number, &mut value).expect("any number fits"))
            })
        })
    }

    fn write_events(&mut self, store: &Store, batches: &[Arc<Batch>]) -> Result<()> {
        store.events.ingest(&mut |sink| {
            for (number, batch) in batches.iter().flat_map(|it| it.numbers().zip(iter::repeat(it)))
            {
                if number != self.last + 1 {
                    self.skip_to(number);
                }
                let event = batch.event(number);
                let length = u16::try_from(event.len()).expect("an event is small");
                self.partial.extend_from_slice(&length.to_le_bytes());
                self.partial.extend_from_slice(event);
                self.last += 1;
                if self.last.is_multiple_of(BLOCK_EVENTS) {
                    self.write_block(sink)?;
                    self.partial.clear();
                }
            }
            if self.partial.is_empty() { Ok(()) } else { self.write_block(sink) }
        })
    }

    /// Leaves a gap. Those of the missing events that share a block with `first` are left empty.
    fn skip_to(&mut self, first: u64) {
        assert!(
            self.last < first && first - 1 <= self.floor.dropped,
            "batches are written in order"
        );
        (self.last, self.partial) = (first - 1, vec![0; 2 * place(first).1]);
    }

    fn write_block(&self, sink: Sink) -> Result<()> {
        let header: Header = [self.anchor, self.floor.dropped, self.floor.keys_before_ms];
        let block = [header.map(u64::to_le_bytes).as_flattened(), &self.partial].concat();
        sink(&place(self.last).0.to_be_bytes(), &block)
    }
}

/// The number of an event's block, and how many events precede it there.
fn place(number: u64) -> (u64, usize) {
    ((number - 1) / BLOCK_EVENTS, ((number - 1) % BLOCK_EVENTS) as usize)
}

/// The anchor and the floor.
type Header = [u64; 3];

/// A block is its header, then each event behind its length (2 bytes).
fn split(block: &[u8]) -> Result<(Header, Encoded<'_>)> {
    let header = block.as_chunks().0.first_chunk().ok_or_else(|| unreadable(()))?;
    Ok((header.map(u64::from_le_bytes), Encoded(&block[size_of::<Header>()..])))
}

#[derive(Clone)]
struct Encoded<'a>(&'a [u8]);

impl<'a> Iterator for Encoded<'a> {
    type Item = &'a [u8];

    fn next(&mut self) -> Option<&'a [u8]> {
        let (length, rest) = self.0.split_first_chunk()?;
        let event;
        (event, self.0) = rest.split_at_checked(u16::from_le_bytes(*length).into())?;
        Some(event)
    }
}

fn unreadable<E>(_: E) -> Error {
    Error::Damaged("the archive holds something that it never wrote".into())
}
