//! Reading many events in order, as a store's jobs do.
//!
//! Their blocks would only push others out of the cache. So a stretch of them takes one read, and stays encoded.

use std::ops::Range;

use super::{BLOCK_EVENTS, Encoded, Events, Name, TABLE_BLOCKS, extent};
use crate::{
    archive::{disk::unreadable, reader::EncodedEvents},
    error::{Result, damaged},
};

impl Events {
    /// Adds the first of `wanted` to `events`, and any more that are in its table. That first must have been written.
    pub fn scan(&self, wanted: Range<u64>, events: &mut EncodedEvents) -> Result<()> {
        let head = self.head.get();
        if wanted.is_empty() {
            return Ok(());
        }
        let (first, before) = ((wanted.start - 1) / BLOCK_EVENTS, events.len());
        let mut add = |block: u64, bytes: &[u8]| {
            let numbered = (block * BLOCK_EVENTS + 1..).zip(Encoded(bytes));
            numbered.filter(|it| wanted.contains(&it.0)).for_each(|it| events.push(it.1));
        };
        if first == head.last / BLOCK_EVENTS {
            add(first, &head.partial);
        } else {
            let table = first / TABLE_BLOCKS;
            let (name, offsets) = (Name::Events(table), self.offsets(&head, table)?);
            let place = |block| (block - table * TABLE_BLOCKS) as usize;
            let blocks = (first..=(wanted.end - 2) / BLOCK_EVENTS)
                .map_while(|it| Some((it, extent(&offsets, place(it), |end| end)?)));
            let blocks = Vec::from_iter(blocks);
            let ((_, from), (_, to)) =
                blocks.first().zip(blocks.last()).ok_or_else(|| unreadable(()))?;
            let mut read = self.disk.reader(name);
            let bytes = read(from.start..to.end)?;
            head.check_end(read, table, offsets.last().copied())?;
            for (block, range) in &blocks {
                let sealed = &bytes[(range.start - from.start) as usize..];
                let sealed = &sealed[..(range.end - range.start) as usize];
                add(*block, self.disk.unseal(name, head.piece(place(*block) as u64), sealed)?);
            }
        }
        if events.len() > before { Ok(()) } else { damaged("a block of events is short") }
    }
}
