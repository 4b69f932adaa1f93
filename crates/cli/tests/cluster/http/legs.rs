//! One payer and several payees.

use std::collections::BTreeMap;

use serde_json::{Value, json};
use tempfile::TempDir;
use tollgate_ledger::WalletId;
use tollgate_local::Action;

use super::{Http, has};
use crate::{
    backup::{replace, rows},
    harness::Dev,
};

fn split(key: &str, from: WalletId, legs: &[(WalletId, u64)], tier: &str) -> Value {
    let legs = Vec::from_iter(legs.iter().map(|(to, amount)| json!({"to": to, "amount": amount})));
    json!({"key": key, "from": from, "legs": legs, "tier": tier})
}

/// The status of the whole, and then that of each leg.
fn statuses(outcome: &Value) -> Vec<&str> {
    let all = [outcome].into_iter().chain(outcome["legs"].as_array().unwrap());
    all.map(|it| it["status"].as_str().unwrap()).collect()
}

#[tokio::test]
async fn every_tier_pays_all_legs_once_or_none() {
    let dev = Dev::start(3, 1).await;
    let (http, alice) = (Http::new(&dev), dev.wallet(0, 350).await);
    let (seller, fees, tax) =
        (dev.wallet(1, 0).await, dev.wallet(0, 0).await, dev.wallet(2, 0).await);
    let legs = [(seller, 70), (fees, 10), (tax, 15), (seller, 5)];
    for (tier, first) in [
        ("instant", ["tentative"; 5]),
        ("fast", ["debited", "debited", "completed", "debited", "debited"]),
        ("safe", ["completed"; 5]),
    ] {
        let answer = http.post("/v1/transfers", split(tier, alice, &legs, tier)).await.ok();
        assert_eq!(statuses(&answer), first);
        has(&answer, json!({"id": format!("{alice}:{tier}"), "to": null, "amount": 100}));
        has(
            &answer["legs"][2],
            json!({"id": format!("{alice}:{tier}~2"), "to": tax, "amount": 15}),
        );
        let again = http.post("/v1/transfers", split(tier, alice, &legs, "safe")).await.ok();
        assert_eq!(statuses(&again), ["completed"; 5]);
    }
    let short = http.post("/v1/transfers", split("short", alice, &legs, "safe")).await.ok();
    assert_eq!(statuses(&short), ["rejected"; 5]);
    for other in [&[legs[1], legs[0], legs[2], legs[3]], &legs[..3]] {
        let answer = http.post("/v1/transfers", split("safe", alice, other, "safe")).await;
        assert_eq!(statuses(&answer.problem(409, "conflict")["existing"]), ["completed"; 5]);
    }
    assert_eq!(dev.finals([alice, seller, fees, tax]).await, [50, 225, 30, 45]);

    let leg = http.get(&format!("/v1/transfers/{alice}:fast~3")).await.ok();
    has(&leg, json!({"to": seller, "amount": 5, "leg": 3, "part_of": format!("{alice}:fast")}));
    http.get(&format!("/v1/transfers/{alice}:fast~4")).await.problem(404, "not_found");
    dev.assert_balanced().await;
}

#[tokio::test]
async fn a_leg_that_cannot_be_paid_comes_back_alone_wherever_its_payee_lives() {
    let dev = Dev::start(2, 1).await;
    let (http, alice, bob) = (Http::new(&dev), dev.wallet(0, 100).await, dev.wallet(1, 0).await);
    for shard in [0, 1] {
        let (closed, unknown) = (dev.wallet(shard, 0).await, dev.unopened(shard));
        http.send(&format!("DELETE /v1/wallets/{closed}"), "").await.ok();
        let legs = [(bob, 10), (closed, 20), (unknown, 30)];
        let some = http
            .post("/v1/transfers", split(&format!("some-{shard}"), alice, &legs, "safe"))
            .await
            .ok();
        assert_eq!(statuses(&some), ["partly_refunded", "completed", "refunded", "refunded"]);
        assert_eq!(
            [&some["reason"], &some["legs"][2]["reason"]],
            ["payee_closed", "unknown_payee"]
        );
        let all = http
            .post("/v1/transfers", split(&format!("all-{shard}"), alice, &legs[1..], "safe"))
            .await
            .ok();
        assert_eq!(statuses(&all), ["refunded"; 3]);
    }
    assert_eq!(dev.finals([alice, bob]).await, [80, 20]);

    // A consumer that knows nothing of legs stays right.
    for (wallet, balance) in [(alice, 80), (bob, 20)] {
        let history = http.get(&format!("/v1/wallets/{wallet}/history")).await.ok();
        let sum = |side: &str| -> u64 {
            let events = history["events"].as_array().unwrap().iter();
            events
                .filter(|it| it[side] == json!(wallet))
                .map(|it| it["amount"].as_u64().unwrap())
                .sum()
        };
        assert_eq!(sum("credit") - sum("debit"), balance);
    }
}

#[tokio::test]
async fn bad_legs_get_a_clear_error_and_move_nothing() {
    let dev = Dev::start(2, 1).await;
    let (http, alice, bob) = (Http::new(&dev), dev.wallet(0, 100).await, dev.wallet(1, 0).await);
    let leg = json!({"to": bob, "amount": 1});
    for (fields, words) in [
        (json!({}), "missing field `to`"),
        (json!({"legs": []}), "from 1 to 16 legs"),
        (json!({"legs": vec![&leg; 17]}), "from 1 to 16 legs"),
        (json!({"legs": [leg, {"to": alice, "amount": 1}]}), "cannot pay itself"),
        (json!({"legs": [leg, {"to": bob, "amount": u64::MAX}]}), "add up to more than"),
        (json!({"legs": [{"to": bob, "amount": 0}]}), "from 1 to"),
        (json!({"legs": [[bob, 1]]}), "expected an object"),
        (json!({"legs": [{"to": bob, "amount": 1, "from": bob}]}), "unknown field `from`"),
        (json!({"legs": [leg], "amount": 1}), "either `legs`"),
        (json!({"legs": [leg], "to": bob}), "either `legs`"),
    ] {
        let mut body = fields;
        (body["key"], body["from"]) = (json!("k"), json!(alice));
        let alone = http.post("/v1/transfers", &body).await.problem(422, "invalid_input");
        let row = http.post("/v1/transfers/batch", json!([body])).await.ok()["results"][0].take();
        for problem in [alone, row] {
            has(&problem, json!({"code": "invalid_input", "effect": "none"}));
            assert!(problem["detail"].as_str().unwrap().contains(words), "{problem}");
        }
    }
    let most = http.post("/v1/transfers", split("k", alice, &[(bob, 1); 16], "safe")).await.ok();
    assert_eq!(statuses(&most), ["completed"; 17]);
    assert_eq!(dev.finals([alice, bob]).await, [84, 16]);
}

#[tokio::test]
async fn an_instant_split_can_be_spent_onward_and_is_reverted_whole() {
    let dev = Dev::start(3, 3).await;
    let (http, alice, bob) = (Http::new(&dev), dev.wallet(0, 100).await, dev.wallet(1, 0).await);
    let (carol, dave, erin) =
        (dev.wallet(2, 0).await, dev.wallet(1, 0).await, dev.wallet(2, 0).await);
    dev.strand_leader(0).await;
    let first = split("k", alice, &[(carol, 20), (bob, 80)], "instant");
    let first = http.post("/v1/transfers", first).await.ok();
    let onward = split("k", bob, &[(dave, 30), (erin, 40)], "instant");
    let onward = http.post("/v1/transfers", onward).await.ok();
    has(&onward, json!({"status": "tentative", "depends_on": [first["id"]]}));
    for (wallet, pending) in [(bob, 10), (carol, 20), (dave, 30), (erin, 40)] {
        dev.pending(wallet, pending).await;
    }

    dev.fault(Action::KillLeader, 0).await.unwrap();
    for (told, cause) in [(&first, &Value::Null), (&onward, &first["id"])] {
        let [id, ticket] = ["id", "ticket"].map(|name| told[name].as_str().unwrap());
        let path = format!("/v1/transfers/{id}?ticket={ticket}&wait=safe&timeout_ms=60000");
        let end = http.get(&path).await.ok();
        assert_eq!((statuses(&end), &end["caused_by"]), (vec!["reverted"; 3], cause));
    }
    for wallet in [bob, carol, dave, erin] {
        assert!(dev.pending(wallet, 0).await.r#final.is_zero());
    }
    assert_eq!(dev.finals([alice]).await, [100]);
}

#[tokio::test]
async fn a_safe_answer_waits_for_every_leg() {
    let dev = Dev::start(3, 1).await;
    let (http, alice) = (Http::new(&dev), dev.wallet(0, 100).await);
    let (bob, carol) = (dev.wallet(1, 0).await, dev.wallet(2, 0).await);
    let order = split("k", alice, &[(bob, 1), (carol, 2)], "safe");
    dev.fault(Action::PauseLeader, 2).await.unwrap();
    let problem = http.once("POST /v1/transfers", &order).await.problem(503, "unavailable");
    assert!(problem["detail"].as_str().unwrap().contains("shard 2 cannot be reached"), "{problem}");
    let so_far = http.get(&format!("/v1/transfers/{alice}:k")).await.ok();
    assert_eq!(statuses(&so_far), ["debited", "completed", "debited"]);
    dev.fault(Action::Heal, 2).await.unwrap();
    assert_eq!(statuses(&http.post("/v1/transfers", &order).await.ok()), ["completed"; 3]);
}

#[tokio::test]
async fn a_split_from_the_command_line_is_exported_and_restored() {
    let (dev, kept) = (Dev::start(2, 1).await, TempDir::new().unwrap());
    let (alice, bob, nobody) = (dev.wallet(0, 100).await, dev.wallet(1, 0).await, dev.unopened(0));
    let pay = format!(
        "transfer --key k --from {alice} --leg {bob}:90 --leg {nobody}:10 --reference order-17"
    );
    let paid = dev.run(&pay).await;
    paid.says(3, "partly_refunded").says(3, &format!("completed  {alice}:k~0  90 to {bob}"));
    dev.run(&format!("lookup {alice}:k~0")).await.says(0, &format!("to {bob}  \"order-17\""));
    dev.run(&format!("{pay} --amount 100")).await.says(2, "cannot be used with");
    dev.run(&format!("{pay} --leg 7")).await.says(2, "WALLET:AMOUNT");
    dev.run(&format!("{pay} --leg {alice}:1")).await.says(3, "cannot pay itself");

    let (backup, csv) = (kept.path().join("backup"), kept.path().join("csv"));
    dev.run(&format!("backup {}", backup.display())).await.says(0, "balanced");
    dev.run(&format!("export {} --from {}", csv.display(), backup.display()))
        .await
        .says(0, "history");
    let mut changes = BTreeMap::<_, i64>::new();
    for row in
        rows(&csv.join("history.csv")).iter().filter(|it| it["reference"].contains("order-17"))
    {
        let place =
            (row["id"].split_once(':').unwrap().1.to_owned(), row["wallet"].parse().unwrap());
        *changes.entry(place).or_default() += row["change"].parse::<i64>().unwrap();
    }
    let expected = [("k~0", alice, -90), ("k~0", bob, 90), ("k~1", alice, 0)];
    assert_eq!(changes, expected.map(|(leg, wallet, by)| ((leg.into(), wallet), by)).into());

    let dev = replace(dev, &backup).await;
    assert_eq!(dev.run(&pay).await.stdout, paid.stdout);
    assert_eq!(dev.finals([alice, bob]).await, [10, 90]);
}

#[tokio::test]
async fn a_split_captures_only_its_payers_hold() {
    let dev = Dev::start(2, 1).await;
    let (http, alice, bob) = (Http::new(&dev), dev.wallet(0, 100).await, dev.wallet(1, 100).await);
    for from in [alice, bob] {
        let hold = json!({"key": "h", "from": from, "amount": 100, "expires_in_ms": 600_000});
        http.post("/v1/holds", hold).await.ok();
    }
    let mut order = split("k", alice, &[(bob, 30), (dev.unopened(0), 5)], "safe");
    order["keep"] = json!(true);
    for (hold, words) in
        [(json!(null), "needs a `hold`"), (json!(format!("{bob}:h")), "another wallet")]
    {
        order["hold"] = hold;
        let problem = http.post("/v1/transfers", &order).await.problem(422, "invalid_input");
        assert!(problem["detail"].as_str().unwrap().contains(words), "{problem}");
    }
    order["hold"] = json!(format!("{alice}:h"));
    let row = http.post("/v1/transfers/batch", json!([order])).await.ok()["results"][0].take();
    has(&row, json!({"status": "partly_refunded", "hold": order["hold"], "keep": true}));
    has(&http.get(&format!("/v1/wallets/{alice}")).await.ok(), json!({"final": 70, "held": 65}));
    order["keep"] = json!(false);
    http.post("/v1/transfers", &order).await.problem(409, "conflict");

    let rest = format!("transfer --key rest --from {alice} --to {bob} --amount 1 --hold");
    dev.run(&format!("{rest} {bob}:h")).await.says(1, "another wallet");
    dev.run(&format!("{rest} {alice}:h")).await.says(0, &format!("out of the hold {alice}:h"));
    has(&http.get(&format!("/v1/wallets/{alice}")).await.ok(), json!({"final": 69, "held": 0}));
}
