//! Spending money that is on its way, through the gateway and the command line.

use serde_json::json;
use tollgate_local::Action;

use super::{Http, has};
use crate::harness::{Dev, until};

#[tokio::test]
async fn a_payment_that_names_its_funding_keeps_its_key_while_that_shard_is_away() {
    let dev = Dev::start(2, 1).await;
    let (http, employer) = (Http::new(&dev), dev.wallet(0, 2_000).await);
    let (bob, landlord) = (dev.wallet(1, 0).await, dev.wallet(1, 0).await);
    dev.fault(Action::LoseMajority, 1).await.unwrap();
    let salary = http.pay("salary", employer, bob, 2_000, "fast").await["id"].clone();
    dev.fault(Action::LoseMajority, 0).await.unwrap();
    dev.fault(Action::Heal, 1).await.unwrap();

    let rent =
        json!({"key": "rent", "from": bob, "to": landlord, "amount": 900, "after": [salary]});
    let cash = json!({"key": "cash", "from": bob, "amount": 100, "after": [salary]});
    for (path, body) in [("/v1/transfers", &rent), ("/v1/redemptions", &cash)] {
        has(&http.post(path, body).await.problem(429, "funds_pending"), json!({"effect": "none"}));
    }
    http.get(&format!("/v1/transfers/{bob}:rent")).await.problem(404, "not_found");
    let after = format!("--amount 900 --key rent --after {employer}:other,{employer}:salary");
    dev.run(&format!("transfer --from {bob} --to {landlord} {after}"))
        .await
        .says(3, "still arrive");

    let mut too_many = rent.clone();
    too_many["after"] = json!(vec![salary; 9]);
    http.post("/v1/transfers", too_many).await.problem(422, "invalid_input");

    dev.fault(Action::Heal, 0).await.unwrap();
    let paid = until(async || http.post("/v1/transfers", &rent).await, |it| it.status != 429).await;
    has(&paid.ok(), json!({"status": "completed"}));
    // What it names is no part of its identity.
    has(&http.pay("rent", bob, landlord, 900, "safe").await, json!({"status": "completed"}));
    assert_eq!(dev.finals([bob, landlord]).await, [1_100, 900]);
}
