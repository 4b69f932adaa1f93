//! A machine's folder.
//!
//! ```text
//! cluster.toml     all that this machine has learnt of the cluster file
//! failed-start-1/  what `dev` has found of a first start that was interrupted
//! lock             held by the supervisor that uses the folder
//! logs/            one file for each process
//! machine          the name of the machine that has run here, and again in machine.copy
//! server/          the data of the shared server. A dev cluster has `server/m0/` and so on
//! replicas/2.0/    or else, with a process for each replica, the data of shard 2, seat 0
//! secrets/         on a secure dev cluster: certificates and the root token
//! ```

use std::{
    fs::{self, File, TryLockError},
    io,
    path::{Path, PathBuf},
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, bail, ensure};
use tollgate_wire::{Cluster, Node, ServerId, durable};

use crate::Layout;

/// Where things are in a machine's folder.
#[derive(Clone, Debug)]
pub struct Folder(PathBuf);

impl Folder {
    /// The folder at `path`, which need not exist.
    pub fn new(path: impl Into<PathBuf>) -> Self {
        Self(path.into())
    }

    /// The folder itself.
    pub fn path(&self) -> &Path {
        &self.0
    }

    /// The cluster file.
    pub fn cluster_file(&self) -> PathBuf {
        self.0.join("cluster.toml")
    }

    /// An empty file. It says that a machine without seats has yet to compare its address with a peer's copy.
    pub(crate) fn uncompared_file(&self) -> PathBuf {
        self.cluster_file().with_extension("uncompared")
    }

    /// What the cluster file is called until the cluster has been founded.
    pub(crate) fn founding_file(&self) -> PathBuf {
        self.0.join("founding.toml")
    }

    /// The revision and settings that `tollgate up` was last given, if they were not the first.
    pub(crate) fn given_file(&self) -> PathBuf {
        self.0.join("cluster.given")
    }

    /// A secure dev cluster's certificates and root token.
    pub fn secrets(&self) -> PathBuf {
        self.0.join("secrets")
    }

    /// The folder of logs.
    pub fn logs(&self) -> PathBuf {
        self.0.join("logs")
    }

    /// The folder that holds all the data in this layout.
    pub fn data(&self, layout: Layout) -> PathBuf {
        self.0.join(match layout {
            Layout::Shared => "server",
            Layout::ProcessPerReplica => "replicas",
        })
    }

    /// One server's data: its log, and the files of its replicas.
    pub fn server(&self, cluster: &Cluster, server: &ServerId) -> PathBuf {
        match server {
            ServerId::Machine(name) if cluster.dev => self.data(Layout::Shared).join(name),
            ServerId::Machine(_) => self.data(Layout::Shared),
            ServerId::Replica(node) => {
                self.data(Layout::ProcessPerReplica).join(replica_name(cluster, *node))
            }
        }
    }

    /// The data folder of every server that has run here or is starting, in either layout. The path may
    /// also be that of a single server's.
    pub fn server_folders(&self) -> io::Result<Vec<PathBuf>> {
        fs::read_dir(&self.0)?;
        let mut folders = vec![self.0.clone(), self.data(Layout::Shared)];
        for data in [Layout::Shared, Layout::ProcessPerReplica].map(|it| self.data(it)) {
            if data.is_dir() {
                folders.extend(fs::read_dir(data)?.flatten().map(|entry| entry.path()));
            }
        }
        folders.retain(|dir| Self::has_server(dir) || (*dir != self.0 && Self::is_in_use(dir)));
        Ok(folders)
    }

    /// Whether a server has written the file that says whose folder `dir` is.
    fn has_server(dir: &Path) -> bool {
        dir.join("server").is_file()
    }

    /// Whether a server has locked `dir`, which it does before it reads or writes anything there.
    pub fn is_in_use(dir: &Path) -> bool {
        let is_locked = |dir: File| matches!(dir.try_lock_shared(), Err(TryLockError::WouldBlock));
        dir.is_dir() && File::open(dir).is_ok_and(is_locked)
    }

    /// One replica's snapshot and archive.
    pub fn replica(&self, cluster: &Cluster, layout: Layout, node: Node) -> PathBuf {
        let server = self.server(cluster, &layout.server_of(cluster, node));
        match layout {
            Layout::Shared => server.join(replica_name(cluster, node)),
            Layout::ProcessPerReplica => server,
        }
    }

    /// The layout of the data that is here. A folder without any is shared, unless the operator
    /// asks otherwise. Changing the layout would leave the data unused beside empty replicas.
    pub fn layout(&self, process_per_replica: bool) -> Result<Layout> {
        let [shared, apart] = [Layout::Shared, Layout::ProcessPerReplica].map(|it| self.data(it));
        match (shared.try_exists()?, apart.try_exists()?, process_per_replica) {
            (true, true, _) => bail!(
                "both {} and {} exist, and a machine has only one layout; move the older one away",
                shared.display(),
                apart.display(),
            ),
            (true, false, true) => bail!(
                "{} holds the data of a shared server, and a folder keeps its layout; leave out \
                 --process-per-replica, or `tollgate replace` this machine with a new one",
                self.0.display(),
            ),
            (_, false, false) => Ok(Layout::Shared),
            (false, true, _) | (false, false, true) => Ok(Layout::ProcessPerReplica),
        }
    }

    /// Whether `tollgate up` or `tollgate dev` has started servers here before.
    pub fn has_run(&self) -> bool {
        self.machine_file().exists()
    }

    /// Undoes [`Self::has_run`], for a folder whose servers have never been used.
    pub fn forget_run(&self) -> io::Result<()> {
        if self.has_run() {
            fs::remove_file(self.machine_file())?;
            durable::sync_folder(&self.0)?;
        }
        Ok(())
    }

    /// The cluster that has run here, if any has, with any doubling that only its servers have saved.
    pub fn saved_cluster(&self) -> Result<Option<Cluster>> {
        let file = self.cluster_file();
        let with_doublings = |saved: Cluster, copy: Cluster| {
            let is_later = saved.is_same_cluster(&copy) && copy.doublings > saved.doublings;
            if is_later { saved.merged(&copy) } else { saved }
        };
        let saved = file.exists().then(|| read_cluster(&file)).transpose()?;
        Ok(saved.map(|saved| self.servers_copies().into_iter().fold(saved, with_doublings)))
    }

    /// The cluster files that its servers have saved.
    pub(crate) fn servers_copies(&self) -> Vec<Cluster> {
        let read = |dir: PathBuf| Cluster::read_sealed(&Self::new(dir).cluster_file()).ok()?;
        self.server_folders().into_iter().flatten().filter_map(read).collect()
    }

    /// Writes the cluster file, as a supervisor would.
    pub fn save_cluster(&self, cluster: &Cluster) -> Result<()> {
        crate::own_copy::OwnCopy::default().save(self.cluster_file(), cluster)
    }

    /// Fails if another machine has run here. Its replicas' data would lie unused beside empty ones.
    pub(crate) fn check_machine(&self, name: &str) -> Result<()> {
        let saved = self.machine_files().map(|file| fs::read_to_string(file).unwrap_or_default());
        let [saved, copy] = saved.each_ref().map(|text| text.trim_end_matches('\n'));
        ensure!(
            saved.is_empty() || saved == name || copy == name,
            "{} holds the data of machine {saved}, not of {name}; check --machine and --dir",
            self.0.display(),
        );
        Ok(())
    }

    /// Records which machine runs here.
    pub(crate) fn save_machine(&self, name: &str) -> Result<()> {
        self.machine_files().iter().try_for_each(|file| write_whole(file, &format!("{name}\n")))
    }

    /// `288e0d4b` would take a checksum for a part of the name. So it is kept twice, and either copy will do.
    fn machine_files(&self) -> [PathBuf; 2] {
        [self.machine_file(), self.0.join("machine.copy")]
    }

    fn machine_file(&self) -> PathBuf {
        self.0.join("machine")
    }

    /// Creates the folder, and keeps other supervisors out of it until the result is dropped.
    pub fn lock(&self) -> Result<File> {
        let shown = self.0.display();
        let made = durable::create_folder(&self.logs(), 0o777);
        let lock = made.and_then(|()| File::create(self.0.join("lock")));
        let lock = lock.with_context(|| format!("cannot write to {shown}"))?;
        match once_released(|| lock.try_lock()) {
            Ok(()) => Ok(lock),
            Err(TryLockError::WouldBlock) => {
                bail!("{shown} is in use by another tollgate; stop that one, or pass another --dir")
            }
            Err(TryLockError::Error(error)) => Err(error).context(format!("cannot lock {shown}")),
        }
    }
}

/// The name of a replica's folder. A seat that has left and come back starts afresh, beside its old
/// data.
pub(crate) fn replica_name(cluster: &Cluster, node: Node) -> String {
    match cluster.generation(node).unwrap_or(0) {
        0 => node.to_string(),
        generation => format!("{node}-g{generation}"),
    }
}

/// Tries for a while to take a lock or a port. A supervisor that was killed a moment ago, and its
/// children, may not have let go of it yet.
pub(crate) fn once_released<E>(mut take: impl FnMut() -> Result<(), E>) -> Result<(), E> {
    const WAIT_MAX: Duration = Duration::from_secs(1);
    let start = Instant::now();
    loop {
        match take() {
            Err(_) if start.elapsed() < WAIT_MAX => thread::sleep(WAIT_MAX / 50),
            result => return result,
        }
    }
}

/// Reads and checks a cluster file.
pub fn read_cluster(path: &Path) -> Result<Cluster> {
    let shown = path.display();
    let text = tollgate_wire::text::read(path).with_context(|| {
        format!("cannot read the cluster file {shown} (`tollgate init` writes one)")
    })?;
    text.parse().with_context(|| shown.to_string())
}

/// Writes a cluster file so that a crash leaves either the old one or the new.
pub fn write_cluster(path: &Path, cluster: &Cluster) -> Result<()> {
    write_whole(path, &cluster.to_string())
}

/// Leaves a file that is right already alone, which spares an ordinary start two syncs.
pub(crate) fn write_whole(path: &Path, text: &str) -> Result<()> {
    if fs::read_to_string(path).is_ok_and(|saved| saved == text) {
        return Ok(());
    }
    tollgate_wire::durable::replace_file(path, text.as_bytes())
        .with_context(|| format!("cannot write {}", path.display()))
}
