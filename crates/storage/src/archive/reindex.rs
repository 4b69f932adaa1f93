//! Makes the index again from the events, if `288e0d4b` or an earlier release has written any of it.
//!
//! Nothing ties the blocks of those releases to their index, so one that came from another shard's would pass
//! for sound, and its keys would be paid again. Such an index may hold one already, so it is never consulted.
//!
//! The new index is built in a folder of its own, so the earlier release can take over again meanwhile.
//! Putting it in place takes several steps, so a marker is written first and removed last.

use std::{fs, io::ErrorKind, path::Path};

use super::{
    disk::{self, DATED_FOLDER, Disk, UNDATED_FOLDER},
    events::{Events, Head},
    store::{Store, Writer},
    write_chunks::Pacing,
};
use crate::error::Result;

const DRAFT_FOLDER: &str = "new-index";
const MARKER: &str = "replacing-index";
/// About so many events make one write of the index. Their keys take 16 MB.
const WRITE_EVENTS: usize = if cfg!(test) { 1 << 9 } else { 1 << 18 };

/// Whether a crash has left parts of two indexes.
pub(super) fn was_interrupted(disk: &Disk) -> Result<bool> {
    Ok(disk.dir.join(MARKER).try_exists()?)
}

/// Replaces the index, durably. Nobody else may be using the archive.
pub(super) fn run(disk: &Disk, events: Events, pacing: &impl Fn() -> Pacing) -> Result<Events> {
    let draft = disk.dir.join(DRAFT_FOLDER);
    remove_folder(&draft)?;
    for part in [DATED_FOLDER, UNDATED_FOLDER] {
        fs::create_dir_all(draft.join(part))?;
    }
    // The new tables take the names of old ones.
    disk.clear_cache();
    let (events, head) = build(&Disk { dir: draft.clone(), ..disk.clone() }, events, pacing)?;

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
    events.replace_head(&head)?;
    remove_folder(&draft)?;
    fs::remove_file(disk.dir.join(MARKER))?;
    disk::sync_folder(&disk.dir)?;
    Ok(events)
}

/// Indexes all events that are kept in the folder of `draft`, and gives the head that goes with that index.
fn build(draft: &Disk, events: Events, pacing: &impl Fn() -> Pacing) -> Result<(Events, Head)> {
    let head = events.head().without_index();
    let kept = head.floor.dropped + 1..head.last + 1;
    let (count, folder) = (kept.clone().count(), draft.dir.display());
    tracing::info!("indexing the {count} events of an earlier release again, in {folder}");
    let (store, mut writer) = Store::open_index(draft, events, head, pacing)?;
    for first in kept.clone().step_by(WRITE_EVENTS) {
        writer.index_stored(&store, first..kept.end.min(first + WRITE_EVENTS as u64))?;
        while store.merge_index(&writer.0, writer.floor())? {}
    }
    let Writer(head) = writer;
    Ok((store.events, head))
}

fn remove_folder(folder: &Path) -> Result<()> {
    match fs::remove_dir_all(folder) {
        Err(error) if error.kind() != ErrorKind::NotFound => Err(error.into()),
        Ok(()) | Err(_) => Ok(()),
    }
}
