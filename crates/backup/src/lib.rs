//! A whole cluster at one checkpoint, as a folder: taking it, restoring it, and exporting it.
//!
//! ```text
//! manifest.json    what the backup holds, and each file's hash. Written last
//! shard-0.books    the pages of the books as they were cut
//! shard-0.events   every event kept, up to the cut: the history, and the memory of every ID
//! ```
//!
//! An [incremental](chain) backup leaves out the events that an earlier one has, and the halves of a doubled
//! shard have their [shared] events in one file.
//!
//! A checkpoint is a consistent cut: no shard has applied a receipt that its source has not yet
//! written. So books restored from it are a state that the cluster could have been in, had every
//! replica stopped at once. How its escrow ended is not in it, so that waits for a recovery.

// A new kind of transfer, step or op must be considered wherever money is.
#![warn(clippy::wildcard_enum_match_arm, clippy::match_wildcard_for_single_variants)]

mod chain;
mod export;
mod file;
mod folder;
mod from_store;
mod history;
mod later;
mod manifest;
mod period;
mod reminder;
mod restore;
mod runs;
mod shared;
mod take;
#[cfg(test)]
mod tests;
mod turns;

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
pub use chain::Base;
pub use export::{Exported, Quoted};
pub use folder::{ExportFolder, SCRATCH};
pub use from_store::{Fetched, Scratch, StoreMoment};
pub use later::{Later, Sought, later_events};
pub use manifest::{Manifest, ShardManifest};
pub use period::{ExportedPeriod, export_period};
pub use shared::Shared;
use tollgate_client::Checkpoint;
use tollgate_ledger::{BadPage, Binder, Books, Cut, ShardId, ShardMap, Totals};
use tollgate_wire::Cursor;

use crate::file::{Part, Reader};

/// A finished backup. Nothing is read from one of its files before the file's hash is checked.
#[derive(Clone, Debug)]
pub struct Backup {
    dir: PathBuf,
    manifest: Manifest,
    chain: Vec<chain::Link>,
}

impl Backup {
    /// Reads a backup's manifest, and those of the backups that it adds to. Only the files of the shards
    /// that are used need be there.
    pub fn open(dir: &Path) -> Result<Self> {
        Self::new(dir, Manifest::read(dir)?)
    }

    fn new(dir: &Path, manifest: Manifest) -> Result<Self> {
        Ok(Self { dir: dir.into(), chain: chain::find(dir, &manifest)?, manifest })
    }

    /// What it holds.
    pub fn manifest(&self) -> &Manifest {
        &self.manifest
    }

    /// How many shards it has.
    pub fn shard_count(&self) -> u16 {
        self.manifest.shards.len() as u16
    }

    /// Where its wallets live.
    pub fn shard_map(&self) -> ShardMap {
        ShardMap::first(self.shard_count())
    }

    /// Reads all of it, and gives the checkpoint as added up anew from its books. Events that do
    /// not lead to their books are an error, unless the manifest already names a flaw.
    pub fn verify(&self) -> Result<Checkpoint> {
        self.check_copies()?;
        self.check_copied_whole()?;
        match self.read_back(&[], None)? {
            (_, Some(shard)) if self.manifest.flaw.is_none() => bail!(history::refusal(shard)),
            (checkpoint, _) => Ok(checkpoint),
        }
    }

    /// Gives the checkpoint, and the first shard whose events do not lead to its books. If their
    /// `ends` are known, each must name the leader of its books' last event. With its `base`, the books
    /// of that stand for the inherited events.
    fn read_back(
        &self,
        ends: &[Cursor],
        base: Option<&Self>,
    ) -> Result<(Checkpoint, Option<ShardId>)> {
        let (mut cuts, mut misfit) = (Vec::new(), None);
        for (shard, listed) in (0..).zip(&self.manifest.shards) {
            let books = checked_books(&self.dir, shard, listed)?;
            let differs = |end: &Cursor| (end.term, end.nonce) != books.last_leader();
            if !self.events_lead_to(&books, base)?
                || ends.get(usize::from(shard)).is_some_and(differs)
            {
                misfit.get_or_insert(shard);
            }
            cuts.push(books.cut());
        }
        Ok((Checkpoint { number: self.manifest.checkpoint, cuts, backing: None }, misfit))
    }

    pub fn books(&self, shard: ShardId) -> Result<Books> {
        bind(&self.dir, shard, &self.manifest.shards[usize::from(shard)], Binder::finish)
    }
}

/// A shard's books, provided that they have the listed digest.
fn checked_books(dir: &Path, shard: ShardId, listed: &ShardManifest) -> Result<Books> {
    let (books, digest) = bind(dir, shard, listed, Binder::finish_with_digest)?;
    ensure!(digest.hash == listed.digest, "shard {shard}'s books are not those it cut");
    Ok(books)
}

fn bind<T>(
    dir: &Path,
    shard: ShardId,
    listed: &ShardManifest,
    finish: fn(Binder) -> Result<T, BadPage>,
) -> Result<T> {
    let unreadable = || format!("cannot read shard {shard}'s books");
    let mut binder = Binder::default();
    for page in Reader::<bytes::Bytes>::open(Part::Books.path(dir, shard), &listed.books_hash)? {
        binder.add(&page?).with_context(unreadable)?;
    }
    finish(binder).with_context(unreadable)
}

/// Why the cuts of a checkpoint do not add up, if they do not.
pub fn flaw(cuts: &[Cut]) -> Option<String> {
    match Totals::of(cuts) {
        Ok(totals) => totals.findings().next(),
        Err(torn) => Some(torn.to_string()),
    }
}
