//! A file of dated keys in order, each with the number of its event: a B-tree that is written once.
//!
//! ```text
//! page     its level, entries, at least one zero, the table's ID, a checksum
//! entry    the length of the key's rest, how much it shares with the key before, the rest, a number
//! footer   the last page, which holds a `Summary`
//! ```
//!
//! Leaves have level 0. An entry of any other page has the last key of a child and the child's
//! place in the file. A page is written when it is full, so the leaves are in order, and neither
//! writing nor reading takes memory that depends on the size of the table.
//!
//! The checksum ties a page to its file's name and its place there. Other shards have files of the same name,
//! and so may this one have had. So the random ID ties the page to its footer, which names the index.

use std::{cmp::Ordering, mem, ops::Range, path::PathBuf};

use serde::{Deserialize, Serialize};
use tollgate_ledger::plain::{self, Reader};

use super::{
    disk::{self, Appender, CHECKSUM_BYTES, Disk, Name, unreadable},
    key::DatedKey,
    write_chunks::Rests,
};
use crate::error::{Result, damaged};

pub(super) const PAGE_BYTES: usize = if cfg!(test) { 256 } else { 2 << 10 };
const BODY_BYTES: usize = PAGE_BYTES - CHECKSUM_BYTES;
type TableId = [u8; 8];
/// Where the ID is in a page. `288e0d4b` reads only as far as the zero before it.
const ID_AT: usize = BODY_BYTES - size_of::<TableId>();
/// The most that an entry takes besides its key: two lengths and a number.
const BESIDE_KEY_BYTES: usize = 2 + 10;
/// The footer has this in the place of a page's number, which is not known before it is read.
const FOOTER: u64 = u64::MAX;
/// A merge reads this many pages at a time.
const CHUNK_PAGES: u64 = 16;
/// A table is verified in pieces of this many pages, which is 4 MiB.
const VERIFIED_PAGES: u64 = if cfg!(test) { 64 } else { 2 << 10 };
/// A piece is numbered by its table, and then by its place in the table in so many bits.
pub(super) const PIECE_BITS: u32 = 24;

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Summary {
    /// The ID of the index that it was written for.
    pub index: u64,
    pub entries: u64,
    /// The last of these is the root.
    pages: u64,
    /// The lowest and the highest key. Both are empty if the table is.
    pub low: Vec<u8>,
    pub high: Vec<u8>,
    /// Of the runs, only the oldest has any.
    pub settled: Settled,
    /// None in a table of an earlier release, which is [made again](super::reindex).
    pub id: Option<TableId>,
}

impl Summary {
    /// Fills the rest of one of the table's pages, as far as its checksum.
    fn complete(&self, page: &mut Vec<u8>) {
        assert!(page.len() < ID_AT, "a zero ends what a page holds");
        page.resize(ID_AT, 0);
        page.extend(self.id.expect("a new table has one"));
    }
}

/// The numbers of the [settled tables](super::dated), and the highest key that was ever settled.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Settled {
    pub tables: Range<u64>,
    pub high: Vec<u8>,
    /// A settled table has only this: the [life](super::lives) that wrote it.
    pub life: u64,
    /// Merges have dropped the keys dated before this.
    pub keys_before_ms: u64,
}

#[derive(Clone)]
pub(super) struct Table {
    pub name: Name,
    pub summary: Summary,
}

impl Table {
    pub fn open(disk: &Disk, name: Name) -> Result<Self> {
        let footer = disk.cached(name, FOOTER, || disk.read_end(name, PAGE_BYTES))?;
        Ok(Self { name, summary: postcard::from_bytes(&footer).map_err(unreadable)? })
    }

    pub fn get(&self, disk: &Disk, key: &[u8]) -> Result<Option<u64>> {
        if key < &self.summary.low[..] || key > &self.summary.high[..] {
            return Ok(None);
        }
        let mut number = self.summary.pages - 1;
        loop {
            let page = disk.cached(self.name, number, || self.read(disk, number..number + 1))?;
            self.check_id(disk, &page)?;
            let (mut rest, mut entry) = (&page[1..], Entry::default());
            let order = loop {
                if !entry.advance(&mut rest) {
                    return Err(unreadable(()));
                }
                if let order @ (Ordering::Equal | Ordering::Greater) = entry.key[..].cmp(key) {
                    break order;
                }
            };
            if page[0] == 0 {
                return Ok(order.is_eq().then_some(entry.number));
            }
            number = entry.number;
        }
    }

    /// Verifies its last piece with a number below `below`, and gives that number and the size.
    /// The pieces are numbered from `first`.
    pub fn verify(&self, disk: &Disk, first: u64, below: u64) -> Result<(u64, u64)> {
        let Summary { pages, .. } = self.summary;
        let piece = (pages / VERIFIED_PAGES).min(below - first - 1);
        // The footer is read with the last piece.
        let numbers = piece * VERIFIED_PAGES..(pages + 1).min((piece + 1) * VERIFIED_PAGES);
        let bytes = self.read(disk, numbers.clone())?;
        for (number, page) in numbers.zip(bytes.chunks(PAGE_BYTES)) {
            self.unseal(disk, if number == pages { FOOTER } else { number }, page)?;
        }
        Ok((first + piece, bytes.len() as u64))
    }

    /// Verifies a page, and gives it without its checksum.
    fn unseal<'a>(&self, disk: &Disk, number: u64, sealed: &'a [u8]) -> Result<&'a [u8]> {
        let page = disk.unseal(self.name, number, sealed)?;
        self.check_id(disk, page).map(|()| page)
    }

    fn check_id(&self, disk: &Disk, page: &[u8]) -> Result<()> {
        if page.last_chunk() == self.summary.id.as_ref() {
            return Ok(());
        }
        damaged(format!("{} holds a page of another table", disk.path(self.name).display()))
    }

    fn read(&self, disk: &Disk, pages: Range<u64>) -> Result<Vec<u8>> {
        disk.read(self.name, pages.start * PAGE_BYTES as u64..pages.end * PAGE_BYTES as u64)
    }
}

#[derive(Default)]
pub(super) struct Entry {
    pub key: DatedKey,
    pub number: u64,
}

impl Entry {
    /// Becomes the next entry of a page that has been verified, and says whether there was one.
    #[inline]
    fn advance(&mut self, page: &mut &[u8]) -> bool {
        let &[length @ 1..=u8::MAX, shared, ref rest @ ..] = *page else { return false };
        self.key.replace_from(shared, rest, length);
        let mut reader = Reader(&rest[length.into()..]);
        self.number = reader.number().expect("it was encoded here");
        *page = reader.0;
        true
    }
}

/// Reads a table's entries in order, past the cache.
pub(super) struct Cursor {
    table: Table,
    pub entry: Entry,
    /// The pages that are still to be read, and what is left of the last ones that were.
    pages: Range<u64>,
    chunk: Vec<u8>,
    left: Range<usize>,
}

impl Cursor {
    pub fn new(table: Table) -> Self {
        let (entry, chunk, left) = Default::default();
        Self { pages: 0..table.summary.pages, table, entry, chunk, left }
    }

    /// Moves to the next entry, and says whether there was one.
    pub fn advance(&mut self, disk: &Disk) -> Result<bool> {
        loop {
            let mut rest = &self.chunk[self.left.clone()];
            if self.entry.advance(&mut rest) {
                self.left.start = self.left.end - rest.len();
                return Ok(true);
            }
            let Some(number) = self.pages.next() else { return Ok(false) };
            let start = (number % CHUNK_PAGES) as usize * PAGE_BYTES;
            if start == 0 {
                self.chunk =
                    self.table.read(disk, number..self.pages.end.min(number + CHUNK_PAGES))?;
            }
            let page = self.table.unseal(disk, number, &self.chunk[start..][..PAGE_BYTES])?;
            self.left = if page[0] == 0 { start + 1..start + BODY_BYTES } else { 0..0 };
        }
    }
}

/// Writes a table from keys that rise.
pub(super) struct Builder {
    path: PathBuf,
    file: Appender,
    table: Table,
    /// The page that is being filled at each level.
    levels: Vec<Page>,
}

#[derive(Default)]
struct Page {
    bytes: Vec<u8>,
    last: DatedKey,
}

impl Builder {
    pub fn new(disk: &Disk, name: Name, index: u64) -> Result<Self> {
        let path = disk.path(name);
        let file = Appender::new(&disk::draft_of(&path), name, 0)?;
        Ok(Self {
            path,
            file,
            table: Table {
                name,
                summary: Summary { index, id: Some(rand::random()), ..Summary::default() },
            },
            levels: Vec::new(),
        })
    }

    pub fn push(&mut self, key: &DatedKey, number: u64, rests: &mut Rests) -> Result<()> {
        match self.levels.first() {
            Some(leaf) => assert!(leaf.last.compare(key).is_lt(), "the keys of a table rise"),
            None => self.table.summary.low = key.to_vec(),
        }
        self.table.summary.entries += 1;
        self.push_at(0, key, number, rests)
    }

    /// Gives the table its name, durably.
    pub fn finish(mut self, settled: Settled, rests: &mut Rests) -> Result<Table> {
        let high = self.levels.first().map_or_else(Vec::new, |leaf| leaf.last.to_vec());
        let mut level = 0;
        while level < self.levels.len() {
            let is_root = level + 1 == self.levels.len();
            let (last, number) = self.write_page(level, rests)?;
            level += 1;
            if !is_root {
                self.push_at(level, &last, number, rests)?;
            }
        }
        self.table.summary = Summary { high, settled, ..self.table.summary };
        let mut footer = postcard::to_stdvec(&self.table.summary).expect("it is plain data");
        self.table.summary.complete(&mut footer);
        self.file.push(FOOTER, &footer, rests)?;
        self.file.sync()?;
        disk::publish(&self.path)?;
        Ok(self.table)
    }

    fn push_at(
        &mut self,
        level: usize,
        key: &DatedKey,
        number: u64,
        rests: &mut Rests,
    ) -> Result<()> {
        if level == self.levels.len() {
            self.levels.push(Page::default());
        }
        if self.levels[level].bytes.len() + key.len() + BESIDE_KEY_BYTES >= ID_AT {
            let (last, page) = self.write_page(level, rests)?;
            self.push_at(level + 1, &last, page, rests)?;
        }
        let Page { bytes, last } = &mut self.levels[level];
        if bytes.is_empty() {
            bytes.push(level as u8);
        }
        let shared = last.shared_with(key);
        bytes.extend_from_slice(&[(key.len() - shared) as u8, shared as u8]);
        key.copy_from(shared, bytes);
        plain::append::<16>(&number, bytes, |writer| writer.number(number).end());
        *last = *key;
        Ok(())
    }

    /// Gives the page's last key and its place.
    fn write_page(&mut self, level: usize, rests: &mut Rests) -> Result<(DatedKey, u64)> {
        let (page, number) = (&mut self.levels[level], self.table.summary.pages);
        self.table.summary.complete(&mut page.bytes);
        self.file.push(number, &page.bytes, rests)?;
        page.bytes.clear();
        self.table.summary.pages += 1;
        Ok((mem::take(&mut page.last), number))
    }
}
