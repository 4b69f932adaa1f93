//! Bringing back what a backup lacks.

use serde_json::json;
use tempfile::TempDir;
use tollgate_client::new_key;

use super::{Http, has};
use crate::{
    backup::replace,
    harness::{Dev, copy_folder, until},
};

async fn back_up(dev: &Dev) -> TempDir {
    let kept = TempDir::new().unwrap();
    dev.run(&format!("backup {}/backup", kept.path().display())).await.says(0, "balanced");
    kept
}

async fn restore(old: Dev, kept: &TempDir) -> (Dev, Http) {
    let dev = replace(old, &kept.path().join("backup")).await;
    let http = Http::new(&dev);
    (dev, http)
}

#[tokio::test]
async fn nothing_uses_up_an_id_until_the_recovery_is_ended() {
    let dev = Dev::start(1, 3).await;
    let (alice, bob) = (dev.wallet(0, 100).await, dev.unopened(0));
    dev.run(&format!("wallet freeze {alice}")).await.says(0, "");
    let kept = back_up(&dev).await;
    let (dev, http) = restore(dev, &kept).await;
    dev.run("status").await.says(0, "set --reset recovering");

    let rent = json!({"key": "rent", "from": alice, "to": bob, "amount": 60});
    let change = json!({"key": "change", "from": bob, "to": alice, "amount": 5});
    let refund = json!({"key": "back", "from": bob, "to": alice, "amount": 1, "refund_of": format!("{alice}:rent")});
    let is_spared = async |transfer, reason: &str| {
        let problem = http.post("/v1/transfers", transfer).await.problem(409, "recovering");
        assert!(problem["detail"].as_str().unwrap().contains(reason), "{problem}");
    };
    is_spared(&rent, "unknown_payee").await;
    http.post("/v1/transfers/cancel", &rent).await.problem(409, "recovering");
    is_spared(&change, "unknown_payer").await;
    http.post("/v1/wallets", json!({"id": bob})).await.ok();
    is_spared(&rent, "payer_frozen").await;
    is_spared(&change, "insufficient_funds").await;
    is_spared(&refund, "payment").await;
    dev.run(&format!("wallet unfreeze {alice}")).await.says(0, "");
    for transfer in [&rent, &change, &refund] {
        has(&http.post("/v1/transfers", transfer).await.ok(), json!({"status": "completed"}));
    }
    assert_eq!(dev.finals([alice, bob]).await, [46, 54]);

    dev.run("set --reset recovering").await.says(0, "");
    has(&http.pay("overdraft", bob, alice, 55, "safe").await, json!({"status": "rejected"}));
}

#[tokio::test]
async fn a_resend_to_an_unopened_wallet_on_another_shard_uses_up_no_id() {
    let dev = Dev::start(2, 3).await;
    let (alice, bob) = (dev.wallet(0, 100).await, dev.unopened(1));
    let kept = back_up(&dev).await;
    let (_dev, http) = restore(dev, &kept).await;

    let rent = json!({"key": "rent", "from": alice, "to": bob, "amount": 60, "tier": "safe"});
    let resend = async || http.post("/v1/transfers", &rent).await;
    until(resend, |it| it.status == 409 || (it.status == 200 && it.ok()["status"] == "refunded"))
        .await;
    http.post("/v1/wallets", json!({"id": bob})).await.ok();
    let answer = http.post("/v1/transfers", &rent).await.ok();
    assert_ne!(answer["status"], "refunded", "the first resend has used up the ID");
    has(&answer, json!({"status": "completed"}));
}

#[tokio::test]
async fn nor_does_a_leg_to_an_unopened_wallet() {
    let dev = Dev::start(2, 3).await;
    let (alice, payees) = (dev.wallet(0, 100).await, [dev.unopened(0), dev.unopened(1)]);
    let kept = back_up(&dev).await;
    let (_dev, http) = restore(dev, &kept).await;

    let legs = payees.map(|to| json!({"to": to, "amount": 5}));
    let split = json!({"key": "rent", "from": alice, "legs": legs, "tier": "safe"});
    let resend = async || {
        let send = async || http.post("/v1/transfers", &split).await;
        until(send, |it| it.status == 409 || it.status == 200).await
    };
    for payee in payees {
        resend().await.problem(409, "recovering");
        http.post("/v1/wallets", json!({"id": payee})).await.ok();
    }
    has(&resend().await.ok(), json!({"status": "completed"}));
}

#[tokio::test]
async fn a_ticket_from_an_earlier_restore_of_the_same_backup_uses_up_no_id() {
    let dev = Dev::start(1, 3).await;
    let (alice, bob) = (dev.wallet(0, 1_000).await, dev.wallet(0, 0).await);
    let (kept, copy) = (back_up(&dev).await, TempDir::new().unwrap());
    copy_folder(&kept.path().join("backup"), &copy.path().join("backup"));
    let (dev, http) = restore(dev, &kept).await;
    let pay = async || http.pay(&new_key().to_string(), alice, bob, 1, "instant").await;
    let paid = until(pay, |answer| answer["ticket"].is_string()).await;
    let [key, ticket] = ["key", "ticket"].map(|name| paid[name].as_str().unwrap());

    let (_dev, http) = restore(dev, &copy).await;
    let path = format!("/v1/transfers/{alice}:{key}?ticket={ticket}");
    http.get(&path).await.problem(422, "invalid_input");
    has(&http.pay(key, alice, bob, 1, "safe").await, json!({"status": "completed"}));
    has(&http.get(&path).await.ok(), json!({"status": "completed"}));
}

#[tokio::test]
async fn a_history_cursor_does_not_outlive_a_restore() {
    let mut dev = Dev::start(1, 3).await;
    let (alice, bob) = (dev.wallet(0, 100).await, dev.wallet(0, 0).await);
    let (mut http, mut backups) = (Http::new(&dev), Vec::new());
    http.pay("rent", alice, bob, 1, "safe").await;
    let first = format!("/v1/wallets/{alice}/history?order=oldest&limit=1");
    for _ in 0..2 {
        let page = http.get(&first).await.ok();
        let second = format!("{first}&cursor={}", page["next"].as_str().unwrap());
        assert_eq!(http.get(&second).await.ok()["events"][0]["key"], "rent");
        let kept = back_up(&dev).await;
        (dev, http) = restore(dev, &kept).await;
        backups.push(kept);
        http.get(&second).await.problem(422, "invalid_cursor");
    }
    dev.stop().await;
}
