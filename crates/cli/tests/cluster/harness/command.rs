//! The binary, run as a user runs it.

use std::{
    fs::{self, File},
    path::{Path, PathBuf},
    sync::atomic::{AtomicU32, Ordering},
};

use rustix::process::{Pid, Signal, kill_process};
use tokio::process::{Child, Command};

use super::{patiently, until};

pub const BINARY: &str = env!("CARGO_BIN_EXE_tollgate");

/// A command line, split at spaces, to be run in `dir` and in none of the developer's clusters.
pub fn tollgate(dir: &Path, line: &str) -> Command {
    let mut command = Command::new(BINARY);
    command.args(line.split_whitespace()).current_dir(dir).kill_on_drop(true);
    for name in ["URL", "CLUSTER", "TOKEN", "CA", "MACHINE", "PROCESS_PER_REPLICA"] {
        command.env_remove(format!("TOLLGATE_{name}"));
    }
    command
}

/// A command that has ended.
#[derive(Debug)]
pub struct Ran {
    pub code: Option<i32>,
    pub stdout: String,
    pub stderr: String,
}

impl Ran {
    pub async fn of(mut command: Command) -> Self {
        let output = patiently(command.output()).await.unwrap();
        let [stdout, stderr] =
            [output.stdout, output.stderr].map(|bytes| String::from_utf8(bytes).unwrap());
        Self { code: output.status.code(), stdout, stderr }
    }

    /// Asserts that it exited with `code`, having said `text`.
    #[track_caller]
    pub fn says(&self, code: i32, text: &str) -> &Self {
        let said = self.stdout.contains(text) || self.stderr.contains(text);
        assert!(self.code == Some(code) && said, "wanted {code} and {text:?}: {self:#?}");
        self
    }

    /// The last line of its output, as JSON.
    #[track_caller]
    pub fn json(&self) -> serde_json::Value {
        let line = self.stdout.lines().last().unwrap_or_default();
        serde_json::from_str(line).unwrap_or_else(|error| panic!("{error}: {self:#?}"))
    }
}

/// A command that keeps running. Dropping it kills it.
pub struct Daemon {
    child: Child,
    log: PathBuf,
}

impl Daemon {
    pub fn start(mut command: Command) -> Self {
        static COUNT: AtomicU32 = AtomicU32::new(0);
        let name = format!("daemon-{}.log", COUNT.fetch_add(1, Ordering::Relaxed));
        let log = command.as_std().get_current_dir().unwrap().join(name);
        let file = File::create(&log).unwrap();
        let command = command.stdout(file.try_clone().unwrap()).stderr(file);
        Self { child: command.kill_on_drop(true).spawn().unwrap(), log }
    }

    /// Waits until it prints a line with `text`, and gives the rest of that line.
    pub async fn prints(&mut self, text: &str) -> String {
        let look = async || {
            let has_ended = self.child.try_wait().unwrap().is_some();
            (has_ended, fs::read_to_string(&self.log).unwrap())
        };
        let rest = |log: &str| Some(log.split_once(text)?.1.split_once('\n')?.0.to_owned());
        let (_, log) = until(look, |(has_ended, log)| *has_ended || rest(log).is_some()).await;
        rest(&log).unwrap_or_else(|| panic!("it ended without printing {text:?}:\n{log}"))
    }

    pub fn signal(&self, signal: Signal) {
        let pid = Pid::from_raw(self.child.id().unwrap().cast_signed()).unwrap();
        kill_process(pid, signal).unwrap();
    }

    /// Sends it a signal, and gives its exit code.
    pub async fn stop(mut self, signal: Signal) -> Option<i32> {
        self.signal(signal);
        self.ended().await
    }

    /// Waits for it to end, and gives its exit code.
    pub async fn ended(&mut self) -> Option<i32> {
        patiently(self.child.wait()).await.unwrap().code()
    }
}

/// The PIDs and command lines of the servers and gateways that were started from `dir`.
pub fn processes_in(dir: &Path) -> Vec<(u32, String)> {
    let process = |entry: fs::DirEntry| {
        let pid = entry.file_name().to_str()?.parse().ok()?;
        let line = fs::read_to_string(entry.path().join("cmdline")).ok()?.replace('\0', " ");
        let is_here = fs::read_link(entry.path().join("cwd")).ok()? == dir.canonicalize().ok()?;
        let is_child = ["server", "replica", "gateway"]
            .iter()
            .any(|it| line.contains(&format!("tollgate {it} ")));
        (is_here && is_child).then_some((pid, line))
    };
    fs::read_dir("/proc").unwrap().flatten().filter_map(process).collect()
}

/// Whether a process exists, and is more than an exit status that nobody has collected.
pub fn is_alive(pid: u32) -> bool {
    fs::read_to_string(format!("/proc/{pid}/stat")).is_ok_and(|stat| !stat.contains(") Z "))
}
