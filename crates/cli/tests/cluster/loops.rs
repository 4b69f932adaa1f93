//! Servers that have different numbers of event loops.

use std::{
    fs,
    os::unix::fs::PermissionsExt,
    path::{Path, PathBuf},
};

use futures::future::join_all;
use tempfile::TempDir;
use tollgate_wire::Node;

use crate::{
    backup::run,
    harness::{BINARY, Daemon, Dev, Load, tollgate},
};

fn loop_threads(pid: u32) -> usize {
    let threads = fs::read_dir(format!("/proc/{pid}/task")).unwrap().flatten();
    let names = threads.filter_map(|it| fs::read_to_string(it.path().join("comm")).ok());
    names.filter(|name| name.starts_with("loop-")).count()
}

/// Gives a binary whose servers have as many loops as a file says, and that file.
pub fn with_two_loops(dir: &Path) -> [PathBuf; 2] {
    let [binary, count] = ["tollgate", "count"].map(|name| dir.join(name));
    let script = format!("#!/bin/sh\nTOLLGATE_LOOPS=$(cat {count:?}) exec {BINARY} \"$@\"\n");
    fs::write(&binary, script).unwrap();
    fs::set_permissions(&binary, fs::Permissions::from_mode(0o755)).unwrap();
    fs::write(&count, "2").unwrap();
    [binary, count]
}

#[tokio::test]
async fn each_server_comes_back_with_another_number_of_loops_and_nothing_is_lost() {
    let tools = TempDir::new().unwrap();
    let [binary, count] = with_two_loops(tools.path());
    let dev = Dev::start_with(8, 3, |config| {
        (config.binary, config.machines, config.secure) = (binary, Some(3), true);
        config.settings.snapshot_bytes = 16 << 10;
    })
    .await;
    let load = Load::start(&dev.client).await;
    // A single loop runs on the main thread.
    for (seat, loops, threads) in [(0, "3", 3), (1, "1", 0), (2, "4", 4)] {
        let node = Node { shard: 0, seat };
        load.advance(500).await;
        dev.kill(node).await;
        fs::write(&count, loops).unwrap();
        load.advance(200).await;
        dev.resume(node).await;
        let nodes = dev.server_of(node).nodes(dev.cluster());
        join_all(nodes.into_iter().map(|node| dev.caught_up(node))).await;
        assert_eq!(loop_threads(dev.pid_of(node).unwrap()), threads);
    }
    load.advance(500).await;
    load.finish().await;
}

#[tokio::test]
async fn init_fits_the_shards_to_the_cores() {
    let dir = TempDir::new().unwrap();
    let cases = [
        ("--shards auto --cores 8", 0, "5 shards of 5 replicas on 5 machines"),
        ("--shards auto --cores 1", 0, "5 shards of 5"),
        ("--shards auto --cores 48", 0, "--memory 6GiB"),
        ("--shards auto --cores 24 --families 64", 0, "8 shards of 5"),
        ("--cores 24", 0, "15 shards of 5"),
        ("--shards 4 --cores 8", 1, "only for --shards auto"),
        ("--shards 0", 2, "from 1 to"),
        ("--shards many", 2, "a number, or auto"),
    ];
    for (number, (flags, code, text)) in cases.into_iter().enumerate() {
        let line = format!("init a b c d e --insecure --out {number} {flags}");
        run(dir.path(), &line).await.says(code, text);
    }
}

#[tokio::test]
async fn dev_fits_the_shards_once_and_then_keeps_them() {
    let dir = TempDir::new().unwrap();
    run(dir.path(), "dev --port 0 --shards auto").await.says(1, "needs --machines");
    for cores in [6, 32] {
        let line = format!("dev --port 0 --machines 3 --replicas 3 --shards auto --cores {cores}");
        let mut dev = Daemon::start(tollgate(dir.path(), &line));
        dev.prints("Starting 6 shards").await;
        dev.prints("Ready at").await;
        assert_eq!(dev.stop(rustix::process::Signal::TERM).await, Some(0));
    }
}
