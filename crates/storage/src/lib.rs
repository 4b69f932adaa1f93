//! One replica's data folder: its log, its snapshot and its archive.
//!
//! [`found`] formats a folder for a cluster's first start. [`open`] reads it back, and says how far
//! it can be believed: a crash at any moment leaves it `Intact`, a restored copy shows as `Copied`,
//! and one that is empty or damaged as `Lost`. Of what `open` returns, the [`Log`] belongs on a
//! thread that may wait for the disk, [`Snapshots`] on another, and the [`DiskArchive`] with the books.
//!
//! ```text
//! identity       whose folder this is
//! log-00000001   segments of the log
//! snapshot       the books at one position of the log
//! archive/       the events, and an index from IDs to them
//! damaged        if present: why the next start must discard all of the above
//! aside/         what was last discarded, for a post-mortem
//! ```
//!
//! [`MemoryDisk`] runs the same code on a disk in memory that crashes and rots on demand.

mod archive;
mod background;
mod error;
mod files;
mod folder;
mod identity;
mod log;
mod recovery;
mod simulated;
mod snapshot;
#[cfg(test)]
mod tests;
mod whole;

pub use archive::{ArchiveHandle, DiskArchive, EXIT_ARCHIVE_FAILED};
pub use background::give_way;
pub use error::Error;
pub use files::MemoryDisk;
pub use folder::{Folder, found, found_from, inspect, open};
pub use log::Log;
pub use recovery::{FolderState, Opened};
pub use snapshot::Snapshots;
