//! What a replica keeps so that its server can ship its shard to an object store.

use tollgate_consensus::Entry;
use tollgate_ledger::{Batch, Books, Op};
use tollgate_shard::Shelving;
use tollgate_wire::{Cluster, StoreStatus, StoreTarget};

use crate::LogTail;

#[derive(Default)]
pub(crate) struct Shipping {
    pub tail: LogTail,
    /// What its server has last said of the store.
    pub reported: Option<StoreStatus>,
    /// Why its server cannot read how far the store has the log, while it needs to know.
    pub unread_log: Option<String>,
}

impl Shipping {
    /// Its server may not have looked yet since it began to lead, or since the store was attached. And the store may
    /// have lagged under an earlier leader.
    pub fn status(&self, target: StoreTarget, books: &Books, shelving: &Shelving) -> StoreStatus {
        let StoreTarget { url, public_key, id } = target;
        let is_same =
            |it: &StoreStatus| (&it.url, &it.public_key, &it.id) == (&url, &public_key, &id);
        let known = self.reported.clone().filter(is_same);
        let status = known.unwrap_or(StoreStatus { url, public_key, id, ..StoreStatus::default() });
        let recorded_ms = match books.store_lags_from_ms() {
            0 => 0,
            from_ms => shelving.wall_ms.saturating_sub(from_ms),
        };
        let error = status.error.or_else(|| shelving.error.clone());
        StoreStatus { lag_ms: status.lag_ms.max(recorded_ms), error, ..status }
    }
}

/// The last store that any of these entries attaches.
pub(crate) fn last_attached<'a>(entries: impl Iterator<Item = &'a Entry>) -> Option<StoreTarget> {
    let ops = entries.flat_map(|it| Batch::decode(&it.data)).flat_map(|it| it.ops);
    ops.filter_map(|op| if let Op::Store(it) = op { StoreTarget::from_stored(&it) } else { None })
        .last()
}

/// The books' word overrides the cluster file's.
pub(crate) fn target(books: &Books, cluster: &Cluster) -> Option<StoreTarget> {
    match books.store() {
        Some(text) => StoreTarget::from_stored(text),
        None => cluster.settings.store.clone(),
    }
}
