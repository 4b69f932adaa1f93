//! A conflict shows what its key has paid, to a token that may read it.

use serde_json::{Value, json};

use super::{Http, has};
use crate::harness::Dev;

#[tokio::test]
async fn a_conflict_shows_what_the_key_has_paid_as_far_as_the_token_may_see() {
    let dev = Dev::start_with(2, 1, |config| config.secure = true).await;
    let (alice, bob) = (dev.wallet(0, 9_000).await, dev.wallet(1, 0).await);
    let as_bearer = |token: &str| Http::new(&dev).with("authorization", format!("Bearer {token}"));
    let root = as_bearer(dev.root_token().unwrap().expose());
    root.pay("rent", alice, bob, 7_777, "safe").await;

    let other = json!({"key": "rent", "from": alice, "to": bob, "amount": 1});
    let conflicts = async |http: &Http| {
        vec![
            http.post("/v1/transfers", &other).await.problem(409, "conflict"),
            http.post("/v1/transfers/cancel", &other).await.problem(409, "conflict"),
            http.post("/v1/transfers/batch", json!([other])).await.ok()["results"][0].take(),
        ]
    };
    let detail = |problem: &Value| problem["detail"].as_str().unwrap().to_owned();
    let mut problems = conflicts(&root).await;
    for (path, side) in [("/v1/issues", "to"), ("/v1/redemptions", "from")] {
        let body = json!({"key": "rent", side: alice, "amount": 1});
        problems.push(root.post(path, body).await.problem(409, "conflict"));
    }
    let paid = format!("a payment of 7777 to {bob}, which is completed");
    for problem in problems {
        has(&problem, json!({"code": "conflict", "effect": "none"}));
        has(&problem["existing"], json!({"to": bob, "amount": 7_777, "status": "completed"}));
        assert!(detail(&problem).contains(&paid), "{problem}");
    }
    let line = format!("transfer --from {alice} --to {bob} --amount 1 --key rent");
    dev.run(&line).await.says(3, &paid).says(3, "only if you mean to make a second");
    dev.run(&format!("{line} --cancel")).await.says(3, &paid);

    let token = dev.run("token create till --scopes transfer").await.stdout;
    for problem in conflicts(&as_bearer(token.trim())).await {
        assert!(detail(&problem).contains("look that transfer up first"), "{problem}");
        assert!(!problem.to_string().contains("7777"), "{problem}");
    }
    let refused = dev.run(&format!("{line} --token {token}")).await;
    assert!(!refused.says(3, "look that transfer up first").stderr.contains("7777"));
}

/// Opens wallet 7 after a closing of it has been refused.
async fn open_after_a_refused_closing(http: &Http) {
    http.send("DELETE /v1/wallets/7", "").await.problem(404, "not_found");
    http.post("/v1/wallets", json!({"id": 7})).await.ok();
}

/// Sends a bare closing of wallet 7, and gives the request that would confirm it.
async fn confirmation(http: &Http) -> String {
    let refused = http.send("DELETE /v1/wallets/7", "").await.problem(409, "conflict");
    format!("DELETE /v1/wallets/7?close_version={}", refused["close_version"])
}

/// Bug 580.
#[tokio::test]
async fn a_closing_that_was_held_up_does_not_land_after_a_later_one_got_a_conflict() {
    let dev = Dev::start(1, 1).await;
    let http = Http::new(&dev);
    open_after_a_refused_closing(&http).await;
    let held_up = confirmation(&http).await;
    confirmation(&http).await;
    http.send(&held_up, "").await.problem(409, "conflict");
    assert_eq!(http.get("/v1/wallets/7").await.ok()["closed"], false);
}
