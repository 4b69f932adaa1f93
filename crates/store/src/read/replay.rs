//! From a base to a later place in the log.
//!
//! Ops look up earlier events, as a refund does its tally. So the replay has a whole archive, as a replica has.

use std::{iter, path::Path};

use anyhow::{Context, Result, ensure};
use futures::{Stream, StreamExt, TryStreamExt, stream};
use serde::de::DeserializeOwned;
use tollgate_ledger::{Archive, Binder, Books, Event, Op, ReshardStep, ShardId};
use tollgate_storage::DiskArchive;

use super::{
    place::{Place, batches},
    shard::Shard,
};
use crate::{
    layout::{Bare, Base, LogHeader, Segment},
    object::{self, Object},
};

/// How many objects are read ahead. Those of the log are mostly small.
const LOGS_AHEAD: usize = 16;
const OTHERS_AHEAD: usize = 2;
const READ_EVENTS: usize = 4_096;

/// One shard, as its replicas had it.
pub struct Replayed {
    pub books: Books,
    archive: DiskArchive,
    /// It has the events after this one.
    kept_after: u64,
}

impl Replayed {
    /// Makes it `shard` of so many `shards`, if it still waits in the pause of a doubling that others have ended.
    pub fn finish_doubling(&mut self, shard: ShardId, shards: u16) -> Result<()> {
        if self.books.shards() < shards {
            let (op, at_ms) =
                (Op::Reshard(ReshardStep::Halve { shard, shards }), self.books.clock_ms());
            ensure!(
                self.books.apply(&op, at_ms, &mut self.archive).is_ok(),
                "the shards' clocks disagree on whether they had been doubled by then; choose an earlier \
                 moment with --at, which gives up all later payments"
            );
        }
        Ok(())
    }

    /// The events after this one that it has, with their numbers, a few thousand at a time.
    pub fn events(&self, after: u64) -> impl Iterator<Item = (u64, Vec<Event>)> {
        let mut next = after.max(self.kept_after) + 1;
        iter::from_fn(move || {
            let (first, events) = (next, self.archive.read(next, READ_EVENTS));
            next += events.len() as u64;
            (!events.is_empty()).then_some((first, events))
        })
    }
}

pub async fn run(
    shard: &Shard,
    place: &Place,
    needed_after: u64,
    scratch: &Path,
) -> Result<Replayed> {
    let base = place.base().expect("every place has one");
    let mut books = read_books(shard, &base).await?;
    let (mut archive, forgotten) =
        (tollgate_storage::scratch_archive(scratch)?, books.horizon().forgotten());
    let kept_after =
        read_events(shard, &base, forgotten, needed_after < forgotten, &mut archive).await?;
    ensure!(
        archive.last() == books.last_event(),
        "the events in {} do not fit its books",
        shard.name()
    );

    let (mut applied, goal) = (base.position, place.position());
    let mut objects = read_all::<LogHeader>(
        shard,
        base.log_through(&shard.bucket, place.name).await?,
        LOGS_AHEAD,
    );
    while applied.index < goal.index
        && let Some(object) = objects.try_next().await?
    {
        let mut previous = object.header.after;
        for (position, batch) in batches(shard, &object)? {
            if (applied.index + 1..=goal.index).contains(&position.index) {
                ensure!(previous == applied, "the log in {} is not of one history", shard.name());
                for (op, at_ms) in
                    batch.iter().flat_map(|it| it.ops.iter().zip(iter::repeat(it.at_ms)))
                {
                    // The replicas have skipped such an op too.
                    _ = books.apply(op, at_ms, &mut archive);
                }
                wait_for_room(&archive)?;
                applied = position;
            }
            previous = position;
        }
    }
    ensure!(applied == goal, "the log in {} does not lead from its books", shard.name());
    Ok(Replayed { books, archive, kept_after })
}

async fn read_books(shard: &Shard, base: &Base) -> Result<Books> {
    let unreadable =
        || format!("cannot read the books in {}", shard.bucket.full_name(&base.part(0)));
    let names = (0..base.parts).map(|it| base.part(it)).collect();
    let (mut parts, mut binder) = (read_all::<Bare>(shard, names, OTHERS_AHEAD), Binder::default());
    while let Some(part) = parts.try_next().await? {
        let body = part.open(shard.key.as_ref())?;
        for page in object::items(&body).with_context(|| part.damaged())? {
            binder.add(page).with_context(unreadable)?;
        }
    }
    binder.finish().with_context(unreadable)
}

/// Reads those that are not `forgotten`, or else all that lead to them. Gives the number before the first.
async fn read_events(
    shard: &Shard,
    base: &Base,
    mut forgotten: u64,
    wants_all: bool,
    archive: &mut DiskArchive,
) -> Result<u64> {
    let all = Segment::list(&shard.bucket, if wants_all { 0 } else { forgotten }).await?;
    let mut needed = base.segments(&shard.bucket, &all, forgotten)?;
    let mut end = needed.last().map_or(base.last_event, |it| it.after);
    if wants_all {
        for segment in all.iter().rev() {
            if segment.last == end {
                needed.push(*segment);
                end = segment.after;
            }
        }
        forgotten = end.number;
    }
    if forgotten > 0 {
        archive.skip_to(forgotten + 1);
    }
    let mut objects =
        read_all::<Bare>(shard, needed.iter().rev().map(|it| it.path()).collect(), OTHERS_AHEAD);
    while let Some((object, segment)) = objects.try_next().await?.zip(needed.pop()) {
        let body = object.open(shard.key.as_ref())?;
        let items = object::items(&body).with_context(|| object.damaged())?;
        for item in items.into_iter().skip(forgotten.saturating_sub(segment.after.number) as usize)
        {
            archive.append(Event::decode(item).with_context(|| {
                format!("cannot decode an event of {}; run the release that wrote it", shard.name())
            })?);
            wait_for_room(archive)?;
        }
    }
    Ok(forgotten)
}

/// Reads on the store's own thread, since the caller's is often busy.
fn read_all<H: DeserializeOwned + Send + 'static>(
    shard: &Shard,
    names: Vec<String>,
    ahead: usize,
) -> impl Stream<Item = Result<Object<H>>> + Unpin {
    let read = |name: String| {
        let bucket = shard.bucket.clone();
        tokio::spawn(async move { Object::read(&bucket, &name).await })
    };
    stream::iter(names).map(read).buffered(ahead).map(|it| it?)
}

fn wait_for_room(archive: &DiskArchive) -> Result<()> {
    if archive.is_full() {
        archive.handle().wait_for_room()?;
    }
    Ok(())
}
