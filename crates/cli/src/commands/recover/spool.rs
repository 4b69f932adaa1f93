//! Sorts any number of events, in a file that has no name, so that nothing is left however the command ends.

use std::{
    collections::BTreeMap,
    io::{Read, Seek, SeekFrom, Write},
    iter,
    sync::Mutex,
};

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
use tempfile::SpooledTempFile;
use tollgate_ledger::{Event, ShardId};

/// Up to this many bytes stay in memory.
const IN_MEMORY: usize = 16 << 20;
/// So many events are sorted at once.
const UNSORTED_MAX: usize = 1 << 16;
/// A block spans at most this many numbers, so that few overlap.
const BLOCK_SPAN: u64 = 512;

/// One source's word on an event.
#[derive(Serialize, Deserialize)]
pub struct Told {
    pub number: u64,
    /// Of two words on one event, that with the lower rank comes first.
    pub rank: usize,
    pub event: Event,
    /// What had to be guessed about it.
    pub guess: Option<String>,
}

/// Some events of one shard, in order.
struct Block {
    last: u64,
    bytes: usize,
}

pub struct Spool {
    file: Mutex<SpooledTempFile>,
    unsorted: Vec<(ShardId, Told)>,
    /// By shard, and then by first number and offset.
    blocks: BTreeMap<ShardId, BTreeMap<(u64, u64), Block>>,
}

impl Default for Spool {
    fn default() -> Self {
        let file = Mutex::new(tempfile::spooled_tempfile(IN_MEMORY));
        Self { file, unsorted: Vec::new(), blocks: BTreeMap::new() }
    }
}

impl Spool {
    pub fn add(&mut self, shard: ShardId, told: Told) -> Result<()> {
        self.unsorted.push((shard, told));
        if self.unsorted.len() >= UNSORTED_MAX { self.flush() } else { Ok(()) }
    }

    /// Lets all that has been added be read.
    pub fn flush(&mut self) -> Result<()> {
        self.unsorted.sort_by_key(|(shard, it)| (*shard, it.number, it.rank));
        let file = self.file.get_mut().expect("nothing panics with it");
        let span = |(shard, it): &(ShardId, Told)| (*shard, it.number / BLOCK_SPAN);
        for some in self.unsorted.chunk_by(|one, other| span(one) == span(other)) {
            let bytes = postcard::to_stdvec(&Vec::from_iter(some.iter().map(|(_, it)| it)))?;
            let offset = file.seek(SeekFrom::End(0))?;
            file.write_all(&bytes).with_context(|| {
                format!("cannot write to {}; set TMPDIR", std::env::temp_dir().display())
            })?;
            let ((shard, first), (_, last)) = (&some[0], &some[some.len() - 1]);
            let block = Block { last: last.number, bytes: bytes.len() };
            self.blocks.entry(*shard).or_default().insert((first.number, offset), block);
        }
        self.unsorted.clear();
        Ok(())
    }

    pub fn shards(&self) -> Vec<ShardId> {
        self.blocks.keys().copied().collect()
    }

    /// A number after which a shard's last event through `number` comes soon, if it has one.
    pub fn shortly_before(&self, shard: ShardId, number: u64) -> Option<u64> {
        let (&(first, _), _) = self.blocks.get(&shard)?.range(..=(number, u64::MAX)).next_back()?;
        Some(first.saturating_sub(1))
    }

    /// Every word on a shard's events after this number, by number and rank, a span at a time.
    pub fn after(&self, shard: ShardId, number: u64) -> impl Iterator<Item = Result<Vec<Told>>> {
        let from = (number / BLOCK_SPAN * BLOCK_SPAN, 0);
        let blocks = self.blocks.get(&shard).into_iter().flat_map(move |it| it.range(from..));
        let mut blocks = blocks.filter(move |(_, it)| it.last > number).peekable();
        iter::from_fn(move || {
            let span = blocks.peek()?.0.0 / BLOCK_SPAN;
            let same =
                iter::from_fn(|| blocks.next_if(|((first, _), _)| first / BLOCK_SPAN == span));
            let read: Result<Vec<_>> =
                same.map(|(&(_, offset), it)| self.read(offset, it)).collect();
            Some(read.map(|blocks| {
                let mut all = Vec::from_iter(blocks.into_iter().flatten());
                all.retain(|it| it.number > number);
                all.sort_by_key(|it| (it.number, it.rank));
                all
            }))
        })
    }

    fn read(&self, offset: u64, block: &Block) -> Result<Vec<Told>> {
        let (mut file, mut bytes) =
            (self.file.lock().expect("nothing panics with it"), vec![0; block.bytes]);
        file.seek(SeekFrom::Start(offset))?;
        file.read_exact(&mut bytes)?;
        Ok(postcard::from_bytes(&bytes)?)
    }
}

#[cfg(test)]
mod tests {
    use tollgate_ledger::Fact;

    use super::*;

    #[test]
    fn overlapping_sources_in_any_order_are_read_by_number_and_rank() {
        let (mut spool, count) = (Spool::default(), 3 * UNSORTED_MAX as u64 / 2);
        for (rank, number) in
            (1..=count).rev().map(|it| (1, it)).chain((500..=count).map(|it| (0, it)))
        {
            let event =
                Event { at_ms: number, fact: Fact::Term(1, 0, Vec::new()), by: Default::default() };
            spool.add(3, Told { number, rank, event, guess: None }).unwrap();
        }
        spool.flush().unwrap();
        let read = spool.after(3, 498).flat_map(Result::unwrap).map(|it| (it.event.at_ms, it.rank));
        assert!(
            read.eq([(499, 1)].into_iter().chain((500..=count).flat_map(|it| [(it, 0), (it, 1)])))
        );
        assert_eq!((spool.shards(), spool.after(2, 0).count()), (vec![3], 0));
    }
}
