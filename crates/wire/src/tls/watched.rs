//! Taking up certificates that change on disk, with no restart.

use std::{
    fs,
    path::PathBuf,
    sync::{Arc, PoisonError, RwLock},
    thread,
    time::Duration,
};

use super::TlsError;

const POLL_INTERVAL: Duration = Duration::from_millis(250);

/// What some files held when they were last usable. A thread watches them until the last clone is dropped.
#[derive(Debug)]
pub struct Watched<T>(Arc<RwLock<Arc<T>>>);

impl<T> Clone for Watched<T> {
    fn clone(&self) -> Self {
        Self(self.0.clone())
    }
}

impl<T: Send + Sync + 'static> Watched<T> {
    /// A value that never changes.
    pub fn fixed(value: Arc<T>) -> Self {
        Self(Arc::new(RwLock::new(value)))
    }

    /// Calls `load` now, and again whenever one of the files has changed. Only the first call must succeed.
    pub(super) fn start(
        paths: Vec<PathBuf>,
        mut load: impl FnMut() -> Result<T, TlsError> + Send + 'static,
    ) -> Result<Self, TlsError> {
        let mut loaded = contents(&paths);
        let watched = Self::fixed(load()?.into());
        let shared = Arc::downgrade(&watched.0);
        let mut complaint = None;
        let watch = move || {
            loop {
                thread::sleep(POLL_INTERVAL);
                let Some(shared) = shared.upgrade() else { return };
                let seen = contents(&paths);
                if seen == loaded {
                    complaint = None;
                    continue;
                }
                // Files that fail are tried each time, since a certificate may become valid.
                match load() {
                    Ok(value) => {
                        *shared.write().unwrap_or_else(PoisonError::into_inner) = value.into();
                        loaded = seen;
                        tracing::info!(files = ?paths, "took up new certificates");
                    }
                    Err(error) => {
                        let why = error.to_string();
                        if complaint.as_ref() != Some(&why) {
                            tracing::warn!("keeping the earlier certificates: {why}");
                        }
                        complaint = Some(why);
                    }
                }
            }
        };
        thread::Builder::new()
            .name("certificates".into())
            .spawn(watch)
            .map_err(TlsError::Thread)?;
        Ok(watched)
    }

    /// The latest value.
    pub fn get(&self) -> Arc<T> {
        self.0.read().unwrap_or_else(PoisonError::into_inner).clone()
    }

    /// Brings `known` up to date, and says whether it was not.
    pub fn refresh(&self, known: &mut Arc<T>) -> bool {
        let earlier = std::mem::replace(known, self.get());
        !Arc::ptr_eq(&earlier, known)
    }
}

/// Contents are compared, since tools that copy files often keep their times. A pipe can be read
/// only once, so it is left alone.
fn contents(paths: &[PathBuf]) -> Vec<Option<Vec<u8>>> {
    paths.iter().map(|path| if path.is_file() { fs::read(path).ok() } else { None }).collect()
}
