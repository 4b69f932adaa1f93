//! The folder in which a webhook keeps its cursor.

use std::{
    fs::{File, TryLockError},
    io::ErrorKind,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, bail, ensure};
use serde::{Deserialize, Serialize};
use tollgate_gateway::events::StreamCursor;
use tollgate_ledger::{ShardId, WalletId};
use tollgate_wire::{Cluster, durable, text};

#[derive(Clone, Serialize, Deserialize)]
struct Saved {
    wallet: Option<WalletId>,
    shard: Option<ShardId>,
    #[serde(flatten)]
    place: Place,
    /// Where it had got to in the clusters that were lost, the latest first.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    lost: Vec<Place>,
}

/// How far one cluster's events have been delivered. Releases up to `fc1cbfc0` saved only the cursor.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Place {
    pub cursor: String,
    /// The cluster's ID.
    pub cluster: Option<String>,
    /// The cursor's [number of shards](StreamCursor::shard_count).
    pub shards: Option<u16>,
}

/// One webhook's folder, locked for as long as this lives.
pub struct Progress {
    file: PathBuf,
    cluster: String,
    /// Its cursor is empty until there is one for this cluster.
    saved: Saved,
    _lock: File,
}

impl Progress {
    /// Opens or creates the folder of a webhook for this wallet or shard, or for everything.
    pub fn open(
        dir: &Path,
        wallet: Option<WalletId>,
        shard: Option<ShardId>,
        cluster: &Cluster,
    ) -> Result<Self> {
        durable::create_folder(dir, 0o700)?;
        let lock = File::open(dir)?;
        match lock.try_lock() {
            Err(TryLockError::WouldBlock) => bail!("another webhook is using it"),
            result => result?,
        }
        let file = dir.join("cursor.json");
        let saved = match text::read(&file) {
            Err(error) if error.kind() == ErrorKind::NotFound => {
                Saved { wallet, shard, place: Place::default(), lost: Vec::new() }
            }
            text => {
                let mut saved: Saved =
                    serde_json::from_str(&text?).context("cursor.json is damaged")?;
                ensure!(!saved.place.cursor.is_empty(), "cursor.json is damaged");
                ensure!(
                    (saved.wallet, saved.shard) == (wallet, shard),
                    "it was made with another --wallet or --shard, and each needs its own folder"
                );
                if saved.place.was_lost_before(cluster) {
                    saved.lost.insert(0, std::mem::take(&mut saved.place));
                }
                saved
            }
        };
        Ok(Self { file, cluster: cluster.id.clone(), saved, _lock: lock })
    }

    /// The cursor that was saved last. A new folder has none, and nor has one whose cluster was [lost](Self::lost).
    pub fn cursor(&self) -> Option<&str> {
        Some(self.saved.place.cursor.as_str()).filter(|it| !it.is_empty())
    }

    /// Where it had got to in earlier clusters of this ledger, the latest first.
    pub fn lost(&self) -> &[Place] {
        &self.saved.lost
    }

    /// Syncs the cursor, if it has changed.
    pub fn save(&mut self, cursor: &StreamCursor) -> Result<()> {
        let (cluster, shards) = (Some(self.cluster.clone()), Some(cursor.shard_count()));
        let place = Place { cursor: cursor.text(), cluster, shards };
        if self.saved.place != place {
            let saved = Saved { place, ..self.saved.clone() };
            durable::replace_file(&self.file, &serde_json::to_vec(&saved)?)
                .with_context(|| format!("cannot write {}", self.file.display()))?;
            self.saved = saved;
        }
        Ok(())
    }
}

impl Place {
    /// Whether it is in another cluster of the ledger that `cluster` was restored from.
    fn was_lost_before(&self, cluster: &Cluster) -> bool {
        let is_relative = |id: &str| {
            id != cluster.id && Cluster::ledger_of(id) == Cluster::ledger_of(&cluster.id)
        };
        cluster.restored_from.is_some()
            && StreamCursor::parse(&self.cursor, cluster).is_none()
            && self.cluster.as_deref().is_none_or(is_relative)
    }
}
