//! What a replica keeps so that its server can ship its shard to an object store.

use tollgate_consensus::Entry;
use tollgate_ledger::{Batch, Books, Op};
use tollgate_wire::{Cluster, StoreStatus, StoreTarget};

use crate::LogTail;

#[derive(Default)]
pub(crate) struct Shipping {
    pub tail: LogTail,
    /// What its server has last said of the store.
    pub reported: Option<StoreStatus>,
}

impl Shipping {
    /// Its server may not have looked yet since it began to lead, or since the store was attached.
    pub fn status(&self, StoreTarget { url, public_key, id }: StoreTarget) -> StoreStatus {
        let is_same =
            |it: &StoreStatus| (&it.url, &it.public_key, &it.id) == (&url, &public_key, &id);
        let known = self.reported.clone().filter(is_same);
        known.unwrap_or(StoreStatus { url, public_key, id, ..StoreStatus::default() })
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
