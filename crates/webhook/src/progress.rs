//! The folder in which a webhook keeps its cursor.

use std::{
    fs::{File, TryLockError},
    io::ErrorKind,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, bail, ensure};
use serde::{Deserialize, Serialize};
use tollgate_gateway::events::{StreamCursor, unix_ms};
use tollgate_ledger::{ShardId, WalletId};
use tollgate_wire::{Cluster, durable, text};

#[derive(Serialize, Deserialize)]
struct Saved {
    wallet: Option<WalletId>,
    shard: Option<ShardId>,
    cursor: String,
    /// The ID of the cursor's cluster. Releases up to `fc1cbfc0` saved none.
    cluster: Option<String>,
    /// The time up to which such a release may have delivered events, under the IDs that it gave.
    #[serde(skip_serializing_if = "Option::is_none")]
    earlier_until_ms: Option<u64>,
}

/// How far the cluster's clocks may be ahead of this machine's.
const CLOCK_SLACK_MS: u64 = 60_000;

/// What a folder has for the cluster that is read now.
pub enum Found<'a> {
    Nothing,
    Cursor(&'a str),
    /// The cursor of the cluster that this one was restored from.
    LostCursor(&'a str),
}

/// One webhook's folder, locked for as long as this lives.
pub struct Progress {
    file: PathBuf,
    wallet: Option<WalletId>,
    shard: Option<ShardId>,
    cluster: String,
    earlier_until_ms: Option<u64>,
    cursor: Option<String>,
    is_cursor_lost: bool,
    is_saved: bool,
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
            Err(error) if error.kind() == ErrorKind::NotFound => None,
            text => {
                let saved: Saved =
                    serde_json::from_str(&text?).context("cursor.json is damaged")?;
                ensure!(
                    (saved.wallet, saved.shard) == (wallet, shard),
                    "it was made with another --wallet or --shard, and each needs its own folder"
                );
                Some(saved)
            }
        };
        let is_lost = |saved: &Saved| {
            let is_same_ledger = |id| Cluster::ledger_of(id) == Cluster::ledger_of(&cluster.id);
            cluster.restored_from.is_some()
                && StreamCursor::parse(&saved.cursor, cluster).is_none()
                && saved.cluster.as_deref().is_none_or(|id| id != cluster.id && is_same_ledger(id))
        };
        let is_cursor_lost = saved.as_ref().is_some_and(is_lost);
        let earlier_until_ms = saved.as_ref().filter(|_| !is_cursor_lost).and_then(|saved| {
            let is_earlier = saved.cluster.is_none();
            saved.earlier_until_ms.or(is_earlier.then(|| unix_ms() + CLOCK_SLACK_MS))
        });
        Ok(Self {
            file,
            wallet,
            shard,
            cluster: cluster.id.clone(),
            earlier_until_ms,
            cursor: saved.map(|it| it.cursor),
            is_cursor_lost,
            is_saved: false,
            _lock: lock,
        })
    }

    /// What the folder had when it was opened. Ask before the first [`save`](Self::save).
    pub fn found(&self) -> Found<'_> {
        match &self.cursor {
            None => Found::Nothing,
            Some(cursor) if self.is_cursor_lost => Found::LostCursor(cursor),
            Some(cursor) => Found::Cursor(cursor),
        }
    }

    /// The time up to which an earlier release may have delivered events from this folder.
    pub fn earlier_until_ms(&self) -> Option<u64> {
        self.earlier_until_ms
    }

    /// Syncs the cursor, if it has changed.
    pub fn save(&mut self, cursor: String) -> Result<()> {
        if !self.is_saved || self.cursor.as_ref() != Some(&cursor) {
            let saved = Saved {
                wallet: self.wallet,
                shard: self.shard,
                cursor,
                cluster: Some(self.cluster.clone()),
                earlier_until_ms: self.earlier_until_ms,
            };
            durable::replace_file(&self.file, &serde_json::to_vec(&saved)?)
                .with_context(|| format!("cannot write {}", self.file.display()))?;
            (self.cursor, self.is_saved) = (Some(saved.cursor), true);
        }
        Ok(())
    }
}
