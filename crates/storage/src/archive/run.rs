//! A file of undated keys: their fingerprints in order, each with the number of its event.
//!
//! Fingerprints are spread evenly, so a key's bucket follows from its fingerprint alone, and the file
//! needs no index in memory. Each bucket has a small record with a Bloom filter of its keys. So one
//! short read rules out nearly every absent key, and only the records, at two bytes a key, need stay
//! in the page cache. A small run keeps its records in memory, and saves even that read.
//!
//! ```text
//! header    the secret, the number of entries, a checksum
//! records   for each bucket: its filter, where its entries are, their checksum, its own checksum
//! entries   the fingerprint and the event's number, six bytes each
//! ```
//!
//! Numbers are little-endian. Each checksum is seeded with the file's name and the place of its bytes.
//!
//! Other shards have files of the same name. So each filter also has a *watermark*: a few bits that follow
//! from the index's secret and the record's place. It ties the record to the header, and the record has the
//! checksum of its entries. To `288e0d4b`, which must be able to read the file, they are the bits of other keys.

use std::{
    fs::File,
    ops::Range,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
    sync::{
        Arc, OnceLock,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
};

use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::{
    disk::{self, classify},
    key::{FINGERPRINT_BITS, SCATTER, Secret},
    write_chunks::Rests,
};
use crate::{
    error::{Result, damaged},
    unreadable::Source,
};

/// On average. That leaves 12.8 bits of filter for each, and about one mistake in 230.
const BUCKET_KEYS: u64 = 80;
const FILTER_BYTES: usize = 128;
const FILTER_PROBES: u32 = 6;
/// A watermark is the bits of so many made-up keys. Another filter has them all about once in 10^13.
const WATERMARK_KEYS: u64 = 6;
const HEADER_BYTES: usize = size_of::<Secret>() + 2 * 8;
const RECORD_BYTES: usize = FILTER_BYTES + 4 * 8;
const ENTRY_BYTES: usize = 12;
const NUMBER_BITS: u32 = 48;
/// A run is read and written this many buckets at a time, which is about 70 KB.
const CHUNK_BUCKETS: u64 = 64;

/// Ordered by fingerprint.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Entry(u128);

impl Entry {
    pub fn new(fingerprint: u64, number: u64) -> Self {
        assert!(number < 1 << NUMBER_BITS, "no shard has that many events");
        Self(u128::from(fingerprint) << NUMBER_BITS | u128::from(number))
    }

    pub fn fingerprint(self) -> u64 {
        (self.0 >> NUMBER_BITS) as u64
    }

    fn number(self) -> u64 {
        self.0 as u64 & ((1 << NUMBER_BITS) - 1)
    }

    fn decode(bytes: &[u8; ENTRY_BYTES]) -> Self {
        let mut wide = [0; 16];
        wide[..ENTRY_BYTES].copy_from_slice(bytes);
        Self(u128::from_le_bytes(wide))
    }
}

pub(super) struct Run {
    /// The archive's writes of undated keys are counted from 0. It holds those of these.
    pub writes: Range<u64>,
    pub entries: u64,
    /// The ID of its index.
    index: u64,
    path: PathBuf,
    /// Unset until [`keep_open`](Self::keep_open). Each read opens the file for itself meanwhile.
    file: OnceLock<File>,
    /// Empty unless it is small, and was written since the start.
    records: Vec<u8>,
    /// Whether to delete the file once nobody reads it.
    is_obsolete: AtomicBool,
}

/// Where a bucket's entries are, counted in entries, and their checksum.
struct Extent {
    entries: Range<u64>,
    checksum: u64,
}

impl Run {
    /// The writes that a file of this name holds, unless it is no finished run.
    pub fn parse_name(name: &str) -> Option<Range<u64>> {
        let (start, end) = name.split_once('-')?;
        Some(start.parse().ok()?..end.parse().ok()?)
    }

    pub fn open(dir: &Path, writes: Range<u64>) -> Result<(Self, Secret)> {
        let (mut run, mut header) = (Self::new(dir, writes, 0, 0), [0; HEADER_BYTES]);
        run.read_at(&mut header, 0)?;
        let (secret, entries) = run.unseal(&header, 0)?.split_first_chunk().expect("it fits");
        run.entries = word(entries, 0);
        run.index = index_id(secret);
        Ok((run, *secret))
    }

    /// Whether it has watermarks. Those of earlier releases have none, and are [made again](super::reindex).
    pub fn is_tied(&self) -> Result<bool> {
        let mut record = [0; RECORD_BYTES];
        self.read_at(&mut record, record_at(0))?;
        Ok(self.has_watermark(self.unseal(&record, record_at(0))?, 0))
    }

    /// Adds the numbers of the events whose keys have this fingerprint.
    pub fn find(&self, fingerprint: u64, numbers: &mut Vec<u64>) -> Result<()> {
        let (bucket, mut record) = (self.bucket_of(fingerprint), [0; RECORD_BYTES]);
        let is_ruled_out =
            |record: &[u8]| filter_bits(fingerprint).any(|(byte, bit)| record[byte] & bit == 0);
        if self.records.chunks(RECORD_BYTES).nth(bucket as usize).is_some_and(is_ruled_out) {
            return Ok(());
        }
        self.read_at(&mut record, record_at(bucket))?;
        let extent = self.extent(&record, bucket)?;
        if !is_ruled_out(&record) {
            let mut entries = Vec::new();
            self.read_entries(&[extent], &mut entries)?;
            entries.retain(|entry| entry.fingerprint() == fingerprint);
            numbers.extend(entries.into_iter().map(Entry::number));
        }
        Ok(())
    }

    /// Its buckets, in the pieces that are read at once.
    pub fn chunks(&self) -> impl DoubleEndedIterator<Item = Range<u64>> + use<> {
        let buckets = self.buckets();
        let starts = (0..buckets.div_ceil(CHUNK_BUCKETS)).map(|chunk| chunk * CHUNK_BUCKETS);
        starts.map(move |start| start..buckets.min(start + CHUNK_BUCKETS))
    }

    /// The chunk that begins with this bucket, if there is one.
    fn chunk_from(&self, start: u64) -> Option<Range<u64>> {
        (start < self.buckets()).then(|| start..self.buckets().min(start + CHUNK_BUCKETS))
    }

    /// Adds the entries of these buckets in order, having verified them. Says how many bytes it read.
    pub fn read(&self, buckets: Range<u64>, entries: &mut Vec<Entry>) -> Result<u64> {
        let mut bytes = vec![0; (buckets.end - buckets.start) as usize * RECORD_BYTES];
        self.read_at(&mut bytes, record_at(buckets.start))?;
        let records = bytes.as_chunks().0.iter().zip(buckets);
        let extents = records.map(|(record, bucket)| self.extent(record, bucket));
        let extents = extents.collect::<Result<Vec<_>>>()?;
        Ok((bytes.len() + self.read_entries(&extents, entries)?) as u64)
    }

    pub fn keep_open(&self) -> Result<()> {
        if self.file.get().is_none() {
            let file = File::open(&self.path).map_err(classify)?;
            self.file.get_or_init(|| file);
        }
        Ok(())
    }

    pub fn make_obsolete(&self) {
        self.is_obsolete.store(true, Relaxed);
    }

    fn new(dir: &Path, writes: Range<u64>, entries: u64, index: u64) -> Self {
        let path = dir.join(format!("{}-{}", writes.start, writes.end));
        Self {
            writes,
            entries,
            index,
            path,
            file: OnceLock::new(),
            records: Vec::new(),
            is_obsolete: false.into(),
        }
    }

    /// The records and the entries of these buckets, which come after so many entries.
    fn encode(
        &self,
        buckets: Range<u64>,
        mut before: u64,
        mut rest: &[Entry],
    ) -> (Vec<u8>, Vec<u8>) {
        let mut records = Vec::with_capacity(CHUNK_BUCKETS as usize * RECORD_BYTES);
        let mut bytes = Vec::with_capacity(rest.len() * ENTRY_BYTES);
        for bucket in buckets {
            let (end, mut filter) = (self.lowest_of(bucket + 1), [0; FILTER_BYTES]);
            let (record_start, entries_start, entries) = (records.len(), bytes.len(), rest);
            let count = entries.partition_point(|entry| entry.fingerprint() < end);
            self.watermark(bucket).for_each(|(byte, bit)| filter[byte] |= bit);
            for entry in &entries[..count] {
                filter_bits(entry.fingerprint()).for_each(|(byte, bit)| filter[byte] |= bit);
                bytes.extend_from_slice(&entry.0.to_le_bytes()[..ENTRY_BYTES]);
            }
            let checksum = self.checksum(&bytes[entries_start..], self.entry_at(before));
            records.extend_from_slice(&filter);
            records.extend([before, count as u64, checksum].map(u64::to_le_bytes).as_flattened());
            records
                .extend(self.checksum(&records[record_start..], record_at(bucket)).to_le_bytes());
            (before, rest) = (before + count as u64, &entries[count..]);
        }
        (records, bytes)
    }

    fn extent(&self, record: &[u8; RECORD_BYTES], bucket: u64) -> Result<Extent> {
        let words = &self.unseal(record, record_at(bucket))?[FILTER_BYTES..];
        if !self.has_watermark(record, bucket) {
            return damaged(format!("{} holds a record of another index", self.path.display()));
        }
        let (first, count) = (word(words, 0), word(words, 1));
        Ok(Extent { entries: first..first + count, checksum: word(words, 2) })
    }

    fn watermark(&self, bucket: u64) -> impl Iterator<Item = (usize, u8)> {
        (0..WATERMARK_KEYS).flat_map(move |key| {
            let key = [self.index, key].map(u64::to_le_bytes);
            filter_bits(self.checksum(key.as_flattened(), record_at(bucket)))
        })
    }

    fn has_watermark(&self, record: &[u8], bucket: u64) -> bool {
        self.watermark(bucket).all(|(byte, bit)| record[byte] & bit != 0)
    }

    /// Adds the entries of consecutive buckets, and says how many bytes they take.
    fn read_entries(&self, extents: &[Extent], entries: &mut Vec<Entry>) -> Result<usize> {
        let size =
            |extent: &Extent| (extent.entries.end - extent.entries.start) as usize * ENTRY_BYTES;
        let mut bytes = vec![0; extents.iter().map(size).sum()];
        self.read_at(&mut bytes, self.entry_at(extents[0].entries.start))?;
        let mut rest = &bytes[..];
        for extent in extents {
            let own = rest.split_off(..size(extent)).expect("all were read");
            if self.checksum(own, self.entry_at(extent.entries.start)) != extent.checksum {
                return self.damaged();
            }
        }
        entries.extend(bytes.as_chunks().0.iter().map(Entry::decode));
        Ok(bytes.len())
    }

    fn read_at(&self, bytes: &mut [u8], offset: u64) -> Result<()> {
        let mut read = |file: &File| Source::in_archive(&self.path).read_at(file, bytes, offset);
        match self.file.get() {
            Some(file) => read(file),
            None => File::open(&self.path).and_then(|file| read(&file)),
        }
        .map_err(classify)
    }

    /// Verifies bytes that end with their checksum, and gives the rest.
    fn unseal<'a>(&self, sealed: &'a [u8], offset: u64) -> Result<&'a [u8]> {
        let (bytes, checksum) = sealed.split_at(sealed.len() - 8);
        if self.checksum(bytes, offset) == word(checksum, 0) { Ok(bytes) } else { self.damaged() }
    }

    fn checksum(&self, bytes: &[u8], offset: u64) -> u64 {
        let name = self.writes.start.wrapping_mul(SCATTER) ^ self.writes.end;
        xxh3_64_with_seed(bytes, name.wrapping_mul(SCATTER) ^ offset)
    }

    fn damaged<T>(&self) -> Result<T> {
        damaged(format!("{} fails its checksum", self.path.display()))
    }

    fn buckets(&self) -> u64 {
        self.entries.div_ceil(BUCKET_KEYS)
    }

    fn bucket_of(&self, fingerprint: u64) -> u64 {
        ((u128::from(fingerprint) * u128::from(self.buckets())) >> FINGERPRINT_BITS) as u64
    }

    /// The lowest fingerprint that is in this bucket or a later one.
    fn lowest_of(&self, bucket: u64) -> u64 {
        (u128::from(bucket) << FINGERPRINT_BITS).div_ceil(self.buckets().into()) as u64
    }

    fn entry_at(&self, place: u64) -> u64 {
        record_at(self.buckets()) + place * ENTRY_BYTES as u64
    }
}

/// A run that is being written, a chunk at a time.
pub(super) struct Draft {
    run: Run,
    file: File,
    rests: Rests,
    keeps_records: bool,
    /// How many buckets and entries it has so far.
    buckets: u64,
    entries: u64,
}

impl Draft {
    /// For a run of so many `entries`. Its records stay in memory if they take no more than `kept_bytes_max`.
    pub fn new(
        (dir, writes, secret): (&Path, Range<u64>, &Secret),
        entries: u64,
        (rests, kept_bytes_max): (Rests, usize),
    ) -> Result<Self> {
        let mut run = Run::new(dir, writes, entries, index_id(secret));
        let records_bytes = run.buckets() as usize * RECORD_BYTES;
        let keeps_records = records_bytes <= kept_bytes_max;
        run.records.reserve_exact(if keeps_records { records_bytes } else { 0 });
        let file = File::create(disk::draft_of(&run.path)).map_err(classify)?;
        let mut header = [&secret[..], &entries.to_le_bytes()].concat();
        header.extend(run.checksum(&header, 0).to_le_bytes());
        file.write_all_at(&header, 0)?;
        Ok(Self { run, file, rests, keeps_records, buckets: 0, entries: 0 })
    }

    /// Writes about so many more entries, and says whether any are left.
    ///
    /// Each call of `fill` adds, in any order, all that are left with fingerprints below a bound.
    pub fn write(
        &mut self,
        entries: u64,
        mut fill: impl FnMut(u64, &mut Vec<Entry>) -> Result<()>,
    ) -> Result<bool> {
        let (run, until, mut chunk) = (&mut self.run, self.entries + entries, Vec::new());
        while let Some(buckets) = run.chunk_from(self.buckets) {
            if self.entries > until {
                return Ok(true);
            }
            chunk.clear();
            fill(run.lowest_of(buckets.end), &mut chunk)?;
            // This sort merges the stretches that are in order already.
            chunk.sort();
            let (records, bytes) = run.encode(buckets.clone(), self.entries, &chunk);
            self.file.write_all_at(&records, record_at(buckets.start))?;
            self.file.write_all_at(&bytes, run.entry_at(self.entries))?;
            if self.keeps_records {
                run.records.extend_from_slice(&records);
            }
            (self.buckets, self.entries) = (buckets.end, self.entries + chunk.len() as u64);
            if self.rests.take(records.len() + bytes.len())? {
                crate::files::write_out(&self.file)?;
            }
        }
        Ok(false)
    }

    /// Gives the run its name, durably.
    pub fn finish(self) -> Result<Run> {
        assert_eq!(self.entries, self.run.entries, "a run gets all its entries");
        disk::sync(&disk::draft_of(&self.run.path), || self.file.sync_all())?;
        disk::publish(&self.run.path)?;
        Ok(self.run)
    }
}

/// Reads a run's entries in order.
pub(super) struct Reader {
    pub run: Arc<Run>,
    /// How many buckets have been read, the last of them into `chunk`, and how much of that was taken.
    buckets: u64,
    chunk: Vec<Entry>,
    taken: usize,
}

impl Reader {
    pub fn new(run: Arc<Run>) -> Self {
        Self { run, buckets: 0, chunk: Vec::new(), taken: 0 }
    }

    /// Adds the next entries, as far as a bound on their fingerprints.
    pub fn read_below(&mut self, bound: u64, entries: &mut Vec<Entry>) -> Result<()> {
        loop {
            let below = take_below(&mut &self.chunk[self.taken..], bound);
            entries.extend_from_slice(below);
            self.taken += below.len();
            let next = self.run.chunk_from(self.buckets).filter(|_| self.taken == self.chunk.len());
            let Some(buckets) = next else { return Ok(()) };
            self.chunk.clear();
            (self.buckets, self.taken) = (buckets.end, 0);
            self.run.read(buckets, &mut self.chunk)?;
        }
    }
}

pub(super) fn take_below<'a>(entries: &mut &'a [Entry], bound: u64) -> &'a [Entry] {
    let count = entries.partition_point(|entry| entry.fingerprint() < bound);
    entries.split_off(..count).expect("there are that many")
}

impl Drop for Run {
    fn drop(&mut self) {
        if self.is_obsolete.load(Relaxed) {
            // If it stays, the next opening deletes it.
            let _ = crate::disposal::remove_file(&self.path);
        }
    }
}

/// Tells the index with this secret from any other.
pub(super) fn index_id(secret: &Secret) -> u64 {
    xxh3_64(secret)
}

fn record_at(bucket: u64) -> u64 {
    HEADER_BYTES as u64 + bucket * RECORD_BYTES as u64
}

fn word(bytes: &[u8], place: usize) -> u64 {
    u64::from_le_bytes(bytes.as_chunks().0[place])
}

/// The bits that a fingerprint sets in its bucket's filter, each as a byte's place and a mask.
fn filter_bits(fingerprint: u64) -> impl Iterator<Item = (usize, u8)> {
    let scattered = fingerprint.wrapping_mul(SCATTER);
    (0..FILTER_PROBES).map(move |probe| {
        let bit = (scattered >> (4 + 10 * probe)) as usize % (8 * FILTER_BYTES);
        (bit / 8, 1 << (bit % 8))
    })
}
