//! Servers that each run many replicas: what fails together, and what must fail alone.

use std::{collections::BTreeSet, fs};

use futures::future::join_all;
use rustix::process::Signal;
use tempfile::TempDir;
use tollgate_ledger::Tier;
use tollgate_local::{Action, Config};
use tollgate_wire::{Cluster, Node, Reply, Request, Role};

use crate::harness::{
    Daemon, Dev, Load, Ran, SETTINGS, Scratch, copy_folder, files_in, has_balanced_leaders,
    processes_in, tollgate, until,
};

/// Seat 0 takes the lead back, so the load's last checks of its shard come from its disk.
const VICTIM: Node = Node { shard: 0, seat: 0 };

/// Four shards on three machines, so that every server runs a replica of each.
async fn loaded(change: impl FnOnce(&mut Config)) -> (Dev, Load) {
    let dev = Dev::start_with(4, 3, |config| {
        (config.machines, config.settings.snapshot_bytes) = (Some(3), 16 << 10);
        change(config);
    })
    .await;
    let load = Load::start(&dev.client).await;
    load.advance(1_000).await;
    (dev, load)
}

/// All the replicas of the server that runs `node`.
fn beside(dev: &Dev, node: Node) -> Vec<Node> {
    dev.server_of(node).nodes(dev.cluster())
}

async fn leads_again(dev: &Dev) {
    join_all(beside(dev, VICTIM).into_iter().map(|node| dev.caught_up(node))).await;
    let leader = async || {
        let leader = dev.leader(0).await.ok()?;
        if leader != VICTIM && has_balanced_leaders(&dev.folder().logs()) {
            dev.client.ask_node(leader, Request::HandOver(Some(VICTIM.seat))).await.ok();
        }
        Some(leader)
    };
    until(leader, |&leader| leader == Some(VICTIM)).await;
}

#[tokio::test]
async fn one_server_and_then_all_are_killed_under_load_and_lose_nothing() {
    let (dev, load) = loaded(|_| {}).await;
    dev.kill(VICTIM).await;
    load.advance(500).await;
    dev.resume(VICTIM).await;
    leads_again(&dev).await;

    join_all(dev.cluster().nodes().map(|node| dev.kill(node))).await;
    join_all(dev.cluster().nodes().map(|node| dev.resume(node))).await;
    load.advance(200).await;
    load.finish().await;
}

#[tokio::test]
async fn a_draining_server_reverts_nothing_and_fails_no_request() {
    // Slow commits, so that a leader always has tentative transfers that a crash would revert.
    let (dev, load) = loaded(|config| {
        (config.settings.simulated_rtt_us, config.settings.rounds_in_flight) = (40_000, 1);
    })
    .await;
    for seat in 0..3 {
        let node = Node { shard: 0, seat };
        dev.terminate(node).await;
        load.advance(100).await;
        dev.resume(node).await;
        join_all(beside(&dev, node).into_iter().map(|node| dev.caught_up(node))).await;
    }
    let told = load.finish().await;
    assert_eq!((told.reverted(), told.errors), (0, vec![]));
}

#[tokio::test]
async fn a_server_that_returns_with_an_old_or_an_empty_disk_rebuilds_every_replica() {
    let (dev, load) = loaded(|_| {}).await;
    let (dir, copy) = (dev.server_dir_of(VICTIM), dev.folder().path().join("copy"));
    copy_folder(&dir, &copy);
    for is_restored in [true, false] {
        load.advance(500).await;
        dev.wipe(VICTIM).await.unwrap();
        if is_restored {
            copy_folder(&copy, &dir);
        }
        dev.resume(VICTIM).await;
        join_all(beside(&dev, VICTIM).into_iter().map(|node| dev.caught_up(node))).await;
    }
    // Now nothing commits without it.
    dev.kill(Node { shard: 0, seat: 1 }).await;
    load.advance(200).await;
    load.finish().await;
}

#[tokio::test]
async fn a_replica_whose_archive_fails_stops_alone_and_is_rebuilt() {
    let (dev, load) = loaded(|_| {}).await;
    // It leads, or else it has chosen to leave a slow machine. A restart would reset that count.
    let leads = async |node: Node| {
        dev.status(node).await.filter(|it| it.role == Role::Leader || it.counters.flights > 0)
    };
    let neighbour = beside(&dev, VICTIM).into_iter().rfind(|node| node.seat == 0).unwrap();
    assert_ne!(neighbour, VICTIM);
    let term =
        until(async || leads(neighbour).await, Option::is_some).await.unwrap().leadership.term;
    let pid = dev.pid_of(VICTIM);

    // It fails as soon as it next writes a table, which each snapshot makes it do.
    let archive = dev.dir_of(VICTIM).join("archive");
    assert!(!files_in(&archive).is_empty());
    fs::rename(&archive, dev.folder().path().join("taken")).unwrap();
    let log = async || fs::read_to_string(dev.process(VICTIM).log()).unwrap();
    until(log, |log| log.contains("replica 0.0 has stopped") && log.contains("will be rebuilt"))
        .await;
    leads_again(&dev).await;

    assert_eq!(dev.pid_of(VICTIM), pid);
    let status = leads(neighbour).await.expect("the neighbour was deposed");
    assert!(status.leadership.term == term || status.counters.flights > 0, "{status:?}");
    assert_eq!(
        log().await.matches("has stopped").count(),
        log().await.matches("replica 0.0 has stopped").count()
    );
    load.advance(100).await;
    load.finish().await;
}

#[tokio::test]
async fn a_wipe_is_refused_if_any_shard_on_that_server_cannot_spare_the_disk() {
    let dev = Dev::start_with(4, 3, |config| config.machines = Some(3)).await;
    let done = dev.fault(Action::WipeFollower, 0).await.unwrap();
    assert!(done.contains("every replica on m"), "{done}");
    // Shard 1 has a leader and a follower left, and has lost a disk through a fault on shard 0.
    let refusal = dev.fault(Action::WipeFollower, 1).await.unwrap_err().to_string();
    assert!(refusal.contains("could lose commits"), "{refusal}");

    dev.fault(Action::Heal, 0).await.unwrap();
    dev.ready().await.unwrap();
    dev.fault(Action::WipeFollower, 1).await.unwrap();
}

#[tokio::test]
async fn dev_resumes_with_its_machines_on_whatever_ports_are_free() {
    let scratch = Scratch::new().await;
    let dir = scratch.path();
    let mut squatters = Vec::new();
    for flags in ["--shards 4 --replicas 3 --machines 4", "", ""] {
        let mut daemon = Daemon::start(tollgate(dir, &format!("dev --port 0 {SETTINGS} {flags}")));
        let url = daemon.prints("Ready at ").await;
        let run = async |line: &str| Ran::of(tollgate(dir, &format!("{line} --url {url}"))).await;
        run("status --check").await.says(0, "12 of 12 replicas up");
        assert_eq!(run("audit --json").await.json()["issued"], 40_000);
        assert_eq!(processes_in(dir).len(), 4 + 1);
        let metrics =
            reqwest::Client::builder().no_proxy().build().unwrap().get(format!("{url}/metrics"));
        let metrics = metrics.send().await.unwrap().text().await.unwrap();
        assert_eq!(metrics.matches("tollgate_replica_up{").count(), 12);
        assert_eq!(daemon.stop(Signal::TERM).await, Some(0));

        // This shifts the ports of all machines. If it fails, another test has taken the port for us.
        let cluster =
            tollgate_local::read_cluster(&dir.join("tollgate-data/cluster.toml")).unwrap();
        squatters.push(std::net::TcpListener::bind(("127.0.0.1", cluster.shards[0].seats[1].port)));
    }
    Ran::of(tollgate(dir, "dev --port 0 --machines 5")).await.says(1, "with --machines 4");
}

#[tokio::test]
async fn a_backup_of_one_layout_is_restored_into_the_other() {
    let (kept, mut dev) = (TempDir::new().unwrap(), Dev::start(4, 3).await);
    let (alice, bob) = (dev.wallet(0, 100).await, dev.wallet(1, 0).await);
    for (round, machines) in [(1, Some(3)), (2, None)] {
        dev.pay(alice, bob, 10, Tier::Safe).await;
        let [backup, dir] =
            ["backup", "data"].map(|name| kept.path().join(format!("{name}{round}")));
        dev.run(&format!("backup {}", backup.display())).await.says(0, "issued 100");
        let layout = machines.map(|count| format!("--machines {count}")).unwrap_or_default();
        let restore = format!(
            "restore {} --dev --replicas 3 {layout} --dir {}",
            backup.display(),
            dir.display()
        );
        dev.run(&restore).await.says(0, "Restored 12 replicas");
        dev.run(&restore).await.says(1, "restore into a new --dir");
        drop(dev);
        dev = Dev::start_with(4, 3, |config| (config.machines, config.dir) = (machines, dir)).await;
        assert_eq!(dev.finals([alice, bob]).await, [100 - 10 * round, 10 * round]);
    }
}

#[tokio::test]
async fn servers_go_on_while_a_save_of_the_cluster_file_hangs_and_hold_back_what_relies_on_it() {
    let (dev, load) = loaded(|_| {}).await;
    let seats = [0, 1, 2].map(|seat| Node { shard: 0, seat });
    // Opening a pipe that nobody reads never returns, like a write to a disk that hangs.
    for node in seats {
        let draft = dev.server_dir_of(node).join("cluster.toml.new");
        assert!(std::process::Command::new("mkfifo").arg(draft).status().unwrap().success());
    }
    let mut revised = Cluster { revision: dev.cluster().revision + 1, ..dev.cluster().clone() };
    revised.settings.ride_along_ms += 1;
    let revision = revised.revision;
    let answer = dev.client.ask_node(VICTIM, Request::Reconfigure(revised.into()));

    let go_on = async {
        for node in seats {
            let describe = async || dev.client.ask_node(node, Request::Describe).await.ok();
            until(describe, |it| matches!(it, Some(Reply::Cluster(it)) if it.revision == revision))
                .await;
        }
        let mut snapshots = BTreeSet::new();
        for _ in 0..4 {
            snapshots.insert(fs::read(dev.dir_of(VICTIM).join("snapshot")).ok());
            load.advance(1_000).await;
        }
        // One that was being written before the change may still have ended.
        assert!(snapshots.len() <= 2, "a snapshot has overtaken the file");
    };
    tokio::select! {
        Ok(answer) = answer => panic!("the operator was told {answer:?} before the file was saved"),
        () = go_on => {}
    }
    load.finish().await;
}
