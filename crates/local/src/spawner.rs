//! The thread from which all children are started, and why none can outlive it.
//!
//! Dropping the [`Spawner`] kills and reaps them. If the whole process is killed instead, the
//! kernel kills them, paused or not, because each asked for that in [`die_with_supervisor`]. Linux
//! ties that request to the *thread* that started the child, so the supervisor has its own, which
//! ends only after its children have.

use std::{io, thread};

use rustix::process::{self, Resource, Rlimit};
use tokio::{
    runtime,
    sync::{mpsc, watch},
    task::JoinSet,
};

use crate::process::{Keeper, Process, Recipe};

/// Tells a child that it is supervised, and by which process.
pub(crate) const SUPERVISOR_VARIABLE: &str = "TOLLGATE_SUPERVISOR";

pub(crate) struct Spawner {
    /// Holds at most one keeper for each replica of the cluster.
    keepers: Option<mpsc::UnboundedSender<Keeper>>,
    thread: Option<thread::JoinHandle<()>>,
}

impl Spawner {
    pub fn new() -> io::Result<Self> {
        raise_open_files_limit();
        let runtime = runtime::Builder::new_current_thread().enable_all().build()?;
        let (keepers, arrivals) = mpsc::unbounded_channel();
        let thread = thread::Builder::new().name("supervisor".into());
        let thread = thread.spawn(move || runtime.block_on(supervise(arrivals)))?;
        Ok(Self { keepers: Some(keepers), thread: Some(thread) })
    }

    /// Takes charge of a process, which is not started yet.
    pub fn adopt(&self, recipe: Recipe) -> Process {
        let (process, keeper) = Process::new(recipe);
        let keepers = self.keepers.as_ref().expect("it is taken only on drop");
        assert!(keepers.send(keeper).is_ok(), "the supervisor's thread has died");
        process
    }
}

impl Drop for Spawner {
    fn drop(&mut self) {
        self.keepers = None;
        // A panic there has been printed, and has killed the children all the same.
        let _ = self.thread.take().map(thread::JoinHandle::join);
    }
}

async fn supervise(mut arrivals: mpsc::UnboundedReceiver<Keeper>) {
    let (alive, end) = watch::channel(());
    let mut keepers = JoinSet::new();
    while let Some(keeper) = arrivals.recv().await {
        keepers.spawn(keeper.run(end.clone()));
        while keepers.try_join_next().is_some() {}
    }
    drop(alive);
    keepers.join_all().await;
}

/// Whether a supervisor has started this process.
pub fn is_supervised() -> bool {
    std::env::var_os(SUPERVISOR_VARIABLE).is_some()
}

/// In a process that a supervisor started, makes sure that it ends when the supervisor does.
pub fn die_with_supervisor() {
    let Ok(supervisor) = std::env::var(SUPERVISOR_VARIABLE) else { return };
    let exit_if_orphaned = move || {
        if std::os::unix::process::parent_id().to_string() != supervisor {
            std::process::exit(1);
        }
    };
    #[cfg(target_os = "linux")]
    {
        process::set_parent_process_death_signal(Some(process::Signal::KILL))
            .expect("any process may ask for this");
        // The supervisor may have died before we asked.
        exit_if_orphaned();
    }
    #[cfg(not(target_os = "linux"))]
    thread::spawn(move || {
        loop {
            exit_if_orphaned();
            thread::sleep(std::time::Duration::from_millis(200));
        }
    });
}

/// Takes all the open files that this process may have. A client of 320 replicas, or a gateway,
/// soon passes the usual soft limit.
pub fn raise_open_files_limit() {
    let maximum = process::getrlimit(Resource::Nofile).maximum;
    // macOS reports no maximum, yet refuses more than this.
    let current = maximum.or(Some(10_240));
    if let Err(error) = process::setrlimit(Resource::Nofile, Rlimit { current, maximum }) {
        tracing::debug!(%error, "cannot raise the limit on open files");
    }
}
