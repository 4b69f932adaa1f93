//! A store that is a folder, which is usually on a file server.
//!
//! No call waits for a thread, since a mount that hangs never gives one back. Those that have ended one take the next.

use std::{
    fs::{self, DirBuilder, File, OpenOptions},
    io::{self, ErrorKind, Read, Seek, SeekFrom, Write},
    ops::Range,
    os::unix::fs::{DirBuilderExt, MetadataExt, OpenOptionsExt},
    path::{Path, PathBuf},
};

use anyhow::{Result, bail};
use bytes::Bytes;
use tollgate_storage::let_others_run;
use tollgate_wire::durable::sync_folder;

use super::worker::{Backend, Call};
use crate::Lane;

/// So many bytes are read or written between two signs of progress.
const PIECE_BYTES: usize = 128 << 10;
const SET_GROUP_ID: u32 = 0o2000;

pub struct Folder {
    root: PathBuf,
    lane: Lane,
}

impl Folder {
    pub fn new(root: &Path, lane: Lane) -> Self {
        Self { root: root.into(), lane }
    }

    /// Gives `work` the path of `name`. Gives none if that is not in the store's folder, which itself is there.
    async fn on_thread<T: Send + 'static>(
        &self,
        name: &str,
        call: Call,
        work: impl FnOnce(&Path, &Call) -> io::Result<T> + Send + 'static,
    ) -> Result<Option<T>> {
        let (root, path) = (self.root.clone(), self.root.join(name.trim_start_matches('/')));
        let run = move || match work(&path, &call) {
            Err(error) if error.kind() == ErrorKind::NotFound => match fs::exists(&root)? {
                true => Ok(None),
                false => bail!("there is no folder {}", root.display()),
            },
            result => Ok(Some(result?)),
        };
        self.lane.runtime().spawn_blocking(run).await?
    }
}

#[async_trait::async_trait]
impl Backend for Folder {
    fn slots(&self) -> usize {
        32
    }

    async fn put(&self, name: &str, bytes: Bytes, call: Call) -> Result<()> {
        let root = self.root.clone();
        let put = move |path: &Path, call: &Call| write(&root, path, &bytes, call);
        let Some(()) = self.on_thread(name, call, put).await? else {
            bail!("its folder has been removed")
        };
        Ok(())
    }

    async fn get(
        &self,
        name: &str,
        range: Option<Range<u64>>,
        call: Call,
    ) -> Result<Option<Bytes>> {
        let range = range.unwrap_or(0..u64::MAX);
        self.on_thread(name, call, |path, call| read(path, range, call)).await
    }

    async fn has(&self, name: &str, call: Call) -> Result<bool> {
        Ok(self.on_thread(name, call, |path, _| fs::metadata(path)).await?.is_some())
    }

    /// It looks at no entry, so one that cannot be read is listed, and fails whoever needs it.
    async fn list(&self, folder: &str, after: Option<&str>, call: Call) -> Result<Vec<String>> {
        let after = after.unwrap_or_default().to_owned();
        let list = move |path: &Path, call: &Call| {
            let entries = match fs::read_dir(path) {
                // A link whose target is away is no empty folder.
                Err(error) if error.kind() == ErrorKind::NotFound && path.is_symlink() => {
                    return Err(io::Error::other("it is a link that leads nowhere"));
                }
                entries => entries?,
            };
            let mut names = Vec::new();
            for entry in entries {
                let name = entry.map_err(io::Error::other)?.file_name().into_string();
                names.extend(name.ok().filter(|it| *it > after && !it.contains('#')));
                call.note_progress();
            }
            Ok(names)
        };
        Ok(self.on_thread(folder, call, list).await?.unwrap_or_default())
    }
}

fn read(path: &Path, range: Range<u64>, call: &Call) -> io::Result<Bytes> {
    let mut file = File::open(path)?;
    let length = file.metadata()?.len().min(range.end).saturating_sub(range.start);
    file.seek(SeekFrom::Start(range.start))?;
    let (mut rest, mut bytes) = (file.take(length), Vec::with_capacity(length as usize));
    while (&mut rest).take(PIECE_BYTES as u64).read_to_end(&mut bytes)? > 0 {
        call.note_progress();
        let_others_run();
    }
    Ok(bytes.into())
}

/// What it creates is its owner's alone, unless the operator has given `root` to a group with `chmod g+s`.
fn write(root: &Path, path: &Path, bytes: &[u8], call: &Call) -> io::Result<()> {
    let root_mode = fs::metadata(root)?.mode();
    let mode = 0o700 | if root_mode & SET_GROUP_ID == 0 { 0 } else { root_mode & 0o070 };
    let (folder, mut draft) = (path.parent().unwrap_or(root), path.as_os_str().to_owned());
    // No release lists a name that ends so.
    draft.push(format!("#{}", rand::random::<u64>()));
    let create = || OpenOptions::new().write(true).create_new(true).mode(mode & 0o666).open(&draft);
    let mut file = match create() {
        Err(error) if error.kind() == ErrorKind::NotFound => {
            create_below(root, folder, mode, call).and_then(|()| create())?
        }
        file => file?,
    };
    let written = (bytes.chunks(PIECE_BYTES).inspect(|_| let_others_run()))
        .try_for_each(|piece| file.write_all(piece).map(|()| call.note_sent(piece.len())))
        .and_then(|()| file.sync_all())
        .and_then(|()| fs::rename(&draft, path));
    written.inspect_err(|_| _ = fs::remove_file(&draft))?;
    call.note_progress();
    sync_folder(folder)
}

/// Creates `folder` and those above it, but never `root`.
fn create_below(root: &Path, folder: &Path, mode: u32, call: &Call) -> io::Result<()> {
    let Some(parent) = folder.parent().filter(|_| folder != root) else { return Ok(()) };
    create_below(root, parent, mode, call)?;
    match DirBuilder::new().mode(mode).create(folder) {
        Err(error) if error.kind() != ErrorKind::AlreadyExists => Err(error),
        // Whoever has created it may not have synced yet.
        _ => sync_folder(parent).map(|()| call.note_progress()),
    }
}
