//! The supervisor's copy of the cluster file, which its processes are started with.

use std::{
    path::{Path, PathBuf},
    sync::{Mutex, MutexGuard},
    time::SystemTime,
};

use anyhow::Result;
use tollgate_wire::Cluster;

use crate::{folder::write_whole, write_cluster};

/// The file, the text that it was last given, and its time then.
#[derive(Default)]
pub(crate) struct OwnCopy(Mutex<Option<Saved>>);

type Saved = (PathBuf, String, Option<SystemTime>);

impl OwnCopy {
    pub fn save(&self, path: PathBuf, cluster: &Cluster) -> Result<()> {
        // A dev cluster has no other file, so this one is its user's to edit.
        if cluster.dev {
            return write_cluster(&path, cluster);
        }
        let (mut saved, text) = (self.lock(), cluster.sealed());
        write_whole(&path, &text)?;
        let time = modified(&path);
        *saved = Some((path, text, time));
        Ok(())
    }

    /// Writes it again if it is damaged or edited. A process that starts would go by what nobody has checked.
    pub fn repair(&self) -> Result<()> {
        if let Some((path, text, time)) = &mut *self.lock()
            && !matches!(Cluster::read_unedited(path), Ok(Some(_)))
        {
            tracing::warn!("writing {} again, since it is damaged or edited", path.display());
            write_whole(path, text)?;
            *time = modified(path);
        }
        Ok(())
    }

    /// The same, unless somebody has written to it. It may also be the file that an operator gives to `up`.
    pub fn repair_unless_edited(&self) -> Result<()> {
        let is_edited = self.lock().as_ref().is_some_and(|(path, _, time)| modified(path) != *time);
        if is_edited { Ok(()) } else { self.repair() }
    }

    fn lock(&self) -> MutexGuard<'_, Option<Saved>> {
        self.0.lock().expect("no holder panics")
    }
}

fn modified(path: &Path) -> Option<SystemTime> {
    path.metadata().and_then(|file| file.modified()).ok()
}
