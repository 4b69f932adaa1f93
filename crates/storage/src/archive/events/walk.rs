//! Reading a wallet's history, which takes one event from each of many blocks.
//!
//! Such blocks would only push others out of the cache. So they pass through one buffer, and a table
//! stays open until the walk leaves it.

use std::{fs::File, os::unix::fs::FileExt, sync::Arc};

use tollgate_ledger::Event;

use super::{BLOCK_EVENTS, Encoded, Events, Head, Name, TABLE_BLOCKS, extent};

pub(in crate::archive) struct Walk<'a> {
    events: &'a Events,
    table: Option<OpenTable>,
    buffer: Vec<u8>,
    /// The block that the buffer holds, without its checksum. A busy wallet has many events in one.
    block: Option<u64>,
    /// Where each of that block's events begins, as far as they have been needed.
    starts: Vec<usize>,
}

struct OpenTable {
    number: u64,
    file: File,
    offsets: Arc<[u8]>,
}

impl<'a> Walk<'a> {
    pub fn new(events: &'a Events) -> Self {
        Self { events, table: None, buffer: Vec::new(), block: None, starts: Vec::new() }
    }

    /// On any failure the caller must ask [`Events::read`], which says what is wrong.
    pub fn event(&mut self, number: u64) -> Option<Event> {
        let (block, place) = ((number - 1) / BLOCK_EVENTS, ((number - 1) % BLOCK_EVENTS) as usize);
        if self.block != Some(block) {
            self.block = None;
            self.load(block)?;
            self.block = Some(block);
            self.starts.clear();
            self.starts.push(0);
        }
        let mut rest = Encoded(&self.buffer[*self.starts.last()?..]);
        while self.starts.len() <= place {
            rest.next()?;
            self.starts.push(self.buffer.len() - rest.0.len());
        }
        Event::decode(Encoded(&self.buffer[self.starts[place]..]).next()?)
    }

    fn load(&mut self, block: u64) -> Option<()> {
        let head = self.events.head.get();
        let (table, place) = (block / TABLE_BLOCKS, block % TABLE_BLOCKS);
        if table >= head.table() {
            self.events.block(&head, block).ok()?[..].clone_into(&mut self.buffer);
            return Some(());
        }
        let open = self.table.take().filter(|it| it.number == table);
        let open = open.or_else(|| self.open(&head, table))?;
        let OpenTable { file, offsets, .. } = self.table.insert(open);
        let range = extent(offsets.as_chunks().0, place as usize, u32::from_le_bytes)?;
        self.buffer.resize((range.end - range.start) as usize, 0);
        file.read_exact_at(&mut self.buffer, range.start).ok()?;
        let block = self.events.disk.unseal(Name::Events(table), head.piece(place), &self.buffer);
        let length = block.ok()?.len();
        self.buffer.truncate(length);
        Some(())
    }

    fn open(&self, head: &Head, number: u64) -> Option<OpenTable> {
        let offsets = self.events.stored_offsets(head, number).ok()?;
        let path = self.events.disk.path(Name::Events(number));
        let file = File::open(&path).ok()?;
        let end = offsets.last_chunk().copied().map(u32::from_le_bytes);
        head.check_end(|range| Ok(super::disk::read_range(&file, &path, range)?), number, end)
            .ok()?;
        Some(OpenTable { number, file, offsets })
    }
}
