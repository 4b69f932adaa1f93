//! A retention of a few seconds, from outside.

use std::{
    collections::BTreeMap,
    fs,
    process::Command,
    time::{Duration, SystemTime, UNIX_EPOCH},
};

use futures::{StreamExt, stream};
use serde_json::{Value, json};
use tempfile::TempDir;
use tollgate_client::{Error, new_key};
use tollgate_ledger::{Tier, WalletId};
use tollgate_wire::{Node, Refusal};
use uuid::Builder;

use super::{Http, has};
use crate::{
    backup::{add, replace, rows},
    harness::{BINARY, Daemon, Dev, patiently, payment, until},
};

/// It takes the lead back once it can, so the last answers come from its repaired disk.
const ABSENTEE: Node = Node { shard: 0, seat: 0 };

async fn assert_expired(http: &Http, first: &Value) {
    let [id, ticket] = ["id", "ticket"].map(|name| first[name].as_str().unwrap());
    let resend =
        json!({"key": first["key"], "from": first["from"], "to": first["to"], "amount": 7});
    has(
        &http.post("/v1/transfers", resend).await.problem(410, "expired"),
        json!({"effect": "unknown"}),
    );
    http.get(&format!("/v1/transfers/{id}")).await.problem(410, "expired");
    http.get(&format!("/v1/transfers/{id}?ticket={ticket}")).await.problem(410, "expired");
}

/// Every page of a wallet's history, unless the next one was forgotten before it could be read.
async fn whole_history(http: &Http, wallet: WalletId) -> Option<Vec<Value>> {
    let first_page = format!("/v1/wallets/{wallet}/history?limit=100");
    let (mut next, mut events) = (Some(first_page.clone()), Vec::new());
    while let Some(path) = next {
        let answer = http.get(&path).await;
        let page = (answer.status != 410).then(|| answer.ok())?;
        events.extend_from_slice(page["events"].as_array().unwrap());
        next = page["next"].as_str().map(|cursor| format!("{first_page}&cursor={cursor}"));
    }
    Some(events)
}

#[tokio::test]
async fn what_is_forgotten_is_refused_also_after_a_repair_and_a_restore() {
    let dev = Dev::start_with(2, 3, |config| {
        (config.settings.retention_hours, config.settings.snapshot_bytes) = (Some(0.003), 1_024);
    })
    .await;
    let (http, alice, bob) =
        (Http::new(&dev), dev.wallet(0, 100_000).await, dev.wallet(1, 0).await);
    let old_cursor = http.events("shard=0").await.last_id;
    let instant = async || http.pay(&new_key().to_string(), alice, bob, 7, "instant").await;
    let first = until(instant, |answer| answer["ticket"].is_string()).await;
    dev.pay(alice, bob, 1, Tier::Safe).await;
    dev.kill(ABSENTEE).await;

    let future = Builder::from_unix_timestamp_millis(1 << 47, &[0; 10]).into_uuid().to_string();
    for (key, effect) in [("order-17", "unknown"), (&future, "none")] {
        let body = json!({"key": key, "from": alice, "to": bob, "amount": 1});
        let problem = http.post("/v1/transfers", body).await.problem(422, "invalid_key");
        has(&problem, json!({"effect": effect}));
    }

    // Until the oldest event kept is well past all that the absentee has.
    let oldest = async || {
        dev.pay(alice, bob, 1, Tier::Safe).await;
        http.events("shard=0&cursor=start").await.message().await.unwrap()["number"].as_u64()
    };
    until(oldest, |&number| number > Some(40)).await;
    let mut stream = http.events(&format!("shard=0&cursor={old_cursor}")).await;
    has(&stream.message().await.unwrap(), json!({"code": "cursor_expired"}));
    assert_expired(&http, &first).await;

    dev.wipe(ABSENTEE).await.unwrap();
    dev.resume(ABSENTEE).await;
    dev.caught_up(ABSENTEE).await;
    until(async || dev.leader(0).await.ok(), |&leader| leader == Some(ABSENTEE)).await;
    assert_expired(&http, &first).await;
    let history = async || {
        dev.pay(alice, bob, 1, Tier::Safe).await;
        whole_history(&http, alice).await.unwrap_or_default()
    };
    for event in until(history, |events| !events.is_empty()).await {
        assert!(event["kind"] == "payment" && event["number"].as_u64() > Some(40), "{event}");
    }
    http.get(&format!("/v1/wallets/{alice}/history?cursor=2")).await.problem(410, "cursor_expired");

    let kept = TempDir::new().unwrap();
    let (backup, csv) = (kept.path().join("backup"), kept.path().join("csv"));
    let finals = dev.finals([alice, bob]).await;
    dev.run(&format!("backup {}", backup.display())).await.says(0, "");
    dev.run(&format!("export {} --from {}", csv.display(), backup.display())).await.says(0, "");
    let (history, mut sums) = (rows(&csv.join("history.csv")), BTreeMap::new());
    add(&mut sums, &history, "wallet", "change");
    assert_eq!([sums[&alice], sums[&bob]], finals.map(|balance| balance as i64));
    assert!(history.iter().any(|row| row["step"] == "brought_forward"));

    let dev = replace(dev, &backup).await;
    assert_expired(&Http::new(&dev), &first).await;
    assert_eq!(dev.finals([alice, bob]).await, finals);
    dev.pay(alice, bob, 1, Tier::Safe).await;
    dev.assert_balanced().await;
}

#[tokio::test]
async fn a_key_that_is_dated_a_day_ahead_is_refused_also_after_the_retention_was_raised() {
    let kept = TempDir::new().unwrap();
    let start = async |hours| {
        Dev::start_with(1, 1, |config| {
            (config.dir, config.settings.retention_hours) = (kept.path().into(), Some(hours));
        })
        .await
    };
    let pay = async |dev: &Dev, [from, to]: [WalletId; 2], at: SystemTime| {
        let at_ms = at.duration_since(UNIX_EPOCH).unwrap().as_millis() as u64;
        let key = Builder::from_unix_timestamp_millis(at_ms, &[0; 10]).into_uuid().to_string();
        let body = json!({"key": key, "from": from, "to": to, "amount": 1});
        let send = async || Http::new(dev).post("/v1/transfers", &body).await;
        until(send, |answer| answer.status != 503).await
    };
    let (dev, day) = (start(24.0).await, Duration::from_secs(86_400));
    let wallets = [dev.wallet(0, 100).await, dev.wallet(0, 0).await];
    // Only a horizon that has a date bars this key. Until then it is paid, and is then remembered.
    let old = async || pay(&dev, wallets, SystemTime::now() - 2 * day).await;
    until(old, |answer| answer.status == 410).await;
    pay(&dev, wallets, SystemTime::now() + day).await.problem(422, "invalid_key");
    dev.stop().await;

    let dev = start(720.0).await;
    let answer = pay(&dev, wallets, SystemTime::now() + day).await;
    assert_ne!(answer.status, 200, "a key from the future was taken");
    answer.problem(422, "invalid_key");
}

/// With no replica to ask, the stream starts at event 0, which has long been forgotten.
#[tokio::test]
async fn a_stream_that_is_opened_while_a_shard_is_gone_does_not_expire_when_it_returns() {
    let kept = TempDir::new().unwrap();
    let start = async |hours| {
        Dev::start_with(2, 1, |config| {
            config.dir = kept.path().into();
            (config.settings.retention_hours, config.settings.snapshot_bytes) =
                (Some(hours), 1_024);
        })
        .await
    };
    let dev = start(0.001).await;
    let (alice, bob) = (dev.wallet(0, 100).await, dev.wallet(1, 100_000).await);
    dev.pay_until_forgotten((bob, alice), bob).await;
    dev.stop().await;

    // From here on nothing is forgotten, however slowly the test runs.
    let dev = start(1.0).await;
    let (http, node) = (Http::new(&dev), Node { shard: 1, seat: 0 });
    dev.kill(node).await;
    let first = http.events("cursor=start").await;
    let reconnected = http.events(&format!("cursor={}", first.last_id)).await;
    let streams = [first, reconnected];
    let (paid, _) = dev.pay(alice, bob, 10, Tier::Fast).await;
    dev.resume(node).await;
    for mut events in streams {
        while events.next("credited").await["id"] != paid.transfer.id.to_string() {}
    }
}

/// The other shard answers at first, and dies while the gateway waits for the one that is gone.
#[tokio::test]
async fn nor_does_it_if_the_other_shard_fails_just_as_it_is_opened() {
    let kept = TempDir::new().unwrap();
    let start = async |hours| {
        Dev::start_with(2, 1, |config| {
            config.dir = kept.path().into();
            config.settings.retention_hours = Some(hours);
        })
        .await
    };
    let dev = start(0.001).await;
    let (alice, bob) = (dev.wallet(0, 100).await, dev.wallet(1, 100_000).await);
    dev.pay_until_forgotten((bob, alice), bob).await;
    dev.stop().await;

    let dev = start(1.0).await;
    let (http, [other, gone]) = (Http::new(&dev), [0, 1].map(|shard| Node { shard, seat: 0 }));
    drop(http.events("").await);
    dev.kill(gone).await;
    let (mut events, ()) = tokio::join!(http.events("cursor=start"), async {
        tokio::time::sleep(Duration::from_millis(500)).await;
        dev.kill(other).await;
        tokio::time::sleep(Duration::from_secs(2)).await;
        dev.resume(other).await;
    });
    let (paid, _) = dev.pay(alice, bob, 10, Tier::Fast).await;
    dev.resume(gone).await;
    while events.next("credited").await["id"] != paid.transfer.id.to_string() {}
}

/// The present setting says that nothing so recent can have been forgotten, but an earlier one has.
#[tokio::test]
async fn such_a_stream_skips_nothing_in_silence_when_it_resumes_under_a_longer_retention() {
    let kept = TempDir::new().unwrap();
    let start = async |hours| {
        Dev::start_with(2, 1, |config| {
            config.dir = kept.path().into();
            config.settings.retention_hours = hours;
        })
        .await
    };
    let dev = start(None).await;
    let (alice, bob) = (dev.wallet(0, 100).await, dev.wallet(1, 100_000).await);
    let node = Node { shard: 1, seat: 0 };
    dev.kill(node).await;
    let cursor = Http::new(&dev).events("cursor=start").await.last_id;
    dev.resume(node).await;
    dev.pay(alice, bob, 10, Tier::Safe).await;
    let (credit, _) = dev.client.history(bob, None, 1).await.unwrap().events[0];
    dev.stop().await;

    let dev = start(Some(0.001)).await;
    let read_credit = async || {
        dev.client.submit(payment(bob, alice, 1), Tier::Fast, false);
        dev.client.history(bob, Some(credit), 1).await
    };
    let is_forgotten = |error: &Error| matches!(error.refusal(), Some(Refusal::Forgotten(..)));
    until(read_credit, |page| page.as_ref().is_err_and(is_forgotten)).await.unwrap_err();
    dev.stop().await;

    let dev = start(Some(1.0)).await;
    let mut events = Http::new(&dev).events(&format!("wallet={bob}&cursor={cursor}")).await;
    let mut first = json!({"type": "cursor"});
    while matches!(first["type"].as_str(), Some("cursor" | "stalled")) {
        first = events.message().await.unwrap();
    }
    has(&first, json!({"code": "cursor_expired"}));
}

/// A library that sets a process's clock a year ahead while the file `ahead` exists.
const CLOCK_SHIFT: &str = r#"
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t clock, struct timespec *time) {
    int failed = syscall(SYS_clock_gettime, clock, time);
    if (clock == CLOCK_REALTIME && !access("ahead", F_OK))
        time->tv_sec += 365 * 86400;
    return failed;
}
"#;

#[tokio::test]
async fn nor_if_the_clock_of_its_first_gateway_was_ahead() {
    let dev = Dev::start_with(2, 1, |config| config.settings.retention_hours = Some(0.001)).await;
    let (alice, bob) = (dev.wallet(0, 100).await, dev.wallet(1, 100_000).await);
    let mut gateway = dev.command("gateway --machine local");
    let dir = gateway.as_std().get_current_dir().unwrap().to_owned();
    fs::write(dir.join("ahead"), CLOCK_SHIFT).unwrap();
    let build = "-shared -fPIC -o shift.so -x c ahead".split(' ');
    assert!(Command::new("cc").args(build).current_dir(&dir).status().unwrap().success());
    gateway.env("LD_PRELOAD", dir.join("shift.so"));
    dev.gateway().unwrap().kill().await;
    let (_gateway, http) = (Daemon::start(gateway), Http::new(&dev));
    until(async || http.request("GET /healthz").send().await, Result::is_ok).await.unwrap();

    let node = Node { shard: 1, seat: 0 };
    dev.kill(node).await;
    let cursor = http.events("cursor=start").await.last_id;
    fs::remove_file(dir.join("ahead")).unwrap();
    dev.resume(node).await;
    dev.pay(alice, bob, 10, Tier::Safe).await;
    let (credit, _) = dev.client.history(bob, None, 1).await.unwrap().events[0];
    let read_credit = async || {
        dev.client.submit(payment(bob, alice, 1), Tier::Fast, false);
        dev.client.history(bob, Some(credit), 1).await
    };
    let is_forgotten = |error: &Error| matches!(error.refusal(), Some(Refusal::Forgotten(..)));
    until(read_credit, |page| page.as_ref().is_err_and(is_forgotten)).await.unwrap_err();

    let mut events = http.events(&format!("wallet={bob}&cursor={cursor}")).await;
    let mut first = json!({"type": "cursor"});
    while matches!(first["type"].as_str(), Some("cursor" | "stalled")) {
        first = events.message().await.unwrap();
    }
    has(&first, json!({"code": "cursor_expired"}));
}

/// Every other cursor names its event's term, by which a shard tells one from a lost history.
#[tokio::test]
async fn a_stream_that_begins_after_forgotten_events_gives_the_same_cursors_as_any_other() {
    let kept = TempDir::new().unwrap();
    let start = async |hours| {
        Dev::start_with(1, 1, |config| {
            config.dir = kept.path().into();
            config.settings.retention_hours = Some(hours);
        })
        .await
    };
    let dev = start(0.001).await;
    let (http, alice, bob) =
        (Http::new(&dev), dev.wallet(0, 100_000).await, dev.wallet(0, 0).await);
    let mut ends = vec![http.events("").await.last_id];
    let read_from_zero = async || {
        _ = dev.client.submit(payment(alice, bob, 1), Tier::Safe, false).acknowledged().await;
        (http.events("").await.last_id, dev.client.history(alice, Some(2), 1).await)
    };
    let is_forgotten = |error: &Error| matches!(error.refusal(), Some(Refusal::Forgotten(..)));
    patiently(async {
        loop {
            let (end, page) = read_from_zero().await;
            ends.push(end);
            if page.as_ref().is_err_and(is_forgotten) {
                break;
            }
        }
    })
    .await;
    dev.stop().await;

    let dev = start(1.0).await;
    let mut events = Http::new(&dev).events("cursor=start").await;
    assert!(ends.contains(&events.last_id), "the place before the oldest event");
    events.next("completed").await;
    assert!(ends.contains(&events.last_id), "the oldest event");
}

/// A library that makes a process's next read of a file slow, if the file `SLOW` exists.
const SLOW_READ: &str = r#"
#include <sys/syscall.h>
#include <unistd.h>
ssize_t pread64(int file, void *bytes, size_t count, off_t offset) {
    if (!unlink(SLOW))
        sleep(2);
    return syscall(SYS_pread64, file, bytes, count, offset);
}
"#;

/// The leader reads its archive to find the term of the last forgotten event.
#[tokio::test]
async fn a_stream_from_the_start_does_not_expire_if_the_leaders_disk_is_slow() {
    let kept = TempDir::new().unwrap();
    let dir = kept.path().display();
    fs::write(kept.path().join("slow.c"), SLOW_READ).unwrap();
    let script = format!("#!/bin/sh\nLD_PRELOAD={dir}/slow.so exec {BINARY} \"$@\"\n");
    fs::write(kept.path().join("script"), script).unwrap();
    let build = format!(
        r#"cc -shared -fPIC -DSLOW='"{dir}/slow"' -o slow.so slow.c && install script tollgate"#
    );
    assert!(Command::new("sh").args(["-c", &build]).current_dir(&kept).status().unwrap().success());
    let start = async |hours| {
        Dev::start_with(1, 1, |config| {
            (config.binary, config.dir) = (kept.path().join("tollgate"), kept.path().join("dev"));
            (config.settings.retention_hours, config.settings.snapshot_bytes) =
                (Some(hours), 1_024);
        })
        .await
    };
    let dev = start(0.001).await;
    let (alice, bob) = (dev.wallet(0, 100_000).await, dev.wallet(0, 0).await);
    dev.pay_until_forgotten((alice, bob), alice).await;
    dev.stop().await;

    // A full block of events, two snapshots and a restart leave the second term's start only on disk.
    let (dev, node) = (start(1.0).await, Node { shard: 0, seat: 0 });
    let pay = async || _ = dev.pay(alice, bob, 1, Tier::Safe).await;
    for _ in 0..128 {
        pay().await;
    }
    let snapshot = || fs::read(dev.dir_of(node).join("snapshot")).ok();
    for _ in 0..2 {
        let before = snapshot();
        until(pay, |()| snapshot() != before).await;
    }
    dev.restart(node).await;
    pay().await;

    fs::write(kept.path().join("slow"), "").unwrap();
    let mut events = Http::new(&dev).events("cursor=start").await;
    let mut first = json!({"type": "cursor"});
    while matches!(first["type"].as_str(), Some("cursor" | "stalled")) {
        first = events.message().await.unwrap();
    }
    assert!(first["code"].is_null(), "{first}");
}

#[tokio::test]
async fn a_shard_that_only_receives_forgets_too() {
    let dev = Dev::start_with(2, 1, |config| config.settings.retention_hours = Some(0.001)).await;
    let (alice, bob) = (dev.wallet(0, 100_000).await, dev.wallet(1, 0).await);
    dev.pay_until_forgotten((alice, bob), bob).await;
}

#[tokio::test]
async fn a_payment_with_an_undated_key_can_be_refunded_after_a_retention_is_set() {
    let kept = TempDir::new().unwrap();
    let start = async |hours| {
        Dev::start_with(2, 1, |config| {
            (config.dir, config.settings.retention_hours) = (kept.path().into(), hours);
        })
        .await
    };
    let dev = start(None).await;
    let (buyer, seller) = (dev.wallet(0, 100).await, dev.wallet(1, 500).await);
    Http::new(&dev).pay("order", buyer, seller, 10, "safe").await;
    dev.stop().await;

    let dev = start(Some(24.0)).await;
    let (http, order) = (Http::new(&dev), format!("{buyer}:order"));
    let (paid, excess) = (json!({"status": "completed"}), json!({"reason": "exceeds_payment"}));
    for (amount, expected) in [(6, &paid), (5, &excess), (4, &paid), (1, &excess)] {
        let key = new_key().to_string();
        let body = json!({"key": key, "from": seller, "amount": amount, "refund_of": order});
        let send = async || http.post("/v1/transfers", &body).await;
        has(&until(send, |answer| answer.status != 503).await.ok(), expected.clone());
    }
}

#[tokio::test]
async fn more_keys_from_the_future_than_the_books_name_never_pay_again_while_the_shard_forgets() {
    assert_forgets_all_but_keys_from_the_future(1_024).await;
}

#[tokio::test]
async fn also_if_no_snapshot_has_taken_those_keys_to_the_disk() {
    assert_forgets_all_but_keys_from_the_future(1 << 30).await;
}

async fn assert_forgets_all_but_keys_from_the_future(snapshot_bytes: u64) {
    const KEYS: u64 = 17_000;
    let kept = TempDir::new().unwrap();
    let start = async |hours| {
        Dev::start_with(1, 3, |config| {
            (config.dir, config.settings.retention_hours) = (kept.path().join("dev"), hours);
            config.settings.snapshot_bytes =
                hours.map_or(config.settings.snapshot_bytes, |_| snapshot_bytes);
        })
        .await
    };
    let dev = start(None).await;
    let (alice, bob) = (dev.wallet(0, 2 * KEYS).await, dev.wallet(0, 0).await);
    let (carol, dave) = (dev.wallet(0, 1 << 30).await, dev.wallet(0, 0).await);
    let send = async |dev: &Dev, number: u64| {
        let mut payment = payment(alice, bob, 1);
        payment.id.key =
            Builder::from_unix_timestamp_millis((1 << 42) + number, &[0; 10]).into_uuid().into();
        dev.client.submit_for_acknowledgment(payment, Tier::Safe, false, Vec::new()).await
    };
    let pay = async |number| _ = until(async || send(&dev, number).await, Result::is_ok).await;
    stream::iter(0..KEYS).for_each_concurrent(512, pay).await;
    dev.stop().await;

    let assert_all_have_expired = async |dev: &Dev| {
        let refusal =
            async |number| send(dev, number).await.expect_err("it has paid").refusal().cloned();
        let resend = async |number| {
            _ = until(async || refusal(number).await, |it| *it == Some(Refusal::Expired)).await
        };
        stream::iter(0..KEYS).for_each_concurrent(512, resend).await;
        assert_eq!(dev.finals([alice, bob]).await, [KEYS; 2]);
    };
    let (dev, mut last_event) = (start(Some(0.001)).await, KEYS + 10);
    for round in 0..4 {
        let oldest = async || {
            let traffic = payment(carol, dave, 1);
            _ = dev.client.submit_for_acknowledgment(traffic, Tier::Safe, false, Vec::new()).await;
            Http::new(&dev).events("shard=0&cursor=start").await.message().await?["number"].as_u64()
        };
        // Each round writes the keys again that the books do not name.
        last_event = until(oldest, |&it| it > Some(last_event)).await.unwrap() + KEYS - 16_384;
        if round == 2 {
            dev.kill(ABSENTEE).await;
            dev.wipe(ABSENTEE).await.unwrap();
            dev.resume(ABSENTEE).await;
            until(async || dev.leader(0).await.ok(), |&leader| leader == Some(ABSENTEE)).await;
        }
        assert_all_have_expired(&dev).await;
    }
    let backup = kept.path().join("backup");
    dev.run(&format!("backup {}", backup.display())).await.says(0, "");
    let export = kept.path().join("export");
    dev.run(&format!("export {} --from {}", export.display(), backup.display())).await.says(0, "");
    assert_has_no_gap(&std::fs::read_to_string(export.join("events.jsonl")).unwrap());
    assert_all_have_expired(&replace(dev, &backup).await).await;
}

/// Bug 629. A recovery would stop where the keys were written again.
fn assert_has_no_gap(events: &str) {
    let number = |it| serde_json::from_str::<serde_json::Value>(it).unwrap()["number"].as_u64();
    let numbers = Vec::from_iter(events.lines().filter_map(number));
    assert!(events.contains(r#""type":"kept""#));
    assert!(numbers.array_windows().all(|[one, next]| one + 1 == *next));
}
