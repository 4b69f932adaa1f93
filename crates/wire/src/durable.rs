//! Files and folders that outlast a power cut. Syncing a file saves what it holds, but not its name, which
//! belongs to its folder. The same is true of that folder's name, and so on up.

use std::{
    fs::{self, DirBuilder, File},
    io::{self, ErrorKind, Write},
    os::unix::fs::{DirBuilderExt, MetadataExt},
    path::Path,
};

/// Creates a folder and its missing parents with `mode`, less the umask, and syncs those above it
/// on its file system.
///
/// An empty folder counts as new. The operator may have just made it, or a process that was killed
/// before its syncs.
pub fn create_folder(dir: &Path, mode: u32) -> io::Result<()> {
    let missing = dir.ancestors().take_while(|it| !it.join(".").exists()).count();
    DirBuilder::new().recursive(true).mode(mode).create(dir)?;
    if dir.read_dir()?.next().is_some() {
        return Ok(());
    }
    let (mut path, mut below) = (dir.to_owned(), fs::metadata(dir)?);
    let mut height = 0;
    loop {
        // Unlike the path's own parent, this is right for a relative path and behind a symlink.
        path.push("..");
        let above = match fs::metadata(&path) {
            Ok(above) if above.dev() == below.dev() && above.ino() != below.ino() => above,
            Err(error) if error.kind() != ErrorKind::PermissionDenied => return Err(error),
            _ => return Ok(()),
        };
        let is_closed =
            || File::open(&path).is_err_and(|it| it.kind() == ErrorKind::PermissionDenied);
        if height < missing.max(1) && is_closed() {
            // A new name is in a folder that we cannot open for a sync.
            return sync_file_system(&File::open(dir)?);
        }
        sync_folder(&path)?;
        (below, height) = (above, height + 1);
    }
}

#[cfg(target_os = "linux")]
#[allow(unsafe_code, reason = "the standard library has no such call")]
fn sync_file_system(file: &File) -> io::Result<()> {
    // SAFETY: the descriptor is open, and the call takes nothing else.
    let result = unsafe { libc::syncfs(std::os::fd::AsRawFd::as_raw_fd(file)) };
    if result == 0 { Ok(()) } else { Err(io::Error::last_os_error()) }
}

#[cfg(not(target_os = "linux"))]
fn sync_file_system(_: &File) -> io::Result<()> {
    Ok(())
}

/// Syncs the names in a folder, if that can be done. A folder that the user may not read cannot be
/// opened for it, and some file systems refuse to sync any.
pub fn sync_folder(dir: &Path) -> io::Result<()> {
    File::open(dir).and_then(|folder| folder.sync_all()).or_else(|error| match error.kind() {
        ErrorKind::PermissionDenied | ErrorKind::InvalidInput | ErrorKind::Unsupported => Ok(()),
        _ => Err(error),
    })
}

/// Writes a file so that a crash leaves either the old one or the new.
pub fn replace_file(path: &Path, bytes: &[u8]) -> io::Result<()> {
    // Two operators may be writing the same file.
    let draft = path.with_extension(format!("{}.draft", std::process::id()));
    let mut file = File::create(&draft)?;
    file.write_all(bytes)?;
    file.sync_all()?;
    fs::rename(draft, path)?;
    File::open(path.with_file_name("."))?.sync_all()
}
