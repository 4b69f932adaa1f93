//! The folder in which a webhook keeps its cursor.

use std::{
    fs::{File, TryLockError},
    io::ErrorKind,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, bail, ensure};
use serde::{Deserialize, Serialize};
use tollgate_ledger::{ShardId, WalletId};
use tollgate_wire::{durable, text};

#[derive(Serialize, Deserialize)]
struct Saved {
    wallet: Option<WalletId>,
    shard: Option<ShardId>,
    cursor: String,
}

/// One webhook's folder, locked for as long as this lives.
pub struct Progress {
    file: PathBuf,
    wallet: Option<WalletId>,
    shard: Option<ShardId>,
    cursor: Option<String>,
    _lock: File,
}

impl Progress {
    /// Opens or creates the folder of a webhook for this wallet or shard, or for everything.
    pub fn open(dir: &Path, wallet: Option<WalletId>, shard: Option<ShardId>) -> Result<Self> {
        durable::create_folder(dir, 0o700)?;
        let lock = File::open(dir)?;
        match lock.try_lock() {
            Err(TryLockError::WouldBlock) => bail!("another webhook is using it"),
            result => result?,
        }
        let file = dir.join("cursor.json");
        let cursor = match text::read(&file) {
            Err(error) if error.kind() == ErrorKind::NotFound => None,
            text => {
                let saved: Saved =
                    serde_json::from_str(&text?).context("cursor.json is damaged")?;
                ensure!(
                    (saved.wallet, saved.shard) == (wallet, shard),
                    "it was made with another --wallet or --shard, and each needs its own folder"
                );
                Some(saved.cursor)
            }
        };
        Ok(Self { file, wallet, shard, cursor, _lock: lock })
    }

    /// The cursor that was saved last. A new folder has none.
    pub fn cursor(&self) -> Option<&str> {
        self.cursor.as_deref()
    }

    /// Syncs the cursor, if it has changed.
    pub fn save(&mut self, cursor: String) -> Result<()> {
        if self.cursor() != Some(&cursor) {
            let saved = Saved { wallet: self.wallet, shard: self.shard, cursor };
            durable::replace_file(&self.file, &serde_json::to_vec(&saved)?)
                .with_context(|| format!("cannot write {}", self.file.display()))?;
            self.cursor = Some(saved.cursor);
        }
        Ok(())
    }
}
