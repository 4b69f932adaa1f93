//! Continuous backup to a folder, and the clusters that are restored from it. `tests/test_store.py` has S3.

use std::{
    fs,
    path::{Path, PathBuf},
    sync::atomic::{AtomicBool, Ordering::Relaxed},
    time::{Duration, SystemTime},
};

use futures::future::join_all;
use serde_json::json;
use tempfile::TempDir;
use tokio::time::sleep;
use tollgate_client::Outcome;
use tollgate_ledger::{Reason, Status, Tier, Transfer, WalletId};
use tollgate_local::{Action, Config, FaultRequest};
use tollgate_wire::{Fault, Node, Refusal, Request, StoreStatus};

use crate::{
    backup::run,
    harness::{Dev, Load, Ran, ShiftedClock, copy_folder, files_in, payment, until},
};

/// A store and its key, which outlive their clusters.
struct Store(TempDir);

impl Store {
    fn new() -> Self {
        Self(TempDir::new().unwrap())
    }

    fn path(&self, name: &str) -> PathBuf {
        self.0.path().join(name)
    }

    /// Its URL, and the flag for its key.
    fn words(&self) -> String {
        format!(
            "file://{} --store-key {}",
            self.path("store").display(),
            self.path("key").display()
        )
    }

    async fn attach(&self, dev: &Dev) {
        dev.run(&format!("store attach {}", self.words())).await.says(0, "current");
    }

    async fn run(&self, line: &str) -> Ran {
        run(self.0.path(), line).await
    }

    /// Makes a backup of it in the folder `fetched`.
    async fn fetch(&self, flags: &str) -> Ran {
        _ = fs::remove_dir_all(self.path("fetched"));
        self.run(&format!("store fetch {} fetched --json {flags}", self.words())).await
    }

    /// Waits until it has all that the cluster has, which must be at rest.
    async fn catches_up_with(&self, dev: &Dev) {
        let tables = |name: &str| {
            let read = |file| fs::read_to_string(self.path(name).join(file)).unwrap();
            let tables = ["balances.csv", "history.csv", "holds.csv"].map(read);
            fs::remove_dir_all(self.path(name)).map(|()| tables).unwrap()
        };
        let agree = async || {
            dev.run(&format!("export {}", self.path("live").display())).await.says(0, "");
            let (live, fetched) = (tables("live"), self.fetch("").await);
            if fetched.code != Some(0) {
                return Err(fetched.stderr);
            }
            self.run("export copy --from fetched").await.says(0, "");
            Ok(tables("copy") == live)
        };
        until(agree, |it| *it == Ok(true)).await.unwrap();
    }

    /// Starts a cluster on it, which has yet to recover.
    async fn start(&self, shards: u16, flags: &str) -> Dev {
        let line = format!("restore {} --dev --replicas 1 --dir restored {flags}", self.words());
        self.run(&line).await.says(0, "tollgate recover file://");
        Dev::start_with(shards, 1, |config| config.dir = self.path("restored")).await
    }

    /// Starts a cluster on it, and takes that through its recovery.
    async fn restore(&self, shards: u16, flags: &str) -> Dev {
        let dev = self.start(shards, flags).await;
        dev.run(&format!("recover {}", self.words())).await.says(0, "0 refused");
        dev.run("set --reset recovering").await.says(0, "");
        dev
    }

    /// The folder of one shard of two.
    fn folder_of(&self, shard: u16) -> PathBuf {
        let first = self.objects("log").remove(0);
        first.ancestors().nth(5).unwrap().join(format!("shard-{shard}-of-2"))
    }

    /// The objects of shard 0 of this kind, in order.
    fn objects(&self, kind: &str) -> Vec<PathBuf> {
        let is_wanted = |it: &PathBuf| {
            it.iter().any(|it| it == kind) && it.to_string_lossy().contains("shard-0-")
        };
        files_in(&self.path("store")).into_iter().filter(is_wanted).collect()
    }
}

fn now_ms() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64
}

/// A time that is after all that has happened, and before all that will.
async fn moment() -> u64 {
    sleep(Duration::from_millis(20)).await;
    let at_ms = now_ms();
    sleep(Duration::from_millis(20)).await;
    at_ms
}

async fn status_of(dev: &Dev, transfer: &Transfer) -> Option<Status> {
    match dev.client.lookup(transfer.id.clone(), None, Tier::Safe).await {
        Err(error) if error.refusal() == Some(&Refusal::NotFound) => None,
        found => Some(found.unwrap().status),
    }
}

/// Opens wallets on the next shard and pays each at once. Gives each payment, and when it was told `completed`.
async fn pay_newcomers(dev: &Dev, shard: u16, stop: &AtomicBool) -> Vec<(Transfer, u64)> {
    let (payer, mut paid) = (dev.wallet(shard, 1_000_000).await, Vec::new());
    let pay = async {
        loop {
            let payee = dev.wallet((shard + 1) % dev.client.shard_count(), 0).await;
            let (outcome, _) = dev.pay(payer, payee, 1, Tier::Safe).await;
            assert_eq!(outcome.status, Status::Completed);
            paid.push((outcome.transfer, now_ms()));
        }
    };
    tokio::select! {
        () = pay => {}
        _ = until(async || stop.load(Relaxed), |it| *it) => {}
    }
    paid
}

#[tokio::test]
async fn after_every_disk_is_lost_under_load_only_the_last_seconds_are_and_no_outcome_changes() {
    let (store, stop) = (Store::new(), AtomicBool::new(false));
    let dev = Dev::start_with(3, 3, |config| config.machines = Some(3)).await;
    let earlier = Load::start(&dev.client).await.finish().await;
    let disaster = async {
        store.attach(&dev).await;
        dev.fault(Action::KillLeader, 0).await.unwrap();
        sleep(Duration::from_secs(7)).await;
        let is_current = async || (now_ms(), dev.run("store status").await.code);
        let (current_ms, _) = until(is_current, |it| it.1 == Some(0)).await;
        join_all(dev.cluster().nodes().take(3).map(|it| dev.kill(it))).await;
        stop.store(true, Relaxed);
        current_ms
    };
    let payers = join_all([0, 0, 1, 1, 2, 2].map(|it| pay_newcomers(&dev, it, &stop)));
    let (current_ms, paid) = tokio::join!(disaster, payers);
    drop(dev);

    let whole_ms = store.fetch("").await.says(0, "").json()["at_ms"].as_u64().unwrap();
    assert!(whole_ms + StoreStatus::LAG_MS_MAX >= current_ms, "{whole_ms} for {current_ms}");
    let dev = store.restore(3, "").await;
    earlier.check(&dev.client).await;
    for (transfer, told_ms) in paid.concat() {
        let status = status_of(&dev, &transfer).await;
        let is_lost = status.is_none() && told_ms > whole_ms;
        assert!(is_lost || status == Some(Status::Completed), "{transfer:?} is {status:?}");
    }
    dev.run("store status").await.says(3, "No store is attached");
}

#[tokio::test]
async fn the_store_has_the_same_history_through_failovers_and_new_books() {
    let store = Store::new();
    let dev = Dev::start_with(2, 3, |config| config.settings.snapshot_bytes = 2_000).await;
    store.attach(&dev).await;
    let load = Load::start(&dev.client).await;
    for shard in [0, 1] {
        dev.fault(Action::KillLeader, shard).await.unwrap();
        load.advance(500).await;
    }
    until(async || store.objects("books").len(), |&it| it >= 3).await;
    load.finish().await;
    store.catches_up_with(&dev).await;

    // These ops look at earlier events, so a replay needs those too.
    let (buyer, shop) = (dev.wallet(0, 100).await, dev.wallet(1, 0).await);
    dev.run(&format!("transfer --from {buyer} --to {shop} --amount 50 --key sale"))
        .await
        .says(0, "");
    for key in ["first", "second"] {
        let refund = format!("--from {shop} --to {buyer} --amount 9 --refund-of {buyer}:sale");
        dev.run(&format!("transfer {refund} --key {key}")).await.says(0, "completed");
    }
    store.catches_up_with(&dev).await;
    let has = |path: &PathBuf| String::from_utf8_lossy(&fs::read(path).unwrap()).contains("second");
    assert_eq!(files_in(&store.path("store")).into_iter().find(has), None);
}

#[tokio::test]
async fn a_store_follows_a_retention() {
    let store = Store::new();
    let forgetful = |config: &mut Config| {
        (config.settings.retention_hours, config.settings.snapshot_bytes) = (Some(0.001), 2_000);
    };
    let dev = Dev::start_with(1, 1, forgetful).await;
    let (from, to) = (dev.wallet(0, 1_000_000).await, dev.wallet(0, 0).await);
    dev.pay_until_forgotten((from, to), from).await;
    store.attach(&dev).await;
    let other = dev.wallet(0, 5).await;
    sleep(Duration::from_secs(6)).await;
    let (last, _) = dev.pay(other, to, 5, Tier::Safe).await;
    let finals = dev.finals([from, to, other]).await;
    dev.stop().await;

    let dev = store.restore(1, "").await;
    assert_eq!(dev.finals([from, to, other]).await, finals);
    assert_eq!(status_of(&dev, &last.transfer).await, Some(Status::Completed));
}

#[tokio::test]
async fn an_earlier_moment_lacks_what_came_later_and_its_escrow_ends_as_it_did() {
    let (store, dev) = (Store::new(), Dev::start(2, 1).await);
    let too_early = moment().await;
    store.attach(&dev).await;
    let (payer, payee, latecomer) =
        (dev.wallet(0, 100).await, dev.wallet(0, 0).await, dev.unopened(1));
    let (before, _) = dev.pay(payer, payee, 1, Tier::Safe).await;
    // The payee is opened after the moment, and before the money gets there.
    let slow = FaultRequest { hold_ms: Some(1_000), ..FaultRequest::new(Action::SlowDisk, 1) };
    dev.fault_with(slow).await.unwrap();
    let busy = dev.wallet(1, 0);
    let open = async {
        sleep(Duration::from_millis(300)).await;
        dev.client.open([latecomer]).await.unwrap()
    };
    let pay = async {
        sleep(Duration::from_millis(600)).await;
        (dev.pay(payer, latecomer, 20, Tier::Fast).await.1, moment().await)
    };
    let (_, _, (escrowed, at_ms)) = tokio::join!(busy, open, pay);
    let escrowed = escrowed.settled().await.unwrap();
    let (after, _) = dev.pay(payer, payee, 4, Tier::Safe).await;
    dev.fault(Action::Heal, 1).await.unwrap();
    store.catches_up_with(&dev).await;
    drop(dev);

    store.fetch(&format!("--at {too_early}")).await.says(1, "from that time or before");
    store.fetch("--at 2200-01-01").await.says(2, "yet to come");
    let dev = store.restore(2, &format!("--at {at_ms}")).await;
    assert_eq!(status_of(&dev, &before.transfer).await, Some(Status::Completed));
    assert_eq!(status_of(&dev, &escrowed.transfer).await, Some(escrowed.status));
    assert_eq!(status_of(&dev, &after.transfer).await, None);
    assert_eq!(dev.finals([payee]).await, [1]);
}

#[tokio::test]
async fn a_store_brings_an_older_backup_up_to_date() {
    let (store, dev) = (Store::new(), Dev::start(2, 1).await);
    let (payer, backup) = (dev.wallet(0, 100).await, store.path("backup"));
    store.attach(&dev).await;
    dev.run(&format!("backup {}", backup.display())).await.says(0, "");
    let payee = dev.wallet(1, 0).await;
    let told = Load::start(&dev.client).await.finish().await;
    dev.pay(payer, payee, 30, Tier::Safe).await;
    store.catches_up_with(&dev).await;

    let dev = crate::backup::replace(dev, &backup).await;
    dev.run("store status").await.says(3, "No store is attached");
    dev.run(&format!("recover {}", store.words())).await.says(0, "0 refused");
    dev.run("set --reset recovering").await.says(0, "");
    assert_eq!(dev.finals([payer, payee]).await, [70, 30]);
    told.check(&dev.client).await;
}

#[tokio::test]
async fn a_missing_or_damaged_object_is_named_and_so_is_a_wrong_key() {
    let (store, dev) = (Store::new(), Dev::start(1, 1).await);
    store.attach(&dev).await;
    let (from, to) = (dev.wallet(0, 1_000_000).await, dev.wallet(0, 0).await);
    let mut times = Vec::new();
    while store.objects("log").len() < 7 {
        dev.pay(from, to, 1, Tier::Safe).await;
        times.push(moment().await);
    }
    dev.stop().await;

    let logs = store.objects("log");
    let others = ["books", "events"].map(|it| store.objects(it).remove(0));
    for path in others.iter().chain([&logs[5]]) {
        let (sound, name) = (fs::read(path).unwrap(), path.file_name().unwrap().to_str().unwrap());
        let name = &name[name.len().saturating_sub(29)..];
        let mut flipped = sound.clone();
        flipped[sound.len() / 2] ^= 1;
        for damaged in [flipped, Vec::new(), fs::read(&logs[0]).unwrap()] {
            fs::write(path, damaged).unwrap();
            store.fetch("").await.says(1, &format!("{name} is damaged"));
        }
        fs::remove_file(path).unwrap();
        store.fetch("").await.says(1, &format!("{name} is missing"));
        fs::write(path, sound).unwrap();
    }
    fs::write(&logs[5], "").unwrap();
    store.fetch(&format!("--at {}", times[0])).await.says(0, "");

    let url = format!("file://{}", store.path("store").display());
    store.run(&format!("restore {url} --dev")).await.says(1, "pass --store-key");
    fs::write(store.path("key"), "another key, which is long enough").unwrap();
    store.fetch("").await.says(1, "another key");
    store.run(&format!("restore {url}/nowhere --dev")).await.says(1, "there is no folder");
}

/// Makes every write below `dir` fail, until the result is called.
fn block(dir: &Path) -> impl FnOnce() + use<> {
    let (dir, aside) = (dir.to_owned(), dir.with_extension("aside"));
    fs::rename(&dir, &aside).and_then(|()| fs::write(&dir, "")).unwrap();
    move || fs::remove_file(&dir).and_then(|()| fs::rename(aside, dir)).unwrap()
}

#[tokio::test]
async fn payments_go_on_while_the_store_fails_and_it_catches_up_after_a_gap() {
    let (store, dev) = (Store::new(), Dev::start(2, 3).await);
    let load = Load::start(&dev.client).await;
    store.attach(&dev).await;
    let mend = block(&store.path("store"));
    // No follower keeps this much of the log, so the next leader cannot close the gap.
    let lags = async |ms: u64| {
        let lag = async || dev.run("store status --json").await.json()["lag_ms"].as_u64().unwrap();
        until(lag, |&it| it > ms).await
    };
    lags(7_000).await;
    let in_gap_ms = now_ms();
    lags(17_000).await;
    dev.run("store status").await.says(3, "cannot write");
    dev.run("status").await.says(0, "The store lags by");
    let metrics = reqwest::get(dev.url() + "/metrics").await.unwrap().text().await.unwrap();
    assert!(
        metrics.lines().any(|it| it.starts_with("tollgate_store_failing{") && it.ends_with(" 1.0")),
        "{metrics}"
    );
    dev.fault(Action::KillLeader, 0).await.unwrap();
    load.advance(200).await;
    mend();
    load.finish().await;
    store.catches_up_with(&dev).await;
    store.fetch(&format!("--at {in_gap_ms}")).await.says(1, "the last whole moment before is");
}

#[tokio::test]
async fn a_store_that_has_been_emptied_is_filled_again() {
    let (store, dev) = (Store::new(), Dev::start(1, 1).await);
    let (from, to) = (dev.wallet(0, 1_000_000).await, dev.wallet(0, 0).await);
    store.attach(&dev).await;
    let entries = fs::read_dir(store.path("store")).unwrap().map(|it| it.unwrap().path());
    let folder = entries.into_iter().find(|it| it.is_dir()).unwrap();
    fs::rename(folder, store.path("gone")).unwrap();
    let refill = async || {
        dev.client.submit(payment(from, to, 1), Tier::Safe, false).settled().await.unwrap();
        store.objects("books").len()
    };
    until(refill, |&it| it > 0).await;
    store.catches_up_with(&dev).await;

    dev.run("store detach").await.says(0, "No store");
    dev.run("store status").await.says(3, "No store is attached");
}

#[tokio::test]
async fn of_two_histories_the_operator_chooses() {
    let store = Store::new();
    let start = async |name| {
        let trusting =
            |config: &mut Config| (config.dir, config.settings.strict) = (store.path(name), false);
        Dev::start_with(1, 1, trusting).await
    };
    let dev = start("original").await;
    let (from, to) = (dev.wallet(0, 100).await, dev.wallet(0, 0).await);
    store.attach(&dev).await;
    dev.stop().await;
    copy_folder(&store.path("original"), &store.path("clone"));
    for (name, amount) in [("original", 1), ("clone", 2)] {
        let trust = async {
            loop {
                store.run(&format!("trust-disk --dir {name} --yes")).await;
            }
        };
        let dev = tokio::select! { dev = start(name) => dev, () = trust => unreachable!() };
        dev.pay(from, to, amount, Tier::Safe).await;
        store.attach(&dev).await;
        dev.stop().await;
    }

    let refusal = store.fetch("").await;
    let branches = refusal.says(1, "two histories").stderr.split("--branch ").skip(1);
    let mut balances = Vec::new();
    for branch in branches.filter_map(|it| it.split(' ').next()) {
        store.fetch(&format!("--branch {branch}")).await.says(0, "");
        store.run(&format!("export {branch} --from fetched")).await.says(0, "");
        balances.push(
            crate::backup::rows(&store.path(branch).join("balances.csv"))[1]["final"].clone(),
        );
    }
    balances.sort();
    assert_eq!(balances, ["1", "2"]);
}

#[tokio::test]
async fn a_store_is_restored_from_before_within_and_after_each_doubling() {
    let (store, dev) = (Store::new(), Dev::start_with(2, 3, |it| it.machines = Some(3)).await);
    let (from, to) = (dev.wallet(0, 1_000_000).await, dev.wallet(1, 0).await);
    store.attach(&dev).await;
    let (load, mut moments) = (Load::start(&dev.client).await, Vec::new());
    for shards in [4, 8] {
        let reshard = async { dev.run(&format!("reshard --shards {shards}")).await };
        let pay = async {
            loop {
                dev.pay(from, to, 1, Tier::Safe).await;
                moments.push(moment().await);
                sleep(Duration::from_millis(50)).await;
            }
        };
        let ran = tokio::select! { ran = reshard => ran, () = pay => unreachable!() };
        ran.says(0, &format!("{shards} shards"));
        dev.pay(from, to, 1, Tier::Safe).await;
        moments.push(moment().await);
    }
    let told = load.finish().await;
    store.catches_up_with(&dev).await;
    let finals = dev.finals([from, to]).await;
    drop(dev);

    // The halves have copied none of the history.
    let is_first = |it: &&PathBuf| it.to_string_lossy().contains("events/000000000000-");
    assert_eq!(files_in(&store.path("store")).iter().filter(is_first).count(), 2);
    let (mut counts, mut paid) = (Vec::new(), 0);
    let (first, last) = (moments[0], moments[moments.len() - 1]);
    for at_ms in (0..=24).map(|it| first + (last - first) * it / 24) {
        store.fetch(&format!("--at {at_ms}")).await.says(0, "\"balanced\":true");
        let backup = tollgate_backup::Backup::open(&store.path("fetched")).unwrap();
        store.run(&format!("export at-{at_ms} --from fetched")).await.says(0, "");
        let rows = crate::backup::rows(&store.path(&format!("at-{at_ms}/balances.csv")));
        let row = rows.iter().find(|it| it["wallet"] == to.to_string()).unwrap();
        let balance: usize = row["final"].parse().unwrap();
        let earlier = moments.iter().filter(|&&it| it <= at_ms).count();
        // Each doubling's end may have interrupted a payment, which has no moment.
        assert!((earlier.max(paid)..=earlier + 3).contains(&balance), "{balance} at {at_ms}");
        paid = balance;
        counts.push(backup.shard_count());
    }
    counts.dedup();
    assert_eq!(counts, [2, 4, 8]);
    let dev = store.restore(8, "").await;
    assert_eq!(dev.finals([from, to]).await, finals);
    told.check(&dev.client).await;
}

/// Shard 3 has shipped nothing, so the store is whole only up to the doubling.
#[tokio::test]
async fn a_restore_from_before_a_doubling_recovers_what_the_other_halves_have_shipped() {
    let (store, dev) = (Store::new(), Dev::start_with(2, 3, |it| it.machines = Some(3)).await);
    let [one, other] = [4, 6].map(|it| WalletId::new(1_000 + it).unwrap());
    store.attach(&dev).await;
    let blocked = store.folder_of(0).with_file_name("shard-3-of-4");
    fs::write(&blocked, "").unwrap();
    dev.run("reshard").await.says(0, "4 shards");
    dev.run(&format!("wallet open {one} {other}")).await.says(0, "");
    dev.run(&format!("issue --to {one} --amount 9 --key a")).await.says(0, "");
    dev.run(&format!("transfer --from {one} --to {other} --amount 7 --key b")).await.says(0, "");
    dev.run("store status").await.says(3, "shard 3");
    sleep(Duration::from_secs(3)).await;
    drop(dev);
    fs::remove_file(blocked).unwrap();

    assert_eq!(store.restore(2, "").await.finals([one, other]).await, [2, 7]);
}

#[tokio::test]
async fn a_store_that_was_detached_for_a_doubling_has_both_sizes() {
    let (store, dev) = (Store::new(), Dev::start_with(2, 3, |it| it.machines = Some(3)).await);
    store.attach(&dev).await;
    Load::start(&dev.client).await.finish().await;
    let before_ms = moment().await;
    store.catches_up_with(&dev).await;
    dev.run("store detach").await.says(0, "");
    dev.run("reshard").await.says(0, "4 shards");
    store.attach(&dev).await;
    let (from, to) = (dev.wallet(0, 100).await, dev.wallet(1, 0).await);
    dev.pay(from, to, 7, Tier::Safe).await;
    store.catches_up_with(&dev).await;
    drop(dev);

    store.fetch(&format!("--at {before_ms}")).await.says(0, "");
    assert_eq!(store.restore(4, "").await.finals([from, to]).await, [93, 7]);
}

#[tokio::test]
async fn a_follower_ships_what_its_leader_had_not_if_no_other_is_elected() {
    let (store, dev) = (Store::new(), Dev::start(1, 3).await);
    let (from, to) = (dev.wallet(0, 100).await, dev.wallet(0, 0).await);
    store.attach(&dev).await;
    let mend = block(&store.path("store"));
    dev.pay(from, to, 7, Tier::Safe).await;
    join_all(dev.cluster().nodes().map(|it| dev.caught_up(it))).await;
    dev.fault(Action::LoseMajority, 0).await.unwrap();
    mend();
    until(async || stored_final(&store).await, |it| it == "7").await;

    dev.fault(Action::Heal, 0).await.unwrap();
    dev.pay(from, to, 1, Tier::Safe).await;
    store.catches_up_with(&dev).await;
}

/// A shard with a store, a payer and a payee, and its replicas with the leader first.
async fn shard_with_store() -> (Store, Dev, [WalletId; 2], Vec<Node>) {
    let (store, dev) = (Store::new(), Dev::start(1, 3).await);
    let wallets = [dev.wallet(0, 100).await, dev.wallet(0, 0).await];
    store.attach(&dev).await;
    let (leader, mut nodes) = (dev.leader(0).await.unwrap(), Vec::from_iter(dev.cluster().nodes()));
    nodes.sort_by_key(|&it| it != leader);
    (store, dev, wallets, nodes)
}

/// What the second wallet has in the store.
async fn stored_final(store: &Store) -> String {
    store.fetch("").await.says(0, "");
    _ = fs::remove_dir_all(store.path("so-far"));
    store.run("export so-far --from fetched").await.says(0, "");
    crate::backup::rows(&store.path("so-far/balances.csv"))[1]["final"].clone()
}

/// Bug 626. The three that are down could go on without the entry, and the store might never hear of that.
#[tokio::test]
async fn a_follower_ships_no_entry_that_has_not_committed() {
    let (store, dev) = (Store::new(), Dev::start(1, 5).await);
    let (from, to) = (dev.wallet(0, 100).await, dev.wallet(0, 0).await);
    store.attach(&dev).await;
    store.catches_up_with(&dev).await;
    let leader = dev.leader(0).await.unwrap();
    let others = dev.cluster().nodes().filter(|&it| it != leader);
    join_all(others.take(3).map(|it| dev.kill(it))).await;
    let payment = dev.pay(from, to, 7, Tier::Safe);
    assert!(tokio::time::timeout(Duration::from_secs(1), payment).await.is_err());
    dev.kill(leader).await;
    sleep(Duration::from_secs(4)).await;
    assert_eq!(stored_final(&store).await, "0");
}

/// Bug 501. The follower cannot tell this payment from one that has committed, and has been acknowledged.
#[tokio::test]
async fn a_recovery_names_a_payment_that_a_follower_held_as_it_lost_its_majority() {
    let (store, dev) = (Store::new(), Dev::start(1, 5).await);
    let (from, to) = (dev.wallet(0, 100).await, dev.wallet(0, 0).await);
    store.attach(&dev).await;
    let leader = dev.leader(0).await.unwrap();
    let others = Vec::from_iter(dev.cluster().nodes().filter(|&it| it != leader));
    dev.client.ask_node(leader, Request::Fault(Fault::HoldElections(3_600_000))).await.unwrap();
    join_all(others[..3].iter().map(|&it| dev.kill(it))).await;
    let sent = payment(from, to, 7);
    let _unanswered = dev.client.submit(sent.clone(), Tier::Safe, false);
    sleep(Duration::from_secs(1)).await;
    let last_index =
        async |node| dev.status(node).await.map(|it| (it.last_index, it.applied_index));
    let goal =
        until(async || last_index(leader).await, |it| it.is_some_and(|it| it.0 > it.1)).await;
    until(async || last_index(others[3]).await.map(|it| it.0), |&it| it >= goal.map(|it| it.0))
        .await;
    dev.kill(leader).await;
    until(async || store.objects("held").len(), |&it| it > 0).await;
    dev.stop().await;

    let (dev, recover) = (store.start(1, "").await, format!("recover {} --json", store.words()));
    let unsure = async || dev.run(&recover).await.json()["unsure"].clone();
    let request = format!("transfer {} of 7 to {to}", sent.id);
    assert_eq!(unsure().await, json!([{"id": sent.id.to_string(), "request": request}]));
    assert_eq!(dev.finals([from, to]).await, [100, 0]);
    dev.client.submit(sent, Tier::Safe, false).acknowledged().await.unwrap();
    assert_eq!((unsure().await, dev.finals([from, to]).await), (json!([]), [93, 7]));
}

/// Bug 501. The log ends long before the disaster, so its last seconds are not among those that may be lost.
#[tokio::test]
async fn the_last_debit_of_a_cluster_that_has_stood_still_is_not_left_out_as_recent() {
    let (store, dev) = (Store::new(), Dev::start(2, 3).await);
    let (from, to) = (dev.wallet(0, 100).await, dev.wallet(1, 0).await);
    store.attach(&dev).await;
    join_all(dev.cluster().nodes().filter(|it| it.shard == 1).map(|it| dev.kill(it))).await;
    dev.kill(Node { shard: 0, seat: 0 }).await;
    dev.pay(from, dev.wallet(0, 0).await, 1, Tier::Safe).await;
    let is_salvage = |it: &PathBuf| it.ancestors().nth(2).unwrap().extension().is_some();
    let salvages = async || store.objects("log").into_iter().filter(is_salvage).count();
    let (earlier, mend) = (salvages().await, block(&store.path("store")));
    dev.pay(from, to, 7, Tier::Fast).await;
    join_all([1, 2].map(|seat| dev.caught_up(Node { shard: 0, seat }))).await;
    dev.kill(dev.leader(0).await.unwrap()).await;
    mend();
    until(salvages, |&it| it > earlier).await;
    dev.stop().await;

    let (dev, recover) = (store.start(2, "").await, format!("recover {}", store.words()));
    dev.run(&recover).await.says(3, "--past-gaps");
    dev.run(&format!("{recover} --past-gaps")).await.says(0, "0 left out");
    assert_eq!(dev.finals([from, to]).await, [92, 7]);
}

/// A shard dies whole, with a payment of 7 that its store lacks. Then one of its followers is started again.
async fn restart_a_survivor(change: impl FnOnce(&mut Config)) -> (Store, Dev) {
    let (store, dev) = (Store::new(), Dev::start_with(1, 3, change).await);
    let (from, to) = (dev.wallet(0, 100).await, dev.wallet(0, 0).await);
    store.attach(&dev).await;
    let leader = dev.leader(0).await.unwrap();
    let survivor = dev.cluster().nodes().find(|&it| it != leader).unwrap();
    let mend = block(&store.path("store"));
    dev.pay(from, to, 7, Tier::Safe).await;
    // A replica's log tells of a commit only along with later entries. These also make a small snapshot due.
    for _ in 0..30 {
        dev.wallet(0, 1).await;
        dev.caught_up(survivor).await;
    }
    join_all(dev.cluster().nodes().map(|it| dev.kill(it))).await;
    mend();
    dev.resume(survivor).await;
    (store, dev)
}

/// Bug 721. With no peer to hear from, it never ends its rejoining.
#[tokio::test]
async fn a_survivor_that_has_restarted_ships_what_its_leader_has_not() {
    let (store, _dev) = restart_a_survivor(|_| {}).await;
    until(async || stored_final(&store).await, |it| it == "7").await;
}

/// Open bug 722. It replays nothing from before that snapshot, so what it has does not continue the store's log.
#[tokio::test]
#[should_panic(expected = "the store lacks it")]
async fn a_survivor_that_has_restarted_ships_the_commits_before_its_snapshot() {
    let (store, _dev) = restart_a_survivor(|it| it.settings.snapshot_bytes = 1_024).await;
    sleep(Duration::from_secs(5)).await;
    assert_eq!(stored_final(&store).await, "7", "the store lacks it");
}

/// A known issue with no fix (bug 501). Only the two that die have the payment, and they have not shipped it yet.
#[tokio::test]
#[should_panic(expected = "the store lacks it")]
async fn a_commit_that_only_the_dead_have_reaches_the_store() {
    let (store, dev, [from, to], nodes) = shard_with_store().await;
    dev.kill(nodes[2]).await;
    let mend = block(&store.path("store"));
    dev.pay(from, to, 7, Tier::Safe).await;
    join_all(nodes[..2].iter().map(|&it| dev.kill(it))).await;
    mend();
    dev.resume(nodes[2]).await;
    sleep(Duration::from_secs(5)).await;
    assert_eq!(stored_final(&store).await, "7", "the store lacks it");
}

#[tokio::test]
async fn a_store_brings_a_backup_from_before_two_doublings_up_to_date() {
    let (store, dev) = (Store::new(), Dev::start_with(2, 3, |it| it.machines = Some(3)).await);
    let (from, to, backup) = (dev.wallet(0, 100).await, dev.wallet(1, 0).await, store.path("old"));
    store.attach(&dev).await;
    dev.run(&format!("backup {}", backup.display())).await.says(0, "");
    dev.pay(from, to, 7, Tier::Safe).await;
    let load = Load::start(&dev.client).await;
    dev.run("reshard --shards 8").await.says(0, "8 shards");
    dev.pay(from, to, 20, Tier::Safe).await;
    load.advance(300).await;
    let told = load.finish().await;
    store.catches_up_with(&dev).await;
    drop(dev);

    store.run("restore old --dev --replicas 1 --dir restored").await.says(0, "");
    let dev = Dev::start_with(2, 1, |config| config.dir = store.path("restored")).await;
    let report = dev.run(&format!("recover {} --json", store.words())).await.says(0, "").json();
    assert_eq!((&report["gaps"], &report["in_doubt_count"]), (&json!([]), &json!(0)));
    dev.run("set --reset recovering").await.says(0, "");
    assert_eq!(dev.finals([from, to]).await, [73, 27]);
    told.check(&dev.client).await;
}

#[tokio::test]
async fn nothing_is_shipped_to_a_folder_whose_volume_is_away() {
    let (store, dev) = (Store::new(), Dev::start(1, 1).await);
    let (from, to) = (dev.wallet(0, 100).await, dev.wallet(0, 0).await);
    store.attach(&dev).await;
    fs::rename(store.path("store"), store.path("volume")).unwrap();
    fs::create_dir(store.path("store")).unwrap();
    dev.pay(from, to, 7, Tier::Safe).await;
    until(async || dev.run("store status").await, |it| it.code == Some(3)).await.says(3, "mount");
    fs::remove_dir_all(store.path("store")).unwrap();
    fs::rename(store.path("volume"), store.path("store")).unwrap();
    store.catches_up_with(&dev).await;
}

/// Bug 543.
#[tokio::test]
async fn attaching_again_makes_no_store_of_a_bare_mount_point_unless_told_to() {
    let (store, dev) = (Store::new(), Dev::start(1, 1).await);
    store.attach(&dev).await;
    fs::rename(store.path("store"), store.path("volume")).unwrap();
    fs::create_dir(store.path("store")).unwrap();
    dev.run(&format!("store attach {}", store.words())).await.says(1, "Mount its volume");
    assert!(files_in(&store.path("store")).is_empty());

    dev.run(&format!("store attach {} --new", store.words())).await.says(0, "current");
    store.catches_up_with(&dev).await;
    fs::copy(store.path("volume/tollgate-store"), store.path("store/tollgate-store")).unwrap();
    let status = until(async || dev.run("store status").await, |it| it.code == Some(3));
    status.await.says(3, "mount the right volume");
}

#[tokio::test]
async fn a_shard_that_could_not_ship_is_not_taken_for_idle() {
    let (store, dev) = (Store::new(), Dev::start(2, 1).await);
    let (from, to) = (dev.wallet(0, 100).await, dev.wallet(0, 0).await);
    store.attach(&dev).await;
    let shard = store.objects("log")[0].ancestors().nth(4).unwrap().to_owned();
    let mend = block(&shard);
    dev.pay(from, to, 7, Tier::Safe).await;
    sleep(Duration::from_secs(12)).await;
    let at_ms = moment().await;
    dev.wallet(1, 0).await;
    dev.stop().await;
    mend();

    store.fetch("").await.says(0, "some shard's log in the store ends at");
    store.fetch(&format!("--at {at_ms}")).await.says(1, "the last whole moment before is");
}

#[tokio::test]
async fn attaching_with_a_new_key_waits_for_a_copy_under_that_key() {
    let (store, dev) = (Store::new(), Dev::start(1, 1).await);
    store.attach(&dev).await;
    fs::remove_file(store.path("key")).unwrap();
    store.attach(&dev).await;
    drop(dev);
    store.fetch("").await.says(0, "under another key");
}

/// Makes shard 0's writes fail just after it has said that it is idle, until the result is called.
async fn block_once_idle(store: &Store) -> impl FnOnce() + use<> {
    sleep(Duration::from_secs(6)).await;
    let before = store.objects("log").len();
    until(async || store.objects("log").len(), |count| *count > before).await;
    block(store.objects("log")[0].ancestors().nth(4).unwrap())
}

/// Bug 501.
#[tokio::test]
async fn a_payroll_is_paid_once_although_its_runs_shard_could_not_ship() {
    let (store, dev) = (Store::new(), Dev::start(2, 1).await);
    let (first, second) = (dev.wallet(1, 100).await, dev.wallet(1, 100).await);
    let payee = dev.wallet(1, 0).await;
    fs::write(store.path("jan.csv"), format!("to,amount\n{payee},10\n")).unwrap();
    let pay = format!("transfer --csv {} --key jan", store.path("jan.csv").display());
    store.attach(&dev).await;
    let mend = block_once_idle(&store).await;
    dev.run(&format!("{pay} --from {first}")).await.says(0, "paid now");
    sleep(Duration::from_secs(3)).await;
    dev.stop().await;
    mend();

    let (restored, recover) = (store.start(2, "").await, format!("recover {}", store.words()));
    restored.run(&recover).await.says(3, "run jan lacks");
    restored.run(&format!("{recover} --past-gaps")).await.says(0, "0 refused");
    restored.run("set --reset recovering").await.says(0, "");
    restored.run(&format!("{pay} --from {second}")).await;
    restored.run(&format!("{pay}uary --from {first}")).await.says(3, "repeat");
    restored.run(&format!("{pay} --from {first}")).await.says(0, "paid earlier: 1 row");
    assert_eq!(restored.finals([first, payee]).await, [90, 10], "it was paid twice");
}

/// Bug 502.
#[tokio::test]
async fn a_moment_just_after_an_idle_shard_has_failed_to_ship_is_refused() {
    let (store, dev) = (Store::new(), Dev::start(2, 1).await);
    let (from, to) = (dev.wallet(0, 100).await, dev.wallet(0, 0).await);
    store.attach(&dev).await;
    let mend = block_once_idle(&store).await;
    dev.pay(from, to, 7, Tier::Safe).await;
    let at_ms = moment().await;
    sleep(Duration::from_secs(1)).await;
    dev.wallet(1, 0).await;
    sleep(Duration::from_secs(3)).await;
    dev.stop().await;
    mend();

    let fetched = store.fetch(&format!("--at {at_ms}")).await;
    assert_ne!(fetched.code, Some(0), "it claims a moment that it lacks");
}

#[tokio::test]
async fn a_restore_has_nothing_that_is_later_than_the_end_of_any_shards_log() {
    let (store, dev) = (Store::new(), Dev::start(2, 1).await);
    let (from, to) = (dev.wallet(1, 100).await, dev.wallet(1, 0).await);
    store.attach(&dev).await;
    let mend = block(&store.folder_of(0));
    dev.wallet(0, 0).await;
    dev.pay(from, to, 7, Tier::Safe).await;
    dev.stop().await;
    mend();

    let dev = store.start(2, "").await;
    assert_eq!(dev.finals([from, to]).await, [100, 0]);
    dev.run(&format!("recover {}", store.words())).await.says(0, "0 refused");
    assert_eq!(dev.finals([from, to]).await, [93, 7]);
}

/// Pays from shard 1 to shard 0. Shard 1 ships the debit and nothing later, and then the cluster is lost.
async fn pay_and_lose_the_end(
    store: &Store,
    dev: Dev,
    (payer, payee): (WalletId, WalletId),
) -> Outcome {
    let slow = FaultRequest { hold_ms: Some(7_000), ..FaultRequest::new(Action::SlowDisk, 0) };
    dev.fault_with(slow).await.unwrap();
    let (_, payment) = dev.pay(payer, payee, 7, Tier::Fast).await;
    // A recovery leaves out a payment without an end if that is in the store's last seconds.
    sleep(Duration::from_millis(6_000)).await;
    let mend = block(&store.folder_of(1));
    let told = payment.settled().await.unwrap();
    drop(dev);
    mend();
    told
}

/// The store has the debit, and neither the payee's opening nor any word of the credit.
#[tokio::test]
async fn a_completed_payment_is_not_refunded_because_its_payees_shard_lags() {
    let (store, dev) = (Store::new(), Dev::start(2, 1).await);
    let payer = dev.wallet(1, 100).await;
    store.attach(&dev).await;
    let mend_payees = block(&store.folder_of(0));
    let payee = dev.wallet(0, 0).await;
    let told = pay_and_lose_the_end(&store, dev, (payer, payee)).await;
    assert_eq!(told.status, Status::Completed);
    mend_payees();

    let (dev, recover) = (store.start(2, "").await, format!("recover {}", store.words()));
    dev.run(&recover).await.says(3, "no event tells the end of");
    assert_eq!(status_of(&dev, &told.transfer).await, None);
    dev.client.open([payee]).await.unwrap();
    dev.run(&format!("{recover} --past-gaps")).await.says(0, "0 refused");
    dev.run("set --reset recovering").await.says(0, "");
    assert_eq!(status_of(&dev, &told.transfer).await, Some(Status::Completed));
}

/// The hold is in the backup, and only some of the rows were paid before the disaster.
#[tokio::test]
async fn a_run_that_is_made_from_its_paid_rows_can_be_finished() {
    let (store, dev) = (Store::new(), Dev::start(2, 1).await);
    let payer = dev.wallet(1, 100).await;
    let payees = [dev.wallet(1, 0).await, dev.wallet(1, 0).await];
    let hold = format!("--from {payer} --amount 30 --key jan.hold1 --reference");
    let label = "payroll run jan of 0 #0123456789abcdef";
    let mut hold = dev.command(&format!("hold authorize {hold}"));
    assert!(hold.arg(label).output().await.unwrap().status.success());
    store.attach(&dev).await;
    store.catches_up_with(&dev).await;
    let mend = block(&store.folder_of(0));
    let row = format!("--to {0} --amount 10 --key jan.to{0} --keep", payees[0]);
    dev.run(&format!("hold capture {payer}:jan.hold1 {row}")).await.says(0, "completed");
    // A recovery goes beyond the end of a busy shard's log only if that is 2 s behind the others.
    sleep(Duration::from_millis(2_500)).await;
    dev.stop().await;
    mend();

    let (dev, last) = (store.start(2, "").await, format!("recover {} --past-gaps", store.words()));
    dev.run(&last).await.says(3, "--trust-hold");
    dev.run(&format!("{last} --trust-hold {payer}:jan.hold1")).await.says(0, "0 refused");
    dev.run("set --reset recovering").await.says(0, "");
    assert_eq!(dev.finals(payees).await, [10, 0]);
    let rows = format!("to,amount\n{},10\n{},20\n", payees[0], payees[1]);
    fs::write(store.path("jan.csv"), rows).unwrap();
    let pay = format!("transfer --csv {} --from {payer}", store.path("jan.csv").display());
    dev.run(&format!("{pay} --key january")).await.says(3, "repeat");
    dev.run(&format!("{pay} --key jan")).await.says(3, "--amend");
    dev.run(&format!("{pay} --key jan --amend")).await.says(0, "paid earlier: 1 row");
    assert_eq!(dev.finals([payer, payees[0], payees[1]]).await, [70, 10, 20]);
}

#[tokio::test]
async fn a_payroll_is_paid_once_although_the_clock_of_its_runs_shard_was_ahead() {
    let (store, clock) = (Store::new(), ShiftedClock::new("CLOCK_REALTIME"));
    let dev = Dev::start_with(2, 1, |config| config.binary = clock.binary()).await;
    let (first, second) = (dev.wallet(1, 100).await, dev.wallet(1, 100).await);
    let payee = dev.wallet(1, 0).await;
    fs::write(store.path("jan.csv"), format!("to,amount\n{payee},10\n")).unwrap();
    let pay = format!("transfer --csv {} --key jan", store.path("jan.csv").display());
    store.attach(&dev).await;
    clock.shift(dev.pid_of(Node { shard: 0, seat: 0 }).unwrap(), 60_000_000_000);
    sleep(Duration::from_secs(1)).await;
    dev.run(&format!("{pay} --from {first}")).await.says(0, "paid now");
    let at = format!("--at {}", moment().await);
    until(async || store.fetch(&at).await.code, |it| *it == Some(0)).await;
    drop(dev);

    let restored = store.restore(2, &at).await;
    restored.run(&format!("{pay} --from {second}")).await;
    restored.run(&format!("{pay}uary --from {first}")).await;
    assert_eq!(restored.finals([first, payee]).await, [90, 10], "it was paid twice");
    restored.run(&format!("{pay} --from {first}")).await.says(0, "paid earlier: 1 row");
}

/// Bug 720. One shard's first books are dated after the end of the other's log.
#[tokio::test]
async fn a_new_store_that_is_current_can_be_restored_although_the_shards_clocks_differ() {
    let (store, clock) = (Store::new(), ShiftedClock::new("CLOCK_REALTIME"));
    let dev = Dev::start_with(2, 1, |config| config.binary = clock.binary()).await;
    clock.shift(dev.pid_of(Node { shard: 0, seat: 0 }).unwrap(), 60_000_000_000);
    sleep(Duration::from_secs(1)).await;
    let (from, to) = (dev.wallet(0, 100).await, dev.wallet(1, 0).await);
    store.attach(&dev).await;
    store.fetch("").await.says(0, "");
    dev.pay(from, to, 7, Tier::Safe).await;
    store.catches_up_with(&dev).await;
    dev.stop().await;

    let init = format!("init a=127.0.0.1 --insecure --replicas 1 --restore {}", store.words());
    store.run(&init).await.says(0, "");
    store.run(&format!("restore {} --machine a --dir a", store.words())).await.says(0, "");
    assert_eq!(store.restore(2, "").await.finals([from, to]).await, [93, 7]);
}

/// Bug 720. At any time that both have shipped, only one of the shards has begun to double.
#[tokio::test]
async fn a_store_can_be_restored_just_after_a_doubling_although_the_shards_clocks_differ() {
    let (store, clock) = (Store::new(), ShiftedClock::new("CLOCK_REALTIME"));
    let change = |it: &mut Config| (it.binary, it.machines) = (clock.binary(), Some(2));
    let dev = Dev::start_with(2, 1, change).await;
    let (from, to) = (dev.wallet(0, 100).await, dev.wallet(1, 0).await);
    store.attach(&dev).await;
    clock.shift(dev.pid_of(Node { shard: 0, seat: 0 }).unwrap(), 60_000_000_000);
    sleep(Duration::from_secs(1)).await;
    dev.run("reshard --shards 4").await.says(0, "4 shards");
    dev.pay(from, to, 7, Tier::Safe).await;
    until(async || dev.run("store status").await.code, |it| *it == Some(0)).await;
    dev.stop().await;

    assert_eq!(store.restore(4, "").await.finals([from, to]).await, [93, 7]);
}

/// The store has the debit, and neither the closing that came before it nor the return.
#[tokio::test]
async fn a_returned_payment_is_not_completed_because_its_payees_shard_lags() {
    let (store, dev) = (Store::new(), Dev::start(2, 1).await);
    let (payer, payee) = (dev.wallet(1, 100).await, dev.wallet(0, 0).await);
    store.attach(&dev).await;
    let mend = block(&store.folder_of(0));
    dev.run(&format!("wallet close {payee}")).await.says(0, "");
    let told = pay_and_lose_the_end(&store, dev, (payer, payee)).await;
    assert_eq!(told.status, Status::Refunded(Reason::PayeeClosed));
    mend();

    let dev = store.start(2, "").await;
    let recovered = dev.run(&format!("recover {}", store.words())).await;
    dev.run("set --reset recovering").await.says(0, "");
    assert_eq!(status_of(&dev, &told.transfer).await, None);
    assert_eq!(dev.finals([payer, payee]).await, [100, 0]);
    recovered.says(3, "no event tells the end of");
}

/// The closing is later than the end of a busy shard's log, so a recovery leaves it out.
#[tokio::test]
async fn escrow_is_not_completed_if_its_payee_has_closed_at_the_last_moment() {
    let (store, dev) = (Store::new(), Dev::start(2, 1).await);
    let (payer, payee) = (dev.wallet(1, 100).await, dev.wallet(0, 0).await);
    store.attach(&dev).await;
    dev.part_first_two_shards().await;
    let (told, _) = dev.pay(payer, payee, 7, Tier::Fast).await;
    let busy_until_ms = now_ms() + 2_500;
    until(async || (dev.wallet(1, 1).await, now_ms()), |it| it.1 > busy_until_ms).await;
    let mend = block(&store.folder_of(1));
    dev.run(&format!("wallet close {payee}")).await.says(0, "");
    tokio::join!(dev.terminate(Node { shard: 0, seat: 0 }), dev.kill(Node { shard: 1, seat: 0 }));
    drop(dev);
    mend();

    let dev = store.restore(2, "").await;
    let ended =
        until(async || status_of(&dev, &told.transfer).await, |it| *it != Some(Status::Debited));
    assert_eq!(ended.await, Some(Status::Refunded(Reason::PayeeClosed)));
}

/// Bug 586.
#[tokio::test]
async fn no_command_takes_a_users_backup_for_its_own_leftovers() {
    let (store, dev) = (Store::new(), Dev::start(1, 1).await);
    store.attach(&dev).await;
    let source = store.words();
    for (name, line, code) in [
        ("from-store", format!("restore {source} --dev --replicas 1 --dir out"), 0),
        ("from-store", format!("init a=127.0.0.1 --replicas 1 --out out --restore {source}"), 0),
        ("secrets.unfinished", "init a=127.0.0.1 --replicas 1 --out out".into(), 0),
        ("backup-for-export", "export out --from out/backup-for-export".into(), 1),
    ] {
        store.run(&format!("store fetch {source} out/{name}")).await.says(0, "");
        let ran = store.run(&line).await;
        store.run(&format!("backup out/{name} --verify")).await.says(0, "balanced");
        ran.says(code, "");
        fs::remove_dir_all(store.path("out")).unwrap();
    }
}

/// Bug 588. The unfreeze changes nothing, so it has no event.
#[tokio::test]
async fn a_store_brings_back_a_version_that_its_backup_lacks() {
    let (store, dev) = (Store::new(), Dev::start(1, 1).await);
    let (wallet, backup) = (dev.wallet(0, 100).await, store.path("old"));
    store.attach(&dev).await;
    dev.run(&format!("backup {}", backup.display())).await.says(0, "");
    dev.client.set_frozen_after(wallet, false, 0).await.unwrap();
    dev.wallet(0, 1).await;
    store.catches_up_with(&dev).await;
    dev.stop().await;

    store.run("restore old --dev --replicas 1 --dir restored").await.says(0, "");
    let dev = Dev::start_with(1, 1, |config| config.dir = store.path("restored")).await;
    dev.run(&format!("recover {}", store.words())).await.says(0, "0 refused");
    assert_eq!(dev.balance(wallet).await.freeze_version, 1);
}
