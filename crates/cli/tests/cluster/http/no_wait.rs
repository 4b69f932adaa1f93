//! `"wait_for_funds": false`, through the gateway, the command line and the load generator.

use serde_json::json;
use tollgate_local::Action;

use super::{Http, funding::send_batch, has};
use crate::harness::Dev;

#[tokio::test]
async fn an_overdraft_is_declined_while_another_shard_is_away() {
    let dev = Dev::start(2, 1).await;
    let (http, bob, shop) = (Http::new(&dev), dev.wallet(1, 10).await, dev.wallet(1, 0).await);
    let away = dev.wallet(0, 0).await;
    dev.fault(Action::LoseMajority, 0).await.unwrap();

    let debit = |key| json!({"key": key, "from": bob, "amount": 11, "wait_for_funds": false});
    let mut payment = debit("card");
    payment["to"] = json!(away);
    let declined = json!({"status": "rejected", "reason": "insufficient_funds"});
    for (path, body) in
        [("transfers", payment), ("holds", debit("hold")), ("redemptions", debit("cash"))]
    {
        has(&http.post(&format!("/v1/{path}"), body).await.ok(), declined.clone());
    }
    for command in [format!("transfer --to {shop}"), "redeem".into(), "hold authorize".into()] {
        let key = &command[..4];
        let line =
            format!("{command} --from {bob} --amount 11 --key cli-{key} --no-wait-for-funds");
        dev.run(&line).await.says(3, "insufficient_funds");
    }

    let mut named = debit("named");
    named["after"] = json!([format!("{away}:salary")]);
    let mut usual = debit("usual");
    usual["wait_for_funds"] = json!(true);
    for body in [named, usual] {
        let answer = http.post("/v1/holds", body).await;
        has(&answer.problem(429, "funds_pending"), json!({"shard": 0}));
    }
    // The option is no part of a transfer's identity.
    has(&http.pay("card", bob, away, 11, "fast").await, declined);
}

#[tokio::test]
async fn a_row_still_waits_for_the_money_of_earlier_rows() {
    let dev = Dev::start(2, 3).await;
    let (http, employer) = (Http::new(&dev), dev.wallet(0, 100).await);
    let (bob, shop) = (dev.wallet(1, 0).await, dev.wallet(1, 0).await);
    for key in 0..10 {
        let key = format!("k{key}");
        let rows = [
            json!({"key": key, "from": employer, "to": bob, "amount": 9, "tier": "instant"}),
            json!({"key": key, "from": bob, "to": shop, "amount": 9, "wait_for_funds": false}),
        ];
        assert_ne!(send_batch(&http, &rows).await[1], "rejected");
    }
}

#[tokio::test]
async fn a_load_that_does_not_wait_has_only_its_overdrafts_declined() {
    let dev = Dev::start_with(2, 1, |config| config.gateway = true).await;
    for flags in ["", "--via http --skip-setup"] {
        let load = "--mix market --rate 300 --wallets 200 --warmup 200ms --duration 1s";
        let line = format!("bench --json --no-wait-for-funds {load} {flags}");
        let report = dev.run(line.trim()).await.says(0, "").json();
        assert!(report["declines"]["count"].as_u64() > Some(0), "{report}");
    }
}
