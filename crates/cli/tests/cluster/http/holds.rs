//! Holds and freezes, over HTTP and from the command line.

use serde_json::{Value, json};
use tempfile::TempDir;

use super::{Http, has};
use crate::{
    backup::{replace, rows},
    harness::Dev,
};

#[tokio::test]
async fn a_bad_hold_or_capture_is_refused_and_moves_nothing() {
    let dev = Dev::start(1, 1).await;
    let (http, alice, bob) = (Http::new(&dev), dev.wallet(0, 100).await, dev.wallet(0, 100).await);
    let with = |mut body: Value, changes: Value| {
        body.as_object_mut().unwrap().extend(changes.as_object().unwrap().clone());
        body
    };
    let hold = |changes| with(json!({"key": "cart", "from": alice, "amount": 60}), changes);
    let bad = [
        json!({"key": null}),
        json!({"amount": 0}),
        json!({"to": bob}),
        json!({"expires_in_ms": 0}),
        json!({"expires_in_ms": -1}),
        json!({"expires_in_ms": 1.5}),
        json!({"expires_in_ms": u64::MAX}),
        json!({"reference": "x".repeat(129)}),
    ];
    for changes in bad {
        http.post("/v1/holds", hold(changes)).await.problem(422, "invalid_input");
    }
    for from in [alice, bob] {
        has(
            &http.post("/v1/holds", hold(json!({"from": from}))).await.ok(),
            json!({"remaining": 60}),
        );
    }
    http.post("/v1/holds", hold(json!({"expires_in_ms": 5}))).await.problem(409, "conflict");

    // Alice has a hold with the key of Bob's.
    let payment = json!({"key": "k", "from": alice, "to": bob, "amount": 5});
    let own_key = json!({"key": "cart", "hold": format!("{alice}:cart")});
    for changes in [json!({"hold": format!("{bob}:cart")}), json!({"keep": true}), own_key] {
        let answer = http.post("/v1/transfers", with(payment.clone(), changes)).await;
        answer.problem(422, "invalid_input");
    }
    http.pay("paid", alice, bob, 5, "safe").await;
    for key in ["paid", "unsent"] {
        http.get(&format!("/v1/holds/{alice}:{key}")).await.problem(404, "not_found");
        http.post(&format!("/v1/holds/{alice}:{key}/void"), "").await.problem(404, "not_found");
    }
    has(&http.get(&format!("/v1/wallets/{alice}")).await.ok(), json!({"final": 95, "held": 60}));
}

#[tokio::test]
async fn a_stream_tells_of_an_expiry_and_moves_no_balance() {
    let dev = Dev::start(1, 1).await;
    let (http, alice) = (Http::new(&dev), dev.wallet(0, 100).await);
    let mut events = http.events(&format!("wallet={alice}")).await;
    let body = json!({"key": "k", "from": alice, "amount": 60, "expires_in_ms": 50});
    let expires_at_ms = http.post("/v1/holds", &body).await.ok()["expires_at_ms"].clone();
    let held = events.next("held").await;
    has(&held, json!({"debit": null, "credit": null, "expires_at_ms": expires_at_ms}));
    let released = events.next("released").await;
    has(&released, json!({"debit": null, "credit": null, "reason": "expired", "released": 60}));
    assert!(released["at_ms"].as_u64() >= expires_at_ms.as_u64());
    has(&http.post("/v1/holds", &body).await.ok(), json!({"status": "expired", "remaining": 0}));
}

#[tokio::test]
async fn many_wallets_are_frozen_at_once_but_only_open_ones() {
    let dev = Dev::start(1, 3).await;
    let http = Http::new(&dev);
    http.post("/v1/wallets", json!({"range": {"first": 1, "last": 101}})).await.ok();
    http.send("DELETE /v1/wallets/101", "").await.ok();
    let patch = async |id, body| http.send(&format!("PATCH /v1/wallets/{id}"), body).await;
    let freezes = (1..=100).chain([1; 5]).map(|id| patch(id, json!({"frozen": true})));
    for answer in futures::future::join_all(freezes).await {
        has(&answer.ok(), json!({"frozen": true}));
    }
    patch(101, json!({"frozen": true})).await.problem(409, "wallet_closed");
    patch(102, json!({"frozen": true})).await.problem(404, "not_found");
    for body in [json!({}), json!({"frozen": "no"}), json!({"frozen": false, "closed": true})] {
        patch(1, body).await.problem(422, "invalid_input");
    }
}

#[tokio::test]
async fn a_delayed_freeze_or_unfreeze_does_not_undo_a_later_request() {
    let dev = Dev::start(1, 1).await;
    let (http, alice) = (Http::new(&dev), dev.wallet(0, 100).await);
    let patch = async |body| http.send(&format!("PATCH /v1/wallets/{alice}"), body).await;
    for frozen in [true, false] {
        let version = dev.client.set_frozen(alice, frozen).await.unwrap().freeze_version;
        // The later request changes nothing, and is sent twice.
        for _ in 0..2 {
            patch(json!({"frozen": frozen, "freeze_version": version})).await.ok();
        }
        for named in [version, u64::MAX] {
            patch(json!({"frozen": !frozen, "freeze_version": named}))
                .await
                .problem(409, "conflict");
        }
        patch(json!({"frozen": !frozen})).await.problem(409, "conflict");
        assert_eq!(dev.client.balance(alice).await.unwrap().unwrap().frozen, frozen);
    }
}

#[tokio::test]
async fn the_commands_hold_and_freeze_and_both_outlive_a_restore() {
    let (dev, kept) = (Dev::start(2, 3).await, TempDir::new().unwrap());
    let (alice, bob) = (dev.wallet(0, 100).await, dev.wallet(1, 100).await);
    let authorize = |key| format!("hold authorize --from {alice} --amount 60 --key {key}");
    dev.run(&authorize("cart")).await.says(0, "60 remaining");
    dev.run(&authorize("more")).await.says(3, "insufficient_funds");
    let capture = format!("hold capture {alice}:cart --to {bob} --amount 25");
    dev.run(&format!("{capture} --key a --keep")).await.says(0, "completed");
    dev.run(&format!("wallet freeze {bob}")).await.says(0, "frozen");

    let [backup, csv] = ["backup", "csv"].map(|name| kept.path().join(name));
    dev.run(&format!("backup {}", backup.display())).await.says(0, "");
    let export = format!("export {} --from {}", csv.display(), backup.display());
    dev.run(&export).await.says(0, "holds.csv  1 row");
    assert_eq!(rows(&csv.join("holds.csv"))[0]["remaining"], "35");
    assert_eq!(rows(&csv.join("frozen.csv"))[0]["wallet"], bob.to_string());
    let history = rows(&csv.join("history.csv"));
    for step in ["held", "frozen"] {
        let row = history.iter().find(|row| row["step"] == step).unwrap();
        assert!(row["change"] == "0" && row["at_ms"].len() == 13 && row.len() == history[0].len());
    }

    let dev = replace(dev, &backup).await;
    dev.run(&format!("wallet show {alice}")).await.says(0, "held 35");
    let redeem = |key| format!("redeem --from {bob} --amount 1 --key {key}");
    dev.run(&redeem("a")).await.says(3, "payer_frozen");
    dev.run(&format!("wallet unfreeze {bob}")).await.says(0, "final 125");
    dev.run(&redeem("b")).await.says(0, "completed");
    dev.run(&format!("{capture} --key b")).await.says(0, "completed");
    dev.run(&format!("hold void {alice}:cart")).await.says(3, "captured");
    let hold = dev.run(&format!("hold show {alice}:cart --json")).await.json();
    has(&hold, json!({"status": "captured", "captured": 50, "released": 10}));
}

/// Bug 368.
#[tokio::test]
async fn a_frozen_wallet_cannot_be_closed() {
    let dev = Dev::start(1, 1).await;
    let alice = dev.wallet(0, 0).await;
    dev.client.set_frozen(alice, true).await.unwrap();
    dev.run(&format!("wallet close {alice}")).await.says(3, "is frozen");
    dev.client.set_frozen(alice, false).await.unwrap();
    dev.run(&format!("wallet close {alice}")).await.says(0, "closed");
}

/// Bug 364.
#[tokio::test]
async fn authorizing_a_hold_that_has_ended_is_no_success() {
    let dev = Dev::start(1, 1).await;
    let alice = dev.wallet(0, 100).await;
    let authorize = format!("hold authorize --from {alice} --amount 5 --key cart");
    dev.run(&authorize).await.says(0, "5 remaining");
    dev.run(&format!("hold void {alice}:cart")).await.says(0, "voided");
    dev.run(&authorize).await.says(3, "voided");
}

#[tokio::test]
async fn the_void_of_an_unknown_hold_is_refused_and_not_in_doubt() {
    let dev = Dev::start(1, 3).await;
    let alice = dev.wallet(0, 100).await;
    dev.run(&format!("hold void {alice}:cart")).await.says(3, "no such");
}

#[tokio::test]
async fn a_void_that_overtakes_its_hold_leaves_nothing_held() {
    let dev = Dev::start(1, 1).await;
    let (http, alice) = (Http::new(&dev), dev.wallet(0, 100).await);
    http.post(&format!("/v1/holds/{alice}:cart/void"), "").await.problem(404, "not_found");
    let late = http.post("/v1/holds", json!({"key": "cart", "from": alice, "amount": 60})).await;
    has(&late.ok(), json!({"status": "rejected", "reason": "cancelled", "amount": 60}));
    has(&http.get(&format!("/v1/holds/{alice}:cart")).await.ok(), json!({"reason": "cancelled"}));
    has(&http.get(&format!("/v1/wallets/{alice}")).await.ok(), json!({"final": 100, "held": 0}));
    let history = http.get(&format!("/v1/wallets/{alice}/history")).await.ok();
    has(&history["events"][0], json!({"key": "cart", "amount": 0, "reason": "cancelled"}));
    let kept = tempfile::TempDir::new().unwrap();
    dev.run(&format!("backup {}/backup", kept.path().display())).await.says(0, "balanced");
}
