//! The tables of one archive: their names, their checksums, and the cache of what was read from them.
//!
//! A table is opened for each read that misses the cache, and closed again. So an archive holds no
//! descriptor and no memory for a table that is not being used, however many it has.

use std::{
    fs::{self, File},
    io::{self, ErrorKind},
    ops::Range,
    os::unix::fs::{FileExt, MetadataExt},
    path::{Path, PathBuf},
    sync::Arc,
};

use quick_cache::Weighter;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::write_chunks::Rests;
use crate::{
    Error,
    error::{Result, damaged},
    recovery::EVENTS_HEAD,
    unreadable::Source,
};

pub(super) const EVENT_TABLES: &str = "events/tables";
pub(super) const DATED_FOLDER: &str = "index";
pub(super) const UNDATED_FOLDER: &str = "undated";
pub(super) const RUN_TABLES: &str = "index/tables";
pub(super) const SETTLED_TABLES: &str = "index/settled";
pub(super) const MIXED: &str = "the archive's index has files of another";
pub(super) const CHECKSUM_BYTES: usize = 8;
pub(super) type Checksum = [u8; CHECKSUM_BYTES];
/// A file is written this much at a time.
const BUFFER_BYTES: usize = 32 << 10;
/// What the cache spends on each entry besides its bytes.
const CACHE_OVERHEAD_BYTES: u64 = 192;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) enum Name {
    /// The head of the [events](super::events), which is the one file that is ever replaced.
    Head,
    Events(u64),
    /// A run of [dated keys](super::dated), with the first of its writes and the one after its last.
    Run(u64, u64),
    Settled(u64),
}

/// Gives a range of the bytes of one table.
pub(super) trait Read: FnMut(Range<u64>) -> Result<Vec<u8>> {}

impl<T: FnMut(Range<u64>) -> Result<Vec<u8>>> Read for T {}

/// An archive, one of its tables, and the number of a page or a block in that.
type CacheKey = (u64, Name, u64);
pub(super) type Cache = quick_cache::sync::Cache<CacheKey, Arc<[u8]>, ByBytes>;

#[derive(Clone)]
pub(super) struct ByBytes;

impl Weighter<CacheKey, Arc<[u8]>> for ByBytes {
    fn weight(&self, _: &CacheKey, bytes: &Arc<[u8]>) -> u64 {
        bytes.len() as u64 + CACHE_OVERHEAD_BYTES
    }
}

pub(super) fn new_cache(bytes: u64) -> Cache {
    Cache::with_weighter(bytes as usize >> 12, bytes, ByBytes)
}

#[derive(Clone)]
pub(super) struct Disk {
    pub dir: PathBuf,
    /// Differs each time that an archive is opened, so that none reads what another has cached.
    pub archive: u64,
    pub cache: Arc<Cache>,
}

impl Disk {
    pub fn path(&self, name: Name) -> PathBuf {
        self.dir.join(match name {
            Name::Head => EVENTS_HEAD.into(),
            Name::Events(number) => format!("{EVENT_TABLES}/{number}"),
            Name::Run(start, end) => format!("{RUN_TABLES}/{start}-{end}"),
            Name::Settled(number) => format!("{SETTLED_TABLES}/{number}"),
        })
    }

    pub fn read(&self, name: Name, range: Range<u64>) -> Result<Vec<u8>> {
        self.reader(name)(range)
    }

    /// Reads ranges of one table, which it opens at most once.
    pub fn reader(&self, name: Name) -> impl Read {
        let mut opened = None;
        move |range: Range<u64>| {
            let blame = |error| self.blame(name, error);
            let (file, path) = match &opened {
                Some(both) => both,
                None => {
                    let path = self.path(name);
                    opened.insert((File::open(&path).map_err(blame)?, path))
                }
            };
            read_range(file, path, range).map_err(blame)
        }
    }

    /// The last so many bytes of a table.
    pub fn read_end(&self, name: Name, bytes: usize) -> Result<Vec<u8>> {
        let length = fs::metadata(self.path(name)).map_err(|error| self.blame(name, error))?.len();
        let start = length.saturating_sub(bytes as u64);
        self.read(name, start..start + bytes as u64)
    }

    /// One piece of a table without its checksum. If it is not in the cache, `read` gives it with that.
    pub fn cached(
        &self,
        name: Name,
        piece: u64,
        read: impl FnOnce() -> Result<Vec<u8>>,
    ) -> Result<Arc<[u8]>> {
        let key = (self.archive, name, piece);
        if let Some(bytes) = self.cache.get(&key) {
            return Ok(bytes);
        }
        let bytes: Arc<[u8]> = self.unseal(name, piece, &read()?)?.into();
        self.cache.insert(key, bytes.clone());
        Ok(bytes)
    }

    pub fn clear_cache(&self) {
        self.cache.retain(|&(archive, ..), _| archive != self.archive);
    }

    /// Verifies a piece that ends with its checksum, and gives the rest.
    pub fn unseal<'a>(&self, name: Name, piece: u64, sealed: &'a [u8]) -> Result<&'a [u8]> {
        match sealed.split_last_chunk() {
            Some((bytes, sum)) if *sum == checksum(name, piece, bytes) => Ok(bytes),
            _ => damaged(format!("{} fails its checksum", self.path(name).display())),
        }
    }

    fn blame(&self, name: Name, error: io::Error) -> Error {
        classify(io::Error::new(error.kind(), format!("{}: {error}", self.path(name).display())))
    }
}

pub(super) fn read_range(file: &File, path: &Path, range: Range<u64>) -> io::Result<Vec<u8>> {
    let mut bytes = vec![0; (range.end - range.start) as usize];
    Source::in_archive(path).read_at(file, &mut bytes, range.start).map(|()| bytes)
}

/// It depends on the piece's place within the archive. Other archives have the same places, so each kind
/// of table must also tie its pieces to its own.
pub(super) fn checksum(name: Name, piece: u64, bytes: &[u8]) -> Checksum {
    let place = match name {
        Name::Head => [0, 0, 0, piece],
        Name::Events(number) => [1, number, 0, piece],
        Name::Run(start, end) => [2, start, end, piece],
        Name::Settled(number) => [3, number, 0, piece],
    };
    xxh3_64_with_seed(bytes, xxh3_64(place.map(u64::to_le_bytes).as_flattened())).to_le_bytes()
}

/// Adds pieces to a file, and hands them to the disk a write chunk at a time.
pub(super) struct Appender {
    file: File,
    path: PathBuf,
    name: Name,
    /// Where the buffer goes.
    offset: u64,
    buffer: Vec<u8>,
}

impl Appender {
    /// Continues the file at `offset`. Whatever a crash has left beyond that is cut off.
    pub fn new(path: &Path, name: Name, offset: u64) -> Result<Self> {
        // Since a doubling, the shard's other half has this very file.
        if fs::metadata(path).is_ok_and(|file| file.nlink() > 1) {
            crate::files::copy_file(path, &draft_of(path))?;
            publish(path)?;
        }
        let file = File::options().write(true).create(offset == 0).truncate(false).open(path);
        let file = file.map_err(classify)?;
        file.set_len(offset)?;
        Ok(Self { file, path: path.into(), name, offset, buffer: Vec::new() })
    }

    pub fn len(&self) -> u64 {
        self.offset + self.buffer.len() as u64
    }

    pub fn push(&mut self, piece: u64, bytes: &[u8], rests: &mut Rests) -> Result<Checksum> {
        let checksum = checksum(self.name, piece, bytes);
        self.buffer.extend_from_slice(bytes);
        self.buffer.extend(checksum);
        if self.buffer.len() >= BUFFER_BYTES {
            self.flush()?;
        }
        if rests.take(bytes.len())? {
            self.flush()?;
            crate::files::write_out(&self.file)?;
        }
        Ok(checksum)
    }

    pub fn sync(&mut self) -> Result<()> {
        self.flush()?;
        Ok(sync(&self.path, || self.file.sync_data())?)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.file.write_all_at(&self.buffer, self.offset)?;
        self.offset = self.len();
        self.buffer.clear();
        Ok(())
    }
}

/// The name of a file while it is being written.
pub(super) fn draft_of(path: &Path) -> PathBuf {
    path.with_extension("draft")
}

/// Gives a draft that has been synced its name, durably.
pub(super) fn publish(path: &Path) -> Result<()> {
    fs::rename(draft_of(path), path).map_err(classify)?;
    sync_folder(path.parent().expect("it is in one"))
}

/// Makes a folder, and syncs so many of those that lead to it. A process that was killed may have
/// made them and not got that far.
pub(super) fn make_folder(dir: &Path, depth: usize) -> Result<()> {
    fs::create_dir_all(dir)?;
    dir.ancestors().skip(1).take(depth).try_for_each(sync_folder)
}

pub(super) fn sync_folder(dir: &Path) -> Result<()> {
    sync(dir, || File::open(dir)?.sync_all()).map_err(classify)
}

/// A test may stage a crash on either side of a sync.
pub(super) fn sync(_path: &Path, sync: impl FnOnce() -> io::Result<()>) -> io::Result<()> {
    #[cfg(test)]
    super::tests::history::note_sync(_path, false);
    sync()?;
    #[cfg(test)]
    super::tests::history::note_sync(_path, true);
    Ok(())
}

/// A file that is absent, short or senseless is damage. A disk that is full or failing is not.
pub(super) fn classify(error: io::Error) -> Error {
    match error.kind() {
        ErrorKind::NotFound
        | ErrorKind::UnexpectedEof
        | ErrorKind::InvalidData
        | ErrorKind::InvalidInput => Error::Damaged(format!("the archive is unreadable ({error})")),
        _ => Error::Io(error),
    }
}

pub(super) fn unreadable<E>(_: E) -> Error {
    Error::Damaged("the archive holds something that it never wrote".into())
}
