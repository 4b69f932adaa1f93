//! Those whom an upgrade or a shrink can leave behind.

use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpListener,
};
use tollgate_wire::{frame::Welcome, upgrade::GREETING_ADVICE};

use super::*;
use crate::harness::Raw;

impl Site {
    /// Adds a machine, and leaves it running without a seat.
    pub(super) async fn add_spare(&mut self, name: &'static str) {
        let home = self.cluster().shards[0].seats[2].machine.clone();
        let mut moving = Daemon::start(self.command(&format!("move 0.2 --to {}", self.spec(name))));
        moving.prints("tollgate up --machine").await;
        self.up(name, "");
        assert_eq!(moving.ended().await, Some(0));
        self.run(&format!("move 0.2 --to {home}")).await.says(0, "Done");
        self.healthy().await;
    }

    /// Runs these machines at version 19, with one shard on a, b and c.
    async fn before_an_upgrade(names: Shared) -> Self {
        let mut site = Self::new(names).await;
        let machines = Vec::from_iter(names.iter().map(|name| site.spec(name))).join(" ");
        let shape = "--shards 1 --replicas 3 --base-port 12401";
        site.run(&format!("init {machines} {shape} {SETTINGS}")).await.says(0, "Wrote");
        let cluster = Cluster { first_version: Some(19), ..site.cluster() };
        assert_eq!(nodes_on(&cluster, "d"), []);
        write_cluster(&site.scratch.path().join("cluster.toml"), &cluster).unwrap();
        names.iter().for_each(|name| site.up(name, "--found"));
        site.healthy().await;
        site
    }
}

#[tokio::test]
async fn finalizing_waits_for_a_machine_without_seats() {
    let mut site = Site::before_an_upgrade(ALL).await;
    site.stop("d", Signal::TERM).await;
    site.run("upgrade finalize").await.says(3, "Machine d has no seats");
    site.up("d", "");
    site.healthy().await;
    site.run("upgrade finalize").await.says(0, "on every shard");
}

#[tokio::test]
async fn a_restarted_replica_without_a_leader_is_no_proof_that_machines_can_go_back() {
    let mut site = Site::before_an_upgrade(ALL).await;
    site.run("upgrade finalize").await.says(0, "on every shard");
    for name in ALL {
        site.stop(name, Signal::KILL).await;
    }
    site.up("a", "");
    let status = until(async || site.run("upgrade status --json").await, |it| it.code == Some(0))
        .await
        .json();
    assert!(status["state"] == "unknown" || status["state"] == "finalized", "{status}");
}

/// It cannot tell what the end of its log holds, so here too it must promise nothing.
#[tokio::test]
async fn nor_if_all_that_it_has_applied_is_of_the_old_version() {
    let mut site = Site::before_an_upgrade(ALL).await;
    for name in ALL {
        site.stop(name, Signal::KILL).await;
    }
    site.up("a", "");
    let status = until(async || site.run("upgrade status").await, |it| it.code == Some(0)).await;
    status.says(0, "may have begun");
}

#[tokio::test]
async fn a_machine_without_seats_does_not_start_on_its_folder_if_its_version_is_refused() {
    let mut site = Site::new(ALL).await;
    let shape = "--shards 1 --replicas 1 --base-port 12401 --insecure";
    site.run(&format!("init {} {} {shape}", site.spec("a"), site.spec("d"))).await.says(0, "Wrote");
    site.up("d", "--insecure");
    site.machines.get_mut("d").unwrap().prints("running 0 replicas").await;
    site.stop("d", Signal::TERM).await;
    let cluster = site.cluster();
    let address = cluster.address(Node { shard: 0, seat: 0 }).unwrap();
    let listener = TcpListener::bind(address).await.unwrap();
    // It asks for only a second, which a busy machine may miss.
    let start = async || {
        let up = site.run("up --machine d --dir d --insecure");
        tokio::time::timeout(std::time::Duration::from_secs(10), up).await.ok()
    };
    tokio::select! {
        ran = until(start, Option::is_some) => {
            ran.unwrap().says(1, "cannot join the cluster");
        }
        () = refuse_every_version(listener) => panic!("cannot accept"),
    }
}

async fn refuse_every_version(listener: TcpListener) {
    while let Ok((mut caller, _)) = listener.accept().await {
        _ = caller.write_all(&Raw::frame(&Welcome::Err(GREETING_ADVICE.into()))).await;
        _ = caller.read_to_end(&mut Vec::new()).await;
    }
}

#[tokio::test]
async fn a_machine_finds_the_cluster_although_only_its_server_has_heard_of_a_shrink() {
    let names = &["a", "b", "c", "d", "e", "f"];
    let mut site = Site::before_an_upgrade(names).await;
    let (first, dir) = (site.cluster(), site.scratch.path().to_owned());
    write_cluster(&dir.join("first.toml"), &first).unwrap();
    site.run("shrink a b c").await.says(0, "");
    for name in names {
        site.stop(name, Signal::TERM).await;
    }
    fs::write(dir.join("d/cluster.toml"), first.sealed()).unwrap();
    site.up("d", "--cluster first.toml");
    site.up("e", "");
    site.up("f", "");
    site.healthy().await;
}

#[tokio::test]
async fn a_webhook_stops_if_its_shard_comes_back_with_a_version_that_it_does_not_speak() {
    let mut site = Site::new(ALL).await;
    let shape = "--shards 1 --replicas 1 --base-port 12401 --insecure";
    site.run(&format!("init {} {shape}", site.spec("a"))).await.says(0, "Wrote");
    site.up("a", "--found --insecure");
    let cluster = site.cluster();
    let (host, port) = cluster.address(Node { shard: 0, seat: 0 }).unwrap();
    let line = format!("webhook http://{host}:12399/ --types reverted --cluster cluster.toml");
    let mut command = tollgate(site.scratch.path(), &line);
    command.env("TOLLGATE_WEBHOOK_SECRET", format!("whsec_{}=", "A".repeat(43)));
    let mut webhook = Daemon::start(command);
    webhook.prints("delivering events").await;
    site.stop("a", Signal::TERM).await;

    let listener = TcpListener::bind((host, port)).await.unwrap();
    tokio::select! {
        code = webhook.ended() => assert_eq!(code, Some(1)),
        () = refuse_every_version(listener) => panic!("cannot accept"),
    }
}

#[tokio::test]
async fn a_move_spreads_no_edit_that_a_start_would_ignore() {
    let (mut site, load) = Site::init_with(ALL, 1).await.start().await;
    load.finish().await;
    site.add_spare("d").await;
    let mut stale = site.cluster();
    let home = stale.shards[0].seats[1].machine.clone();
    site.run("move 0.1 --to d").await.says(0, "Done");
    (stale.revision, stale.settings.holds_max) = (stale.revision + 1, 7);
    write_cluster(&site.scratch.path().join("cluster.toml"), &stale).unwrap();
    site.run(&format!("move 0.1 --to {home}")).await.says(0, "Done");
    assert!(!site.run("set").await.says(0, "holds_max").stdout.contains("holds_max = 7 "));
}

#[tokio::test]
async fn a_payroll_does_not_wait_for_finalizing() {
    let site = Site::before_an_upgrade(ALL).await;
    site.run("wallet open 1 2").await.says(0, "");
    site.run("issue --to 1 --amount 9 --key funds").await.says(0, "");
    fs::write(site.scratch.path().join("p.csv"), "to,amount\n2,5\n").unwrap();
    site.run("transfer --csv p.csv --from 1 --key jan").await.says(0, "paid now: 1 row");
}
