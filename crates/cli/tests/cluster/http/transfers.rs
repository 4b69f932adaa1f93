//! Wallets and transfers, when the caller gets it right.

use serde_json::{Value, json};
use tollgate_local::Action;

use super::{Http, has};
use crate::harness::{Dev, until};

#[tokio::test]
async fn a_wallet_is_opened_funded_emptied_and_closed() {
    let dev = Dev::start(2, 1).await;
    let http = Http::new(&dev);
    http.get("/v1/wallets/7").await.problem(404, "not_found");
    for _ in 0..2 {
        assert_eq!(http.post("/v1/wallets", json!({"id": 7})).await.ok()["id"], 7);
        let issued = http.post("/v1/issues", json!({"key": "in", "to": 7, "amount": 50})).await;
        has(
            &issued.ok(),
            json!({"id": "7:in", "status": "completed", "tier": "safe", "from": null}),
        );
    }
    let wallet = http.get("/v1/wallets/7").await.ok();
    has(&wallet, json!({"id": 7, "final": 50, "reserved": 0, "pending": 0, "depends_on": []}));

    http.send("DELETE /v1/wallets/7", "").await.problem(409, "wallet_not_empty");
    let redeemed =
        http.post("/v1/redemptions", json!({"key": "out", "from": 7, "amount": 50})).await;
    has(&redeemed.ok(), json!({"status": "completed", "to": null}));
    // Bug 424: the first could be a late sending of the closing that was refused.
    for (query, next) in [("", 2), ("?close_version=7", 3)] {
        let late = http.send(&format!("DELETE /v1/wallets/7{query}"), "").await;
        assert_eq!(late.problem(409, "conflict")["close_version"], next);
    }
    has(&http.get("/v1/wallets/7").await.ok(), json!({"closed": false}));
    http.send("DELETE /v1/wallets/7?close_version=3", "").await.ok();
    has(&http.get("/v1/wallets/7").await.ok(), json!({"final": 0, "closed": true}));

    let range = json!({"range": {"first": 1, "last": 25_000}});
    http.post("/v1/wallets", range).await.problem(409, "wallet_closed");
    http.get("/v1/wallets/25000").await.ok();
    assert_eq!(http.post("/v1/wallets", json!({"ids": [30_001, "30002"]})).await.ok()["count"], 2);
    http.get("/v1/wallets/30002").await.ok();
}

#[tokio::test]
async fn a_full_shard_opens_no_more_wallets_and_serves_those_that_it_has() {
    let dev = Dev::start_with(2, 1, |config| config.settings.wallets_max = 2).await;
    let http = Http::new(&dev);
    http.post("/v1/wallets", json!({"ids": [2, 4]})).await.ok();
    http.send("DELETE /v1/wallets/4", "").await.ok();
    http.post("/v1/wallets", json!({"id": 6})).await.problem(409, "wallet_limit");
    http.post("/v1/wallets", json!({"ids": [1, 2]})).await.ok();
    http.post("/v1/issues", json!({"key": "in", "to": 2, "amount": 50})).await.ok();
    assert!(http.get("/metrics").await.text.contains("tollgate_wallets_max 2\n"));
}

#[tokio::test]
async fn each_tier_answers_with_its_status_and_a_resend_never_pays_twice() {
    let dev = Dev::start(2, 1).await;
    let (http, alice, bob) = (Http::new(&dev), dev.wallet(0, 5_000).await, dev.wallet(1, 0).await);
    for (tier, status) in [("instant", "tentative"), ("fast", "debited"), ("safe", "completed")] {
        let first = http.pay(tier, alice, bob, 10, tier).await;
        has(&first, json!({"id": format!("{alice}:{tier}"), "status": status, "tier": tier}));
        has(
            &first,
            json!({"from": alice, "to": bob, "amount": 10, "downgraded": null, "reason": null}),
        );
        assert_eq!(first["ticket"].is_string(), tier == "instant");
        assert_eq!(http.pay(tier, alice, bob, 10, "safe").await["status"], "completed");
        let found = http.get(&format!("/v1/transfers/{alice}:{tier}?wait=safe")).await.ok();
        has(&found, json!({"status": "completed", "amount": 10, "ticket": null}));
    }
    let other = json!({"key": "safe", "from": alice, "to": bob, "amount": 11});
    assert_eq!(http.post("/v1/transfers", other).await.problem(409, "conflict")["effect"], "none");

    let mut large =
        json!({"key": "large", "from": alice, "to": bob, "amount": 2_000, "tier": "instant"});
    large["downgrade"] = false.into();
    let refused = http.post("/v1/transfers", &large).await.problem(429, "capped");
    has(&refused, json!({"cap": "amount", "effect": "none"}));
    has(
        &http.pay("large", alice, bob, 2_000, "instant").await,
        json!({"tier": "fast", "downgraded": "amount"}),
    );

    let overdraft = http.pay("overdraft", alice, bob, 9_000, "fast").await;
    has(&overdraft, json!({"status": "rejected", "reason": "insufficient_funds"}));
    let astray = http.pay("astray", alice, dev.unopened(1), 5, "safe").await;
    has(&astray, json!({"status": "refunded", "reason": "unknown_payee"}));
    let bare = json!({"key": "bare", "from": alice, "to": bob, "amount": 1});
    let bare = http.once("POST /v1/transfers", bare).await;
    has(&bare.ok(), json!({"status": "completed", "tier": "safe"}));
    assert_eq!(dev.finals([alice, bob]).await, [2_969, 2_031]);
}

#[tokio::test]
async fn large_numbers_keep_every_digit() {
    let dev = Dev::start(2, 1).await;
    let http = Http::new(&dev);
    let (wallet, amount) = (u64::MAX.to_string(), (1_u64 << 53) + 1);
    assert_eq!(http.post("/v1/wallets", json!({"id": u64::MAX})).await.ok()["id"], wallet);
    let issued = http.post("/v1/issues", json!({"key": "a", "to": wallet, "amount": amount})).await;
    assert_eq!(issued.ok()["amount"], amount.to_string());
    let beyond =
        http.post("/v1/issues", json!({"key": "b", "to": wallet, "amount": u64::MAX})).await;
    has(&beyond.ok(), json!({"status": "rejected", "reason": "supply_limit"}));
    assert_eq!(http.get(&format!("/v1/wallets/{wallet}")).await.ok()["final"], amount.to_string());
    assert_eq!(http.post("/v1/checkpoints", "").await.ok()["issued"], amount.to_string());
}

#[tokio::test]
async fn a_batch_answers_each_payment_in_order_and_history_pages_through_them() {
    let dev = Dev::start(2, 1).await;
    let (http, alice, bob) = (Http::new(&dev), dev.wallet(0, 1_000).await, dev.wallet(1, 0).await);
    let pay =
        |key: String, amount: i64| json!({"key": key, "from": alice, "to": bob, "amount": amount});
    let mut payments: Vec<_> = (0..250).map(|number| pay(format!("p{number}"), 2)).collect();
    payments.extend([
        pay("p0".into(), 3),
        pay("bad".into(), -1),
        pay("much".into(), 501),
        json!(7),
    ]);

    for body in [json!({"transfers": payments}), json!(payments)] {
        let send = async || http.post("/v1/transfers/batch", &body).await.ok()["results"].take();
        let results = until(send, |results| !results.to_string().contains("unavailable")).await;
        let results = results.as_array().unwrap();
        for (number, result) in results[..250].iter().enumerate() {
            has(result, json!({"key": format!("p{number}"), "status": "completed"}));
        }
        has(&results[250], json!({"code": "conflict", "id": format!("{alice}:p0")}));
        has(&results[251], json!({"code": "invalid_input", "effect": "none"}));
        has(&results[252], json!({"status": "rejected", "reason": "insufficient_funds"}));
        has(&results[253], json!({"code": "invalid_input"}));
        assert_eq!(dev.finals([alice, bob]).await, [500, 500]);
    }

    let first_page = format!("/v1/wallets/{bob}/history?limit=99");
    let (mut path, mut keys) = (Some(first_page.clone()), Vec::<Value>::new());
    while let Some(next) = path {
        let page = http.get(&next).await.ok();
        for event in page["events"].as_array().unwrap() {
            has(event, json!({"type": "credited", "credit": bob, "debit": null, "amount": 2}));
            keys.push(event["key"].clone());
        }
        path = page["next"].as_str().map(|cursor| format!("{first_page}&cursor={cursor}"));
    }
    assert_eq!(keys, (0..250).rev().map(|number| format!("p{number}")).collect::<Vec<_>>());
}

#[tokio::test]
async fn while_a_shard_is_away_nothing_is_claimed_without_proof() {
    let dev = Dev::start(2, 1).await;
    let (http, alice, bob) = (Http::new(&dev), dev.wallet(0, 100).await, dev.wallet(1, 100).await);
    dev.fault(Action::LoseMajority, 1).await.unwrap();

    let pay = |from, to| {
        http.once("POST /v1/transfers", json!({"key": "k", "from": from, "to": to, "amount": 10}))
    };
    let audit = http.once("POST /v1/checkpoints", "");
    let (debited, unsent, audit) = tokio::join!(pay(alice, bob), pay(bob, alice), audit);
    has(
        &debited.problem(503, "unavailable"),
        json!({"effect": "unknown", "id": format!("{alice}:k")}),
    );
    // It reached no leader, but only one could say that the same ID was not sent before.
    assert_eq!(unsent.problem(503, "unavailable")["effect"], "unknown");
    assert!(audit.problem(503, "unavailable")["detail"].to_string().contains("shards [1]"));
    let waited = http.get(&format!("/v1/transfers/{alice}:k?wait=safe&timeout_ms=200")).await;
    assert_eq!(waited.ok()["status"], "debited");

    dev.fault(Action::Heal, 1).await.unwrap();
    assert_eq!(http.pay("k", alice, bob, 10, "safe").await["status"], "completed");
    http.get(&format!("/v1/transfers/{bob}:k")).await.problem(404, "not_found");
    assert_eq!(dev.finals([alice, bob]).await, [90, 110]);
}

/// Bug 364. These are more conflicts than the leaders of a small server look up at once.
#[tokio::test]
async fn every_conflict_of_a_large_batch_is_explained() {
    let dev = Dev::start_with(16, 1, |config| {
        (config.machines, config.memory_bytes) = (Some(1), Some(1 << 30));
    })
    .await;
    let (http, alice, bob) = (Http::new(&dev), dev.wallet(0, 3_000).await, dev.wallet(0, 0).await);
    let results = async |amount| {
        let row =
            |key| json!({"key": format!("{key}"), "from": alice, "to": bob, "amount": amount});
        let answer = http.post("/v1/transfers/batch", json!(Vec::from_iter((0..3_000).map(row))));
        answer.await.ok()["results"].as_array().unwrap().clone()
    };
    until(async || results(1).await, |all| all.iter().all(|it| it["status"] == "completed")).await;
    let conflicts = results(2).await.into_iter().filter(|it| it["code"] == "conflict");
    let amounts = Vec::from_iter(conflicts.map(|it| it["existing"]["amount"].clone()));
    assert!(!amounts.is_empty());
    assert_eq!(amounts.iter().filter(|&it| it != 1).count(), 0);
}
