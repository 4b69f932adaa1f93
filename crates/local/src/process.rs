//! One supervised process.
//!
//! A [`Keeper`] owns the child and carries out orders one at a time. Only it signals the child,
//! and only before reaping it, so a signal can never reach a stranger that has inherited the PID.
//! A child that ends by itself is started again; one that was ordered to stop stays stopped.

use std::{
    ffi::OsString,
    fs::{self, File},
    io::{self, Read, Seek, SeekFrom},
    os::fd::AsFd,
    path::{Path, PathBuf},
    process::Stdio,
    sync::Arc,
    time::Duration,
};

use rustix::process::{Pid, Signal, WaitId, WaitIdOptions, kill_process, waitid};
use tokio::{
    process::{Child, Command},
    sync::{mpsc, oneshot, watch},
    task::spawn_blocking,
    time::{Instant, sleep, sleep_until, timeout},
};

use crate::{own_copy::OwnCopy, spawner::SUPERVISOR_VARIABLE};

const BACKOFF_MIN: Duration = Duration::from_millis(100);
const BACKOFF_MAX: Duration = Duration::from_secs(2);
/// A process that has run this long was not failing to start.
const STEADY: Duration = Duration::from_secs(10);
/// How long a process may take to drain. It bounds that itself; this is for one that hangs.
const DRAIN_MAX: Duration = Duration::from_secs(20);
/// A log longer than this is set aside, in place of the last such log.
const LOG_BYTES_MAX: u64 = 16 << 20;
/// How often the length of a log is looked at.
const LOG_CHECK_GAP: Duration = Duration::from_secs(1);
const ORDERS_MAX: usize = 8;

/// How to start a process.
pub(crate) struct Recipe {
    pub name: String,
    pub binary: PathBuf,
    pub arguments: Vec<OsString>,
    pub cluster_file: Arc<OwnCopy>,
    pub log: PathBuf,
    /// Whether its output goes to our standard output, instead of to `log`.
    pub log_to_stdout: bool,
}

/// What a process is doing.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum State {
    /// Not running, until it is told to.
    Stopped,
    /// Running, with this PID.
    Running(u32),
    /// Frozen, with this PID.
    Paused(u32),
    /// It ended by itself, and will be started again.
    Crashed {
        /// How often in a row.
        times: u32,
        /// Its exit status and last words.
        why: String,
    },
}

/// A handle on a supervised process. Each order returns once it is in force.
#[derive(Clone)]
pub struct Process {
    orders: mpsc::Sender<(Order, oneshot::Sender<()>)>,
    state: watch::Receiver<State>,
    log: PathBuf,
}

enum Order {
    Start,
    Pause,
    Kill,
    Terminate(Duration),
}

impl Process {
    pub(crate) fn new(recipe: Recipe) -> (Self, Keeper) {
        let (orders, inbox) = mpsc::channel(ORDERS_MAX);
        let (report, state) = watch::channel(State::Stopped);
        let process = Self { orders, state, log: recipe.log.clone() };
        let since = Instant::now();
        (process, Keeper { recipe, inbox, report, child: None, since, crashes: 0, retry_at: None })
    }

    /// Makes it run: starts it if it is stopped, and wakes it if it is paused.
    pub async fn start(&self) {
        self.order(Order::Start).await;
    }

    /// Freezes it with SIGSTOP.
    pub async fn pause(&self) {
        self.order(Order::Pause).await;
    }

    /// Ends it with SIGKILL.
    pub async fn kill(&self) {
        self.order(Order::Kill).await;
    }

    /// Ends it with SIGTERM, which lets it drain.
    pub async fn terminate(&self) {
        self.terminate_within(DRAIN_MAX).await;
    }

    /// Ends it with SIGTERM, and with SIGKILL if it is still there after `grace`.
    pub async fn terminate_within(&self, grace: Duration) {
        self.order(Order::Terminate(grace)).await;
    }

    /// Gives it as long to end by itself as it would have to drain.
    pub(crate) async fn let_end(&self) {
        let mut state = self.state.clone();
        let _ = timeout(DRAIN_MAX, state.wait_for(|it| !matches!(it, State::Running(_)))).await;
    }

    /// What it is doing.
    pub fn state(&self) -> State {
        self.state.borrow().clone()
    }

    /// Whether it is running, and not paused.
    pub fn is_running(&self) -> bool {
        matches!(self.state(), State::Running(_))
    }

    /// Whether it is meant to be running.
    pub fn is_due(&self) -> bool {
        matches!(self.state(), State::Running(_) | State::Crashed { .. })
    }

    /// Its PID, if it has one.
    pub fn pid(&self) -> Option<u32> {
        match self.state() {
            State::Running(pid) | State::Paused(pid) => Some(pid),
            State::Stopped | State::Crashed { .. } => None,
        }
    }

    /// The file that its output goes to.
    pub fn log(&self) -> &Path {
        &self.log
    }

    async fn order(&self, order: Order) {
        let (done, in_force) = oneshot::channel();
        // If the keeper is gone then so is the process, for good.
        let _ = self.orders.send((order, done)).await;
        let _ = in_force.await;
    }
}

pub(crate) struct Keeper {
    recipe: Recipe,
    inbox: mpsc::Receiver<(Order, oneshot::Sender<()>)>,
    report: watch::Sender<State>,
    child: Option<Child>,
    since: Instant,
    crashes: u32,
    retry_at: Option<Instant>,
}

impl Keeper {
    /// Keeps the process until `end`'s sender is dropped, or every handle is.
    pub async fn run(mut self, mut end: watch::Receiver<()>) {
        let log = self.recipe.log.clone();
        tokio::select! {
            () = self.keep() => {}
            () = keep_short(log) => {}
            _ = end.changed() => {}
        }
        self.kill().await;
    }

    async fn keep(&mut self) {
        loop {
            tokio::select! {
                order = self.inbox.recv() => {
                    let Some((order, done)) = order else { return };
                    self.obey(order).await;
                    let _ = done.send(());
                }
                Some(exit) = async { Some(self.child.as_mut()?.wait().await) } => {
                    let exit = exit.map_or_else(|error| error.to_string(), |s| s.to_string());
                    self.crashed(format!("{exit}: {}", self.recipe.last_words()));
                }
                () = sleep_until(self.retry_at.unwrap_or(self.since)), if self.retry_at.is_some() => {
                    self.spawn();
                }
            }
        }
    }

    async fn obey(&mut self, order: Order) {
        match (order, self.child.as_ref().and_then(Child::id)) {
            (Order::Start, None) => self.spawn(),
            (Order::Start, Some(pid)) => {
                signal(pid, Signal::CONT);
                self.report.send_replace(State::Running(pid));
            }
            (Order::Pause, Some(pid)) => {
                freeze(pid).await;
                self.report.send_replace(State::Paused(pid));
            }
            (Order::Terminate(grace), Some(pid)) => {
                signal(pid, Signal::TERM);
                signal(pid, Signal::CONT);
                let child = self.child.as_mut().expect("it has a PID");
                if timeout(grace, child.wait()).await.is_err() {
                    tracing::debug!("{} did not stop in {grace:?}", self.recipe.name);
                }
                self.kill().await;
            }
            (Order::Kill, _) | (Order::Pause | Order::Terminate(_), None) => self.kill().await,
        }
    }

    fn spawn(&mut self) {
        (self.since, self.retry_at) = (Instant::now(), None);
        match self.recipe.spawn() {
            Ok(child) => {
                self.report.send_replace(State::Running(child.id().expect("it is not reaped")));
                self.child = Some(child);
            }
            Err(error) => self.crashed(format!("{}: {error}", self.recipe.binary.display())),
        }
    }

    async fn kill(&mut self) {
        if let Some(child) = &mut self.child {
            // This fails only if it is dead already.
            let _ = child.kill().await;
        }
        (self.child, self.retry_at, self.crashes) = (None, None, 0);
        self.report.send_replace(State::Stopped);
    }

    fn crashed(&mut self, why: String) {
        self.crashes = if self.since.elapsed() < STEADY { self.crashes + 1 } else { 1 };
        let backoff = BACKOFF_MIN.saturating_mul(1 << (self.crashes - 1).min(16)).min(BACKOFF_MAX);
        tracing::warn!("{} ended, and restarts in {backoff:?} ({why})", self.recipe.name);
        (self.child, self.retry_at) = (None, Some(Instant::now() + backoff));
        self.report.send_replace(State::Crashed { times: self.crashes, why });
    }
}

impl Recipe {
    fn last_words(&self) -> String {
        if self.log_to_stdout { "its last lines are above".into() } else { last_line(&self.log) }
    }

    fn spawn(&self) -> io::Result<Child> {
        self.cluster_file.repair().map_err(io::Error::other)?;
        let log = if self.log_to_stdout {
            io::stdout().as_fd().try_clone_to_owned()?
        } else {
            File::options().create(true).append(true).open(&self.log)?.into()
        };
        Command::new(&self.binary)
            .args(&self.arguments)
            .env(SUPERVISOR_VARIABLE, std::process::id().to_string())
            .stdin(Stdio::null())
            .stdout(log.try_clone()?)
            .stderr(log)
            // Ctrl-C is for the supervisor, which stops its children in the right order.
            .process_group(0)
            .kill_on_drop(true)
            .spawn()
    }
}

/// Rotates a log whenever it has grown too long. This never ends.
async fn keep_short(log: PathBuf) {
    loop {
        sleep(LOG_CHECK_GAP).await;
        if fs::metadata(&log).is_ok_and(|log| log.len() > LOG_BYTES_MAX) {
            let path = log.clone();
            if let Ok(Err(error)) = spawn_blocking(move || rotate(&path)).await {
                tracing::debug!(%error, "cannot rotate {}", log.display());
            }
        }
    }
}

/// Copies and truncates, since the process keeps its log open. It appends, so it goes on at the new
/// end. The log is truncated even if there was no room for the copy.
fn rotate(log: &Path) -> io::Result<()> {
    let file = File::options().write(true).open(log)?;
    let copied = fs::copy(log, log.with_extension("log.old"));
    file.set_len(0).and(copied.map(drop))
}

fn signal(pid: u32, signal: Signal) {
    // A child that has just died is noticed by its keeper.
    let _ = kill_process(to_pid(pid), signal);
}

/// Stops a child, and waits until every one of its threads has taken the signal.
async fn freeze(pid: u32) {
    signal(pid, Signal::STOP);
    let changed = WaitIdOptions::STOPPED | WaitIdOptions::EXITED;
    let peek = changed | WaitIdOptions::NOHANG | WaitIdOptions::NOWAIT;
    while matches!(waitid(WaitId::Pid(to_pid(pid)), peek), Ok(None)) {
        sleep(Duration::from_millis(1)).await;
    }
}

fn to_pid(pid: u32) -> Pid {
    Pid::from_raw(pid.cast_signed()).expect("a child's PID is positive")
}

/// A process that gives up says why last.
fn last_line(log: &Path) -> String {
    const TAIL_BYTES: u64 = 2_048;
    let mut tail = Vec::new();
    let _ = File::open(log).and_then(|mut file| {
        file.seek(SeekFrom::Start(file.metadata()?.len().saturating_sub(TAIL_BYTES)))?;
        file.take(TAIL_BYTES).read_to_end(&mut tail)
    });
    let tail = String::from_utf8_lossy(&tail);
    let line = tail.lines().rfind(|line| !line.is_empty() && !line.starts_with("note:"));
    line.unwrap_or("it logged nothing").to_owned()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::spawner::Spawner;

    fn shell(spawner: &Spawner, dir: &Path, script: &str) -> Process {
        let (name, binary, log) = ("shell".into(), "sh".into(), dir.join("log"));
        spawner.adopt(Recipe {
            cluster_file: Arc::default(),
            name,
            binary,
            arguments: vec!["-c".into(), script.into()],
            log,
            log_to_stdout: false,
        })
    }

    #[tokio::test]
    async fn a_process_that_ends_by_itself_is_restarted_and_its_last_words_are_kept() {
        let (spawner, dir) = (Spawner::new().unwrap(), tempfile::tempdir().unwrap());
        let mut process = shell(&spawner, dir.path(), "echo no room; exit 3");
        process.start().await;
        let again = |state: &State| matches!(state, State::Crashed { times: 2.., why } if why.ends_with("3: no room"));
        process.state.wait_for(again).await.unwrap();
        process.kill().await;
        sleep(BACKOFF_MIN * 5).await;
        assert_eq!(process.state(), State::Stopped);
    }

    #[tokio::test]
    async fn a_long_log_is_rotated_while_its_process_runs() {
        let (spawner, dir) = (Spawner::new().unwrap(), tempfile::tempdir().unwrap());
        let script =
            format!("head -c {LOG_BYTES_MAX} /dev/zero; while echo alive; do sleep 0.1; done");
        let process = shell(&spawner, dir.path(), &script);
        process.start().await;
        let pid = process.pid();
        let length = |path: &Path| fs::metadata(path).map_or(0, |it| it.len());
        let old = process.log().with_extension("log.old");
        let rotated = async {
            while length(&old) <= LOG_BYTES_MAX || !(1..1_000).contains(&length(process.log())) {
                sleep(Duration::from_millis(20)).await;
            }
        };
        timeout(Duration::from_secs(30), rotated).await.expect("the log was not rotated");
        assert_eq!(process.pid(), pid);
    }

    #[tokio::test]
    async fn dropping_the_supervisor_reaps_even_a_paused_process() {
        let (spawner, dir) = (Spawner::new().unwrap(), tempfile::tempdir().unwrap());
        let process = shell(&spawner, dir.path(), "exec sleep 1000");
        process.start().await;
        process.pause().await;
        let pid = to_pid(process.pid().unwrap());
        drop(spawner);
        assert!(rustix::process::test_kill_process(pid).is_err());
    }
}
