//! Refunds that name their payment, over HTTP and from the command line.

use serde_json::{Value, json};
use tempfile::TempDir;

use super::{Http, has};
use crate::{
    backup::{replace, rows},
    harness::Dev,
};

#[tokio::test]
async fn a_bad_refund_is_refused_or_rejected_and_moves_nothing() {
    let dev = Dev::start(2, 1).await;
    let (http, buyer) = (Http::new(&dev), dev.wallet(0, 100).await);
    let (seller, fees) = (dev.wallet(1, 500).await, dev.wallet(0, 500).await);
    let legs = json!([{"to": seller, "amount": 90}, {"to": fees, "amount": 10}]);
    http.post("/v1/transfers", json!({"key": "order", "from": buyer, "legs": legs})).await.ok();
    let order = format!("{buyer}:order");
    let refund = async |key: &str, changes: Value| {
        let mut body = json!({"key": key, "from": seller, "amount": 5, "refund_of": order});
        body.as_object_mut().unwrap().extend(changes.as_object().unwrap().clone());
        http.post("/v1/transfers", body).await
    };
    let refused = [
        json!({"to": fees}),
        json!({"from": buyer}),
        json!({"amount": null}),
        json!({"refund_of": "order"}),
        json!({"refund_of": null, "to": buyer, "leg": 0}),
        json!({"refund_of": format!("{order}~0"), "leg": 1}),
        json!({"leg": 16}),
        json!({"leg": -1}),
        json!({"hold": format!("{seller}:cart")}),
        json!({"amount": null, "legs": [{"to": buyer, "amount": 5}]}),
    ];
    for changes in refused {
        refund("bad", changes).await.problem(422, "invalid_input");
    }
    let rejected = [
        (json!({}), "leg_required"),
        (json!({"leg": 1}), "unknown_payment"),
        (json!({"leg": 2}), "unknown_payment"),
        (json!({"from": fees, "leg": 0}), "unknown_payment"),
        (json!({"refund_of": format!("{buyer}:unsent")}), "unknown_payment"),
        (json!({"leg": 0, "amount": 91}), "exceeds_payment"),
        (json!({"leg": 0, "amount": u64::MAX}), "exceeds_payment"),
    ];
    for (key, (changes, reason)) in rejected.into_iter().enumerate() {
        let answer = refund(&key.to_string(), changes).await.ok();
        has(&answer, json!({"status": "rejected", "reason": reason}));
    }
    has(&http.get(&format!("/v1/wallets/{buyer}")).await.ok(), json!({"final": 0}));

    // Each leg has its own limit, by whichever name.
    let whole = json!({"status": "completed", "to": buyer, "refund_of": order, "leg": 0});
    has(&refund("all", json!({"leg": 0, "amount": 90})).await.ok(), whole.clone());
    has(&refund("all", json!({"refund_of": format!("{order}~0"), "amount": 90})).await.ok(), whole);
    refund("all", json!({"refund_of": null, "to": buyer, "amount": 90}))
        .await
        .problem(409, "conflict");
    let more = refund("more", json!({"refund_of": format!("{order}~0")})).await.ok();
    has(&more, json!({"reason": "exceeds_payment"}));
    has(&refund("fee", json!({"from": fees, "leg": 1})).await.ok(), json!({"status": "completed"}));
    has(&http.get(&format!("/v1/wallets/{buyer}")).await.ok(), json!({"final": 95}));
}

#[tokio::test]
async fn a_batch_refunds_its_own_payment_in_order_and_the_stream_counts_down() {
    let dev = Dev::start(2, 3).await;
    let (http, buyer, seller) =
        (Http::new(&dev), dev.wallet(0, 100).await, dev.wallet(1, 900).await);
    let mut events = http.events(&format!("wallet={seller}&types=counted")).await;
    let order = format!("{buyer}:order");
    let mut rows = vec![json!({"key": "order", "from": buyer, "to": seller, "amount": 100})];
    for (key, tier) in ["instant", "fast", "safe"].repeat(20).into_iter().enumerate() {
        let key = key.to_string();
        rows.push(
            json!({"key": key, "from": seller, "amount": 3, "refund_of": order, "tier": tier}),
        );
    }
    let answer = http.post("/v1/transfers/batch", json!(rows)).await.ok();
    for (row, result) in answer["results"].as_array().unwrap().iter().enumerate() {
        has(result, json!({"reason": (row > 33).then_some("exceeds_payment")}));
    }
    for count in 1..=33 {
        let counted = json!({"refund_of": order, "refundable": 100 - 3 * count, "debit": null, "credit": null});
        has(&events.next("counted").await, counted);
    }
}

#[tokio::test]
async fn the_command_refunds_and_the_count_outlives_a_restore() {
    let (dev, kept) = (Dev::start(2, 3).await, TempDir::new().unwrap());
    let (buyer, seller) = (dev.wallet(0, 200).await, dev.wallet(1, 500).await);
    // The archive has one index for dated keys, and another for the rest.
    let orders = ["order".to_string(), tollgate_client::new_key().to_string()];
    let refund = |order, amount| {
        format!(
            "transfer --from {seller} --refund-of {buyer}:{order} --amount {amount} --key {order}.{amount}"
        )
    };
    for order in &orders {
        let pay = format!("transfer --from {buyer} --to {seller} --amount 100 --key {order}");
        dev.run(&pay).await.says(0, "completed");
        for amount in [10, 20, 30] {
            dev.run(&refund(order, amount)).await.says(0, &format!("refunding {buyer}:{order}"));
        }
    }

    let [backup, csv] = ["backup", "csv"].map(|name| kept.path().join(name));
    dev.run(&format!("backup {}", backup.display())).await.says(0, "");
    dev.run(&format!("export {} --from {}", csv.display(), backup.display())).await.says(0, "");
    let history = rows(&csv.join("history.csv"));
    let named = history.iter().filter(|row| row["refund_of"] == format!("{buyer}:order"));
    let credits = named.filter(|row| row["wallet"] == buyer.to_string()).map(|row| &row["change"]);
    assert_eq!(Vec::from_iter(credits), ["10", "20", "30"]);

    let dev = replace(dev, &backup).await;
    for order in &orders {
        dev.run(&refund(order, 30)).await.says(0, "completed");
        dev.run(&refund(order, 41)).await.says(3, "exceeds_payment");
        dev.run(&refund(order, 40)).await.says(0, "completed");
        dev.run(&refund(order, 1)).await.says(3, "exceeds_payment");
    }
    dev.run(&format!("wallet show {buyer}")).await.says(0, "final 200");
}
