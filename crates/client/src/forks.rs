//! Following a doubling of the shards, and which shard an inherited event happened on.

use std::{
    collections::BTreeMap,
    sync::{Arc, Mutex, MutexGuard, PoisonError},
};

use tollgate_ledger::{Books, ShardId, WalletId};
use tollgate_wire::{Cursor, Refusal, Request};

use crate::{Client, Error, admin::into_status};

/// The doublings that a shard's history has been through.
///
/// Both halves of a shard keep all its events, under their old numbers. To get each event once, read the lower
/// half's feed as before, and begin the upper half's at its [birth](Self::birth).
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Forks {
    shard: ShardId,
    /// Oldest first: how many shards there were, and the last event that both halves have.
    forks: Arc<[(u16, Cursor)]>,
}

impl Forks {
    /// Those of `shard`, as its [status](tollgate_wire::ReplicaStatus::forks) gives them.
    pub fn new(shard: ShardId, forks: impl IntoIterator<Item = (u16, Cursor)>) -> Self {
        Self { shard, forks: forks.into_iter().collect() }
    }

    /// Those that these books have been through.
    pub fn of(books: &Books) -> Self {
        Self::new(books.shard(), books.forks().iter().map(|it| (it.shards, it.into())))
    }

    /// The shard on which the event with this number happened. That and the number name it for good.
    pub fn origin(&self, number: u64) -> ShardId {
        let fork = self.forks.iter().find(|(_, last)| number <= last.event);
        fork.map_or(self.shard, |(shards, _)| self.shard % shards)
    }

    /// The shard whose upper half this one is, and the last event that it inherits. None if it is nobody's.
    pub fn birth(&self) -> Option<(ShardId, Cursor)> {
        let &(shards, last) = self.forks.iter().rfind(|(shards, _)| *shards <= self.shard)?;
        Some((self.shard - shards, last))
    }

    /// The last event from before the latest doubling, or 0.
    pub fn last_before_doubling(&self) -> u64 {
        self.forks.last().map_or(0, |(_, last)| last.event)
    }

    /// The number of the last event that another shard tells of, since this one has only inherited it, or 0.
    pub fn inherited(&self) -> u64 {
        self.birth().map_or(0, |(_, last)| last.event)
    }

    /// For each doubling, the shard that it was part of until then, and the last event before it.
    pub fn lineage(&self) -> impl Iterator<Item = (ShardId, Cursor)> {
        self.forks.iter().map(|&(shards, last)| (self.shard % shards, last))
    }

    /// The last event that it shares with a shard that it descends from. None if that is itself.
    pub fn last_shared_with(&self, ancestor: ShardId) -> Option<Cursor> {
        let parts = |shards: u16| ancestor < shards && self.shard % (2 * shards) != ancestor;
        self.forks.iter().find(|(shards, _)| parts(*shards)).map(|&(_, last)| last)
    }
}

/// By the number of shards, and then by shard. What is here never changes.
#[derive(Default)]
pub(crate) struct KnownForks(Mutex<BTreeMap<(u16, ShardId), Forks>>);

impl KnownForks {
    fn lock(&self) -> MutexGuard<'_, BTreeMap<(u16, ShardId), Forks>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Client {
    /// Does `work` with the [current](Self::current) client, and again if the shards were doubled meanwhile.
    /// So whatever it has asked of every shard was asked of the same shards.
    pub async fn across_doublings<F: Future>(&self, mut work: impl FnMut(Self) -> F) -> F::Output {
        loop {
            let client = self.current();
            let result = work(client.clone()).await;
            if !client.is_outdated() {
                return result;
            }
        }
    }

    /// The doublings in a shard's history. Its leader is asked once, and only if there can be any.
    pub async fn forks(&self, shard: ShardId) -> Result<Forks, Error> {
        let (cluster, shards) = (self.cluster(), self.shard_count());
        if shards == cluster.founding_shards() && cluster.restored_from.is_none() {
            return Ok(Forks::new(shard, []));
        } else if let Some(known) = self.dialer().forks.lock().get(&(shards, shard)) {
            return Ok(known.clone());
        }
        let status = self.insist(shard, Request::Status).await.and_then(into_status)?;
        let forks = Forks::new(shard, status.forks.into_iter().filter(|(it, _)| *it < shards));
        let is_whole = forks.forks.last().is_some_and(|(before, _)| 2 * before == shards);
        if !is_whole && shards > cluster.founding_shards() {
            return Err(Error::refused(Refusal::Undecided));
        }
        self.dialer().forks.lock().insert((shards, shard), forks.clone());
        Ok(forks)
    }

    /// The same for all the events of `wallet` that have been read so far.
    pub async fn forks_of(&self, wallet: WalletId) -> Result<Forks, Error> {
        let client = self.current();
        client.forks(client.shard_of(wallet)).await
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Three shards were doubled after event 10, and again after event 20.
    fn forks(shard: ShardId) -> Forks {
        Forks::new(shard, [(3, at(10)), (6, at(20))])
    }

    fn at(event: u64) -> Cursor {
        Cursor { event, ..Cursor::default() }
    }

    #[test]
    fn an_event_keeps_the_shard_that_it_happened_on() {
        assert_eq!([10, 11, 20, 21].map(|number| forks(10).origin(number)), [1, 4, 4, 10]);
        assert_eq!([10, 11, 20, 21].map(|number| forks(7).origin(number)), [1, 1, 1, 7]);
    }

    #[test]
    fn an_upper_half_begins_where_it_left_its_parent() {
        let births = [1, 4, 7, 10].map(|shard| forks(shard).birth());
        assert_eq!(births, [None, Some((1, at(10))), Some((1, at(20))), Some((4, at(20)))]);
        let shared = [(10, 1), (10, 4), (10, 10), (7, 1), (4, 4)];
        let shared = shared.map(|(shard, ancestor)| forks(shard).last_shared_with(ancestor));
        assert_eq!(shared, [Some(at(10)), Some(at(20)), None, Some(at(20)), None]);
    }
}
