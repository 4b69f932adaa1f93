//! The latest revision of the cluster file that a replica has heard of, kept in its data folder.
//!
//! Replicas pass revisions on among themselves, so the file that one is started with may be behind.
//! Going back to it would let a replaced peer in again.

use std::{
    fs::{self, File},
    io::{self, Write},
    path::{Path, PathBuf},
};

use anyhow::{Context, Result};
use tollgate_wire::Cluster;
use tracing::{info, warn};

pub struct RevisionFile {
    path: PathBuf,
    saved: Option<u64>,
}

impl RevisionFile {
    pub fn new(dir: &Path) -> Self {
        Self { path: dir.join("cluster.toml"), saved: None }
    }

    /// The later of `given` and what is saved. A damaged file is passed over: peers know better.
    pub fn latest(&mut self, given: &Cluster) -> Cluster {
        let Ok(bytes) = fs::read(&self.path) else { return given.clone() };
        let saved = String::from_utf8_lossy(&bytes).parse::<Cluster>();
        let saved = saved.inspect_err(|error| warn!(%error, "ignoring {}", self.path.display()));
        let saved = saved.ok().filter(|saved| saved.id == given.id);
        self.saved = saved.as_ref().map(|saved| saved.revision);
        let later = saved.filter(|saved| saved.revision > given.revision);
        later
            .inspect(|later| info!(later.revision, "going by the data folder's cluster file"))
            .unwrap_or_else(|| given.clone())
    }

    /// Returns once `cluster`'s revision is on disk.
    pub fn save(&mut self, cluster: &Cluster) -> Result<()> {
        if self.saved != Some(cluster.revision) {
            self.write(cluster).with_context(|| format!("cannot write {}", self.path.display()))?;
            self.saved = Some(cluster.revision);
        }
        Ok(())
    }

    fn write(&self, cluster: &Cluster) -> io::Result<()> {
        let draft = self.path.with_extension("toml.new");
        let mut file = File::create(&draft)?;
        file.write_all(cluster.to_string().as_bytes())?;
        file.sync_all()?;
        fs::rename(draft, &self.path)?;
        File::open(self.path.with_file_name("."))?.sync_all()
    }
}
