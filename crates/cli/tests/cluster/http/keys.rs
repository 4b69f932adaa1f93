//! No money moves without exactly one key, wherever the caller puts it.

use serde_json::{Value, json};

use super::{Http, has};
use crate::harness::Dev;

fn with_key(body: &Value, key: &str) -> Value {
    let mut body = body.clone();
    body["key"] = key.into();
    body
}

#[tokio::test]
async fn a_key_counts_the_same_in_the_header_and_in_the_body_and_cannot_be_left_out() {
    let dev = Dev::start(1, 1).await;
    let (http, alice, bob) = (Http::new(&dev), dev.wallet(0, 100).await, dev.wallet(0, 0).await);
    let header = |value: &str| http.with("idempotency-key", value);
    let openapi = http.get("/openapi.json").await.ok();
    for (path, key, body) in [
        ("/v1/transfers", "pay", json!({"from": alice, "to": bob, "amount": 10})),
        ("/v1/issues", "in", json!({"to": alice, "amount": 20})),
        ("/v1/redemptions", "out", json!({"from": alice, "amount": 40})),
    ] {
        let (bare, quoted) = (header(key), header(&format!("\"{key}\"")));
        let keyed = with_key(&body, key);
        for (http, body) in
            [(&bare, &body), (&bare, &body), (&quoted, &body), (&quoted, &keyed), (&http, &keyed)]
        {
            let made = json!({"id": format!("{alice}:{key}"), "status": "completed"});
            has(&http.post(path, body).await.ok(), made);
        }
        for (http, body) in [
            (http.clone(), body.clone()),
            (header("one"), with_key(&body, "other")),
            (header("one").with("idempotency-key", "other"), body.clone()),
            (header(""), with_key(&body, "other")),
            (header("\"one"), body.clone()),
            (header("one, other"), body.clone()),
        ] {
            assert_eq!(http.post(path, body).await.problem(422, "invalid_input")["effect"], "none");
        }
        let documented = json!({"name": "Idempotency-Key", "in": "header", "required": false});
        has(&openapi["paths"][path]["post"]["parameters"][0], documented);
    }
    assert_eq!(dev.finals([alice, bob]).await, [70, 10]);
}

#[tokio::test]
async fn cancelling_ends_the_doubt_about_a_payment_that_every_resend_finds_capped() {
    let dev = Dev::start(2, 1).await;
    let (http, large) = (Http::new(&dev), 1_000_000);
    let (alice, bob) = (dev.wallet(0, 2 * large).await, dev.wallet(1, 0).await);
    let instant_only =
        json!({"from": alice, "to": bob, "amount": large, "tier": "instant", "downgrade": false});
    let body = with_key(&instant_only, "lost");
    http.post("/v1/transfers", &body).await.problem(429, "capped");
    let cancelled = json!({"status": "rejected", "reason": "cancelled"});
    for path in ["/v1/transfers/cancel", "/v1/transfers/cancel", "/v1/transfers"] {
        has(&http.post(path, &body).await.ok(), cancelled.clone());
    }
    // A sending that was still on its way moves nothing, even if no cap stops it.
    has(&http.pay("lost", alice, bob, large, "safe").await, cancelled);

    // What was made stays made, and another payment's key is a conflict.
    http.pay("made", alice, bob, large, "safe").await;
    let mut made = with_key(&instant_only, "made");
    has(&http.post("/v1/transfers/cancel", &made).await.ok(), json!({"status": "completed"}));
    made["amount"] = 1.into();
    http.post("/v1/transfers/cancel", &made).await.problem(409, "conflict");

    let cancel = format!("transfer --from {alice} --to {bob} --amount {large} --cancel --key");
    dev.run(&format!("{cancel} other")).await.says(3, "rejected, cancelled");
    dev.run(&format!("{cancel} made")).await.says(0, "completed");
    assert_eq!(dev.finals([alice, bob]).await, [large, large]);
}

#[tokio::test]
async fn each_payment_of_a_batch_needs_a_key_of_its_own() {
    let dev = Dev::start(1, 1).await;
    let (http, alice, bob) = (Http::new(&dev), dev.wallet(0, 100).await, dev.wallet(0, 0).await);
    let keyless = json!({"from": alice, "to": bob, "amount": 10});
    let batch = json!([with_key(&keyless, "k"), keyless]);

    let refused = http.with("idempotency-key", "payroll").post("/v1/transfers/batch", &batch).await;
    assert_eq!(refused.problem(422, "invalid_input")["effect"], "none");
    assert_eq!(dev.finals([alice, bob]).await, [100, 0]);

    let results = &http.post("/v1/transfers/batch", &batch).await.ok()["results"];
    has(&results[0], json!({"status": "completed"}));
    has(&results[1], json!({"code": "invalid_input", "effect": "none"}));
    assert_eq!(dev.finals([alice, bob]).await, [90, 10]);
}

#[tokio::test]
async fn the_command_line_makes_no_key_up() {
    let dev = Dev::start(1, 1).await;
    let (alice, bob) = (dev.wallet(0, 100).await, dev.wallet(0, 0).await);
    let pay = format!("transfer --from {alice} --to {bob}");
    for command in [&pay, &format!("issue --to {bob}"), &format!("redeem --from {alice}")] {
        dev.run(&format!("{command} --amount 5")).await.says(2, "--key");
    }
    let key = dev.run("new-key").await.stdout;
    for _ in 0..2 {
        dev.run(&format!("{pay} --amount 5 --key {}", key.trim())).await.says(0, "completed");
    }
    assert_eq!(dev.finals([alice, bob]).await, [95, 5]);
}
