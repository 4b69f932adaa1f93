//! Runs a leader's reads of its shelf on the threads for those, each within a deadline.

use std::{
    mem,
    sync::{Arc, Mutex, mpsc},
    time::{Duration, Instant},
};

use anyhow::{Context, Result};
use tokio::{sync::Semaphore, task::spawn_blocking, time::timeout};
use tollgate_ledger::{Query, Shelf};
use tollgate_replica::{Fetched, ShelfReader};

use super::{
    Archive, DEADLINE, LIST,
    catalogue::{Catalogue, SavedIndex},
    late::Late,
    list::{self, List},
    pieces::Pieces,
    read::Volumes,
};
use crate::{Lane, bucket::Bucket, lock};

pub struct Reader {
    archive: Archive,
    pieces: Mutex<Pieces>,
    late: Arc<tokio::sync::Mutex<Late>>,
    /// Held while the index is brought up to date in the background.
    upkeep: Arc<Semaphore>,
}

impl Reader {
    pub(super) fn new(archive: Archive) -> Self {
        let upkeep = Semaphore::new(1).into();
        Self { archive, pieces: Mutex::default(), late: Arc::default(), upkeep }
    }

    pub(super) fn archive(&self) -> &Archive {
        &self.archive
    }

    pub(super) fn set_pieces(&self, pieces: Pieces) {
        *lock(&self.pieces) = pieces;
    }

    /// Indexes the latest events in the background, so that a lookup finds few left to read.
    /// The IDs that can be looked up on the `shelf` are dated before `horizon_ms`.
    pub fn keep_up(&self, shelf: Shelf, horizon_ms: u64) {
        let Ok(turn) = self.upkeep.clone().try_acquire_owned() else { return };
        let (late, archive, pieces) = (self.late.clone(), self.archive.clone(), self.pieces());
        Lane::Reads.runtime().spawn_blocking(move || {
            let (_turn, mut index) = (turn, late.blocking_lock());
            index.catch_up((&archive, &pieces), &shelf, horizon_ms)?;
            // The horizon will rise as far as the shelf's time. Lookups use the old index until the new one is ready.
            if !index.covers(&shelf, shelf.until_ms) {
                drop(index);
                let mut new = Late::default();
                new.catch_up((&archive, &pieces), &shelf, shelf.until_ms)?;
                *late.blocking_lock() = new;
            }
            anyhow::Ok(())
        });
    }

    /// Whether it is time to [save](Self::save_index) the index of late events.
    pub(super) fn has_index_to_save(&self, shelf: &Shelf, saved: Option<&SavedIndex>) -> bool {
        self.late.try_lock().is_ok_and(|it| it.is_worth_saving(shelf, saved))
    }

    /// Writes that index to the store at `url`, and waits for that.
    pub(super) fn save_index(&self, url: String, bucket: &Bucket) -> Result<SavedIndex> {
        let index = self.late.blocking_lock().clone();
        index.save(url, bucket)
    }

    /// Writes the [list](list::files) of these shelves to the store at `url`, and waits for that.
    pub(super) fn write_list(&self, shelves: &[Shelf], url: &str, bucket: &Bucket) -> Result<List> {
        let mut nodes = Vec::new();
        for shelf in shelves {
            nodes.extend(Catalogue::decode(&shelf.catalogue)?.nodes);
        }
        let mut list = Lane::Reads.runtime().block_on(list::files(&self.pieces(), url, nodes))?;
        Lane::Bulk.runtime().block_on(bucket.put(LIST, mem::take(&mut list.csv).into()))?;
        Ok(list)
    }

    pub(super) fn pieces(&self) -> Pieces {
        lock(&self.pieces).clone()
    }
}

impl ShelfReader for Reader {
    fn fetch(&self, shelf: &Shelf, query: Query) -> mpsc::Receiver<Result<Fetched, String>> {
        let ((result, pending), archive) = (mpsc::channel(), self.archive.clone());
        let work = answer(self.pieces(), shelf.clone(), query, self.late.clone(), archive.clone());
        Lane::Reads.runtime().spawn(async move {
            let late = || format!("no answer in {} s", DEADLINE.as_secs());
            let answer = timeout(DEADLINE, work).await.ok().with_context(late).flatten();
            if result.send(answer.map_err(|it| note_failure(&it))).is_ok() {
                archive.events.wake();
            }
        });
        pending
    }
}

/// A stream says only that it has stalled, so the log names the object too.
fn note_failure(error: &anyhow::Error) -> String {
    const GAP: Duration = Duration::from_secs(10);
    static NOTED_AT: Mutex<Option<Instant>> = Mutex::new(None);
    let (error, mut noted_at) = (format!("{error:#}"), lock(&NOTED_AT));
    if noted_at.is_none_or(|at| at.elapsed() > GAP) {
        *noted_at = Some(Instant::now());
        tracing::warn!(error, "cannot read the history in the store");
    }
    error
}

async fn answer(
    pieces: Pieces,
    shelf: Shelf,
    query: Query,
    late: Arc<tokio::sync::Mutex<Late>>,
    archive: Archive,
) -> Result<Fetched> {
    let volumes = Volumes { pieces, nodes: Catalogue::decode(&shelf.catalogue)?.nodes };
    let mut events = volumes.answer(&query).await?;
    if query.topic().is_none() {
        return Ok(Fetched { events, through: 0 });
    }
    let mut late = late.lock_owned().await;
    let find =
        move || late.find((&archive, &volumes.pieces), &shelf, query.topic().expect("it has one"));
    let Fetched { events: more, through } = spawn_blocking(find).await??;
    events.extend(more);
    Ok(Fetched { events, through })
}
