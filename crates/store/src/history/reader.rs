//! Runs a leader's reads of its shelf on the threads for those, each within a deadline.

use std::{
    fmt::Write,
    sync::{Arc, Mutex, OnceLock, mpsc},
};

use anyhow::{Context, Result};
use tokio::{runtime::Runtime, task::spawn_blocking, time::timeout};
use tollgate_ledger::{Query, Shelf};
use tollgate_replica::{Fetched, ShelfReader};

use super::{
    Archive, DEADLINE, Home, LIST,
    catalogue::{self, Table},
    late::Late,
    lock,
    pieces::Pieces,
    read::Volumes,
};
use crate::Url;

pub struct Reader {
    archive: Archive,
    /// Of the store that is attached.
    url: Mutex<Option<String>>,
    late: Arc<tokio::sync::Mutex<Late>>,
}

/// Readers have their own thread, so that neither the log nor a base waits for them.
fn runtime() -> &'static Runtime {
    static RUNTIME: OnceLock<Runtime> = OnceLock::new();
    let settle = || tollgate_storage::settle(tollgate_storage::Duty::Background);
    RUNTIME.get_or_init(|| crate::new_runtime("store-reads", settle))
}

impl Reader {
    pub(super) fn new(archive: Archive) -> Self {
        Self { archive, url: Mutex::default(), late: Arc::default() }
    }

    pub(super) fn archive(&self) -> &Archive {
        &self.archive
    }

    pub fn set_url(&self, url: Option<String>) {
        *lock(&self.url) = url;
    }

    /// Indexes the latest events in the background, so that a lookup finds few left to read.
    pub fn keep_up(&self, shelf: Shelf) {
        if let Ok(mut late) = self.late.clone().try_lock_owned() {
            let archive = self.archive.clone();
            runtime().spawn_blocking(move || late.catch_up(&archive, &shelf, 0));
        }
    }

    /// Writes the list of the shelf's files of entries, and waits for that.
    pub(super) fn write_list(&self, shelf: &Shelf, home: &Home) -> Result<()> {
        let (pieces, nodes) = (self.pieces(), catalogue::decode(&shelf.catalogue)?);
        let mut list = String::from("file\n");
        for volume in runtime().block_on(pieces.volumes(&nodes, &|_| true))? {
            let root = volume.url.parse::<Url>()?.root().replace('"', "\"\"");
            for name in (0..volume.entry_files).map(|it| Table::Entries.file(it)) {
                writeln!(list, "\"{root}/{}{name}\"", volume.folder)?;
            }
        }
        crate::bulk_runtime().block_on(home.open()?.put(LIST, list.into()))
    }

    fn pieces(&self) -> Pieces {
        Pieces { url: lock(&self.url).clone() }
    }
}

impl ShelfReader for Reader {
    fn fetch(&self, shelf: &Shelf, query: Query) -> mpsc::Receiver<Result<Fetched, String>> {
        let ((result, pending), archive) = (mpsc::channel(), self.archive.clone());
        let work = answer(self.pieces(), shelf.clone(), query, self.late.clone(), archive.clone());
        runtime().spawn(async move {
            let late = || format!("no answer in {} s", DEADLINE.as_secs());
            let answer = timeout(DEADLINE, work).await.ok().with_context(late).flatten();
            if result.send(answer.map_err(|it| format!("{it:#}"))).is_ok() {
                archive.events.wake();
            }
        });
        pending
    }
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
