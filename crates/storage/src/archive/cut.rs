//! Cutting off the events of a history that the shard has lost.
//!
//! The archive's jobs, its readers and a snapshot that is being saved all rely on its never going
//! back. So it only writes down where to cut, and fails, which restarts its replica. The next opening
//! makes the cut before any of those exist, and removes the request last.
//!
//! The events may be the only record of payments that were acknowledged, so they are first copied
//! to a file for the operator.

use std::io;

use tollgate_wire::LOST_EVENTS;

use super::{
    markers::Markers,
    store::{Store, Writer},
};
use crate::{
    Error, Folder,
    error::{Result, damaged},
    files::Files,
    recovery::ARCHIVE_CUT,
    whole::{Draft, verified},
};

/// Asks the next opening to drop the events after number `last`, and gives the error to fail with.
pub(super) fn request(folder: &Folder, last: u64) -> Error {
    let write = || {
        let mut draft = Draft::new(&*folder.0, ARCHIVE_CUT)?;
        draft.push(&last.to_le_bytes())?;
        draft.push_checksum()?;
        draft.publish()
    };
    let why = format!("its events after number {last} are from a history that the shard has lost");
    write().err().unwrap_or_else(|| io::Error::other(why)).into()
}

/// Makes the cut that was asked for, if any.
pub(super) fn carry_out(
    folder: &Folder,
    store: &Store,
    writer: &mut Writer,
    markers: &Markers,
) -> Result<()> {
    let files = &*folder.0;
    let Some(request) = files.read(ARCHIVE_CUT)? else { return Ok(()) };
    let Some(last) = verified(&request).and_then(|it| it.try_into().ok()).map(u64::from_le_bytes)
    else {
        return damaged("the request to cut the archive fails its checksum");
    };
    if (1..=writer.floor().dropped).contains(&last) {
        return damaged("all that the archive keeps is from a history that the shard has lost");
    }
    // The events to be cut off may never have reached the disk.
    if last < writer.last() {
        let name = save_lost_events(files, store, last + 1, writer.last())?;
        markers.clear();
        writer.cut_back(store, last)?;
        tracing::error!("the shard has lost the events after number {last}; they are in {name}");
    }
    files.remove(ARCHIVE_CUT)?;
    Ok(files.sync_names()?)
}

/// Writes the events from `first` through `last` as lines of text, and gives the file's name.
fn save_lost_events(files: &dyn Files, store: &Store, first: u64, last: u64) -> Result<String> {
    let mut events = Vec::new();
    store.events.read(first..first + 1, &mut events)?;
    // A shard can lose the events after one number more than once.
    let name = format!("{LOST_EVENTS}{first}-{}.txt", events[0].at_ms);
    let (mut draft, mut next) = (Draft::new(files, &name)?, first);
    while next <= last {
        events.clear();
        store.events.read(next..last + 1, &mut events)?;
        next += events.len() as u64;
        for event in &events {
            draft.push(format!("{event:?}\n").as_bytes())?;
        }
    }
    draft.publish()?;
    Ok(name)
}
