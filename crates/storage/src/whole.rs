//! Files that appear whole or not at all.

use std::io;

use xxhash_rust::xxh3::{Xxh3Default, xxh3_64};

use crate::{
    background::Pace,
    files::{File, Files, WRITE_CHUNK_BYTES},
};

/// A file being written under another name, a write chunk at a time.
pub(crate) struct Draft<'a> {
    files: &'a dyn Files,
    name: &'a str,
    file: Box<dyn File>,
    written: u64,
    write_chunk: Vec<u8>,
    hash: Xxh3Default,
    pace: Pace,
}

impl<'a> Draft<'a> {
    pub fn new(files: &'a dyn Files, name: &'a str) -> io::Result<Self> {
        files.remove(&draft_name(name))?;
        let file = files.open(&draft_name(name))?;
        let (hash, pace) = (Xxh3Default::new(), Pace::default());
        Ok(Self { files, name, file, written: 0, write_chunk: Vec::new(), hash, pace })
    }

    pub fn at(self, pace: Pace) -> Self {
        Self { pace, ..self }
    }

    pub fn push(&mut self, bytes: &[u8]) -> io::Result<()> {
        self.hash.update(bytes);
        self.write_chunk.extend_from_slice(bytes);
        if self.write_chunk.len() >= WRITE_CHUNK_BYTES {
            self.flush()?;
            self.file.write_out()?;
            self.files.rest(self.pace);
        }
        Ok(())
    }

    pub fn len(&self) -> u64 {
        self.written + self.write_chunk.len() as u64
    }

    /// Ends the file with a checksum of all of it, for [`verified`].
    pub fn push_checksum(&mut self) -> io::Result<()> {
        self.push(&self.hash.digest().to_le_bytes())
    }

    /// Replaces any file of that name, durably.
    pub fn publish(mut self) -> io::Result<()> {
        self.flush()?;
        self.file.sync()?;
        self.files.rename(&draft_name(self.name), self.name)?;
        self.files.sync_names()
    }

    fn flush(&mut self) -> io::Result<()> {
        self.file.write_at(self.written, &self.write_chunk)?;
        self.written += self.write_chunk.len() as u64;
        self.write_chunk.clear();
        Ok(())
    }
}

pub(crate) fn draft_name(name: &str) -> String {
    format!("{name}.draft")
}

/// What precedes a file's checksum, if that is right.
pub(crate) fn verified(file: &[u8]) -> Option<&[u8]> {
    let (body, checksum) = file.split_last_chunk()?;
    (xxh3_64(body) == u64::from_le_bytes(*checksum)).then_some(body)
}
