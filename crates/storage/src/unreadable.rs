//! Reading from a disk that may have a bad sector, and giving up what it cannot read.
//!
//! Such an error may pass, and may hit every replica at once, so it is no evidence of damage. The read fails as
//! for any other error, and only leaves a note in its replica's or its server's folder. The next start reads
//! those bytes again. It gives the file up only if they still cannot be read, and a sound majority of other
//! replicas has answered meanwhile.

use std::{
    fs::{self, File},
    io,
    os::unix::fs::FileExt,
    path::Path,
    sync::Arc,
    thread,
    time::Duration,
};

use serde::{Deserialize, Serialize};

use crate::{
    Folder,
    error::Result,
    files::Files,
    identity::IDENTITY,
    recovery::ARCHIVE,
    store::{discard_log, is_of_log},
};

const NOTE: &str = "unreadable";
/// The pause before the last try.
const PAUSE: Duration = Duration::from_millis(500);

/// The last read that failed.
#[derive(Serialize, Deserialize)]
struct Note {
    /// Within the folder of the note.
    file: String,
    /// An offset and a length, unless it was the whole file.
    part: Option<(u64, u32)>,
}

/// A file that is read.
pub(crate) struct Source<'a> {
    path: &'a Path,
    /// The folder that would have to discard it, unless that is the one around an archive.
    owner: Option<&'a Path>,
}

impl<'a> Source<'a> {
    pub fn in_folder(owner: &'a Path, path: &'a Path) -> Self {
        Self { path, owner: Some(owner) }
    }

    pub fn in_archive(path: &'a Path) -> Self {
        Self { path, owner: None }
    }

    pub fn read_whole(&self) -> io::Result<Vec<u8>> {
        fs::read(self.path).inspect_err(|error| self.note(error, None))
    }

    /// Fills `bytes` from the `opened` file.
    pub fn read_at(&self, opened: &File, bytes: &mut [u8], offset: u64) -> io::Result<()> {
        let part = Some((offset, bytes.len().try_into().unwrap_or(u32::MAX)));
        opened.read_exact_at(bytes, offset).inspect_err(|error| self.note(error, part))
    }

    /// A note that is lost only puts the repair off until the next such read.
    #[cold]
    fn note(&self, error: &io::Error, part: Option<(u64, u32)>) {
        let around_archive = || self.path.ancestors().find(|it| it.ends_with(ARCHIVE))?.parent();
        if is_loss(error)
            && let Some(owner) = self.owner.or_else(around_archive)
            && let Some(file) = self.path.strip_prefix(owner).ok().and_then(Path::to_str)
            && let Ok(note) = postcard::to_stdvec(&Note { file: file.into(), part })
        {
            _ = fs::write(owner.join(NOTE), note);
        }
    }
}

/// Whether the disk or its file system says that it has lost the bytes.
fn is_loss(error: &io::Error) -> bool {
    matches!(error.raw_os_error(), Some(libc::EIO | libc::EBADMSG | libc::ENODATA | libc::EUCLEAN))
}

impl Note {
    fn is_still_true(&self, files: &dyn Files) -> bool {
        let read = match self.part {
            Some((offset, length)) => files
                .reader(&self.file)
                .and_then(|it| it.read_at(offset, &mut vec![0; length as usize])),
            None => files.read(&self.file).map(drop),
        };
        read.is_err_and(|error| is_loss(&error))
    }
}

/// Makes damage of a file in this folder that stays unreadable, provided that it `can_be_rebuilt`.
///
/// Nothing of the folder may be open. So a replica that is about to give a file up never answers another that
/// asks, and the last of them has heard a majority that includes none of them.
pub(crate) fn give_up(files: &Arc<dyn Files>, can_be_rebuilt: impl FnOnce() -> bool) -> Result<()> {
    let Ok(Some(note)) = files.read(NOTE) else { return Ok(()) };
    if let Ok(note) = postcard::from_bytes::<Note>(&note)
        && note.is_still_true(&**files)
    {
        let why = format!("the disk cannot read {}", note.file);
        thread::sleep(PAUSE);
        if !can_be_rebuilt() {
            tracing::error!(
                "{why}; it is kept until a majority of other replicas runs on intact disks"
            );
            return Ok(());
        } else if note.is_still_true(&**files) {
            tracing::error!("{why}, so it counts as damaged, and will be rebuilt from peers");
            discard(files, note.file, &why)?;
        }
    }
    Ok(files.remove(NOTE)?)
}

fn discard(files: &Arc<dyn Files>, file: String, why: &str) -> Result<()> {
    if is_of_log(&file) {
        return discard_log(files, why);
    }
    Folder(files.clone()).mark_damaged(why)?;
    if file == IDENTITY {
        // An opening reads that before the mark.
        files.set_aside(&[file])?;
    }
    Ok(())
}
