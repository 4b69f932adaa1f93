//! `tollgate reshard` on a cluster as it is deployed, under a load whose every answer is checked.

use std::{
    collections::BTreeSet, fs, net::TcpListener, os::unix::fs::symlink, path::PathBuf,
    time::Duration,
};

use rustix::process::Signal;
use tokio::time::sleep;
use tollgate_client::ErrorKind;
use tollgate_ledger::WalletId;
use tollgate_local::placement::{nodes_on, ports_of_halves};

use super::{ALL, MACHINES, NONE, SETTINGS, Shared, Site};
use crate::harness::{Daemon, Load, PATIENCE, processes_in, until};

#[tokio::test]
async fn a_cluster_doubles_twice_and_grows_while_no_payment_fails() {
    double_twice_and_grow(ALL).await;
}

#[tokio::test]
async fn so_does_one_that_has_a_process_for_each_replica_on_most_machines() {
    double_twice_and_grow(&["b"]).await;
}

async fn double_twice_and_grow(shared: Shared) {
    let (mut site, load) = Site::init_with(shared, 2).await.start().await;
    let old = site.client().with_deadline(PATIENCE);
    let wallets = || (1..=40).filter_map(WalletId::new);
    old.open(wallets()).await.unwrap();

    site.run("reshard").await.says(0, "has 4 shards");
    load.advance(100).await;
    site.run("reshard").await.says(0, "To double them, pass --shards 8");
    // A client that has slept through it gives whole answers, or none.
    assert!(old.balances(wallets()).await.unwrap().iter().all(Option::is_some));
    assert_eq!(old.feed(1, None, None).await.unwrap_err().kind, ErrorKind::Resharded);
    assert_eq!((old.shard_count(), old.current().shard_count()), (2, 4));

    site.run("reshard --shards 8").await.says(0, "has 8 shards");
    site.healthy().await;
    let mut expanding = Daemon::start(site.command(&format!("expand {}", site.spec("d"))));
    expanding.prints("tollgate up --machine d").await;
    site.up("d", "");
    assert_eq!(expanding.ended().await, Some(0));
    load.advance(100).await;
    let told = load.finish().await;
    assert_eq!(told.errors, []);
    site.healthy().await;
}

#[tokio::test]
async fn a_machine_restarts_from_the_file_that_it_had_before_a_doubling() {
    restart_from_the_first_file(ALL).await;
}

#[tokio::test]
async fn so_does_one_that_has_a_process_for_each_replica() {
    restart_from_the_first_file(NONE).await;
}

async fn restart_from_the_first_file(shared: Shared) {
    let (mut site, load) = Site::init_with(shared, 2).await.start().await;
    site.run("reshard").await.says(0, "has 4 shards");
    let told = load.finish().await;
    assert_eq!((told.errors.len(), told.reverted()), (0, 0));
    // Bug 524.
    site.run("backup full --cluster first.toml").await.says(0, "");
    site.run("backup more --base full --cluster first.toml").await.says(0, "4 shards");
    site.stop("b", Signal::KILL).await;
    site.run("reshard --shards 8").await.says(3, "does not answer");
    site.up("b", "--cluster first.toml");
    site.healthy().await;
    told.check(&site.client()).await;
}

#[tokio::test]
async fn a_command_that_is_killed_and_run_again_doubles_once() {
    let (site, load) = Site::init_with(ALL, 2).await.start().await;
    let mut first = Daemon::start(site.command("reshard"));
    first.prints("Doubling 2 shards").await;
    load.advance(1).await;
    drop(first);
    site.run("reshard").await.says(0, "has 4 shards");
    until(async || site.run("status").await, |it| it.stdout.contains("4 of 4 shards led")).await;
    assert_eq!(load.finish().await.errors, []);
}

#[tokio::test]
async fn a_doubling_that_cannot_work_is_refused() {
    let (site, load) = Site::init_with(NONE, 2).await.start().await;
    site.run("reshard --shards 6").await.says(1, "must be 2, 4, 8");
    site.run("reshard --shards 512").await.says(3, "3840 families");
    let cluster = site.cluster();
    let host = &cluster.machine_of(cluster.nodes().next().unwrap()).unwrap().host;
    let _taken = TcpListener::bind((&**host, ports_of_halves(&cluster).unwrap()[0])).unwrap();
    site.run("reshard").await.says(3, "still has 2 shards");
    assert_eq!(load.finish().await.errors, []);
}

/// A server that ran its program anew would lose its books, and also the threads that outlive its loops.
/// Bug 556.
#[tokio::test]
async fn a_linked_history_is_refused_and_halves_that_already_share_one_are_rebuilt() {
    let (mut site, load) = Site::init_with(ALL, 1).await.start().await;
    let (root, seat) = (site.scratch.path().to_owned(), nodes_on(&site.cluster(), "b")[0].seat);
    let history = |shard| root.join(format!("b/server/{shard}.{seat}/archive"));
    let elsewhere = root.join("elsewhere");
    site.stop("b", Signal::TERM).await;
    fs::create_dir_all(history(0)).unwrap();
    fs::rename(history(0), &elsewhere).unwrap();
    symlink(&elsewhere, history(0)).unwrap();
    site.up("b", "");
    site.healthy().await;
    site.run("reshard").await.says(3, "has a symbolic link at");

    site.stop("b", Signal::TERM).await;
    fs::remove_file(history(0)).unwrap();
    fs::rename(&elsewhere, history(0)).unwrap();
    site.up("b", "");
    site.healthy().await;
    site.run("reshard").await.says(0, "has 2 shards");
    site.healthy().await;

    // As a doubling at version 19 has left them.
    site.stop("b", Signal::TERM).await;
    fs::create_dir_all(history(0).join("events")).unwrap();
    fs::rename(history(0), &elsewhere).unwrap();
    _ = fs::remove_dir_all(history(1));
    [0, 1].into_iter().for_each(|shard| symlink(&elsewhere, history(shard)).unwrap());
    site.up("b", "");
    site.healthy().await;
    assert!(!history(0).is_symlink() && !history(1).is_symlink());
    load.finish().await;
}

#[tokio::test]
async fn a_server_doubles_within_its_process_and_leaves_no_thread_behind() {
    let mut site = Site::init_with(ALL, 2).await;
    for name in MACHINES {
        let mut up = site.up_command(name, "--found");
        up.env("TOLLGATE_LOOPS", if name == "a" { "1" } else { "2" });
        site.machines.insert(name, Daemon::start(up));
    }
    site.healthy().await;
    let threads = |name: &str| {
        let mut servers = processes_in(site.scratch.path());
        servers.retain(|(_, line)| line.contains("tollgate server "));
        let tasks = servers.iter().flat_map(|it| fs::read_dir(format!("/proc/{}/task", it.0)));
        let is_named = |task: &PathBuf| {
            fs::read_to_string(task.join("comm")).is_ok_and(|it| it.trim() == name)
        };
        BTreeSet::from_iter(tasks.flatten().flatten().map(|it| it.path()).filter(is_named))
    };
    let lasting = threads("purge");
    site.run("reshard --shards 8").await.says(0, "has 8 shards");
    assert_eq!((lasting.len(), threads("purge")), (3, lasting));
    for name in ["log", "orders", "watch", "disk room", "certificates"] {
        until(async || (name, threads(name).len()), |it| it.1 == 3).await;
    }
}

const TEN: Shared = &["a", "b", "c", "d", "e", "f", "g", "h", "i", "j"];
const BENCH: &str = "bench -q --rate 150 --wallets 400 --warmup 0 --deadline 80s";

/// Runs `stage` beside a load whose clients write down all that they send and hear, and checks that record.
async fn on_record(site: &mut Site, seconds: u32, stage: impl AsyncFnOnce(&mut Site)) {
    site.run(&format!("{BENCH} --setup-only --duration {seconds}s")).await.says(0, "");
    let bench = format!("{BENCH} --skip-setup --duration {seconds}s --history history");
    let mut bench = Daemon::start(site.command(&bench));
    sleep(Duration::from_secs(1)).await;
    stage(site).await;
    site.healthy().await;
    assert_eq!(bench.ended().await, Some(0));
    site.run("check history").await.says(0, "No violation");
    fs::remove_file(site.scratch.path().join("history")).unwrap();
}

#[tokio::test]
async fn five_shards_on_five_machines_become_twenty_on_ten_under_load_and_faults() {
    let (mut site, (old, new)) = (Site::new(TEN).await, TEN.split_at(5));
    let specs = |site: &Site, names: &[&str]| Vec::from_iter(names.iter().map(|it| site.spec(it)));
    let init = format!("init {} --shards 5 --base-port 12401", specs(&site, old).join(" "));
    site.run(&format!("{init} {SETTINGS}")).await.says(0, "--found");
    old.iter().for_each(|name| site.up(name, "--found"));
    site.healthy().await;
    let load = Load::start(&site.client()).await;

    // The command and the machine of shard 0's leader die at any step of the first doubling.
    on_record(&mut site, 8, async |site| {
        let deciding = site.cluster().shards[0].seats[0].machine.clone();
        let deciding = old.iter().find(|&&name| name == deciding).unwrap();
        let mut first = Daemon::start(site.command("reshard"));
        first.prints("Doubling 5 shards").await;
        sleep(Duration::from_millis(rand::random_range(0..600))).await;
        drop(first);
        site.stop(deciding, Signal::KILL).await;
        load.advance(50).await;
        site.up(deciding, "");
        site.healthy().await;
        site.run("reshard").await.says(0, "has 10 shards");
    })
    .await;

    // Just after the second, one machine loses its disk and another is killed.
    on_record(&mut site, 8, async |site| {
        site.run("reshard --shards 20").await.says(0, "has 20 shards");
        site.stop("b", Signal::KILL).await;
        site.stop("c", Signal::KILL).await;
        fs::remove_dir_all(site.scratch.path().join("b/server")).unwrap();
        load.advance(50).await;
        ["b", "c"].into_iter().for_each(|name| site.up(name, ""));
    })
    .await;

    // The command, an old machine and a new one die while seats are moving.
    on_record(&mut site, 15, async |site| {
        let expand = format!("expand {}", specs(site, new).join(" "));
        let mut expanding = Daemon::start(site.command(&expand));
        expanding.prints("tollgate up --machine j").await;
        new.iter().for_each(|name| site.up(name, ""));
        expanding.prints("[10/").await;
        drop(expanding);
        for name in ["d", "g"] {
            site.stop(name, Signal::KILL).await;
            load.advance(50).await;
            site.up(name, "");
        }
        site.run(&expand).await.says(0, "Done");
    })
    .await;

    let cluster = site.cluster();
    assert_eq!(cluster.shard_count(), 20);
    assert!(TEN.iter().all(|name| nodes_on(&cluster, name).len() == 10));
    let told = load.finish().await;
    for name in TEN {
        site.stop(name, Signal::KILL).await;
    }
    TEN.iter().for_each(|name| site.up(name, ""));
    site.healthy().await;
    told.check(&site.client()).await;
}
