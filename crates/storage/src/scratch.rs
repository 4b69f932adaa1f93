//! A large file of passing use, which keeps [out of the way of the logs](crate::background) on its disk.

use std::{
    fs::File,
    io::{self, Write},
    os::unix::fs::FileExt,
    thread,
    time::Instant,
};

use crate::{
    disposal,
    files::{REST_MIN, WRITE_CHUNK_BYTES, write_out},
};

/// It is written a write chunk at a time, and gives its blocks back a few at a time. So all calls may wait long.
pub struct ScratchFile {
    file: File,
    write_chunk: Vec<u8>,
    written: u64,
}

impl ScratchFile {
    /// Takes an empty file that has no name.
    pub fn new(file: File) -> Self {
        Self { file, write_chunk: Vec::new(), written: 0 }
    }

    /// How many bytes have been flushed.
    pub fn written(&self) -> u64 {
        self.written
    }

    /// Fills `bytes` with some that have been flushed.
    pub fn read_at(&self, offset: u64, bytes: &mut [u8]) -> io::Result<()> {
        self.file.read_exact_at(bytes, offset)
    }
}

impl Write for ScratchFile {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        if self.write_chunk.len() >= WRITE_CHUNK_BYTES {
            self.flush()?;
        }
        self.write_chunk.extend_from_slice(bytes);
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        self.file.write_all_at(&self.write_chunk, self.written)?;
        write_out(&self.file)?;
        self.written += self.write_chunk.len() as u64;
        self.write_chunk.clear();
        thread::sleep(REST_MIN);
        Ok(())
    }
}

impl Drop for ScratchFile {
    fn drop(&mut self) {
        _ = disposal::empty(&self.file, Instant::now());
    }
}
