//! A machine's folder.
//!
//! ```text
//! cluster.toml     all that this machine has learnt of the cluster file
//! lock             held by the supervisor that uses the folder
//! logs/            one file for each process
//! machine          the name of the machine that has run here
//! replicas/2.0/    the data of shard 2, seat 0
//! secrets/         on a secure dev cluster: certificates and the root token
//! ```

use std::{
    fs::{self, File, TryLockError},
    io::Write,
    path::{Path, PathBuf},
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, bail, ensure};
use tollgate_wire::{Cluster, Node};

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

    /// What the cluster file is called until the cluster has been founded.
    pub(crate) fn founding_file(&self) -> PathBuf {
        self.0.join("founding.toml")
    }

    /// A secure dev cluster's certificates and root token.
    pub fn secrets(&self) -> PathBuf {
        self.0.join("secrets")
    }

    /// The folder of logs.
    pub fn logs(&self) -> PathBuf {
        self.0.join("logs")
    }

    /// The folder of all replicas' data.
    pub fn replicas(&self) -> PathBuf {
        self.0.join("replicas")
    }

    /// One replica's data. A seat that has left and come back starts afresh, beside its old data.
    pub fn replica(&self, cluster: &Cluster, node: Node) -> PathBuf {
        self.replicas().join(match cluster.placement(node).map_or(0, |at| at.generation) {
            0 => node.to_string(),
            generation => format!("{node}-g{generation}"),
        })
    }

    /// The cluster that has run here, if any has.
    pub fn saved_cluster(&self) -> Result<Option<Cluster>> {
        let file = self.cluster_file();
        file.exists().then(|| read_cluster(&file)).transpose()
    }

    /// Fails if another machine has run here. Its replicas' data would lie unused beside empty ones.
    pub(crate) fn check_machine(&self, name: &str) -> Result<()> {
        let saved = fs::read_to_string(self.machine_file()).unwrap_or_default();
        let saved = saved.trim_end_matches('\n');
        ensure!(
            saved.is_empty() || saved == name,
            "{} holds the data of machine {saved}, not of {name}; check --machine and --dir",
            self.0.display(),
        );
        Ok(())
    }

    /// Records which machine runs here.
    pub(crate) fn save_machine(&self, name: &str) -> Result<()> {
        write_whole(&self.machine_file(), &format!("{name}\n"))
    }

    fn machine_file(&self) -> PathBuf {
        self.0.join("machine")
    }

    /// Creates the folder, and keeps other supervisors out of it until the result is dropped.
    pub fn lock(&self) -> Result<File> {
        let shown = self.0.display();
        let lock = fs::create_dir_all(self.logs()).and_then(|()| File::create(self.0.join("lock")));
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
    let text = fs::read_to_string(path).with_context(|| {
        format!("cannot read the cluster file {shown} (`tollgate init` writes one)")
    })?;
    text.parse().with_context(|| shown.to_string())
}

/// Writes a cluster file so that a crash leaves either the old one or the new.
pub fn write_cluster(path: &Path, cluster: &Cluster) -> Result<()> {
    write_whole(path, &cluster.to_string())
}

/// Leaves a file that is right already alone, which spares an ordinary start two syncs.
fn write_whole(path: &Path, text: &str) -> Result<()> {
    if fs::read_to_string(path).is_ok_and(|saved| saved == text) {
        return Ok(());
    }
    let write = || {
        // Two operators may be writing the same file.
        let draft = path.with_extension(format!("{}.draft", std::process::id()));
        let mut file = File::create(&draft)?;
        file.write_all(text.as_bytes())?;
        file.sync_all()?;
        fs::rename(draft, path)?;
        File::open(std::path::absolute(path)?.with_file_name("."))?.sync_all()
    };
    write().with_context(|| format!("cannot write {}", path.display()))
}
