//! A place between two entries of a shard's log, which can only move back.

use anyhow::{Context, Result};
use tollgate_consensus::Position;
use tollgate_ledger::{Batch, Commit, Op, ReshardStep, ShardId};
use tollgate_replica::Slice;

use super::shard::{End, Shard};
use crate::{
    layout::{Base, LogHeader, LogName},
    object::Object,
};

pub struct Place {
    /// The object that it is in.
    pub name: LogName,
    header: LogHeader,
    /// The entries of that object which come before it.
    entries: Vec<Entry>,
    /// Those that this object or a later one names.
    bases: Vec<Base>,
    /// No entry that is this old has been left out for the sake of another shard.
    pub whole_ms: u64,
    /// The store has the shard's log up to this time, or to the one that was asked for if that is earlier.
    pub stored_ms: u64,
}

struct Entry {
    position: Position,
    at_ms: u64,
    witnessed: Vec<(ShardId, Commit)>,
    /// The number of shards from then on, if it halves the books.
    shards: Option<u16>,
}

/// The entries of an object of the log. One that only consensus needs has no batch.
pub fn batches<H: serde::de::DeserializeOwned>(
    shard: &Shard,
    object: &Object<H>,
) -> Result<Vec<(Position, Option<Batch>)>> {
    let body = object.open(shard.key.as_ref())?;
    let decode = |(position, data): (Position, &[u8])| {
        let unknown = || {
            let (index, shard) = (position.index, shard.name());
            format!("cannot decode entry {index} of {shard}; run the release that wrote it")
        };
        let batch = (!data.is_empty()).then(|| Batch::decode(data).with_context(unknown));
        Ok((position, batch.transpose()?))
    };
    Slice::entries(&body).with_context(|| object.damaged())?.into_iter().map(decode).collect()
}

impl Place {
    /// The last one that is no later than this time, and can be replayed.
    pub async fn at(shard: &Shard, end: &End, at_ms: u64) -> Result<Self> {
        let (name, object, is_whole) = shard.find(end.name, at_ms).await?;
        let (header, bases) = (end.header.clone(), end.header.footing.bases.clone());
        let stored_ms = if is_whole { at_ms } else { at_ms.min(object.header.seen_ms()) };
        let mut place =
            Self { name, header, entries: Vec::new(), bases, whole_ms: at_ms, stored_ms };
        place.enter(shard, name, object)?;
        while place.entries.pop_if(|it| it.at_ms > at_ms).is_some() {}
        place.find_footing(shard).await.map(|()| place)
    }

    /// The last entry before it.
    pub fn position(&self) -> Position {
        self.entries.last().map_or(self.header.after, |it| it.position)
    }

    pub fn commit(&self) -> Commit {
        (self.position().term, self.position().index)
    }

    /// How many shards its books know of.
    pub fn shard_count(&self) -> usize {
        let halved = self.entries.iter().rev().find_map(|it| it.shards);
        halved.map_or(self.header.witnessed.len(), usize::from)
    }

    /// The latest base from which the log leads here.
    pub fn base(&self) -> Option<Base> {
        let earlier = self.bases.iter().filter(|it| it.position.index <= self.position().index);
        earlier.max_by_key(|it| it.position.index).copied()
    }

    /// Moves back until its books record no commit of another shard beyond that shard's limit.
    pub async fn pull_back(&mut self, shard: &Shard, limits: &[Commit]) -> Result<()> {
        let is_beyond = |&(peer, commit): &(ShardId, Commit)| {
            limits.get(usize::from(peer)).is_some_and(|limit| commit > *limit)
        };
        while (0..).zip(self.header.witnessed.iter().copied()).any(|it| is_beyond(&it)) {
            let previous = self.header.previous.with_context(|| shard.too_early())?;
            self.whole_ms = self.whole_ms.min(self.header.after_ms);
            self.enter(shard, previous, shard.read(previous).await?)?;
        }
        if let Some(first) = self.entries.iter().position(|it| it.witnessed.iter().any(is_beyond)) {
            self.whole_ms = self.whole_ms.min(self.entries[first].at_ms.saturating_sub(1));
            self.entries.truncate(first);
        }
        self.find_footing(shard).await
    }

    /// If it is between a gap and the next base, moves back to before that gap.
    async fn find_footing(&mut self, shard: &Shard) -> Result<()> {
        while self.base().is_none() {
            let earlier = self.header.footing.before_gap.with_context(|| shard.too_early())?;
            self.bases.clear();
            self.enter(shard, earlier, shard.read(earlier).await?)?;
            self.stored_ms = self.stored_ms.min(self.header.seen_ms());
        }
        Ok(())
    }

    /// Moves to the end of an object.
    fn enter(&mut self, shard: &Shard, name: LogName, object: Object<LogHeader>) -> Result<()> {
        let mut at_ms = object.header.after_ms;
        let entry = |(position, batch): (Position, Option<Batch>)| {
            at_ms = batch.as_ref().map_or(at_ms, |it| it.at_ms);
            let witnessed = batch.iter().flat_map(|it| &it.ops).flat_map(Op::witnessed).collect();
            let shards = batch.iter().flat_map(|it| &it.ops).find_map(|op| {
                if let Op::Reshard(ReshardStep::Halve { shards, .. }) = op {
                    Some(*shards)
                } else {
                    None
                }
            });
            Entry { position, at_ms, witnessed, shards }
        };
        self.entries = batches(shard, &object)?.into_iter().map(entry).collect();
        for base in &object.header.footing.bases {
            if !self.bases.contains(base) {
                self.bases.push(*base);
            }
        }
        (self.name, self.header) = (name, object.header);
        Ok(())
    }
}
