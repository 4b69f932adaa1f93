//! Those whom an upgrade or a shrink can leave behind.

use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpListener,
};
use tollgate_client::authorization;
use tollgate_ledger::Amount;
use tollgate_wire::{frame::Welcome, upgrade::GREETING_ADVICE};

use super::*;
use crate::harness::{Ran, Raw};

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

    /// Runs these machines at version 17, with one shard on a, b and c.
    async fn before_an_upgrade(names: Shared) -> Self {
        let mut site = Self::new(names).await;
        let machines = Vec::from_iter(names.iter().map(|name| site.spec(name))).join(" ");
        let shape = "--shards 1 --replicas 3 --base-port 12401";
        site.run(&format!("init {machines} {shape} {SETTINGS}")).await.says(0, "Wrote");
        let cluster = Cluster { first_version: None, ..site.cluster() };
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
async fn a_payroll_can_be_finished_before_finalizing() {
    let site = Site::before_an_upgrade(ALL).await;
    site.run("wallet open 1 2").await.says(0, "");
    site.run("issue --to 1 --amount 9 --key funds").await.says(0, "");
    fs::write(site.scratch.path().join("p.csv"), "to,amount\n2,5\n").unwrap();
    site.run("transfer --csv p.csv --from 1 --key jan").await.says(0, "paid now: 1 row");
    fs::write(site.scratch.path().join("p.csv"), "to,amount\n2,5\n3,4\n").unwrap();
    site.run("wallet open 3").await.says(0, "");
    site.run("transfer --csv p.csv --from 1 --key jan").await.says(0, "paid now: 1 row of 4");
}

#[tokio::test]
async fn until_finalizing_only_runs_of_one_file_share_a_hold() {
    let site = Site::before_an_upgrade(ALL).await;
    site.run("wallet open 1-5").await.says(0, "");
    let pay = async |from, to| {
        fs::write(site.scratch.path().join("p.csv"), format!("to,amount\n{to},5\n")).unwrap();
        site.run(&format!("transfer --csv p.csv --from {from} --key jan"))
            .await
            .says(0, "paid now: 1 row");
    };
    let hold = async |from| {
        site.client().hold(format!("{from}:jan.hold1").parse().unwrap()).await.unwrap()
    };
    for from in 1..=3 {
        site.run(&format!("issue --to {from} --amount 5 --key funds")).await.says(0, "");
    }
    pay(1, 4).await;
    for (from, to, released) in [(2, 4, 0), (3, 5, 5)] {
        // What a paused run of the first file would have left.
        let mut paused = hold(1).await.transfer;
        paused.id.wallet = from.to_string().parse().unwrap();
        site.client().authorize(paused).await.unwrap();
        pay(from, to).await;
        assert_eq!(hold(from).await.hold.unwrap().released.0, released);
    }
}

async fn pay_rows(site: &Site, rows: &str) -> Ran {
    fs::write(site.scratch.path().join("p.csv"), format!("key,from,to,amount\n{rows}")).unwrap();
    site.run("transfer --csv p.csv").await
}

/// Wallets 1 to 3 have 15 each, and all of wallet 2's is held for the rows `a` to `c`.
async fn with_a_killed_payroll() -> Site {
    let site = Site::before_an_upgrade(ALL).await;
    site.run("wallet open 1-4").await.says(0, "");
    for from in 1..=3 {
        site.run(&format!("issue --to {from} --amount 15 --key funds")).await.says(0, "");
    }
    pay_rows(&site, "a,1,4,5\nb,1,4,5\nc,1,4,5\n").await.says(0, "");
    // What a killed run of that file from wallet 2 would have left.
    let mut killed = site.client().hold("1:a.hold1".parse().unwrap()).await.unwrap().transfer;
    killed.id.wallet = "2".parse().unwrap();
    site.client().authorize(killed).await.unwrap();
    site
}

#[tokio::test]
async fn until_finalizing_an_extract_holds_again_what_it_voids() {
    let site = with_a_killed_payroll().await;
    pay_rows(&site, "c,2,4,5\nd,3,4,5\n").await.says(0, "");
    let hold = site.client().hold("2:c.hold1".parse().unwrap()).await.unwrap();
    assert_eq!(hold.hold.unwrap().remaining.0, 10);
}

#[tokio::test]
async fn until_finalizing_a_refused_extract_leaves_the_money_held() {
    let site = with_a_killed_payroll().await;
    site.run("issue --to 1 --amount 1 --key more").await.says(0, "");
    pay_rows(&site, "e,1,4,1\nc,2,3,5\nd,3,4,16\n").await.says(3, "insufficient_funds");
    let balance = site.client().balance("2".parse().unwrap()).await.unwrap();
    assert_eq!(balance.unwrap().held.0, 15);
}

/// What a killed run would have left.
async fn leave_hold(site: &Site, id: &str, label: &str) {
    let lifetime = std::time::Duration::from_secs(600);
    let hold = authorization(id.parse().unwrap(), Amount(10), lifetime);
    let hold = site.client().authorize(hold.with_reference(label.parse().ok())).await;
    assert!(hold.unwrap().hold.is_some());
}

async fn held(site: &Site, wallet: &str) -> u64 {
    site.client().balance(wallet.parse().unwrap()).await.unwrap().unwrap().held.0
}

fn named_line(site: &Site, rows: &str) -> &'static str {
    fs::write(site.scratch.path().join("p.csv"), format!("from,to,amount\n{rows}")).unwrap();
    "transfer --csv p.csv --key jan"
}

const OTHER_FILE: &str = "payroll run nonce00000000100000100000000";

#[tokio::test]
async fn until_finalizing_several_payers_share_no_hold_that_names_none() {
    let site = with_a_killed_payroll().await;
    leave_hold(&site, "3:x.hold1", "payroll").await;
    pay_rows(&site, "a,1,4,5\nx,3,4,10\n").await.says(0, "paid now: 1 row");
    let old = site.client().hold("3:x.hold1".parse().unwrap()).await.unwrap();
    assert_eq!(old.hold.unwrap().released.0, 10, "a paused run could have paid from it too");
}

#[tokio::test]
async fn until_finalizing_rows_can_leave_a_frozen_payer() {
    let site = with_a_killed_payroll().await;
    site.run(named_line(&site, "3,4,1\n")).await.says(0, "");
    leave_hold(&site, "3:jan.hold2", OTHER_FILE).await;
    site.run("wallet freeze 3").await.says(0, "");
    let line = named_line(&site, "3,4,1\n4,1,17\n");
    site.run(line).await.says(3, "insufficient_funds");
    assert_eq!(held(&site, "3").await, 10);
    site.run("issue --to 4 --amount 1 --key more").await.says(0, "");
    site.run(line).await.says(0, "paid now: 1 row");
    assert_eq!(held(&site, "3").await, 0);
}

#[tokio::test]
async fn until_finalizing_a_hold_that_has_ended_is_not_held_anew() {
    let site = with_a_killed_payroll().await;
    let client = site.client();
    let has = async |id: String| client.hold(id.parse().unwrap()).await.ok().and_then(|it| it.hold);
    for (a, b) in (10..90).step_by(2).map(|it| (it, it + 1)) {
        open_funded(&site, a).await;
        open_funded(&site, b).await;
        site.run(&format!("issue --to {b} --amount 10 --key spare")).await.says(0, "");
        leave_hold(&site, &format!("{b}:jan.hold1"), OTHER_FILE).await;
        let run = Daemon::start(site.command(named_line(&site, &format!("{a},1,1\n{b},2,1\n"))));
        run.step_until(STEP, async || has(format!("{a}:jan.hold1")).await.is_some()).await;
        let other_run = format!("--amount 10 --key jan.to3 --hold {b}:jan.hold1");
        if site.run(&format!("transfer --from {b} --to 3 {other_run}")).await.code == Some(0) {
            assert_eq!(run.stop(Signal::CONT).await, Some(3));
            return assert_eq!(held(&site, &b.to_string()).await, 0);
        }
        run.stop(Signal::KILL).await;
    }
    panic!("no run was paused between its payers");
}

const STEP: std::time::Duration = std::time::Duration::from_millis(10);

async fn open_funded(site: &Site, wallet: u64) {
    site.run(&format!("wallet open {wallet}")).await.says(0, "");
    site.run(&format!("issue --to {wallet} --amount 10 --key funds")).await.says(0, "");
}

/// A known issue (bug 450).
#[tokio::test]
#[should_panic(expected = "its money is free")]
async fn until_finalizing_a_killed_correction_leaves_the_money_held() {
    let site = with_a_killed_payroll().await;
    let client = site.client();
    for payer in 10..50 {
        open_funded(&site, payer).await;
        let id = format!("{payer}:jan.hold1");
        leave_hold(&site, &id, OTHER_FILE).await;
        let run = Daemon::start(site.command(named_line(&site, &format!("{payer},4,10\n"))));
        let hold = async || client.hold(id.parse().unwrap()).await.unwrap();
        run.step_until(STEP, async || hold().await.hold.unwrap().end.is_some()).await;
        run.stop(Signal::KILL).await;
        let other = site.run(&format!("transfer --from {payer} --to 1 --amount 10 --key k")).await;
        assert_ne!(other.code, Some(0), "its money is free");
    }
}

/// A known issue (bug 450).
#[tokio::test]
#[should_panic(expected = "the rest stays held")]
async fn a_lowered_amount_is_released_from_a_hold_that_records_no_rows() {
    let site = with_a_killed_payroll().await;
    leave_hold(&site, "3:x.hold1", "payroll").await;
    pay_rows(&site, "x,3,4,1\n").await.says(0, "paid now: 1 row");
    assert_eq!(held(&site, "3").await, 0, "the rest stays held");
}
