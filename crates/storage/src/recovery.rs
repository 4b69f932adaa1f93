//! Founding a folder, and deciding what to believe of one.
//!
//! The log continues the snapshot, and the snapshot relies on the archive. So each is made durable
//! before the one that depends on it, and damage to one discards it with its dependents. The log
//! goes in every case, and a folder with no log is `Lost` until its next write is synced: the
//! verdict needs no file of its own.
//!
//! Discarding takes several steps, and half a log can look like a whole one. The `damaged` marker
//! is therefore written first and removed last.

use tollgate_consensus::{Disk, Position, Record, Recovered};
use tollgate_ledger::{Archive, Books};
use tollgate_wire::{Cluster, Node};

use crate::{
    Error, Folder, Log, Snapshots,
    background::Pace,
    error::{Result, damaged},
    files::{ASIDE, Files},
    identity::{IDENTITY, Identity},
    log::{self, Contents},
    snapshot::{self, SNAPSHOT},
};

pub(crate) const ARCHIVE: &str = "archive";
pub(crate) const DAMAGED: &str = "damaged";

/// All that a replica starts from.
pub struct Opened<A> {
    /// The snapshot's books, or empty ones.
    pub books: Books,
    /// The snapshot's position.
    pub snapshot: Position,
    /// The log's records, for consensus.
    pub recovered: Recovered,
    /// The verdict that `recovered` carries.
    pub disk: Disk,
    /// What was found damaged and set aside, if anything.
    pub damage: Option<String>,
    /// Takes the replica's writes.
    pub log: Log,
    /// Takes its snapshots.
    pub snapshots: Snapshots,
    /// Holds at least the events of `books`.
    pub archive: A,
    /// Marks the folder as damaged.
    pub folder: Folder,
}

/// The parts of a folder. Each depends on all those after it.
#[derive(Clone, Copy, PartialEq, PartialOrd)]
enum Part {
    Log,
    Snapshot,
    Archive,
    Identity,
}

impl Part {
    fn of(name: &str) -> Option<Self> {
        match name {
            IDENTITY => Some(Self::Identity),
            ARCHIVE => Some(Self::Archive),
            SNAPSHOT => Some(Self::Snapshot),
            _ => log::segment_number(name).map(|_| Self::Log),
        }
    }
}

/// How far a folder has been used, which decides whether it may be founded.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FolderState {
    /// It holds nothing.
    Empty,
    /// Founding it was interrupted, or a replica started on it empty and found no shard to join.
    Unfounded,
    /// It was founded, and has not been written since.
    Founded,
    /// Its replica has taken part in a shard, or has heard that the shard holds data.
    Used,
}

/// Looks at a folder, and changes nothing. Any sign of an earlier life counts as use, damage too.
pub(crate) fn inspect(files: &dyn Files) -> Result<FolderState> {
    let names = files.list()?;
    if names.iter().any(|name| name == DAMAGED || name == ASIDE) {
        return Ok(FolderState::Used);
    } else if !names.iter().any(|name| Part::of(name).is_some()) {
        return Ok(FolderState::Empty);
    }
    let is_at_start = match files.read(SNAPSHOT)? {
        Some(bytes) => snapshot::decode(&bytes).is_some_and(|(at, _)| at == Position::default()),
        None => !names.iter().any(|name| name == ARCHIVE),
    };
    if !is_at_start {
        return Ok(FolderState::Used);
    }
    let contents = match log::read(files, Position::default()) {
        Err(Error::Damaged(_)) => return Ok(FolderState::Used),
        contents => contents?,
    };
    let is_blank = |record: &Record| matches!(record, Record::Standing(it) if it.is_blank());
    Ok(match contents.records.iter().all(is_blank) {
        true if contents.is_founding() => FolderState::Founded,
        true => FolderState::Unfounded,
        false => FolderState::Used,
    })
}

pub(crate) fn found(
    folder: &Folder,
    cluster: &Cluster,
    node: Node,
    position: Position,
    books: &Books,
    fill_archive: impl FnOnce() -> Result<()>,
) -> Result<()> {
    let (files, identity) = (&*folder.0, Identity::new(cluster, node)?);
    let names = files.list()?;
    if names.iter().any(|name| name == DAMAGED || Part::of(name).is_some()) {
        return Err(Error::AlreadyFounded);
    }
    identity.write(files)?;
    fill_archive()?;
    snapshot::write(files, position, books, Pace::default())?;
    Ok(Log::found(folder.0.clone(), position)?)
}

pub(crate) fn open<A: Archive>(
    folder: &Folder,
    cluster: &Cluster,
    node: Node,
    open_archive: impl Fn() -> Result<A>,
) -> Result<Opened<A>> {
    let (files, identity) = (&*folder.0, Identity::new(cluster, node)?);
    let alone = cluster.seat_count() == 1;
    if alone && !files.list()?.iter().any(|name| Part::of(name).is_some()) {
        return Err(Error::Empty);
    }
    // A process that was killed may have left names that a power cut would still take back.
    files.sync_names()?;

    let empty = Books::new(node.shard, cluster.shard_count());
    let read = || read(files, &identity, &empty, &open_archive);
    let (parts, damage) = match read() {
        Err((part, Error::Damaged(why))) if !alone => {
            tracing::error!("the data folder is damaged, and will be rebuilt from peers: {why}");
            discard(folder, part, &why)?;
            (read(), Some(why))
        }
        parts => (parts, None),
    };
    let Parts { archive, snapshot, books, mut contents } = parts.map_err(|(_, error)| error)?;

    let disk = contents.verdict(files)?;
    match disk {
        Disk::Lost if alone => return damaged("the log is missing"),
        // Repairing the log's tail may wipe out the evidence; a new identity file stays evidence.
        Disk::Copied => identity.write(files)?,
        _ => {}
    }
    let mut recovered = Recovered::new(disk, snapshot);
    contents.records.drain(..).for_each(|record| recovered.replay(record));
    let log = Log::resume(folder.0.clone(), contents)?;
    let snapshots = Snapshots::new(folder.0.clone(), log.trimmer());
    let folder = folder.clone();
    Ok(Opened { books, snapshot, recovered, disk, damage, log, snapshots, archive, folder })
}

struct Parts<A> {
    archive: A,
    snapshot: Position,
    books: Books,
    contents: Contents,
}

/// Reads every part, or says which one failed. A part that is absent is created empty, provided
/// that nothing which depends on it is present.
fn read<A: Archive>(
    files: &dyn Files,
    identity: &Identity,
    empty: &Books,
    open_archive: impl Fn() -> Result<A>,
) -> Result<Parts<A>, (Part, Error)> {
    let blame = |part| move |error| (part, error);
    check_identity(files, identity).map_err(blame(Part::Identity))?;
    let archive = open_archive().map_err(blame(Part::Archive))?;
    let (snapshot, books) = read_snapshot(files, empty).map_err(blame(Part::Snapshot))?;
    if archive.last() < books.last_event() {
        return damaged("the archive is behind the snapshot").map_err(blame(Part::Archive));
    }
    let contents = log::read(files, snapshot).map_err(blame(Part::Log))?;
    Ok(Parts { archive, snapshot, books, contents })
}

fn check_identity(files: &dyn Files, identity: &Identity) -> Result<()> {
    match files.read(IDENTITY)? {
        Some(bytes) => identity.check(&bytes)?,
        None if has_dependents(files, Part::Identity)? => return damaged("it has no identity"),
        None => identity.write(files)?,
    }
    match files.read(DAMAGED)? {
        Some(why) => damaged(format!("it was marked so ({})", String::from_utf8_lossy(&why))),
        None => Ok(()),
    }
}

fn read_snapshot(files: &dyn Files, empty: &Books) -> Result<(Position, Books)> {
    match files.read(SNAPSHOT)? {
        Some(bytes) => match snapshot::decode(&bytes) {
            Some((_, books)) if books.shard() != empty.shard() => {
                damaged("the snapshot is another shard's")
            }
            Some(snapshot) => Ok(snapshot),
            None => damaged("the snapshot fails its checksum"),
        },
        None if has_dependents(files, Part::Snapshot)? => damaged("the snapshot is missing"),
        None => {
            snapshot::write(files, Position::default(), empty, Pace::default())?;
            Ok((Position::default(), empty.clone()))
        }
    }
}

fn has_dependents(files: &dyn Files, part: Part) -> Result<bool> {
    Ok(files.list()?.iter().filter_map(|name| Part::of(name)).any(|other| other < part))
}

/// Sets `part` aside, with all that depends on it.
fn discard(folder: &Folder, part: Part, why: &str) -> Result<()> {
    let files = &*folder.0;
    let mut names = files.list()?;
    if !names.iter().any(|name| name == DAMAGED) {
        folder.mark_damaged(why)?;
    }
    names.retain(|name| Part::of(name).is_some_and(|other| other <= part));
    files.set_aside(&names)?;
    files.sync_names()?;
    files.remove(DAMAGED)?;
    Ok(files.sync_names()?)
}
