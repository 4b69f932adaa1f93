//! `tollgate dev` as a process: it restarts what crashes, resumes, and leaves nothing behind.

use std::{fs, path::Path, process::Stdio};

use rustix::process::{Pid, Signal, kill_process, kill_process_group};
use tokio::{
    io::{AsyncBufReadExt, BufReader},
    process::Command,
};
use tollgate_wire::Node;

use crate::harness::{
    Daemon, Dev, Ran, SETTINGS, Scratch, is_alive, processes_in, tollgate, until,
};

async fn dev(dir: &Path, flags: &str) -> (Daemon, String) {
    let mut daemon = Daemon::start(tollgate(dir, &format!("dev --port 0 {SETTINGS} {flags}")));
    let url = daemon.prints("Ready at ").await;
    (daemon, url)
}

async fn run(dir: &Path, url: &str, line: &str) -> Ran {
    Ran::of(tollgate(dir, &format!("{line} --url {url}"))).await
}

#[tokio::test]
async fn however_it_is_stopped_it_leaves_no_process_and_resumes() {
    let scratch = Scratch::new().await;
    let dir = scratch.path();
    let stops = [(Signal::INT, Some(0)), (Signal::KILL, None), (Signal::TERM, Some(0))];
    for (round, (signal, code)) in (1..).zip(stops) {
        let (daemon, url) = dev(dir, if round == 1 { "--shards 2 --replicas 3" } else { "" }).await;
        let pay = "transfer --from 1000000001 --to 1000000002 --amount 1 --tier instant";
        run(dir, &url, &format!("{pay} --key k{round} --no-downgrade --follow"))
            .await
            .says(0, "completed");
        let wallet = run(dir, &url, "wallet show 1000000002 --json").await.json();
        assert_eq!(wallet["final"], 10_000 + round);

        run(dir, &url, "fault pause-leader --shard 0").await.says(0, "paused");
        let children = processes_in(dir);
        assert_eq!(children.len(), 2 * 3 + 1, "{children:?}");
        assert_eq!(daemon.stop(signal).await, code);
        let survivors = || children.iter().filter(|(pid, _)| is_alive(*pid)).count();
        assert!(code.is_none() || survivors() == 0);
        until(async || survivors(), |&count| count == 0).await;
    }
}

#[tokio::test]
async fn what_crashes_is_restarted_and_what_a_fault_stopped_is_not() {
    let scratch = Scratch::new().await;
    let dir = scratch.path();
    let (_daemon, url) = dev(dir, "--shards 1 --replicas 5").await;
    run(dir, &url, "fault kill-leader --shard 0").await.says(0, "killed");
    run(dir, &url, "fault wipe-follower --shard 0").await.says(0, "deleted");

    for (pid, _) in processes_in(dir) {
        kill_process(Pid::from_raw(pid.cast_signed()).unwrap(), Signal::KILL).unwrap();
    }
    until(async || run(dir, &url, "audit").await, |audit| audit.code == Some(0)).await;
    run(dir, &url, "status --check").await.says(3, "3 of 5 replicas up").says(3, "DOWN");

    run(dir, &url, "fault heal --shard 0").await.says(0, "healed");
    until(async || run(dir, &url, "status --check").await, |status| status.code == Some(0)).await;
}

#[tokio::test]
async fn it_resumes_on_other_ports_if_its_own_are_taken() {
    let scratch = Scratch::new().await;
    let dir = scratch.path();
    let (daemon, _) = dev(dir, "--shards 2 --replicas 3").await;
    daemon.stop(Signal::TERM).await;
    let cluster = tollgate_local::read_cluster(&dir.join("tollgate-data/cluster.toml")).unwrap();
    // If this fails, another test has taken it for us.
    let _squatter = std::net::TcpListener::bind(("127.0.0.1", cluster.shards[1].seats[1].port));

    let (_daemon, url) = dev(dir, "").await;
    run(dir, &url, "status --check").await.says(0, "6 of 6 replicas up");
    assert_eq!(run(dir, &url, "audit --json").await.json()["issued"], 40_000);
}

/// A shell's process group, which is killed when this is dropped.
struct Job(Pid);

impl Drop for Job {
    fn drop(&mut self) {
        _ = kill_process_group(self.0, Signal::KILL);
    }
}

/// When a shell ends and leaves a paused process in its group, the kernel sends that SIGHUP.
#[tokio::test]
async fn a_paused_replica_outlives_the_shell_that_started_it() {
    let (dev, node) = (Dev::start(1, 1).await, Node { shard: 0, seat: 0 });
    let line = fs::read_to_string(format!("/proc/{}/cmdline", dev.pid_of(node).unwrap())).unwrap();
    dev.kill(node).await;
    let mut shell = Command::new("sh");
    shell.args(["-c", r#""$@" 2>/dev/null & echo $!; read _"#, "sh"]);
    shell.args(line.split_terminator('\0')).stdin(Stdio::piped()).stdout(Stdio::piped());
    let mut shell = shell.process_group(0).spawn().unwrap();
    let job = Job(Pid::from_raw(shell.id().unwrap().cast_signed()).unwrap());
    let mut lines = BufReader::new(shell.stdout.take().unwrap()).lines();
    let pid: u32 = lines.next_line().await.unwrap().unwrap().parse().unwrap();
    dev.wallet(0, 1).await;

    kill_process(Pid::from_raw(pid.cast_signed()).unwrap(), Signal::STOP).unwrap();
    let stat = async || fs::read_to_string(format!("/proc/{pid}/stat")).unwrap();
    until(stat, |stat| stat.contains(") T ")).await;
    // This closes its input, which ends it.
    shell.wait().await.unwrap();
    _ = kill_process_group(job.0, Signal::CONT);
    until(async || dev.status(node).await.is_some(), |&answers| answers || !is_alive(pid)).await;
    assert!(is_alive(pid));
}
