//! The supervisor's copy of the cluster file, which its processes are started with.

use std::{
    path::PathBuf,
    sync::{Mutex, MutexGuard},
};

use anyhow::Result;
use tollgate_wire::Cluster;

use crate::{folder::write_whole, write_cluster};

/// The file, and the text that it was last given.
#[derive(Default)]
pub(crate) struct OwnCopy(Mutex<Option<(PathBuf, String)>>);

impl OwnCopy {
    pub fn save(&self, path: PathBuf, cluster: &Cluster) -> Result<()> {
        // A dev cluster has no other file, so this one is its user's to edit.
        if cluster.dev {
            return write_cluster(&path, cluster);
        }
        let (mut saved, text) = (self.lock(), cluster.sealed());
        write_whole(&path, &text)?;
        *saved = Some((path, text));
        Ok(())
    }

    /// Writes it again if it is damaged. A process that starts would take the damage for an operator's edit.
    pub fn repair(&self) -> Result<()> {
        if let Some((path, text)) = &*self.lock()
            && !matches!(Cluster::read_sealed(path), Ok(Some(_)))
        {
            tracing::warn!("writing {} again, since it is damaged", path.display());
            write_whole(path, text)?;
        }
        Ok(())
    }

    fn lock(&self) -> MutexGuard<'_, Option<(PathBuf, String)>> {
        self.0.lock().expect("no holder panics")
    }
}
