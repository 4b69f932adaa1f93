//! Sorts more records than fit in memory, by way of a file that has no name.

use std::{
    cmp::Reverse,
    collections::BinaryHeap,
    io::{self, BufRead, BufReader, Cursor, Read, Write},
    ops::Range,
    path::Path,
};

use anyhow::Result;
use tollgate_storage::{ScratchFile, let_others_run, sort_in_steps};

use super::catalogue::Key;

/// What is read at once of each run in the file.
const BUFFER_BYTES: usize = 16 << 10;

pub struct Sorter<'a> {
    folder: &'a Path,
    run_bytes: usize,
    records: Vec<u8>,
    places: Vec<(Key, Range<u32>)>,
    file: Option<ScratchFile>,
    runs: Vec<Range<u64>>,
}

impl<'a> Sorter<'a> {
    /// It holds about `run_bytes` in memory, and the rest in `folder`.
    pub fn new(folder: &'a Path, run_bytes: usize) -> Self {
        let (records, places, file, runs) = Default::default();
        Self { folder, run_bytes, records, places, file, runs }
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

    fn spill(&mut self) -> io::Result<()> {
        let new = || tempfile::tempfile_in(self.folder).map(ScratchFile::new);
        let mut file = self.file.take().map_or_else(new, Ok)?;
        let start = file.written();
        self.write_run(&mut file)?;
        self.runs.push(start..file.written());
        self.file = Some(file);
        Ok(())
    }

    /// Ends the input. If it has a file, it then holds no records in memory.
    pub fn close(&mut self) -> io::Result<()> {
        if self.file.is_some() {
            self.spill()?;
            (self.records, self.places) = Default::default();
        }
        Ok(())
    }

    fn write_run(&mut self, mut to: impl Write) -> io::Result<()> {
        sort_in_steps(&mut self.places, |&(key, _)| key);
        for (nth, ((group, number), Range { start, end })) in self.places.drain(..).enumerate() {
            if nth.is_multiple_of(256) {
                let_others_run();
            }
            to.write_all(
                [group, number, (end - start).into()].map(u64::to_le_bytes).as_flattened(),
            )?;
            to.write_all(&self.records[start as usize..end as usize])?;
        }
        self.records.clear();
        to.flush()
    }

    /// Gives all records to `take`, in the order of their keys.
    pub fn finish(mut self, mut take: impl FnMut(&[u8]) -> Result<()>) -> Result<()> {
        let mut last = Vec::new();
        self.write_run(&mut last)?;
        (self.records, self.places) = Default::default();
        let mut runs: Vec<Box<dyn BufRead>> = vec![Box::new(Cursor::new(last))];
        for (file, left) in self.file.iter().cycle().zip(self.runs.drain(..)) {
            runs.push(Box::new(BufReader::with_capacity(BUFFER_BYTES, Stretch { file, left })));
        }
        let (mut heads, mut record) = (BinaryHeap::new(), Vec::new());
        for (place, run) in runs.iter_mut().enumerate() {
            heads.extend(read_head(run)?.map(|it| Reverse((it, place))));
        }
        while let Some(Reverse(([.., length], place))) = heads.pop() {
            record.resize(length as usize, 0);
            runs[place].read_exact(&mut record)?;
            take(&record)?;
            heads.extend(read_head(&mut runs[place])?.map(|it| Reverse((it, place))));
        }
        Ok(())
    }
}

/// The key and the length of a run's next record.
fn read_head(run: &mut impl BufRead) -> io::Result<Option<[u64; 3]>> {
    if run.fill_buf()?.is_empty() {
        return Ok(None);
    }
    let mut head = [[0; 8]; 3];
    run.read_exact(head.as_flattened_mut())?;
    Ok(Some(head.map(u64::from_le_bytes)))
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
    fn records_come_out_in_order_however_many_runs_they_take() {
        let folder = tempfile::tempdir().unwrap();
        let keys = Vec::from_iter((0..5_000).map(|number| (number * 7_919 % 101, number)));
        let record = |key: Key| format!("{key:?}").into_bytes();
        for run_bytes in [10_000, usize::MAX] {
            let (mut sorter, mut sorted) = (Sorter::new(folder.path(), run_bytes), Vec::new());
            keys.iter().for_each(|&key| sorter.push(key, &record(key)).unwrap());
            assert_eq!(sorter.runs.is_empty(), run_bytes == usize::MAX);
            sorter.close().unwrap();
            sorter.finish(|it| Ok(it.to_vec()).map(|it| sorted.push(it))).unwrap();
            let expected = std::collections::BTreeSet::from_iter(keys.iter().copied());
            assert_eq!(sorted, Vec::from_iter(expected.into_iter().map(record)));
        }
    }
}
