//! A server's folder: one log, and a folder for each replica.
//!
//! Damage to the log discards the log alone. Every group is then missing from it, and so `Lost`, and
//! each keeps its snapshot and its archive. Discarding takes several steps, and half a log can look
//! like a whole one, so a marker is written first and removed last.

use std::{
    collections::BTreeMap,
    io,
    sync::{Arc, Mutex, Weak},
    time::Instant,
};

use tollgate_consensus::{Disk, Entry, Position, Read};
use tollgate_ledger::{Archive, Books, Event, VERSION_18, Version, Versions};
use tollgate_wire::{Cluster, Node, ServerId};

use crate::{
    ArchiveHandle, DiskArchive, Error, Folder, Log, Opened, Preparation,
    error::{Result, damaged},
    files::{ASIDE, Files, Stamp},
    identity::{IDENTITY, Identity, SERVER},
    log::{self, Contents, GroupId, SharedLog},
    mark::MarkFile,
    recovery::{self, Recovery},
    snapshot::Header,
};

const DAMAGED_LOG: &str = "damaged-log";

/// Opens the archive in a replica's folder, which has this name within the server's.
type OpenArchive<A> = dyn Fn(&str, &Folder) -> Result<(A, Option<ArchiveHandle>)> + Send + Sync;
/// Waits until the archive that was last dropped in such a folder has let go of it.
type WaitUntilClosed = dyn Fn(&str) -> Result<()> + Send + Sync;

/// A server's open folder, from which its replicas are opened. Clones are handles on the same one.
///
/// The folder stays locked while anything that came from it lives.
pub struct Store<A = DiskArchive>(Arc<Shared<A>>);

struct Shared<A> {
    files: Arc<dyn Files>,
    server: ServerId,
    identity: Identity,
    /// The folder has at least the format of this version. Locked while that is raised.
    accepted: Mutex<Version>,
    log: Arc<SharedLog>,
    /// Why the log was discarded at this start, if it was.
    log_damage: Option<String>,
    open_archive: Box<OpenArchive<A>>,
    wait_until_closed: Box<WaitUntilClosed>,
    /// The replicas' folders that have been handed out.
    folders: Mutex<BTreeMap<GroupId, Weak<dyn Files>>>,
    preparation: Preparation,
}

impl<A> Clone for Store<A> {
    fn clone(&self) -> Self {
        Self(self.0.clone())
    }
}

impl<A: Archive> Store<A> {
    pub(crate) fn open(
        files: Arc<dyn Files>,
        cluster: &Cluster,
        server: &ServerId,
        speaks: Versions,
        claim_mark: impl Fn(&Identity) -> io::Result<Option<MarkFile>>,
        open_archive: Box<OpenArchive<A>>,
        wait_until_closed: Box<WaitUntilClosed>,
    ) -> Result<(Self, Log)> {
        let identity = Identity::of_server(cluster, server)?.speaking(speaks);
        let alone = cluster.seat_count() == 1;
        if alone && is_empty(&*files)? && !server.nodes(cluster).is_empty() {
            return Err(Error::Empty);
        }
        // A process that was killed may have left names that a power cut would still take back.
        files.sync_names()?;
        let (contents, log_damage) = match read_log(&*files, &identity) {
            Err(Error::Damaged(why)) if !alone => {
                tracing::error!("the log is damaged, and will be rebuilt from peers: {why}");
                discard_log(&files, &why)?;
                (read_log(&*files, &identity)?, Some(why))
            }
            contents => (contents?, None),
        };
        let log = Arc::new(SharedLog::resume(files.clone(), contents, claim_mark(&identity)?)?);
        // Only now, since the log has recorded whatever the mark held against the folder.
        raise_format(&*files, &identity, &log, speaks.oldest)?;
        crate::fork::fork(&*files, &log, cluster, server, &claim_mark)?;
        retire_deleted(&*files, server, &log, moved_groups(&log, cluster))?;

        let (server, folders, appender) = (server.clone(), Mutex::default(), Log::new(log.clone()));
        let shared = Shared {
            files,
            server,
            identity,
            accepted: speaks.oldest.into(),
            log,
            log_damage,
            open_archive,
            wait_until_closed,
            folders,
            preparation: Preparation::default(),
        };
        Ok((Self(Arc::new(shared)), appender))
    }

    /// Gives the folder the format of `version`, unless it has that or a later one, so that older programs
    /// refuse it. Only then does it wait for the disk. After an error the server must stop.
    pub fn accept(&self, version: Version) -> io::Result<()> {
        let Shared { files, identity, accepted, log, .. } = &*self.0;
        let mut accepted = accepted.lock().expect("no holder panics");
        if *accepted < version {
            raise_format(&**files, identity, log, version)?;
            *accepted = version;
        }
        Ok(())
    }

    /// Reads one replica back, in the generation that `cluster` gives it. Any number of threads may
    /// do so at once, while the log takes the writes of others.
    ///
    /// If this node has been open before, in any generation, all its writes must have been appended.
    /// If in this generation, its archive, its [`Snapshots`](crate::Snapshots) and its [`Folder`] must
    /// also have been dropped, or the error is [`Error::StillOpen`].
    pub fn open_replica(&self, cluster: &Cluster, node: Node) -> Result<Opened<A>> {
        let Shared { files, server, log, log_damage, open_archive, .. } = &*self.0;
        let id = GroupId::new(cluster, node)?;
        let name = folder_name(server, id);
        let folder = self.claim_folder(id, &name)?;
        let recovery =
            Recovery { folder: &folder, log, id, cluster, preparation: self.preparation() };
        let opened = recovery.open(log_damage.as_deref(), || open_archive(&name, &folder))?;
        if opened.disk != Disk::Intact {
            // It gets its mark back once it has caught up and is reconciled.
            log.mark().forget(id);
        }
        let is_earlier = |other: &GroupId| other.node == node && other.generation < id.generation;
        retire_deleted(
            &**files,
            server,
            log,
            log.groups().into_iter().filter(is_earlier).collect(),
        )?;
        Ok(opened)
    }

    /// Has the next [opening](Self::open_replica) discard this replica's files, if one stays unreadable and they
    /// `can_be_rebuilt`. The replica must not be open.
    pub fn give_up_unreadable(
        &self,
        cluster: &Cluster,
        node: Node,
        can_be_rebuilt: impl FnOnce() -> bool,
    ) -> Result<()> {
        if !self.0.server.is_shared() {
            // It shares its folder with the log, and so was dealt with before that was opened.
            return Ok(());
        }
        let id = GroupId::new(cluster, node)?;
        let folder = self.claim_folder(id, &folder_name(&self.0.server, id))?;
        crate::unreadable::give_up(&folder.0, can_be_rebuilt)
    }

    /// Has the next [opening](Self::open_replica) discard this replica's files. The replica must not be open.
    pub fn mark_damaged(&self, cluster: &Cluster, node: Node, why: &str) -> Result<()> {
        let id = GroupId::new(cluster, node)?;
        Ok(self.claim_folder(id, &folder_name(&self.0.server, id))?.mark_damaged(why)?)
    }

    /// Deletes the history that a replica without a snapshot has copied so far, and gives its size.
    /// The replica must not be open.
    pub fn drop_copy(&self, cluster: &Cluster, node: Node) -> Result<u64> {
        Ok(self.claim_if_new(cluster, node)?.map_or(Ok(0), |it| it.0.drop_history())?)
    }

    /// Replaces that history with the one that has been [linked](crate::ReplicaFolder::link_history) for it.
    pub fn adopt_linked(&self, cluster: &Cluster, node: Node) -> Result<()> {
        Ok(self.claim_if_new(cluster, node)?.map_or(Ok(()), |it| it.0.adopt_linked())?)
    }

    /// A replica's folder, unless that has books.
    fn claim_if_new(&self, cluster: &Cluster, node: Node) -> Result<Option<Folder>> {
        let id = GroupId::new(cluster, node)?;
        let folder = self.claim_folder(id, &folder_name(&self.0.server, id))?;
        Ok((crate::snapshot::index(&*folder.0)? == 0).then_some(folder))
    }

    /// Reads back entries that an open replica has evicted. It waits for the disk. After an error
    /// the server must stop.
    pub fn read_log(&self, node: Node, read: Read) -> Result<Vec<Entry>> {
        let log = &self.0.log;
        log.open_group(node).map_or(Ok(Vec::new()), |id| log.read_entries(id, read))
    }

    /// Lets go of the records of the replicas whose seats have moved away, and whose folders have
    /// since been deleted. This never waits for the disk, and after a failure the next call does it.
    pub fn retire_deleted(&self, cluster: &Cluster) {
        let Shared { files, server, log, .. } = &*self.0;
        let moved = moved_groups(log, cluster);
        if !moved.is_empty() {
            let (folder, server, log) = (files.clone(), server.clone(), log.clone());
            files.spawn(Box::new(move || _ = retire_deleted(&*folder, &server, &log, moved))).ok();
        }
    }

    /// Lets go of a stopped replica's records as if its folder had been deleted. `cluster` is a file
    /// that still had the seat here. This does no I/O.
    pub fn retire(&self, cluster: &Cluster, node: Node) {
        if let Ok(id) = GroupId::new(cluster, node) {
            self.0.log.retire(id);
        }
    }

    /// What it does ahead of a doubling of the shards.
    pub fn preparation(&self) -> &Preparation {
        &self.0.preparation
    }

    /// Undoes that, if no doubling has come in time. This never waits for the disk.
    pub fn expire_preparation(&self, now: Instant) {
        let Some(books) = self.0.preparation.expire(now) else { return };
        let folders = self.0.folders.lock().expect("no holder panics").clone();
        let preparation = self.0.preparation.clone();
        let undo = move || {
            drop(books);
            let open = folders.values().filter_map(Weak::upgrade);
            preparation.remove_links(|| open.for_each(|folder| _ = folder.unstage()));
        };
        self.0.files.spawn(Box::new(undo)).ok();
    }

    /// Whether the mark will outlive this process. If not, its next start counts as a reboot.
    pub fn keeps_mark(&self) -> bool {
        self.0.log.mark().is_kept()
    }

    /// Makes the mark's file again if it has been deleted. After an error the server must stop.
    pub fn renew_mark(&self) -> io::Result<()> {
        self.0.log.mark().renew()
    }

    /// Whether the mark says that the log holds all that this open replica has promised.
    pub fn vouches_for(&self, node: Node) -> bool {
        self.0.log.open_group(node).is_some_and(|id| self.0.log.mark().vouches_for(id))
    }

    /// Makes the mark say so of these open replicas. This never waits for the disk, and after an error
    /// the server must stop.
    pub fn vouch_for(&self, nodes: &[Node]) -> io::Result<()> {
        let groups = Vec::from_iter(nodes.iter().filter_map(|&node| self.0.log.open_group(node)));
        self.0.log.mark().vouch_for(groups)
    }

    /// The same for every replica in the log, open or not, on an operator's word.
    pub fn vouch_for_all(&self) -> io::Result<()> {
        let groups = self.0.log.groups();
        self.0.log.mark().vouch_for(groups)
    }

    /// Two archives on the same files would destroy each other, so a folder has one user at a time.
    fn claim_folder(&self, id: GroupId, name: &str) -> Result<Folder> {
        (self.0.wait_until_closed)(name)?;
        let files = self.0.files.subfolder(name)?;
        let mut folders = self.0.folders.lock().expect("no holder panics");
        folders.retain(|_, folder| folder.strong_count() > 0);
        if folders.contains_key(&id) {
            return Err(Error::StillOpen(id.node.to_string()));
        }
        folders.insert(id, Arc::downgrade(&files));
        Ok(Folder(files))
    }
}

pub(crate) fn raise_format(
    files: &dyn Files,
    of: &Identity,
    log: &SharedLog,
    to: Version,
) -> io::Result<()> {
    if of.raise_format(files, to)? {
        log.mark().follow(files.stamp(SERVER)?)?;
    }
    if to >= VERSION_18 {
        log.tie_frames();
    }
    Ok(())
}

fn moved_groups(log: &SharedLog, cluster: &Cluster) -> Vec<GroupId> {
    let has_moved = |id: &GroupId| cluster.generation(id.node) > Some(id.generation);
    log.groups().into_iter().filter(has_moved).collect()
}

/// A replica's records are kept for as long as its folder. They may be the last copy of a commit
/// until its successor serves, and the cluster file that tells of the move may even be forged.
fn retire_deleted(
    files: &dyn Files,
    server: &ServerId,
    log: &SharedLog,
    mut moved: Vec<GroupId>,
) -> io::Result<()> {
    if !moved.is_empty() {
        let names = files.list()?;
        moved.retain(|&id| !names.contains(&folder_name(server, id)));
    }
    moved.into_iter().for_each(|id| log.retire(id));
    Ok(())
}

/// A replica's folder within its server's. A server of one replica has no need of a second level.
pub(crate) fn folder_name(server: &ServerId, id: GroupId) -> String {
    if server.is_shared() { replica_name(id) } else { String::new() }
}

pub(crate) fn replica_name(GroupId { node, generation }: GroupId) -> String {
    if generation == 0 { node.to_string() } else { format!("{node}-g{generation}") }
}

pub(crate) fn node_of_folder(name: &str) -> Option<Node> {
    name.split_once("-g").map_or(name, |(node, _)| node).parse().ok()
}

/// The seat and the generation that a replica's folder is named after.
pub(crate) fn seat_of_folder(name: &str) -> Option<(Node, u32)> {
    let (node, generation) = name.split_once("-g").unwrap_or((name, "0"));
    Some((node.parse().ok()?, generation.parse().ok()?))
}

fn is_folder_name(name: &str) -> bool {
    node_of_folder(name).is_some()
}

pub(crate) fn is_of_log(name: &str) -> bool {
    name == SERVER || log::segment_number(name).is_some()
}

/// Whether this is the name of a server's data. Its folder may hold other files too.
pub(crate) fn is_data(name: &str) -> bool {
    is_of_log(name) || name == DAMAGED_LOG || is_folder_name(name) || recovery::is_own(name)
}

fn is_empty(files: &dyn Files) -> Result<bool> {
    Ok(!files.list()?.iter().any(|name| is_data(name)))
}

fn read_log(files: &dyn Files, identity: &Identity) -> Result<Contents> {
    // A replica's folder is refused by its own identity too, which is all that earlier formats have.
    match files.read(IDENTITY)?.map(|bytes| identity.check(&bytes)) {
        None | Some(Ok(()) | Err(Error::Damaged(_))) => {}
        Some(Err(refusal)) => return Err(refusal),
    }
    match files.read(SERVER)? {
        Some(bytes) => identity.check(&bytes)?,
        None if files.list()?.iter().any(|name| is_of_log(name)) => {
            return damaged("nothing says whose log it holds");
        }
        None => identity.write(files, SERVER)?,
    }
    match files.read(DAMAGED_LOG)? {
        Some(why) => damaged(String::from_utf8_lossy(&why)),
        None => log::read(files),
    }
}

pub(crate) fn discard_log(files: &Arc<dyn Files>, why: &str) -> Result<()> {
    let mut names = files.list()?;
    // Unless this discarding was begun before, the segments that are aside are of an earlier log.
    if names.iter().any(|name| name == ASIDE) && !names.iter().any(|name| name == DAMAGED_LOG) {
        let aside = files.subfolder(ASIDE)?;
        aside.list()?.iter().filter(|it| is_of_log(it)).try_for_each(|it| aside.remove(it))?;
    }
    names.retain(|name| is_of_log(name));
    Folder(files.clone()).mark(DAMAGED_LOG, why)?;
    files.set_aside(&names)?;
    files.sync_names()?;
    files.remove(DAMAGED_LOG)?;
    Ok(files.sync_names()?)
}

/// How far a server's folder has been used, which decides whether it may be founded.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FolderState {
    /// It holds nothing.
    Empty,
    /// Founding it was interrupted, or a server started on it empty and found no shard to join.
    Unfounded,
    /// It was founded, and has not been written since.
    Founded,
    /// One of its replicas has taken part in a shard, or has heard that the shard holds data.
    Used,
}

/// Looks at a folder, and changes nothing. Any sign of an earlier life counts as use, damage too.
pub(crate) fn inspect(files: &dyn Files) -> Result<FolderState> {
    let names = files.list()?;
    if names.iter().any(|name| name == DAMAGED_LOG || name == ASIDE) {
        return Ok(FolderState::Used);
    } else if is_empty(files)? {
        return Ok(FolderState::Empty);
    }
    let subfolders = names.iter().map(String::as_str).filter(|name| is_folder_name(name));
    for name in subfolders.chain([""]) {
        if recovery::is_used(&*files.subfolder(name)?)? {
            return Ok(FolderState::Used);
        }
    }
    match log::read(files) {
        Err(Error::Damaged(_)) => Ok(FolderState::Used),
        contents => Ok(contents?.folder_state()),
    }
}

/// A server's folder that is being formatted. The log is written last, and founds all replicas at once.
pub(crate) struct Founding<'a> {
    files: Arc<dyn Files>,
    cluster: &'a Cluster,
    server: &'a ServerId,
    position: Position,
    groups: Mutex<Vec<(GroupId, Stamp)>>,
}

impl<'a> Founding<'a> {
    pub fn begin(
        files: Arc<dyn Files>,
        cluster: &'a Cluster,
        server: &'a ServerId,
        position: Position,
    ) -> Result<Self> {
        let identity = Identity::of_server(cluster, server)?;
        if !is_empty(&*files)? {
            return Err(Error::AlreadyFounded);
        }
        identity.write(&*files, SERVER)?;
        Ok(Self { files, cluster, server, position, groups: Mutex::default() })
    }

    /// Formats one replica's folder. `fill_archive` is given that folder and its name, and gives the last event.
    pub fn add<E: From<Error>>(
        &self,
        node: Node,
        books: &Books,
        fill_archive: impl FnOnce(&str, &Folder) -> Result<Option<Event>, E>,
    ) -> Result<(), E> {
        let id = GroupId::new(self.cluster, node)?;
        let name = folder_name(self.server, id);
        let folder = Folder(self.files.subfolder(&name).map_err(Error::from)?);
        let identity = Identity::new(self.cluster, node)?;
        let fill_archive = || fill_archive(&name, &folder);
        let header = Header::new(self.cluster, self.position);
        let stamp = recovery::found(&*folder.0, &identity, header, books, fill_archive)?;
        self.groups.lock().expect("no holder panics").push((id, stamp));
        Ok(())
    }

    pub fn finish(self) -> Result<()> {
        let groups = self.groups.into_inner().expect("no holder panics");
        Ok(SharedLog::found(self.files, &groups, self.position.index)?)
    }
}
