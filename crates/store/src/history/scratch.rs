//! How much of a server's disk sorting may take.

use std::{io, path::PathBuf, time::Duration};

use tollgate_storage::Volume;

const WATCH_INTERVAL: Duration = Duration::from_millis(100);

/// A folder for files without names, on a disk that replicas serve from.
#[derive(Clone)]
pub struct Scratch {
    pub folder: PathBuf,
    /// What its server keeps free for them.
    pub reserve_bytes: u64,
}

impl Scratch {
    /// Whether a file that has so many bytes may take `more`. It leaves twice the reserve and its own size, since
    /// payments go on until it has been stored, and other servers may be sorting too.
    pub fn has_room(&self, written: u64, more: u64) -> bool {
        self.has_free(2 * self.reserve_bytes + written + 2 * more)
    }

    /// Ends once the files must go, because other writes have brought the disk down to its reserve.
    pub async fn run_short(&self) -> io::Error {
        while self.has_free(self.reserve_bytes) {
            tokio::time::sleep(WATCH_INTERVAL).await;
        }
        io::Error::new(
            io::ErrorKind::StorageFull,
            "the replicas need the room that sorting has taken",
        )
    }

    fn has_free(&self, bytes: u64) -> bool {
        // Some file systems do not tell their size.
        Volume::of(&self.folder).map_or(true, |it| it.bytes == 0 || it.free_bytes >= bytes)
    }
}
