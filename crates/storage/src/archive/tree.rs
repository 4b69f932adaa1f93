//! All that the archive asks of a storage engine.

use crate::error::Result;

/// How a tree will be used.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Usage {
    /// Large values under rising keys; whatever is asked for is there.
    Events,
    /// Tiny values under any keys; most of what is asked for is not there.
    Index,
}

/// Takes entries in the order of their keys.
pub(super) type Sink<'a> = &'a mut dyn FnMut(&[u8], &[u8]) -> Result<()>;

/// A sorted map on disk that is written in bulk. One thread ingests, one tidies, one merges tiers,
/// and any may read.
pub(super) trait Tree: Send + Sync {
    fn get(&self, key: &[u8]) -> Result<Option<Vec<u8>>>;

    /// The highest key that starts with `prefix`.
    fn last_key(&self, prefix: &[u8]) -> Result<Option<Vec<u8>>>;

    /// Adds all that `fill` gives to its sink, durably, or nothing.
    fn ingest(&self, fill: &mut dyn FnMut(Sink) -> Result<()>) -> Result<()>;

    /// Does one step of compaction, and says whether there may be more to do.
    fn tidy(&self) -> Result<bool>;

    /// Whether [`merge_tiers`](Self::merge_tiers) has work.
    fn has_full_tier(&self) -> bool;

    /// Does one of the long steps of compaction that undated keys need.
    fn merge_tiers(&self) -> Result<()>;

    /// No fewer than the undated keys that it holds.
    fn undated_keys_max(&self) -> usize;

    /// Shows `visit` every undated key that it held when called, in no order.
    fn scan_undated(&self, visit: &mut dyn FnMut(&[u8]) -> Result<()>) -> Result<()>;

    /// Deletes the files that hold nothing but keys below `key`.
    fn drop_below(&self, key: &[u8]) -> Result<()>;

    /// Closes its files, until they are next read.
    fn close_files(&self);

    /// Whether ingesting should wait for compaction.
    fn is_cluttered(&self) -> bool;

    /// Verifies the newest file with a number below `below`, and gives its number and size.
    fn verify(&self, below: u64) -> Result<Option<(u64, u64)>>;
}
