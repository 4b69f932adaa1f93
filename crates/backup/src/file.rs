//! A shard's files: items in the wire's frames, under one hash that the manifest keeps.

use std::{
    fs::File,
    io::{BufWriter, Read, Seek, Write},
    marker::PhantomData,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, ensure};
use serde::{Serialize, de::DeserializeOwned};
use tokio::io::AsyncWriteExt;
use tollgate_ledger::{Event, ShardId};
use tollgate_wire::frame::{self, FRAME_BYTES_MAX};

const READ_BYTES: u64 = 1 << 20;

/// One large sync would hold up those of any replica that shares the disk.
const UNSYNCED_BYTES_MAX: usize = 1 << 20;

/// Only their owner may read a backup's files: the books hold the secret that seals tickets.
pub(crate) const PRIVATE: u32 = 0o600;

#[derive(Clone, Copy)]
pub(crate) enum Part {
    Books,
    Events,
    /// A folder that is there only while the shard is being made from a store.
    Replay,
}

impl Part {
    /// Whether a shard's file may have this name.
    pub fn is_name(name: &str) -> bool {
        let parts = name.strip_prefix("shard-").and_then(|rest| rest.split_once('.'));
        matches!(parts, Some((shard, "books" | "events" | "replay")) if shard.parse::<ShardId>().is_ok())
    }

    pub fn path(self, dir: &Path, shard: ShardId) -> PathBuf {
        dir.join(match self {
            Self::Books => format!("shard-{shard}.books"),
            Self::Events => format!("shard-{shard}.events"),
            Self::Replay => format!("shard-{shard}.replay"),
        })
    }
}

pub(crate) struct Writer {
    path: PathBuf,
    file: tokio::fs::File,
    hasher: blake3::Hasher,
    unsynced: usize,
}

impl Writer {
    pub async fn create(path: PathBuf) -> Result<Self> {
        let mut options = tokio::fs::File::options();
        let file = options.write(true).create(true).truncate(true).mode(PRIVATE).open(&path);
        Ok(Self {
            file: in_time(&path, file).await?,
            path,
            hasher: Default::default(),
            unsynced: 0,
        })
    }

    pub async fn append(&mut self, items: &[impl Serialize]) -> Result<()> {
        let mut bytes = Vec::new();
        items.iter().for_each(|item| frame::encode(item, &mut bytes));
        self.hasher.update(&bytes);
        in_time(&self.path, self.file.write_all(&bytes)).await?;
        self.unsynced += bytes.len();
        if self.unsynced > UNSYNCED_BYTES_MAX {
            self.sync().await?;
        }
        Ok(())
    }

    /// Makes the file durable, and gives its hash.
    pub async fn finish(mut self) -> Result<String> {
        self.sync().await.map(|()| self.hasher.finalize().to_string())
    }

    async fn sync(&mut self) -> Result<()> {
        self.unsynced = 0;
        in_time(&self.path, self.file.flush()).await?;
        in_time(&self.path, self.file.sync_data()).await
    }
}

/// The shards forget nothing that a backup still needs, so it must not wait for its own disk for good.
async fn in_time<T>(path: &Path, work: impl Future<Output = std::io::Result<T>>) -> Result<T> {
    let result = tokio::time::timeout(crate::take::PIECE_DEADLINE_MIN, work).await;
    result.unwrap_or_else(|late| Err(late.into())).with_context(|| unwritable(path))
}

/// Events that are kept on disk for a while, in a file without a name.
pub(crate) struct Spool {
    dir: PathBuf,
    file: BufWriter<File>,
    frame: Vec<u8>,
}

impl Spool {
    pub fn create(dir: &Path) -> Result<Self> {
        let file = tempfile::tempfile_in(dir).with_context(|| unwritable(dir))?;
        Ok(Self { dir: dir.into(), file: BufWriter::new(file), frame: Vec::new() })
    }

    pub fn push(&mut self, event: &Event) -> Result<()> {
        self.frame.clear();
        frame::encode(event, &mut self.frame);
        self.file.write_all(&self.frame).with_context(|| unwritable(&self.dir))
    }

    pub fn flush(&mut self) -> Result<()> {
        self.file.flush().with_context(|| unwritable(&self.dir))
    }

    /// All that has been flushed. It ends any earlier reading.
    pub fn read(&self) -> Result<Reader<Event>> {
        let file = self.file.get_ref().try_clone().and_then(|mut it| it.rewind().map(|()| it));
        Ok(Reader::new(self.dir.clone(), file.with_context(|| unreadable(&self.dir))?))
    }
}

pub(crate) struct Reader<T> {
    path: PathBuf,
    file: File,
    /// Its first `used` bytes have been given out.
    buffer: Vec<u8>,
    used: usize,
    item: PhantomData<T>,
}

impl<T: DeserializeOwned> Reader<T> {
    pub fn open(path: PathBuf, hash: &str) -> Result<Self> {
        let mut hasher = blake3::Hasher::new();
        let file = File::open(&path).and_then(|mut file| {
            hasher.update_reader(&file)?;
            file.rewind().map(|()| file)
        });
        let file = file.with_context(|| unreadable(&path))?;
        let sound = hasher.finalize().to_string() == hash;
        ensure!(sound, "{} is damaged, or of another backup; use another copy", path.display());
        Ok(Self::new(path, file))
    }

    fn new(path: PathBuf, file: File) -> Self {
        Self { path, file, buffer: Vec::new(), used: 0, item: PhantomData }
    }

    fn read(&mut self) -> Result<Option<T>> {
        loop {
            let mut rest = &self.buffer[self.used..];
            if let Some(item) = frame::decode(&mut rest, FRAME_BYTES_MAX)? {
                self.used = self.buffer.len() - rest.len();
                return Ok(Some(item));
            }
            self.buffer.drain(..std::mem::take(&mut self.used));
            if (&self.file).take(READ_BYTES).read_to_end(&mut self.buffer)? == 0 {
                ensure!(self.buffer.is_empty(), "it ends within a frame");
                return Ok(None);
            }
        }
    }
}

impl<T: DeserializeOwned> Iterator for Reader<T> {
    type Item = Result<T>;

    fn next(&mut self) -> Option<Result<T>> {
        self.read().with_context(|| unreadable(&self.path)).transpose()
    }
}

pub(crate) fn unwritable(path: &Path) -> String {
    format!("cannot write {}", path.display())
}

pub(crate) fn unreadable(path: &Path) -> String {
    format!("cannot read {}", path.display())
}
