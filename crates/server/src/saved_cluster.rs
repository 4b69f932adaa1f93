//! All that a replica has learnt of the cluster file, kept in its data folder.
//!
//! Replicas pass changes on among themselves, so the file that one is started with may be behind.
//! Going back to it would let a replaced peer in again.

use std::{
    fs::{self, File},
    io::{self, Write},
    path::{Path, PathBuf},
};

use anyhow::{Context, Result};
use tollgate_wire::Cluster;
use tracing::warn;

pub struct SavedCluster {
    path: PathBuf,
    saved: Option<Cluster>,
}

impl SavedCluster {
    /// A damaged file is passed over, since peers know better.
    pub fn read(dir: &Path) -> Self {
        let path = dir.join("cluster.toml");
        let saved = fs::read(&path).ok().and_then(|bytes| {
            let saved = String::from_utf8_lossy(&bytes).parse::<Cluster>();
            saved.inspect_err(|error| warn!(%error, "ignoring {}", path.display())).ok()
        });
        Self { path, saved }
    }

    /// What a replica on `machine` goes by when it is started with `given`. A folder of another
    /// cluster is for storage to refuse.
    pub fn combine(&self, given: &Cluster, machine: &str) -> Result<Cluster> {
        match self.saved.as_ref().filter(|saved| saved.id == given.id) {
            Some(saved) => Ok(saved.restarted_with(given, machine)?),
            None => Ok(given.clone()),
        }
    }

    /// Returns once `cluster` is on disk.
    pub fn save(&mut self, cluster: &Cluster) -> Result<()> {
        if self.saved.as_ref() != Some(cluster) {
            self.write(cluster).with_context(|| format!("cannot write {}", self.path.display()))?;
            self.saved = Some(cluster.clone());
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
