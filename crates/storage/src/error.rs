//! Why a folder cannot be used.

use std::{io, ops::RangeInclusive};

/// Why a folder cannot be used. The caller knows which folder, and should say so.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("the data folder is in use by another process; stop that one first")]
    InUse,
    #[error("the data folder belongs to {found}, not to {wanted}; use another folder")]
    Foreign { found: String, wanted: String },
    #[error(
        "the data folder belongs to {found}, and cannot be run as {wanted}; a machine runs one server \
         for all its replicas or one for each, so start it as before, or move its seats away first"
    )]
    Layout { found: String, wanted: String },
    #[error("replica {0} is still open in this process")]
    StillOpen(String),
    #[error(
        "the data folder has format {found} and this program reads formats {} to {}; nothing was \
         changed, so run the release that wrote it. There is no way back from `upgrade finalize`",
        readable.start(),
        readable.end()
    )]
    Format { found: String, readable: RangeInclusive<u32> },
    #[error(
        "the data folder is at version 17 or 18, and this release cannot run beside the programs of \
         those versions; nothing was changed. Either finalize version 19 with release fc1cbfc0 first, \
         or stop every machine and start each with --leave-old-version, which cannot be undone"
    )]
    Unfinalized,
    #[error("the data folder already holds a replica; a new cluster needs an empty one")]
    AlreadyFounded,
    #[error(
        "the data folder has seen the shards doubled, and this cluster file is from before that; \
         nothing was changed, so start it with another machine's cluster file"
    )]
    Doubled,
    #[error("the cluster has no replica {0}")]
    NoSuchReplica(String),
    #[error(
        "the data folder is empty, and a shard of one replica has no peer to fill it from; \
         start it once with --found if the cluster is new, and otherwise restore a backup"
    )]
    Empty,
    /// Opening returns this only if shards have no other replica.
    #[error(
        "the data folder is damaged: {0}; unless the shard has other replicas, restore a backup"
    )]
    Damaged(String),
    /// Every replica may have the same bytes, so rebuilding each from its peers would discard them all.
    #[error(
        "{0}, although its checksum is right; nothing was discarded, so run the version that wrote \
         it, or if only this machine says so, give it an empty folder to be filled by its peers"
    )]
    Undecodable(String),
    /// Never evidence of damage: a full disk, say, or too many open files.
    #[error("the disk failed: {0}")]
    Io(#[from] io::Error),
}

pub(crate) type Result<T, E = Error> = std::result::Result<T, E>;

pub(crate) fn damaged<T>(what: impl Into<String>) -> Result<T> {
    Err(Error::Damaged(what.into()))
}
