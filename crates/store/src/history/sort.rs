//! Sorts more records than fit in memory, by way of a file that has no name.

use std::{
    cmp::Reverse,
    collections::{BinaryHeap, binary_heap::PeekMut},
    io::{self, BufRead, BufReader, Cursor, Read, Write},
    ops::Range,
};

use anyhow::Result;
use tollgate_ledger::prefetch;
use tollgate_storage::{ScratchFile, let_others_run, sort_in_steps};

use super::{catalogue::Key, scratch::Scratch};

/// What is read at once of each run in the file.
const BUFFER_BYTES: usize = 16 << 10;
const RESERVED_BYTES_MAX: usize = 8 << 20;
const WRITTEN_AT_ONCE: usize = 64;

pub struct Sorter<'a> {
    scratch: &'a Scratch,
    run_bytes: usize,
    records: Vec<u8>,
    places: Vec<(Key, Range<u32>)>,
    /// The first runs stay in memory, and may take this much more of it.
    kept: Vec<Vec<u8>>,
    spare_bytes: usize,
    file: Option<ScratchFile>,
    /// Those in the file.
    runs: Vec<Range<u64>>,
    is_full: bool,
}

impl<'a> Sorter<'a> {
    /// It holds about `run_bytes` in memory, and the rest in `scratch`.
    pub fn new(scratch: &'a Scratch, run_bytes: usize) -> Self {
        let (places, kept, file, runs) = Default::default();
        // Growing would copy megabytes, and room that is never touched costs nothing.
        let records = Vec::with_capacity(run_bytes.min(RESERVED_BYTES_MAX));
        Self {
            scratch,
            run_bytes,
            records,
            places,
            kept,
            spare_bytes: 0,
            file,
            runs,
            is_full: false,
        }
    }

    /// Lets it hold so many more bytes in memory, before it needs the disk that the logs are on.
    pub fn with_spare(self, spare_bytes: usize) -> Self {
        Self { spare_bytes, ..self }
    }

    pub fn push(&mut self, key: Key, record: &[u8]) -> io::Result<()> {
        let start = self.records.len() as u32;
        self.records.extend_from_slice(record);
        self.places.push((key, start..self.records.len() as u32));
        if self.records.len() + size_of_val(&self.places[..]) >= self.run_bytes {
            self.spill()?;
        }
        Ok(())
    }

    /// Whether the disk has no room for more, so that the input should end soon. What still comes stays in memory.
    pub fn is_full(&self) -> bool {
        self.is_full
    }

    pub fn has_file(&self) -> bool {
        self.file.is_some()
    }

    fn spill(&mut self) -> io::Result<()> {
        if self.spare_bytes >= self.run_bytes {
            return self.keep_run();
        }
        let written = self.file.as_ref().map_or(0, ScratchFile::written);
        self.is_full = self.is_full || !self.scratch.has_room(written, self.run_bytes as u64);
        if self.is_full {
            return self.keep_run();
        }
        let new = || tempfile::tempfile_in(&self.scratch.folder).map(ScratchFile::new);
        let mut file = self.file.take().map_or_else(new, Ok)?;
        let start = file.written();
        self.write_run(&mut file)?;
        self.runs.push(start..file.written());
        self.file = Some(file);
        Ok(())
    }

    fn keep_run(&mut self) -> io::Result<()> {
        let mut run = Vec::with_capacity(self.records.len() + size_of_val(&self.places[..]));
        self.write_run(&mut run)?;
        self.spare_bytes = self.spare_bytes.saturating_sub(run.len());
        self.kept.push(run);
        Ok(())
    }

    /// Ends the input. If it has a file, it then holds in memory only its spare bytes, and what the disk had no room for.
    pub fn close(&mut self) -> io::Result<()> {
        if self.file.is_some() {
            self.spill()?;
            (self.records, self.places) = Default::default();
        }
        Ok(())
    }

    /// Each record is behind a head: a byte with the head's length, and then how far the first part of the key
    /// has risen, the second part, and the record's length.
    fn write_run(&mut self, mut to: impl Write) -> io::Result<()> {
        sort_in_steps(&mut self.places, |&(key, _)| key);
        let (mut bytes, mut before) = (Vec::new(), 0);
        for some in self.places.chunks(WRITTEN_AT_ONCE) {
            let record =
                |place: &Range<u32>| &self.records[place.start as usize..place.end as usize];
            // They are all over the buffer, so their misses of the cache should overlap.
            let ends = some.iter().flat_map(|it| [record(&it.1).first(), record(&it.1).last()]);
            ends.flatten().for_each(prefetch);
            for &((group, number), ref place) in some {
                let start = bytes.len();
                bytes.push(0);
                tollgate_ledger::encode(&(group - before, number, place.len()), &mut bytes);
                (bytes[start], before) = ((bytes.len() - start - 1) as u8, group);
                bytes.extend_from_slice(record(place));
            }
            to.write_all(&bytes)?;
            bytes.clear();
            let_others_run();
        }
        self.places.clear();
        self.records.clear();
        to.flush()
    }

    /// Gives all records to `take`, in the order of their keys.
    pub fn finish(mut self, mut take: impl FnMut(&[u8]) -> Result<()>) -> Result<()> {
        self.keep_run()?;
        (self.records, self.places) = Default::default();
        let mut runs = Vec::<Box<dyn Read>>::new();
        self.kept.drain(..).for_each(|run| runs.push(Box::new(Cursor::new(run))));
        for (file, left) in self.file.iter().cycle().zip(self.runs.drain(..)) {
            runs.push(Box::new(Stretch { file, left }));
        }
        let mut runs =
            Vec::from_iter(runs.into_iter().map(|it| BufReader::with_capacity(BUFFER_BYTES, it)));
        let (mut heads, mut record) = (BinaryHeap::new(), Vec::new());
        for (place, run) in runs.iter_mut().enumerate() {
            heads.extend(read_head(run, 0)?.map(|it| Reverse((it, place))));
        }
        while let Some(mut least) = heads.peek_mut() {
            let Reverse(([group, _, length], place)) = *least;
            record.resize(length as usize, 0);
            runs[place].read_exact(&mut record)?;
            take(&record)?;
            match read_head(&mut runs[place], group)? {
                Some(head) => *least = Reverse((head, place)),
                None => _ = PeekMut::pop(least),
            }
        }
        Ok(())
    }
}

/// The key and the length of a run's next record, given the first part of the key `before`.
fn read_head(run: &mut impl BufRead, before: u64) -> Result<Option<[u64; 3]>> {
    let Some(&length) = run.fill_buf()?.first() else { return Ok(None) };
    let head = &mut [0; 1 << u8::BITS][..=length.into()];
    run.read_exact(head)?;
    let [risen, number, length]: [u64; 3] = postcard::from_bytes(&head[1..])?;
    Ok(Some([before + risen, number, length]))
}

struct Stretch<'a> {
    file: &'a ScratchFile,
    left: Range<u64>,
}

impl Read for Stretch<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let length = buffer.len().min((self.left.end - self.left.start) as usize);
        self.file.read_at(self.left.start, &mut buffer[..length])?;
        self.left.start += length as u64;
        Ok(length)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_needs_no_file_while_its_spare_memory_lasts() {
        let folder = tempfile::tempdir().unwrap();
        let scratch = Scratch { folder: folder.path().into(), reserve_bytes: 0 };
        for (spare_bytes, needs_file) in [(100_000, false), (30_000, true)] {
            let mut sorter = Sorter::new(&scratch, 10_000).with_spare(spare_bytes);
            (0..5_000_u64).rev().for_each(|it| sorter.push((it, 0), &it.to_le_bytes()).unwrap());
            sorter.close().unwrap();
            assert_eq!(sorter.file.is_some(), needs_file);
            assert!((1..=spare_bytes).contains(&sorter.kept.iter().map(Vec::len).sum()));
            let mut sorted = Vec::new();
            sorter.finish(|it| Ok(sorted.write_all(it)?)).unwrap();
            assert_eq!(sorted, Vec::from_iter((0..5_000).flat_map(u64::to_le_bytes)));
        }
    }

    #[test]
    fn records_come_out_in_order_however_many_runs_they_take() {
        let folder = tempfile::tempdir().unwrap();
        let scratch = Scratch { folder: folder.path().into(), reserve_bytes: 0 };
        let keys = Vec::from_iter((0..5_000).map(|number| (number * 7_919 % 101, number)));
        let record = |key: Key| format!("{key:?}").into_bytes();
        for run_bytes in [10_000, usize::MAX] {
            let (mut sorter, mut sorted) = (Sorter::new(&scratch, run_bytes), Vec::new());
            keys.iter().for_each(|&key| sorter.push(key, &record(key)).unwrap());
            assert_eq!(sorter.runs.is_empty(), run_bytes == usize::MAX);
            sorter.close().unwrap();
            sorter.finish(|it| Ok(it.to_vec()).map(|it| sorted.push(it))).unwrap();
            let expected = std::collections::BTreeSet::from_iter(keys.iter().copied());
            assert_eq!(sorted, Vec::from_iter(expected.into_iter().map(record)));
        }
    }
}
