//! What a server needs of a replica in order to ship its shard to an object store.

use std::time::{Duration, Instant};

use tollgate_ledger::Archive;
use tollgate_wire::{StoreStatus, StoreTarget};

use super::Replica;
use crate::LogTail;

impl<A: Archive> Replica<A> {
    /// The store that its shard ships to.
    pub fn store(&self) -> Option<StoreTarget> {
        match self.books().store() {
            Some(text) => StoreTarget::from_stored(text),
            None => self.cluster().settings.store.clone(),
        }
    }

    /// The entries that it has last applied, if there is a store.
    pub fn log_tail(&mut self) -> &mut LogTail {
        self.log_tail.drop_unless_at(self.applied);
        &mut self.log_tail
    }

    /// Gives a test of whether a leader, by its term and nonce, is of another history than its books.
    pub fn stranger_test(&self) -> impl Fn(u64, u64) -> bool + Send + Sync + use<A> {
        let known = Vec::from_iter(self.books().leaders());
        move |term, nonce| {
            known.first().is_some_and(|first| first.0 <= term)
                && !known.contains(&(term, super::recovery::short_nonce(nonce)))
        }
    }

    /// For how long it has known of no leader. That is zero while it doubts its own log.
    pub fn leaderless_for(&self, now: Instant) -> Duration {
        let since =
            self.leaderless_since.filter(|_| !self.is_rejoining() && !self.awaits_halving());
        since.map_or(Duration::ZERO, |it| now.saturating_duration_since(it))
    }

    /// Tells it what its status is to say of the store.
    pub fn set_store_status(&mut self, status: Option<StoreStatus>) {
        self.store_status = status;
    }

    /// Its server may not have looked yet since it began to lead, or since the store was attached.
    pub(super) fn store_status(&self) -> Option<StoreStatus> {
        let StoreTarget { url, public_key } = self.store()?;
        let known =
            self.store_status.clone().filter(|it| it.url == url && it.public_key == public_key);
        known.or(Some(StoreStatus { url, public_key, ..StoreStatus::default() }))
    }
}
