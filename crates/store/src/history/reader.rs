//! Runs a leader's reads of its shelf on the threads for those, each within a deadline.

use std::{
    sync::{Arc, Mutex, mpsc},
    time::{Duration, Instant},
};

use anyhow::{Context, Result};
use tokio::{task::spawn_blocking, time::timeout};
use tollgate_ledger::{Query, Shelf};
use tollgate_replica::{Fetched, ShelfReader};

use super::{Archive, DEADLINE, LIST, catalogue, late::Late, list, pieces::Pieces, read::Volumes};
use crate::{Lane, bucket::Bucket, lock};

pub struct Reader {
    archive: Archive,
    copies: Mutex<Vec<String>>,
    late: Arc<tokio::sync::Mutex<Late>>,
}

impl Reader {
    pub(super) fn new(archive: Archive) -> Self {
        Self { archive, copies: Mutex::default(), late: Arc::default() }
    }

    pub(super) fn archive(&self) -> &Archive {
        &self.archive
    }

    pub fn set_copies(&self, urls: Vec<String>) {
        *lock(&self.copies) = urls;
    }

    /// Indexes the latest events in the background, so that a lookup finds few left to read.
    pub fn keep_up(&self, shelf: Shelf) {
        if let Ok(mut late) = self.late.clone().try_lock_owned() {
            let archive = self.archive.clone();
            Lane::Reads.runtime().spawn_blocking(move || late.catch_up(&archive, &shelf, 0));
        }
    }

    /// Writes the shelf's [list](list::files), and waits for that. Says whether it is whole.
    pub(super) fn write_list(&self, shelf: &Shelf, bucket: &Bucket) -> Result<bool> {
        let (pieces, nodes) = (self.pieces(), catalogue::decode(&shelf.catalogue)?);
        let (list, is_whole) = Lane::Reads.runtime().block_on(list::files(&pieces, nodes))?;
        Lane::Bulk.runtime().block_on(bucket.put(LIST, list.into()))?;
        Ok(is_whole)
    }

    pub(super) fn pieces(&self) -> Pieces {
        Pieces { copies: lock(&self.copies).clone() }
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
    let volumes = Volumes { pieces, nodes: catalogue::decode(&shelf.catalogue)? };
    let mut events = volumes.answer(&query).await?;
    if query.topic().is_none() {
        return Ok(Fetched { events, through: 0 });
    }
    let mut late = late.lock_owned().await;
    let find = move || late.find(&archive, &shelf, query.topic().expect("it has one"));
    let Fetched { events: more, through } = spawn_blocking(find).await??;
    events.extend(more);
    Ok(Fetched { events, through })
}
