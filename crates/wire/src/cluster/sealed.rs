//! The copies of the cluster file that Tollgate keeps for itself.
//!
//! Their first line is a checksum of the rest. It is a comment, so `288e0d4b` can read them, and an operator
//! can edit a copy and give it to the machines as any other file.

use std::{fs, io::ErrorKind, path::Path};

use xxhash_rust::xxh3::xxh3_64;

use super::{BadCluster, Cluster};
use crate::text;

const SEAL: &str = "# Tollgate keeps this file for itself, so edit only a copy. Checksum: ";

impl Cluster {
    /// The file's text, behind its checksum.
    pub fn sealed(&self) -> String {
        seal(&self.to_string())
    }

    /// Reads a copy that was saved earlier, if there is one. An error means that it is damaged.
    ///
    /// Earlier releases wrote no checksum. If damage has made ours pass for another comment, the rest is sound.
    pub fn read_sealed(path: &Path) -> Result<Option<Self>, BadCluster> {
        Self::read_checked(path, false)
    }

    /// Reads a copy only if it bears its checksum. Anything else may be an edit that nobody has accepted.
    pub fn read_unedited(path: &Path) -> Result<Option<Self>, BadCluster> {
        Self::read_checked(path, true)
    }

    /// How a process reads the later revisions of the file that it was started with. If that is the copy
    /// of `tollgate up`, only what `up` has written there counts.
    pub fn reader_for(path: &Path) -> fn(&Path) -> Result<Option<Self>, BadCluster> {
        if Self::read_unedited(path).is_ok() { Self::read_unedited } else { Self::read_sealed }
    }

    fn read_checked(path: &Path, needs_seal: bool) -> Result<Option<Self>, BadCluster> {
        let unreadable = |error: std::io::Error| BadCluster(error.to_string());
        let bytes = match fs::read(path) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
            bytes => bytes.map_err(unreadable)?,
        };
        let text = text::decode(&bytes).map_err(unreadable)?;
        let (_, rest) = text.split_once('\n').unwrap_or_default();
        if (needs_seal || text.starts_with(SEAL)) && text != seal(rest) {
            return Err(BadCluster("it fails its checksum".into()));
        }
        text.parse().map(Some)
    }
}

fn seal(text: &str) -> String {
    format!("{SEAL}{:016x}\n{text}", xxh3_64(text.as_bytes()))
}
