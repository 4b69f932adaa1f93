//! The events on disk, in tables that are only ever appended to.
//!
//! A table holds a fixed range of blocks, so an event's number says which file has it, and nothing
//! lists the tables. A full table ends with the ID of the [life](super::lives) that finished it, and
//! the offsets of its blocks.
//!
//! One small file, the [`Head`], says where the archive ends. It has the offsets of the last table
//! and the events of the last block, neither of which is full yet. A write syncs its blocks and then
//! replaces the head, so a crash leaves all of it or nothing.
//!
//! The head also carries the [`Floor`], and no table is deleted before a durable head says that it
//! may be. So what was dropped is never mistaken for what was lost.

mod scan;
mod walk;

use std::{
    fs,
    io::ErrorKind,
    ops::Range,
    sync::{
        Arc, Mutex, MutexGuard,
        atomic::{AtomicBool, Ordering::SeqCst},
    },
};

use serde::{Deserialize, Serialize};
use tollgate_ledger::{Event, EventOrigin};

pub(super) use self::walk::Walk;
use super::{
    disk::{self, Appender, CHECKSUM_BYTES, Checksum, Disk, EVENT_TABLES, Name, Read, unreadable},
    lives::{Lives, OTHER_LIFE},
    published::Published,
    shedding::Shedding,
    store::{BLOCK_EVENTS, Floor},
    write_chunks::{Pacing, Rests},
};
use crate::{
    Error,
    error::{Result, damaged},
    unreadable::Source,
};

/// A table has about 3 MB.
const TABLE_BLOCKS: u64 = if cfg!(test) { 16 } else { 1 << 10 };
pub(super) const TABLE_EVENTS: u64 = TABLE_BLOCKS * BLOCK_EVENTS;
/// The piece after a table's blocks, which has the end of each.
const OFFSETS: u64 = TABLE_BLOCKS;
const OFFSETS_BYTES: usize = TABLE_BLOCKS as usize * size_of::<u32>() + CHECKSUM_BYTES;

#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Head {
    /// Is drawn for a new archive. The pieces of its tables are numbered from there, so that a table of
    /// any other archive fails its checksums.
    first_piece: u32,
    pub last: u64,
    /// The last event with a dated key, or 0 if that has been cut off.
    pub anchor: u64,
    pub dated_writes: u64,
    pub undated_writes: u64,
    /// The IDs of the two parts of the index that took those writes.
    pub dated_id: u64,
    pub undated_id: u64,
    pub floor: Floor,
    /// Where each full block of the last table ends. One that was skipped is empty.
    offsets: Vec<u32>,
    /// Each event after the last full block, behind its length (2 bytes).
    partial: Vec<u8>,
    pub origins: Origins,
    /// How far a copy has checked the events. It is stored behind the rest, and only if there is one.
    #[serde(skip)]
    pub copied: Option<EventOrigin>,
}

/// Tells the archive's tables from those of its other lives.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Origins {
    /// The checksum of the last block in the table that is not full.
    last_block: Option<Checksum>,
    events: Lives,
    pub settled: Lives,
}

/// The number and the size of the table that is not full, in the archive in `dir`.
pub(super) fn open_table(dir: &std::path::Path) -> Option<(u64, u64)> {
    let file = fs::read(dir.join(crate::recovery::EVENTS_HEAD)).ok()?;
    let (head, _): (Head, _) = postcard::take_from_bytes(&file).ok()?;
    Some((head.table(), head.offsets.last().copied().map_or(0, u64::from)))
}

pub(super) struct Events {
    disk: Disk,
    pacing: Pacing,
    head: Published<Head>,
    /// Whether the folders are known to be there for good, and the same for the head's name.
    is_named: AtomicBool,
    is_confirmed: AtomicBool,
    /// Whether the head lists this life.
    has_life: AtomicBool,
    shedding: Mutex<Shedding>,
}

impl Events {
    pub fn open(disk: Disk, pacing: Pacing) -> Result<Self> {
        let head: Head = match Source::in_archive(&disk.path(Name::Head)).read_whole() {
            Ok(file) => {
                let bytes = disk.unseal(Name::Head, 0, &file)?;
                let (head, rest) = postcard::take_from_bytes(bytes).map_err(unreadable)?;
                let copied = (!rest.is_empty()).then(|| postcard::from_bytes(rest));
                Head { copied: copied.transpose().map_err(unreadable)?, ..head }
            }
            Err(error) if error.kind() == ErrorKind::NotFound => {
                // There is a head before there is any table.
                if fs::read_dir(disk.dir.join(EVENT_TABLES)).is_ok_and(|mut it| it.next().is_some())
                {
                    return damaged("the head of the archive's events is missing");
                }
                Head { first_piece: rand::random(), ..Head::default() }
            }
            Err(error) => return Err(error.into()),
        };
        head.check_table(&disk, head.table(), &head.offsets)?;
        let is_confirmed = (!disk.path(Name::Head).try_exists()?).into();
        let (head, (is_named, has_life)) = (Published::new(head), Default::default());
        let shedding = Shedding::new(disk.dir.join(EVENT_TABLES)).into();
        Ok(Self { disk, pacing, head, is_named, is_confirmed, has_life, shedding })
    }

    pub fn head(&self) -> Head {
        Head::clone(&self.head.get())
    }

    /// The head, once it is known to be durable.
    pub fn confirmed_head(&self) -> Option<Head> {
        self.is_confirmed.load(SeqCst).then(|| self.head())
    }

    /// Makes the head that was found on opening durable. A process that was killed may not have.
    pub fn confirm(&self) -> Result<()> {
        if !self.is_confirmed.load(SeqCst) {
            disk::sync_folder(self.disk.path(Name::Head).parent().expect("it is in one"))?;
            self.is_confirmed.store(true, SeqCst);
        }
        Ok(())
    }

    /// Adds the first of `wanted` to `events`, and any more that are in its block.
    pub fn read(&self, wanted: Range<u64>, events: &mut Vec<Event>) -> Result<()> {
        let (number, skipped) =
            ((wanted.start - 1) / BLOCK_EVENTS, (wanted.start - 1) % BLOCK_EVENTS);
        let (block, before) = (self.block(&self.head.get(), number)?, events.len());
        for event in Encoded(&block).skip(skipped as usize).take(wanted.count()) {
            let undecodable = || Error::Undecodable("an event cannot be decoded".into());
            events.push(Event::decode(event).ok_or_else(undecodable)?);
        }
        if events.len() > before { Ok(()) } else { damaged("a block of events is short") }
    }

    /// Adds encoded events to those of `head`, each with its number, and makes that the durable head.
    pub fn append<'a>(
        &self,
        head: &mut Head,
        events: impl Iterator<Item = (u64, &'a [u8])>,
    ) -> Result<()> {
        let (folder, mut rests) = (self.disk.dir.join(EVENT_TABLES), self.pacing.rests(1));
        if !self.is_named.swap(true, SeqCst) {
            disk::make_folder(&folder, 3)?;
            if !self.disk.path(Name::Head).try_exists()? {
                self.save(&self.head(), &mut rests)?;
            }
        }
        // The write goes on from there, and must neither fill a hole with zeros nor adopt a table.
        head.check_table(&self.disk, head.table(), &head.offsets)?;
        let (mut open, mut has_new_table) = (None, false);
        for (number, event) in events {
            if number != head.last + 1 {
                // Whatever was written before the gap is below the floor.
                open.take().map_or(Ok(()), |mut file: Appender| file.sync())?;
                head.skip_to(number);
            }
            let table = head.table();
            let name = Name::Events(table);
            let length = u16::try_from(event.len()).expect("an event is small");
            head.partial.extend_from_slice(&length.to_le_bytes());
            head.partial.extend_from_slice(event);
            head.last += 1;
            if !head.last.is_multiple_of(BLOCK_EVENTS) {
                continue;
            }
            let file = match &mut open {
                Some(file) => file,
                None => {
                    let offset = head.offsets.last().copied().unwrap_or(0);
                    has_new_table |= offset == 0;
                    open.insert(Appender::new(&self.disk.path(name), name, offset.into())?)
                }
            };
            let piece = head.piece(head.offsets.len() as u64);
            head.origins.last_block = Some(file.push(piece, &head.partial, &mut rests)?);
            head.partial.clear();
            head.offsets.push(file.len().try_into().expect("a table is small"));
            if head.last.is_multiple_of(TABLE_EVENTS) {
                let lives = &mut head.origins.events;
                if !self.has_life.swap(true, SeqCst) {
                    lives.begin(table, head.floor.dropped / TABLE_EVENTS);
                }
                file.push(lives.of(table).expect("this life is listed"), &[], &mut rests)?;
                let offsets: Vec<_> = head.offsets.drain(..).flat_map(u32::to_le_bytes).collect();
                file.push(head.piece(OFFSETS), &offsets, &mut rests)?;
                file.sync()?;
                open = None;
            }
        }
        open.map_or(Ok(()), |mut file| file.sync())?;
        if has_new_table {
            disk::sync_folder(&folder)?;
        }
        self.save(head, &mut rests)
    }

    /// Makes event number `last` the last of `head`, and that the durable head. Nobody may be reading.
    /// The later blocks stay in their files until they are overwritten.
    pub fn cut_back(&self, head: &mut Head, last: u64) -> Result<()> {
        *head = self.head_at(head, last)?;
        self.has_life.store(false, SeqCst);
        self.disk.clear_cache();
        self.replace_head(head)
    }

    /// What `head` would be if its events ended with number `last`.
    pub fn head_at(&self, head: &Head, last: u64) -> Result<Head> {
        let (table, mut offsets, mut partial) = (last / TABLE_EVENTS, Vec::new(), Vec::new());
        if !last.is_multiple_of(TABLE_EVENTS) {
            offsets = self.offsets(head, table)?;
            head.check_table(&self.disk, table, &offsets)?;
            offsets.truncate((last % TABLE_EVENTS / BLOCK_EVENTS) as usize);
        }
        let last_block =
            last_checksum(self.disk.reader(Name::Events(table)), offsets.last().copied())?;
        if let Some(earlier) = (last % BLOCK_EVENTS).checked_sub(1) {
            let block = self.block(head, last / BLOCK_EVENTS)?;
            let mut rest = Encoded(&block);
            rest.nth(earlier as usize).ok_or_else(|| unreadable(()))?;
            partial = block[..block.len() - rest.0.len()].to_vec();
        }
        let anchor = if head.anchor <= last { head.anchor } else { 0 };
        let origins = Origins { last_block, ..head.origins.clone() };
        let copied = head.copied.filter(|&(number, _)| number <= last);
        Ok(Head { last, anchor, offsets, partial, origins, copied, ..*head })
    }

    /// Makes `head` the durable head.
    pub fn replace_head(&self, head: &Head) -> Result<()> {
        self.save(head, &mut self.pacing.rests(1))
    }

    /// Deletes the tables that hold nothing after event `dropped`, which a durable head allows.
    pub fn drop_through(&self, dropped: u64) -> Result<()> {
        self.shedding().step(dropped / TABLE_EVENTS)
    }

    /// Whether [`Self::drop_through`] has left some for its next call.
    pub fn is_shedding(&self) -> bool {
        self.shedding().is_behind()
    }

    fn shedding(&self) -> MutexGuard<'_, Shedding> {
        self.shedding.lock().expect("no job follows one that panics")
    }

    /// Verifies the last table with a number below `below`, and gives its number and size.
    pub fn verify(&self, below: u64) -> Result<Option<(u64, u64)>> {
        let head = self.head();
        let is_begun = head.has_begun_table();
        let mut kept =
            head.floor.dropped / TABLE_EVENTS..below.min(head.table() + u64::from(is_begun));
        let Some(table) = kept.next_back() else { return Ok(None) };
        let name = Name::Events(table);
        let mut offsets = head.offsets.clone();
        if table < head.last / TABLE_EVENTS {
            let sealed = self.disk.read_end(name, OFFSETS_BYTES)?;
            offsets = decode_offsets(self.disk.unseal(name, head.piece(OFFSETS), &sealed)?);
        }
        let bytes = self.disk.read(name, 0..offsets.last().copied().unwrap_or(0).into())?;
        for place in 0..offsets.len() {
            let Some(Range { start, end }) = extent(&offsets, place, |end| end) else { continue };
            self.disk.unseal(
                name,
                head.piece(place as u64),
                &bytes[start as usize..end as usize],
            )?;
        }
        head.check_table(&self.disk, table, &offsets)?;
        Ok(Some((table, bytes.len() as u64)))
    }

    fn block(&self, head: &Head, number: u64) -> Result<Arc<[u8]>> {
        if number == head.last / BLOCK_EVENTS {
            return Ok(head.partial[..].into());
        }
        let (table, place) = (number / TABLE_BLOCKS, number % TABLE_BLOCKS);
        self.disk.cached(Name::Events(table), head.piece(place), || {
            let (range, end) = if table == head.table() {
                (extent(&head.offsets, place as usize, |end| end), head.offsets.last().copied())
            } else {
                let offsets = self.stored_offsets(head, table)?;
                let (offsets, decode) = (offsets.as_chunks().0, u32::from_le_bytes);
                (extent(offsets, place as usize, decode), offsets.last().copied().map(decode))
            };
            let mut read = self.disk.reader(Name::Events(table));
            let block = read(range.ok_or_else(|| unreadable(()))?)?;
            head.check_end(read, table, end).map(|()| block)
        })
    }

    fn offsets(&self, head: &Head, table: u64) -> Result<Vec<u32>> {
        if table == head.table() {
            return Ok(head.offsets.clone());
        }
        Ok(decode_offsets(&self.stored_offsets(head, table)?))
    }

    /// Those of a full table.
    fn stored_offsets(&self, head: &Head, table: u64) -> Result<Arc<[u8]>> {
        let name = Name::Events(table);
        self.disk.cached(name, head.piece(OFFSETS), || self.disk.read_end(name, OFFSETS_BYTES))
    }

    fn save(&self, head: &Head, rests: &mut Rests) -> Result<()> {
        let path = self.disk.path(Name::Head);
        let mut draft = Appender::new(&disk::draft_of(&path), Name::Head, 0)?;
        let bytes = match head.copied {
            Some(copied) => postcard::to_stdvec(&(head, copied)),
            None => postcard::to_stdvec(head),
        };
        draft.push(0, &bytes.expect("it is plain data"), rests)?;
        draft.sync()?;
        disk::publish(&path)?;
        self.is_confirmed.store(true, SeqCst);
        self.head.replace(head.clone());
        Ok(())
    }
}

impl Head {
    /// The head of the same events with an empty index.
    pub fn without_index(mut self) -> Self {
        self.origins.settled = Lives::default();
        Self { anchor: 0, dated_writes: 0, undated_writes: 0, ..self }
    }

    fn piece(&self, place: u64) -> u64 {
        u64::from(self.first_piece) + place
    }

    /// The table of the next event.
    pub fn table(&self) -> u64 {
        self.last / TABLE_EVENTS
    }

    /// Whether that table has a file.
    pub fn has_begun_table(&self) -> bool {
        self.offsets.last().is_some_and(|&end| end > 0)
    }

    /// Fails unless the file of a table with these `offsets` is the one that this head was written for.
    fn check_table(&self, disk: &Disk, table: u64, offsets: &[u32]) -> Result<()> {
        self.check_end(disk.reader(Name::Events(table)), table, offsets.last().copied())
    }

    /// The same, given only where the table's blocks `end`.
    fn check_end(&self, mut read: impl Read, table: u64, end: Option<u32>) -> Result<()> {
        let is_own = if table == self.table() {
            let found = last_checksum(read, end)?;
            found.is_none() || found == self.origins.last_block
        } else if let Some(life) = self.origins.events.of(table) {
            let (name, end) = (Name::Events(table), end.unwrap_or(0).into());
            read(end..end + CHECKSUM_BYTES as u64)? == disk::checksum(name, life, &[])
        } else {
            false
        };
        if is_own { Ok(()) } else { damaged(OTHER_LIFE) }
    }

    /// Leaves a gap. The missing events of the block of `first` are left empty, and so are the
    /// missing blocks of its table.
    fn skip_to(&mut self, first: u64) {
        assert!(
            self.last < first && first - 1 <= self.floor.dropped,
            "batches are written in order"
        );
        if (first - 1) / TABLE_EVENTS != self.table() {
            self.offsets.clear();
        }
        self.last = first - 1;
        let end = self.offsets.last().copied().unwrap_or(0);
        self.offsets.resize((self.last % TABLE_EVENTS / BLOCK_EVENTS) as usize, end);
        self.partial = vec![0; 2 * (self.last % BLOCK_EVENTS) as usize];
    }
}

/// The checksum of the last of the blocks that `end` there, if there is any.
fn last_checksum(mut read: impl Read, end: Option<u32>) -> Result<Option<Checksum>> {
    let Some(end @ 1..) = end.map(u64::from) else { return Ok(None) };
    Ok(read(end - CHECKSUM_BYTES as u64..end)?.try_into().ok())
}

/// Where a block is in its table, unless it was skipped or has not been written.
fn extent<T: Copy>(offsets: &[T], place: usize, decode: fn(T) -> u32) -> Option<Range<u64>> {
    let end = decode(*offsets.get(place)?);
    let start = place.checked_sub(1).map_or(0, |before| decode(offsets[before]));
    (start < end).then(|| start.into()..end.into())
}

fn decode_offsets(bytes: &[u8]) -> Vec<u32> {
    bytes.as_chunks().0.iter().copied().map(u32::from_le_bytes).collect()
}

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
