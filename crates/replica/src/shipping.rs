//! What a replica keeps so that its server can ship its shard to an object store.

use tollgate_ledger::Books;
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
    pub fn status(&self, StoreTarget { url, public_key }: StoreTarget) -> StoreStatus {
        let known = self.reported.clone().filter(|it| it.url == url && it.public_key == public_key);
        known.unwrap_or(StoreStatus { url, public_key, ..StoreStatus::default() })
    }
}

/// The books' word overrides the cluster file's.
pub(crate) fn target(books: &Books, cluster: &Cluster) -> Option<StoreTarget> {
    match books.store() {
        Some(text) => StoreTarget::from_stored(text),
        None => cluster.settings.store.clone(),
    }
}
