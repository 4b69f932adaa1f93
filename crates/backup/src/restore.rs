//! Founding the replicas of a new cluster on a backup.
//!
//! Books remember the terms of other shards' leaders, and tickets those of their own, so a cluster
//! that began again at term 1 would fence out its own leaders. The upper half of a term is
//! therefore an epoch, and a restored cluster starts in the next one: above every term that its
//! ancestor reached, also after the cut. Its first election then skips to a random term of that epoch.

use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use tollgate_consensus::Position;
use tollgate_ledger::{EPOCH_SHIFT, FIRST_VERSION, Version, Versions};
use tollgate_wire::{Cluster, Node, ServerId, Settings};

use crate::{Backup, flaw};

/// Follows the backup's ID in the cluster file if its tokens stay valid. That choice is in the
/// file because every replica must begin with the same books.
const WITH_TOKENS: &str = "+tokens";
/// Follows it if its escrow waits for a recovery. `f6c168bc` would found other books, and refuses such a file.
const WITH_WAITING: &str = "+waits";

impl Backup {
    /// The [`Cluster::restored_from`] of a cluster that begins with this backup. A backup cannot
    /// know which of its tokens were revoked later, so all are revoked unless they are kept.
    pub fn origin(&self, keep_tokens: bool) -> String {
        self.name() + WITH_WAITING + if keep_tokens { WITH_TOKENS } else { "" }
    }

    /// Each machine makes a manifest of its own from a store, so such a backup goes by its moment.
    fn name(&self) -> String {
        self.manifest.from_store.as_ref().map_or_else(|| self.manifest.id(), ToString::to_string)
    }

    /// The [`Cluster::first_version`] of a cluster that begins with this backup. It is the backup's own
    /// if it can be, so that the release which took the backup can run that cluster too.
    pub fn first_version(&self) -> Version {
        self.manifest.version.unwrap_or(FIRST_VERSION).max(Versions::OURS.oldest)
    }

    /// Fails unless `cluster` is one that this backup may found.
    pub fn check_target(&self, cluster: &Cluster) -> Result<()> {
        // Replicas that began with different books would take each other's logs for their own.
        let id = self.name();
        match &cluster.restored_from {
            Some(wanted) => ensure!(
                wanted.trim_end_matches(WITH_TOKENS).trim_end_matches(WITH_WAITING) == id,
                "the cluster file was made for backup {wanted}, and this is backup {id}"
            ),
            None => bail!("a backup needs a new cluster file: run `tollgate init --restore`"),
        }
        let least = self.first_version();
        ensure!(
            cluster.first_stage().active >= least,
            "this backup needs a first_version of {least}"
        );
        ensure!(
            cluster.settings.families.is_none(),
            "a restored cluster keeps its backup's families"
        );
        let (ours, theirs) = (self.shard_count(), cluster.shard_count());
        ensure!(ours == theirs, "the backup has {ours} shards and the cluster file has {theirs}");
        Ok(())
    }

    /// Why its books do not add up, if they do not. The manifest of an earlier release does not say,
    /// so the books are read too, and all must then be there.
    pub fn flaw(&self) -> Result<Option<String>> {
        if self.manifest.flaw.is_some() {
            return Ok(self.manifest.flaw.clone());
        }
        let cuts = (0..self.shard_count()).map(|shard| Ok(self.books(shard)?.cut()));
        Ok(flaw(&cuts.collect::<Result<Vec<_>>>()?))
    }

    /// Formats `dir` as the data folder of one server of `cluster`.
    pub fn restore(&self, cluster: &Cluster, server: &ServerId, dir: &Path) -> Result<()> {
        self.check_target(cluster)?;
        let has = |word| cluster.restored_from.as_ref().is_some_and(|it| it.contains(word));
        let source = |node: Node| {
            let mut books = self.books(node.shard)?;
            books.forget_terms();
            books.descend_from(&self.manifest.cluster, self.epoch());
            let logged = books.file_settings().map(|it| Settings::from_stored(&it.text));
            books.forget_file_settings(logged.transpose()?.and_then(|it| it.families));
            books.forget_reshard_attempts();
            if has(WITH_WAITING) {
                books.await_outcomes();
            } else {
                books.begin_recovery();
            }
            if !has(WITH_TOKENS) {
                books.revoke_tokens();
            }
            anyhow::Ok((books, self.events(node.shard)?))
        };
        tollgate_storage::found_from(dir, cluster, server, self.start(), source)
            .with_context(|| format!("cannot restore {server} to {}", dir.display()))
    }

    /// Where every restored log starts. It is past index 0, so that a replica that was left out is
    /// sent the books, and not the log alone. By its nonce of 0 the replicas know that their shard has
    /// had no leader, and hold its first election until all have started.
    pub(crate) fn start(&self) -> Position {
        Position { term: (self.epoch() + 1) << EPOCH_SHIFT, index: 1, nonce: 0 }
    }

    /// The epoch of the cluster that took it.
    fn epoch(&self) -> u64 {
        self.manifest.shards.iter().map(|shard| shard.term >> EPOCH_SHIFT).max().unwrap_or(0)
    }
}
