//! The events that the halves of a doubled shard share are in only one of their files.
//!
//! A shard's file has a gap, and its manifest says where a lower shard has those events. That one may have a gap
//! in turn. Under a retention it can have forgotten more, so a gap need not be at the start.

use std::{ops::Range, path::Path};

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};
use tollgate_ledger::{Cut, Event, ShardId, VERSION_20};

use crate::{
    Manifest,
    file::{Part, Reader},
};

/// The events that a shard's file leaves out.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Shared {
    /// The lower shard that has them.
    pub shard: ShardId,
    /// How many of that shard's events come before them.
    pub after_its: u64,
    /// How many of the file's own come before them.
    pub after_own: u64,
    /// How many there are.
    pub events: u64,
}

impl Shared {
    /// For a shard with this `cut`, whose events through number `last` are those of the lower `shard`, which has
    /// `forgotten` so many. Neither may inherit any from an earlier backup.
    pub(crate) fn plan(cut: &Cut, (shard, forgotten): (ShardId, u64), last: u64) -> Option<Self> {
        let start = cut.forgotten.max(forgotten);
        let (after_its, after_own) = (start - forgotten, start - cut.forgotten);
        (cut.version >= VERSION_20 && last > start).then(|| Self {
            shard,
            after_its,
            after_own,
            events: last - start,
        })
    }

    /// The numbers of the events before the first of them, and of the last.
    pub(crate) fn bounds(self, cut: &Cut) -> Range<u64> {
        let start = cut.forgotten + self.after_own;
        start..start + self.events
    }
}

pub(crate) type Events = Box<dyn Iterator<Item = Result<Event>> + Send>;

impl Manifest {
    /// The shards whose files have the events of `shard`: itself, and those that fill its gap.
    pub fn files_of(&self, shard: ShardId) -> impl Iterator<Item = ShardId> {
        let lower = |&it: &ShardId| {
            Some(self.shards[usize::from(it)].shared?.shard).filter(|&lower| lower < it)
        };
        std::iter::successors(Some(shard), lower)
    }

    /// A shard's events in the folder of this backup. It checks the hashes of all their files first.
    pub(crate) fn open_events(&self, dir: &Path, shard: ShardId) -> Result<Events> {
        let listed = &self.shards[usize::from(shard)];
        let mut own = Reader::open(Part::Events.path(dir, shard), &listed.events_hash)?;
        let Some(shared) = listed.shared else { return Ok(Box::new(own)) };
        ensure!(shared.shard < shard, "shard {shard} shares the events of no lower shard");
        let mut theirs = self.open_events(dir, shared.shard)?;
        theirs.by_ref().take(shared.after_its as usize).try_for_each(|it| it.map(drop))?;
        let (gap, mut places) = (shared.after_own..shared.after_own + shared.events, 0..);
        let next = move || if gap.contains(&places.next()?) { theirs.next() } else { own.next() };
        Ok(Box::new(std::iter::from_fn(next)))
    }
}
