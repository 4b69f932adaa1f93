//! Makes the index again from the events, if `288e0d4b` or an earlier release has written any of it.
//!
//! Nothing ties the blocks of those releases to their index, so one that came from another shard's would pass
//! for sound, and its keys would be paid again. Such an index may hold one already, so it is never consulted.
//!
//! The new index is built beside the archive, so a crash meanwhile does no harm. That folder
//! then gets links to the events, and changes places with the archive in one step. On a file system that cannot
//! do that, the parts are replaced one by one, and a marker is written first and removed last.

use std::{
    fs, io,
    path::{Path, PathBuf},
};

use rustix::fs::{CWD, RenameFlags, renameat_with};

use super::{
    disk::{self, DATED_FOLDER, Disk, EVENT_TABLES, UNDATED_FOLDER},
    events::{Events, Head},
    markers, room,
    store::{Store, Writer},
    write_chunks::Pacing,
};
use crate::{error::Result, recovery::EVENTS_HEAD};

const MARKER: &str = "replacing-index";
/// About so many events make one write of the index. Their keys take 16 MB.
pub(super) const WRITE_EVENTS: usize = if cfg!(test) { 1 << 9 } else { 1 << 18 };

/// Whether a crash has left parts of two indexes.
pub(super) fn was_interrupted(disk: &Disk) -> Result<bool> {
    Ok(disk.dir.join(MARKER).try_exists()?)
}

pub(super) fn draft_folder(archive: &Path) -> PathBuf {
    archive.with_extension("new-index")
}

/// Removes a new index that was not finished, or makes an exchange durable and removes the old one.
pub(super) fn remove_draft(disk: &Disk) -> Result<()> {
    let draft = draft_folder(&disk.dir);
    if draft.try_exists()? {
        // A process that was killed may have left an exchange that a power cut would still take back.
        disk::sync_folder(disk.dir.parent().expect("it is in one"))?;
        fs::remove_dir_all(draft)?;
    }
    Ok(())
}

/// Replaces the index, durably. Nobody else may be using the archive, and there must be no draft.
pub(super) fn run(disk: &Disk, events: Events, pacing: &impl Fn() -> Pacing) -> Result<Events> {
    let draft = Disk { dir: draft_folder(&disk.dir), ..disk.clone() };
    let _room = room::claim(&disk.dir)?;
    for part in [DATED_FOLDER, UNDATED_FOLDER] {
        fs::create_dir_all(draft.dir.join(part))?;
    }
    // The new tables take the names of old ones.
    disk.clear_cache();
    let (events, head) = build(&draft, events, pacing).inspect_err(|_| _ = remove_draft(disk))?;

    let exchanged = link_history(&disk.dir, &draft.dir).and_then(|()| {
        Events::open(draft.clone(), pacing())?.replace_head(&head)?;
        let exchanged = renameat_with(CWD, &disk.dir, CWD, &draft.dir, RenameFlags::EXCHANGE);
        Ok(exchanged.map_err(io::Error::from)?)
    });
    if let Err(error) = exchanged {
        tracing::info!("the index is replaced in several steps: {error}");
        replace_parts(disk, &draft.dir, &events, &head)?;
    }
    remove_draft(disk)?;
    Events::open(disk.clone(), pacing())
}

/// Gives `draft` all of the archive but its index, durably. That takes no room.
fn link_history(archive: &Path, draft: &Path) -> Result<()> {
    for folder in [EVENT_TABLES, markers::FOLDER] {
        let (from, to) = (archive.join(folder), draft.join(folder));
        fs::create_dir_all(&to)?;
        if from.try_exists()? {
            for file in fs::read_dir(&from)? {
                let name = file?.file_name();
                fs::hard_link(from.join(&name), to.join(&name))?;
            }
        }
        disk::sync_folder(&to)?;
    }
    fs::hard_link(archive.join(EVENTS_HEAD), draft.join(EVENTS_HEAD))?;
    disk::sync_folder(draft)
}

fn replace_parts(disk: &Disk, draft: &Path, events: &Events, head: &Head) -> Result<()> {
    fs::write(disk.dir.join(MARKER), [])?;
    disk::sync_folder(&disk.dir)?;
    for part in [DATED_FOLDER, UNDATED_FOLDER] {
        // Deleting takes long, and the earlier release cannot take over until the head is replaced.
        if disk.dir.join(part).try_exists()? {
            fs::rename(disk.dir.join(part), draft.join(part).with_extension("old"))?;
        }
        fs::rename(draft.join(part), disk.dir.join(part))?;
    }
    disk::sync_folder(&disk.dir)?;
    events.replace_head(head)?;
    fs::remove_file(disk.dir.join(MARKER))?;
    disk::sync_folder(&disk.dir)
}

/// Indexes all events that are kept in the folder of `draft`, and gives the head that goes with that index.
fn build(draft: &Disk, events: Events, pacing: &impl Fn() -> Pacing) -> Result<(Events, Head)> {
    let head = events.head().without_index();
    let kept = head.floor.dropped + 1..head.last + 1;
    let (count, folder) = (kept.clone().count(), draft.dir.display());
    tracing::info!("indexing the {count} events of an earlier release again, in {folder}");
    let (store, mut writer) = Store::open_index(draft, events, head, pacing)?;
    for first in kept.clone().step_by(WRITE_EVENTS) {
        writer.index_stored(&store, first..kept.end.min(first + WRITE_EVENTS as u64), |_, _| {
            Ok(false)
        })?;
        while store.merge_index(&writer.0, writer.floor())? {}
    }
    let Writer(head) = writer;
    Ok((store.events, head))
}
