//! `tollgate recover`: every recorded outcome comes back as it was (bugs 433 and 472).

use std::{collections::BTreeSet, fs, path::Path};

use serde_json::{Value, json};
use tempfile::TempDir;
use tollgate_ledger::{Kind, ShardId, Status, Tier, Transfer, WalletId};
use tollgate_local::Action;
use tollgate_wire::{Fault, Node, Request};

use super::{Http, has};
use crate::{
    backup::replace,
    harness::{Daemon, Dev, Load, Ran, copy_folder, payment, until},
};

/// The folder for a cluster's backup and its events.
struct Kept(TempDir);

impl Kept {
    async fn backup(dev: &Dev) -> Self {
        let kept = Self(TempDir::new().unwrap());
        dev.run(&format!("backup {}", kept.path("backup"))).await.says(0, "balanced");
        kept
    }

    fn path(&self, name: &str) -> String {
        self.0.path().join(name).display().to_string()
    }

    fn read(&self, name: &str) -> String {
        fs::read_to_string(self.path(name)).unwrap()
    }

    async fn export(&self, dev: &Dev, name: &str) {
        dev.run(&format!("export {}", self.path(name))).await.says(0, "");
    }

    /// Writes those lines of the export `lost` that `keeps` into the file `name`.
    fn select(&self, name: &str, keeps: impl Fn(&Value) -> bool) {
        let events = self.read("lost/events.jsonl");
        let kept = events.lines().filter(|it| keeps(&serde_json::from_str(it).unwrap()));
        fs::write(self.path(name), String::from_iter(kept.map(|it| format!("{it}\n")))).unwrap();
    }

    /// Exports a cluster as `lost`, and replaces it with one that is restored from the backup.
    async fn lose(&self, dev: Dev) -> Dev {
        self.export(&dev, "lost").await;
        self.restore(dev, "first").await
    }

    async fn restore(&self, dev: Dev, name: &str) -> Dev {
        copy_folder(Path::new(&self.path("backup")), Path::new(&self.path(name)));
        replace(dev, Path::new(&self.path(name))).await
    }

    async fn recover(&self, dev: &Dev, name: &str) -> Ran {
        dev.run(&format!("recover {} --json", self.path(name))).await
    }

    /// Asserts that a cluster has the wallets, holds and freezes of the lost one.
    async fn assert_like_lost(&self, dev: &Dev) {
        _ = fs::remove_dir_all(self.path("now"));
        self.export(dev, "now").await;
        for name in ["balances.csv", "holds.csv", "frozen.csv", "escrow.csv"] {
            assert_eq!(self.read(&format!("now/{name}")), self.read(&format!("lost/{name}")));
        }
    }
}

/// The IDs in a list of a report.
fn ids_in(list: &Value) -> BTreeSet<String> {
    list.as_array().unwrap().iter().map(|it| it["id"].as_str().unwrap().into()).collect()
}

async fn end_recovery(dev: &Dev) {
    dev.run("set --reset recovering").await.says(0, "");
}

async fn inject(dev: &Dev, shard: ShardId, fault: Fault) {
    dev.client.ask_node(Node { shard, seat: 0 }, Request::Fault(fault)).await.unwrap();
}

/// Sends a request until it is decided.
async fn decided(http: &Http, path: &str, body: &Value) -> Value {
    until(async || http.post(path, body).await, |it| it.status != 429).await.ok()
}

fn pay(key: &str, from: u64, to: u64, amount: u64) -> Value {
    json!({"key": key, "from": from, "to": to, "amount": amount})
}

fn with(mut request: Value, more: Value) -> Value {
    request.as_object_mut().unwrap().extend(more.as_object().unwrap().clone());
    request
}

/// Makes outcomes of every kind on two shards, many of which would now be decided differently. Gives the
/// requests that have keys.
async fn trade(dev: &Dev, http: &Http) -> Vec<(&'static str, Value)> {
    let mut sent = Vec::new();
    let mut send = async |path: &'static str, body: Value, status: &str| {
        has(&decided(http, path, &body).await, json!({"status": status}));
        sent.push((path, body));
    };
    let (transfers, holds) = ("/v1/transfers", "/v1/holds");
    let run = async |line: &str| _ = dev.run(line).await.says(0, "");
    send(transfers, pay("rent", 2, 1, 60), "rejected").await;
    send("/v1/issues", json!({"key": "more", "to": 2, "amount": 500}), "completed").await;
    send(
        transfers,
        with(pay("rent-2", 2, 1, 60), json!({"reference": "=a,\"b\"\n\u{1b} "})),
        "completed",
    )
    .await;
    let legs = [1, 4, 11, 12].map(|to| json!({"to": to, "amount": 10}));
    send(transfers, json!({"key": "order", "from": 2, "legs": legs}), "partly_refunded").await;
    send(transfers, pay("early", 2, 11, 5), "refunded").await;
    run("wallet open 11-15").await;
    // Each of these spends what the one before has brought.
    for (from, to) in [(2, 11), (11, 12), (12, 13), (13, 14), (14, 1)] {
        send(transfers, pay("chain", from, to, 100), "completed").await;
    }
    run("wallet close 13").await;
    send(transfers, pay("late", 2, 13, 5), "refunded").await;
    for (key, of, amount) in
        [("back", "2:rent-2", 25), ("again", "2:rent-2", 30), ("leg", "2:order~0", 4)]
    {
        send(
            transfers,
            json!({"key": key, "from": 1, "refund_of": of, "amount": amount}),
            "completed",
        )
        .await;
    }
    send(
        transfers,
        json!({"key": "old", "from": 4, "refund_of": "1:before", "amount": 2}),
        "completed",
    )
    .await;
    send(
        holds,
        json!({"key": "cart", "from": 2, "amount": 50, "expires_in_ms": 3_600_000}),
        "active",
    )
    .await;
    send(
        transfers,
        with(pay("part", 2, 21, 20), json!({"hold": "2:cart", "keep": true})),
        "refunded",
    )
    .await;
    send(transfers, with(pay("rest", 1, 4, 10), json!({"hold": "1:earlier"})), "completed").await;
    send(holds, json!({"key": "void", "from": 2, "amount": 7}), "active").await;
    http.post("/v1/holds/2:void/void", "").await.ok();
    http.post("/v1/holds/2:unseen/void", "").await.problem(404, "not_found");
    has(
        &http.post("/v1/transfers/cancel", pay("off", 2, 1, 1)).await.ok(),
        json!({"status": "rejected"}),
    );
    send(transfers, pay("off", 2, 1, 1), "rejected").await;
    run("wallet unfreeze 3").await;
    send(transfers, pay("thawed", 3, 4, 9), "completed").await;
    run("wallet freeze 3").await;
    run("wallet freeze 4").await;
    http.post("/v1/wallets", json!({"ids": [31, 32], "asset": "EUR"})).await.ok();
    send("/v1/issues", json!({"key": "euros", "to": 31, "amount": 9, "asset": "EUR"}), "completed")
        .await;
    send(transfers, pay("euros-2", 31, 32, 4), "completed").await;
    send(transfers, pay("mixed", 31, 2, 1), "refunded").await;
    send("/v1/redemptions", json!({"key": "out", "from": 2, "amount": 3}), "completed").await;
    sent
}

async fn answers(http: &Http, requests: &[(&str, Value)]) -> Vec<Value> {
    let mut answers = Vec::new();
    for (path, body) in requests {
        answers.push(decided(http, path, body).await);
    }
    answers
}

#[tokio::test]
async fn every_kind_of_outcome_comes_back_from_every_kind_of_file() {
    let mut dev = Dev::start(2, 1).await;
    let http = Http::new(&dev);
    dev.run("wallet open 1-4").await.says(0, "");
    for wallet in [1, 3] {
        decided(&http, "/v1/issues", &json!({"key": "funds", "to": wallet, "amount": 100})).await;
    }
    decided(&http, "/v1/transfers", &pay("before", 1, 4, 8)).await;
    decided(&http, "/v1/holds", &json!({"key": "earlier", "from": 1, "amount": 30})).await;
    dev.run("wallet freeze 3").await.says(0, "");
    let mut stream = http.events("").await;
    let kept = Kept::backup(&dev).await;
    let sent = trade(&dev, &http).await;
    let told = answers(&http, &sent).await;

    dev.run("wallet open 41-42").await.says(0, "");
    dev.run("wallet close 41-42").await.says(0, "");
    let (mut saved, mut closed) = (String::new(), 0);
    while closed < 3 {
        let message = stream.message().await.unwrap();
        closed += usize::from(message["type"] == "closed");
        saved +=
            &format!("id: {}\nevent: {}\ndata: {message}\n\n", stream.last_id, message["type"]);
    }
    fs::write(kept.path("stream"), saved).unwrap();
    kept.export(&dev, "lost").await;
    // An earlier release's export has all but one file.
    copy_folder(Path::new(&kept.path("lost")), Path::new(&kept.path("old")));
    fs::remove_file(kept.path("old/events.jsonl")).unwrap();

    for (number, source) in ["lost", "stream", "old --guess"].into_iter().enumerate() {
        dev = kept.restore(dev, &format!("for-{number}")).await;
        has(
            &kept.recover(&dev, source).await.says(0, "").json(),
            json!({"refused": [], "gaps": []}),
        );
        has(&kept.recover(&dev, source).await.says(0, "").json(), json!({"recovered": 0}));
        end_recovery(&dev).await;
        kept.assert_like_lost(&dev).await;
        let http = Http::new(&dev);
        for (now, before) in answers(&http, &sent).await.into_iter().zip(&told) {
            // The old form does not say when a hold that has ended was to expire.
            let unknown = (source.starts_with("old") && now["status"] == "voided")
                .then(|| &before["expires_at_ms"]);
            assert_eq!(
                with(now, unknown.map_or(json!({}), |it| json!({"expires_at_ms": it}))),
                *before,
                "{source}"
            );
        }
        for (of, left) in [("2:rent-2", 5), ("2:order~0", 6)] {
            let refund = |key: &str, amount| json!({"key": format!("{key}{left}"), "from": 1, "refund_of": of, "amount": amount});
            has(
                &decided(&http, "/v1/transfers", &refund("over", left + 1)).await,
                json!({"reason": "exceeds_payment"}),
            );
            has(
                &decided(&http, "/v1/transfers", &refund("all", left)).await,
                json!({"status": "completed"}),
            );
        }
        let late = http.post("/v1/holds", json!({"key": "unseen", "from": 2, "amount": 1})).await;
        assert!(!late.text.contains("active"), "{late:?}");
        kept.recover(&dev, source).await.says(3, "not recovering");
    }
}

/// Backs up a cluster while a payment to each payee is stuck in escrow.
async fn strand(dev: &Dev, payees: &[WalletId]) -> (Kept, Vec<tollgate_ledger::TransferId>) {
    let (alice, carol) = (dev.wallet(0, 100).await, dev.wallet(1, 0).await);
    dev.pay(alice, carol, 1, Tier::Safe).await;
    inject(dev, 0, Fault::CutOff(Node { shard: 1, seat: 0 })).await;
    let mut ids = Vec::new();
    for &payee in payees {
        ids.push(dev.pay(alice, payee, 5, Tier::Fast).await.0.transfer.id);
    }
    (Kept::backup(dev).await, ids)
}

async fn ends(dev: &Dev, ids: &[tollgate_ledger::TransferId]) -> Vec<String> {
    let mut ends = Vec::new();
    for id in ids {
        ends.push(
            dev.client.lookup(id.clone(), None, Tier::Safe).await.unwrap().status.to_string(),
        );
    }
    ends
}

#[tokio::test]
async fn a_backups_escrow_ends_as_it_did_however_its_payees_then_stood() {
    let dev = Dev::start(2, 1).await;
    let (opened_in_time, closed, opened_late) =
        (dev.unopened(1), dev.wallet(1, 0).await, dev.unopened(1));
    let (kept, ids) = strand(&dev, &[opened_in_time, closed, opened_late]).await;
    dev.client.open([opened_in_time]).await.unwrap();
    dev.client.close(closed).await.unwrap();
    inject(&dev, 0, Fault::Heal).await;
    let before = ends(&dev, &ids).await;
    assert_eq!(before, ["completed", "refunded, payee_closed", "refunded, unknown_payee"]);
    dev.client.open([opened_late]).await.unwrap();

    let dev = kept.lose(dev).await;
    kept.select("none", |_| false);
    has(&kept.recover(&dev, "none").await.says(0, "").json(), json!({"in_doubt_count": 3}));
    dev.fault(Action::KillLeader, 1).await.unwrap();
    has(&kept.recover(&dev, "lost").await.says(0, "").json(), json!({"in_doubt": []}));
    assert_eq!(ends(&dev, &ids).await, before);
    kept.assert_like_lost(&dev).await;
}

#[tokio::test]
async fn a_payment_without_a_stated_end_waits_for_the_last_run() {
    let dev = Dev::start(2, 1).await;
    let (bob, dan) = (dev.wallet(1, 0).await, dev.wallet(0, 9).await);
    let (kept, mut ids) = strand(&dev, &[bob]).await;
    ids.push(dev.pay(dan, bob, 9, Tier::Fast).await.0.transfer.id);

    let dev = kept.lose(dev).await;
    let names = Vec::from_iter(ids.iter().map(ToString::to_string));
    let report = kept.recover(&dev, "lost").await.says(3, "--past-gaps").json();
    has(&report, json!({"recovered": 0, "in_doubt": [names[0]], "left_out_count": 1}));
    has(&report["left_out"][0], json!({"id": names[1]}));
    assert_eq!(dev.finals([bob, dan]).await, [0, 9]);
    let report = kept.recover(&dev, "lost --past-gaps").await.says(0, "").json();
    has(&report, json!({"recovered": 1, "in_doubt": []}));
    assert_eq!(ids_in(&report["guessed"]), BTreeSet::from_iter(names));
    assert_eq!(ends(&dev, &ids).await, ["completed"; 2]);
    dev.assert_balanced().await;
}

#[tokio::test]
async fn what_the_events_do_not_support_is_left_out_by_name_until_they_do() {
    let dev = Dev::start(2, 1).await;
    let http = Http::new(&dev);
    let kept = Kept::backup(&dev).await;
    dev.run("wallet open 1-4").await.says(0, "");
    decided(&http, "/v1/issues", &json!({"key": "funds", "to": 1, "amount": 100})).await;
    decided(&http, "/v1/transfers", &pay("first", 1, 2, 50)).await;
    decided(&http, "/v1/holds", &json!({"key": "cart", "from": 2, "amount": 40})).await;
    decided(&http, "/v1/transfers", &with(pay("parcel", 2, 4, 40), json!({"hold": "2:cart"})))
        .await;
    decided(&http, "/v1/transfers", &pay("rest", 2, 4, 10)).await;
    dev.run("wallet close 2").await.says(0, "");
    let legs = [3, 4].map(|to| json!({"to": to, "amount": 5}));
    decided(&http, "/v1/transfers", &json!({"key": "order", "from": 1, "legs": legs})).await;
    decided(&http, "/v1/transfers", &pay("last", 1, 4, 7)).await;

    let dev = kept.lose(dev).await;
    // Shard 1's own events end early, so the last two payments show only as credits.
    let is_early = |it: &Value| it["key"] == "funds" || it["key"].is_null();
    kept.select("some", |it| it["key"] != "first" && (it["shard"] == 0 || is_early(it)));
    let report = kept.recover(&dev, "some").await.says(3, "").json();
    let expected = ["1:last", "1:order", "2:cart", "2:parcel", "2:rest", "the closing of 2"];
    assert_eq!(ids_in(&report["left_out"]), expected.map(String::from).into());
    assert_ne!(report["gaps"], json!([]));
    assert_eq!(dev.finals([1, 4].map(|it| WalletId::new(it).unwrap())).await, [100, 0]);

    kept.recover(&dev, "lost").await.says(0, "");
    kept.assert_like_lost(&dev).await;
}

#[tokio::test]
async fn malformed_events_change_nothing_and_a_decided_id_is_not_overruled() {
    let dev = Dev::start(1, 1).await;
    let (alice, bob) = (dev.wallet(0, 100).await, dev.wallet(0, 0).await);
    let kept = Kept::backup(&dev).await;
    for key in ["a", "b"] {
        Http::new(&dev).pay(key, alice, bob, 10, "safe").await;
    }
    let dev = kept.lose(dev).await;
    let events = kept.read("lost/events.jsonl");
    let last = events.lines().last().unwrap();
    let step = |name: &str, number: u64, amount: u64| {
        let changes = json!({"type": name, "number": number, "amount": amount, "debit": null});
        with(serde_json::from_str(last).unwrap(), changes).to_string()
    };
    let returned = serde_json::from_str(&step("refunded", 91, 10)).unwrap();
    let returned = with(returned, json!({"reason": "payee_closed"}));
    for (bad, why) in [
        (last[..last.len() / 2].to_owned(), "line"),
        (last.replace("\"completed\"", "\"paid\""), "line"),
        (last.replace("\"amount\":10", "\"amount\":-10"), "line"),
        (last.replace("\"amount\":10", "\"amount\":11"), "two histories"),
        (step("credited", 90, 10) + "\n" + &returned.to_string(), "contradict"),
        (last.replace("\"shard\":0", "\"shard\":1"), "number of shards"),
    ] {
        fs::write(kept.path("bad"), format!("{events}{bad}\n")).unwrap();
        kept.recover(&dev, "bad").await.says(1, why);
    }
    assert_eq!(dev.finals([alice, bob]).await, [100, 0]);

    Http::new(&dev).pay("a", alice, bob, 1, "safe").await;
    let refused =
        json!([{"id": format!("{alice}:a"), "reason": "another transfer has its ID here"}]);
    // Under another number, the last event decides its ID a second time.
    let again =
        last.replace("\"amount\":10", "\"amount\":11").replace("\"number\":", "\"number\":9");
    fs::write(kept.path("twice"), format!("{events}{again}\n")).unwrap();
    has(
        &kept.recover(&dev, "twice").await.says(3, "").json(),
        json!({"recovered": 0, "refused": refused}),
    );
    let report = kept.recover(&dev, "twice --past-gaps").await.says(3, "").json();
    assert_eq!(ids_in(&report["refused"]), ["a", "b"].map(|key| format!("{alice}:{key}")).into());
    assert_eq!(dev.finals([alice, bob]).await, [89, 11]);
}

#[tokio::test]
async fn a_hold_outlasts_its_expiry_until_the_recovery_ends() {
    let dev = Dev::start(1, 1).await;
    let (alice, http) = (dev.wallet(0, 100).await, Http::new(&dev));
    let hold = json!({"key": "cart", "from": alice, "amount": 60, "expires_in_ms": 1});
    let kept = Kept::backup(&dev).await;
    http.post("/v1/holds", hold).await.ok();
    let path = format!("/v1/holds/{alice}:cart");
    until(async || http.get(&path).await.ok(), |hold| hold["status"] == "expired").await;

    let dev = kept.lose(dev).await;
    kept.select("granted", |it| it["type"] != "released");
    kept.recover(&dev, "granted").await.says(0, "");
    kept.recover(&dev, "granted").await.says(0, "");
    assert_eq!(dev.balance(alice).await.held.0, 60);
    end_recovery(&dev).await;
    until(async || dev.balance(alice).await.held.0, |&held| held == 0).await;
}

#[tokio::test]
async fn a_recovery_of_a_busy_cluster_survives_an_interruption_and_a_failover() {
    let dev = Dev::start(3, 3).await;
    let load = Load::start(&dev.client).await;
    let kept = Kept::backup(&dev).await;
    load.advance(500).await;
    dev.fault(Action::KillLeader, 0).await.unwrap();
    load.advance(2_000).await;
    let told = load.finish().await;

    let dev = kept.lose(dev).await;
    let last_event = async || dev.client.feed(0, None, None).await.unwrap().cursor.event;
    let before = last_event().await;
    let first = Daemon::start(dev.command(&format!("recover {}", kept.path("lost"))));
    until(last_event, |&it| it > before).await;
    drop(first);
    let (recovered, killed) =
        tokio::join!(kept.recover(&dev, "lost"), dev.fault(Action::KillLeader, 1));
    killed.unwrap();
    recovered.says(0, "");
    told.check(&dev.client).await;
    assert_eq!(
        dev.pay(dev.wallet(0, 5).await, dev.wallet(1, 0).await, 5, Tier::Safe).await.0.status,
        Status::Completed
    );
}

#[tokio::test]
async fn another_clusters_events_change_nothing() {
    let (ours, theirs) = (Dev::start(1, 1).await, Dev::start(1, 1).await);
    let alice = ours.wallet(0, 100).await;
    let kept = Kept::backup(&ours).await;
    theirs.wallet(0, 7).await;
    let stranger = theirs.wallet(0, 7).await;
    kept.export(&theirs, "lost").await;

    let dev = kept.restore(ours, "first").await;
    kept.recover(&dev, "lost").await.says(1, "another cluster");
    assert_eq!((dev.finals([alice]).await, dev.client.balance(stranger).await), ([100], Ok(None)));
}

#[tokio::test]
async fn a_takeover_comes_back_as_it_was_sent_from_a_history_that_a_problem_follows() {
    let dev = Dev::start(1, 1).await;
    let (alice, kept) = (dev.wallet(0, 100).await, Kept::backup(&dev).await);
    let hold = |amount| Transfer {
        kind: Kind::Hold { expires_in_ms: 3_600_000 },
        ..payment(alice, alice, amount)
    };
    let send = async |dev: &Dev, it| {
        dev.client.submit(it, Tier::Safe, false).acknowledged().await.unwrap().status
    };
    let first = hold(60);
    let second = hold(80).taking_over(first.id.key.clone(), true);
    for it in [first, second.clone()] {
        assert_eq!(send(&dev, it).await, Status::Completed);
    }
    let http = Http::new(&dev);
    let (page, problem) =
        (http.get(&format!("/v1/wallets/{alice}/history")).await, http.get("/nowhere").await);
    fs::write(kept.path("saved"), format!("{}\ndata: {}\n", page.text, problem.text)).unwrap();

    let dev = kept.lose(dev).await;
    kept.recover(&dev, "saved --past-gaps").await.says(0, "");
    assert_eq!(send(&dev, second).await, Status::Completed);
    kept.assert_like_lost(&dev).await;
}

#[tokio::test]
async fn a_leg_that_was_on_its_way_back_holds_up_no_recorded_payment() {
    let dev = Dev::start(2, 1).await;
    let (http, kept) = (Http::new(&dev), Kept::backup(&dev).await);
    dev.run("wallet open 2-5").await.says(0, "");
    decided(&http, "/v1/issues", &json!({"key": "funds", "to": 2, "amount": 100})).await;
    let legs = [4, 7].map(|to| json!({"to": to, "amount": 5}));
    decided(&http, "/v1/transfers", &json!({"key": "order", "from": 2, "legs": legs})).await;
    decided(&http, "/v1/transfers", &pay("wage", 2, 3, 50)).await;
    decided(&http, "/v1/transfers", &pay("rent", 3, 5, 50)).await;

    let dev = kept.lose(dev).await;
    let refund = kept
        .read("lost/events.jsonl")
        .lines()
        .find(|it| it.contains("refunded"))
        .unwrap()
        .to_owned();
    let number = serde_json::from_str::<Value>(&refund).unwrap()["number"].as_u64();
    kept.select("some", |it| it["shard"] == 1 || it["number"].as_u64() < number);
    kept.recover(&dev, "some").await.says(3, "no event tells the end of 2:order");
    has(&kept.recover(&dev, "some --past-gaps").await.says(0, "").json(), json!({"in_doubt": []}));
    kept.assert_like_lost(&dev).await;
}

#[tokio::test]
async fn later_events_leave_room_for_earlier_ones_and_a_freeze_outlasts_both() {
    let dev = Dev::start(1, 1).await;
    let (http, run) = (Http::new(&dev), async |line: &str| _ = dev.run(line).await.says(0, ""));
    run("wallet open 1-3").await;
    decided(&http, "/v1/issues", &json!({"key": "funds", "to": 1, "amount": 100})).await;
    decided(&http, "/v1/holds", &json!({"key": "cart", "from": 1, "amount": 40})).await;
    let kept = Kept::backup(&dev).await;
    decided(
        &http,
        "/v1/transfers",
        &with(pay("part", 1, 2, 9), json!({"hold": "1:cart", "keep": true})),
    )
    .await;
    decided(&http, "/v1/transfers", &pay("on", 2, 3, 9)).await;
    run("wallet freeze 3").await;
    run("wallet unfreeze 3").await;
    kept.export(&dev, "earlier").await;
    http.post("/v1/holds/1:cart/void", "").await.ok();
    run("wallet close 2").await;
    run("wallet freeze 3").await;

    let dev = kept.lose(dev).await;
    let earlier = kept.read("earlier/events.jsonl").lines().count() as u64;
    kept.select("later", |it| it["number"].as_u64() > Some(earlier));
    kept.recover(&dev, "later").await.says(3, "--past-gaps");
    kept.recover(&dev, "earlier").await.says(0, "");
    kept.recover(&dev, &format!("later {}", kept.path("earlier"))).await.says(0, "");
    kept.recover(&dev, "earlier").await.says(0, "");
    let late = json!({"frozen": false, "freeze_version": 1});
    Http::new(&dev).send("PATCH /v1/wallets/3", late).await.problem(409, "conflict");
    assert!(dev.balance(WalletId::new(3).unwrap()).await.frozen);
    kept.assert_like_lost(&dev).await;
}

/// Bug 493.
#[tokio::test]
async fn a_backup_from_the_middle_of_a_recovery_takes_the_remaining_events() {
    let dev = Dev::start(1, 1).await;
    dev.run("wallet open 1 2").await.says(0, "");
    let kept = Kept::backup(&dev).await;
    dev.run("wallet open 10-209").await.says(0, "");
    kept.export(&dev, "earlier").await;
    dev.run("wallet freeze 2").await.says(0, "");
    let dev = kept.lose(dev).await;
    kept.recover(&dev, "earlier").await.says(0, "");
    fs::remove_dir_all(kept.path("backup")).unwrap();
    dev.run(&format!("backup {}", kept.path("backup"))).await.says(0, "balanced");

    let dev = kept.restore(dev, "second").await;
    kept.recover(&dev, "lost").await;
    kept.export(&dev, "now").await;
    assert_eq!(
        kept.read("now/frozen.csv"),
        kept.read("lost/frozen.csv"),
        "the later events count as old"
    );
}

/// Bug 493. The recovered freeze has a later time than the unfreeze that followed it.
#[tokio::test]
async fn it_takes_the_recovering_clusters_own_events_too_but_a_later_backup_takes_only_those() {
    let mut dev = Dev::start(1, 1).await;
    dev.run("wallet open 1 2").await.says(0, "");
    let kept = Kept::backup(&dev).await;
    dev.run("wallet freeze 2").await.says(0, "");
    kept.export(&dev, "earlier").await;
    dev.run("wallet unfreeze 2").await.says(0, "");
    dev = kept.lose(dev).await;
    kept.recover(&dev, "earlier").await.says(0, "");
    kept.export(&dev, "own").await;
    kept.recover(&dev, "lost").await.says(0, "");
    let during = Kept::backup(&dev).await;
    end_recovery(&dev).await;
    let after = Kept::backup(&dev).await;

    dev = during.restore(dev, "second").await;
    has(&kept.recover(&dev, "own").await.says(0, "").json(), json!({"recovered": 0, "gaps": []}));
    kept.assert_like_lost(&dev).await;
    dev = after.restore(dev, "third").await;
    kept.recover(&dev, "lost").await.says(1, "another history");
    kept.recover(&dev, "own").await.says(0, "");
}

#[tokio::test]
async fn a_filtered_stream_is_refused_although_it_has_no_gap() {
    let dev = Dev::start(2, 1).await;
    let (http, kept) = (Http::new(&dev), Kept::backup(&dev).await);
    dev.run("wallet open 1").await.says(0, "");
    decided(&http, "/v1/issues", &json!({"key": "funds", "to": 1, "amount": 100})).await;
    let save = |name: &str, text: String| fs::write(kept.path(name), text).unwrap();
    for (name, filter) in [("all", ""), ("types", "--types opened"), ("shard", "--shard 1")] {
        let mut watch = Daemon::start(dev.command(&format!("watch --json --from-start {filter}")));
        save(name, format!("{{{}", watch.prints("{").await));
    }
    let mut stream = http.request("GET /v1/events?wallet=1").send().await.unwrap();
    save("wallet", String::from_utf8(stream.chunk().await.unwrap().unwrap().into()).unwrap());
    save("history", http.get("/v1/wallets/1/history").await.text);

    let dev = kept.lose(dev).await;
    for name in ["types", "shard", "wallet", "history"] {
        kept.recover(&dev, name).await.says(3, &format!("{} has only some", kept.path(name)));
    }
    kept.recover(&dev, "all").await.says(0, "");
    kept.recover(&dev, "types --past-gaps").await.says(0, "");
}

#[tokio::test]
async fn what_an_earlier_releases_export_leaves_open_is_refused_by_name() {
    let dev = Dev::start(1, 1).await;
    let http = Http::new(&dev);
    dev.run("wallet open 1-2").await.says(0, "");
    decided(&http, "/v1/issues", &json!({"key": "funds", "to": 1, "amount": 100})).await;
    let kept = Kept::backup(&dev).await;
    let hold = |key, amount| {
        ("/v1/holds", json!({"key": key, "from": 1, "amount": amount, "expires_in_ms": 900_000}))
    };
    let send = |key, amount, more| ("/v1/transfers", with(pay(key, 1, 2, amount), more));
    let clear = [
        hold("too-much", 500),
        hold("cart", 20),
        send("some", 5, json!({"hold": "1:cart", "keep": true})),
        send("enough", 5, json!({"hold": "1:cart"})),
        hold("tab", 20),
    ];
    let unclear = [
        send("all", 20, json!({"hold": "1:tab", "keep": true})),
        send("late", 1, json!({"hold": "1:cart", "keep": true})),
        send("spelt", 1, json!({"reference": "\\u{1b}"})),
        hold("open", 1),
    ];
    answers(&http, &clear).await;
    answers(&http, &unclear).await;
    dev.run("wallet open 3").await.says(0, "");
    dev.run("wallet freeze 3").await.says(0, "");

    let dev = kept.lose(dev).await;
    // An export of a period has no other file.
    fs::write(kept.path("history.csv"), kept.read("lost/history.csv")).unwrap();
    let refused = kept.recover(&dev, "history.csv").await;
    for text in ["1:all ", "1:late ", "1:spelt ", "1:open ", "leaves 4 transfers open"] {
        refused.says(3, text);
    }
    let report = kept.recover(&dev, "history.csv --guess").await.says(3, "wallet's asset").json();
    has(&report["refused"][0], json!({"id": "the freeze of 3"}));
    dev.run("wallet open 3").await.says(0, "");
    kept.recover(&dev, "history.csv --guess").await.says(0, "");
    end_recovery(&dev).await;
    let http = Http::new(&dev);
    let statuses =
        Vec::from_iter(answers(&http, &clear).await.iter().map(|it| it["status"].clone()));
    assert_eq!(statuses, ["rejected", "captured", "completed", "completed", "captured"]);
    http.post("/v1/holds", hold("too-much", 501).1).await.problem(409, "conflict");
}
