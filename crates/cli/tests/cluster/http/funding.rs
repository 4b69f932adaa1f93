//! Spending money that is on its way, through the gateway and the command line.

use serde_json::{Value, json};
use tollgate_client::new_key;
use tollgate_ledger::{Grant, Scope, Tier, WalletId};
use tollgate_local::Action;
use tollgate_wire::{Request, Token};
use uuid::Builder;

use super::{Answer, Http, has};
use crate::harness::{Daemon, Dev, until};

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
        .says(5, "was not made: the money for this transfer may still arrive, since shard 0");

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

#[tokio::test]
async fn a_payment_that_names_nothing_keeps_its_key_too_and_is_told_which_shard_is_away() {
    let dev = Dev::start(2, 1).await;
    let (http, employer) = (Http::new(&dev), dev.wallet(0, 2_000).await);
    let (bob, landlord) = (dev.wallet(1, 0).await, dev.wallet(1, 0).await);
    dev.fault(Action::LoseMajority, 1).await.unwrap();
    http.pay("salary", employer, bob, 2_000, "fast").await;
    dev.fault(Action::LoseMajority, 0).await.unwrap();
    dev.fault(Action::Heal, 1).await.unwrap();
    until(async || http.get(&format!("/v1/wallets/{bob}")).await, |it| it.status == 200).await;

    let rent = payment("rent", bob, landlord, 900, &[]);
    let overdraft = payment("yacht", bob, landlord, 9_000, &[]);
    for body in [&rent, &overdraft] {
        let answer = http.post("/v1/transfers", body).await;
        has(&answer.problem(429, "funds_pending"), json!({"effect": "none", "shard": 0}));
    }

    dev.fault(Action::Heal, 0).await.unwrap();
    for (body, status) in [(&rent, "completed"), (&overdraft, "rejected")] {
        let send = async || http.post("/v1/transfers", body).await;
        has(&until(send, |it| it.status != 429).await.ok(), json!({"status": status}));
    }
}

#[tokio::test]
async fn the_command_line_tries_again_until_the_funding_has_arrived() {
    let dev = Dev::start(2, 1).await;
    let (http, employer) = (Http::new(&dev), dev.wallet(0, 100).await);
    let (bob, landlord) = (dev.wallet(1, 0).await, dev.wallet(1, 0).await);
    dev.fault(Action::LoseMajority, 1).await.unwrap();
    http.pay("salary", employer, bob, 100, "fast").await;
    dev.fault(Action::PauseLeader, 0).await.unwrap();
    dev.fault(Action::Heal, 1).await.unwrap();
    http.get(&format!("/v1/wallets/{bob}")).await.ok();

    let rent = format!("--from {bob} --to {landlord} --amount 100 --after {employer}:salary");
    let mut command = Daemon::start(dev.command(&format!("transfer --key rent {rent}")));
    command.prints("trying again").await;
    dev.fault(Action::Heal, 0).await.unwrap();
    assert_eq!(command.ended().await, Some(0));
    assert_eq!(dev.finals([bob, landlord]).await, [0, 100]);
}

fn payment(key: &str, from: WalletId, to: WalletId, amount: u64, after: &[String]) -> Value {
    json!({"key": key, "from": from, "to": to, "amount": amount, "after": after})
}

/// Sends a batch, and gives each row's `code`, or its `status` if it has none.
pub(super) async fn send_batch(http: &Http, rows: &[Value]) -> Vec<String> {
    let answer = http.post("/v1/transfers/batch", json!(rows)).await.ok();
    let word = |row: &Value| row.get("code").unwrap_or(&row["status"]).as_str().unwrap().into();
    answer["results"].as_array().unwrap().iter().map(word).collect()
}

#[tokio::test]
async fn a_chain_in_one_batch_keeps_its_keys_while_its_first_row_is_undecided() {
    let dev = Dev::start(2, 1).await;
    let (http, employer) = (Http::new(&dev), dev.wallet(0, 100).await);
    let (bob, carol, dave) =
        (dev.wallet(1, 0).await, dev.wallet(1, 0).await, dev.wallet(1, 0).await);
    let (erin, shop) = (dev.wallet(1, 5).await, dev.wallet(1, 0).await);
    dev.fault(Action::LoseMajority, 0).await.unwrap();

    let rows = [
        payment("k", employer, bob, 100, &[]),
        payment("k", bob, carol, 100, &[format!("{employer}:k")]),
        payment("k", carol, dave, 100, &[format!("{bob}:k")]),
        payment("k", dave, shop, 100, &[format!("{carol}:k")]),
        // The row that this one names pays another wallet, so it is not waited for.
        payment("k", erin, shop, 5, &[format!("{employer}:k")]),
    ];
    assert_eq!(
        send_batch(&http, &rows).await,
        ["unavailable", "funds_pending", "funds_pending", "funds_pending", "completed"]
    );

    dev.fault(Action::Heal, 0).await.unwrap();
    let is_decided = |word: &String| word == "completed" || word == "rejected";
    until(async || send_batch(&http, &rows).await, |words| words.iter().all(is_decided)).await;
    assert_eq!(dev.finals([shop]).await, [105]);
}

#[tokio::test]
async fn a_row_goes_once_its_funding_is_decided_and_is_not_overtaken_by_its_payers_next() {
    let dev = Dev::start(2, 1).await;
    let (http, employer) = (Http::new(&dev), dev.wallet(0, 5).await);
    let (bob, shop) = (dev.wallet(1, 10).await, dev.wallet(1, 0).await);
    let rows = [
        payment("salary", employer, bob, 5, &[]),
        payment("bonus", employer, bob, 1_000, &[]),
        payment(
            "rent",
            bob,
            shop,
            15,
            &[format!("{employer}:salary"), format!("{employer}:bonus")],
        ),
        payment("coffee", bob, shop, 10, &[]),
    ];
    let is_decided = |word: &String| word == "completed" || word == "rejected";
    let words =
        until(async || send_batch(&http, &rows).await, |words| words.iter().all(is_decided)).await;
    assert_eq!(words, ["completed", "rejected", "completed", "rejected"]);
}

#[tokio::test]
async fn nor_is_a_row_overtaken_that_was_not_sent_because_its_funding_is_undecided() {
    let dev = Dev::start(2, 1).await;
    let (http, employer) = (Http::new(&dev), dev.wallet(0, 5).await);
    let (bob, shop) = (dev.wallet(1, 10).await, dev.wallet(1, 0).await);
    dev.fault(Action::LoseMajority, 0).await.unwrap();
    let rows = [
        payment("salary", employer, bob, 5, &[]),
        payment("rent", bob, shop, 15, &[format!("{employer}:salary")]),
        payment("coffee", bob, shop, 10, &[]),
    ];
    // Once the gateway has given up on that shard, the whole batch does not run out of time.
    assert_eq!(send_batch(&http, &rows[..1]).await, ["unavailable"]);
    let is_through = |words: &Vec<String>| words[2] != "unavailable";
    let words = until(async || send_batch(&http, &rows).await, is_through).await;
    assert_eq!(words[..2], ["unavailable", "funds_pending"]);

    dev.fault(Action::Heal, 0).await.unwrap();
    let is_decided = |word: &String| word == "completed" || word == "rejected";
    let words =
        until(async || send_batch(&http, &rows).await, |words| words.iter().all(is_decided)).await;
    assert_eq!(words, ["completed", "completed", "rejected"], "the later row took the money");
}

/// Each shard commits a revocation by itself, and one that is down misses it.
#[tokio::test]
async fn a_row_keeps_its_key_if_only_its_fundings_shard_has_revoked_the_token() {
    let dev = Dev::start_with(2, 1, |config| config.secure = true).await;
    let (bank, employer) = (dev.wallet(0, 100).await, dev.wallet(1, 0).await);
    let (erin, bob) = (dev.wallet(1, 5).await, dev.wallet(1, 0).await);
    let grant = |name: &str, scopes: &[Scope]| Grant {
        token: Token::from(name).hash(),
        name: name.into(),
        scopes: scopes.into(),
    };
    for name in ["old", "new"] {
        dev.client.grant(grant(name, &[Scope::Transfer])).await.unwrap();
    }
    dev.client.insist(0, Request::Grant(grant("old", &[]).into())).await.unwrap();

    let rows = [
        payment("k", bank, employer, 100, &[]),
        payment("k", employer, bob, 100, &[format!("{bank}:k")]),
        payment("k", erin, bob, 5, &[]),
    ];
    // The gateway checks the token of a batch with each shard in turn.
    let old = Http::new(&dev).with("authorization", "Bearer old");
    let send = async || old.post("/v1/transfers/batch", json!(rows)).await;
    let is_through =
        |answer: &Answer| answer.status == 200 && !answer.text.contains(r#""code":"unavailable""#);
    let results = &until(send, is_through).await.ok()["results"];
    has(&results[0], json!({"code": "unauthenticated"}));
    has(&results[2], json!({"status": "completed"}));

    let new = Http::new(&dev).with("authorization", "Bearer new");
    let is_decided = |word: &String| word == "completed" || word == "rejected";
    let words =
        until(async || send_batch(&new, &rows).await, |words| words.iter().all(is_decided)).await;
    assert_eq!(words, ["completed"; 3]);
    let id = format!("{employer}:k");
    has(&results[1], json!({"code": "unauthenticated", "effect": "none", "id": id}));
}

/// Such a key is taken once the clock of its shard's leader has come near enough.
#[tokio::test]
async fn a_row_keeps_its_key_if_its_fundings_key_is_dated_too_far_ahead() {
    let dev = Dev::start_with(2, 1, |config| config.settings.retention_hours = Some(24.0)).await;
    let (http, bank) = (Http::new(&dev), dev.wallet(0, 100).await);
    let (employer, bob) = (dev.wallet(1, 0).await, dev.wallet(1, 0).await);
    let early = Builder::from_unix_timestamp_millis(1 << 47, &[0; 10]).into_uuid().to_string();
    let key = new_key().to_string();
    let rows = [
        payment(&early, bank, employer, 100, &[]),
        payment(&key, employer, bob, 100, &[format!("{bank}:{early}")]),
    ];
    let is_through = |words: &Vec<String>| words.iter().all(|word| word != "unavailable");
    let words = until(async || send_batch(&http, &rows).await, is_through).await;
    assert_eq!(words, ["invalid_key", "funds_pending"]);

    dev.pay(bank, employer, 100, Tier::Safe).await;
    has(&http.pay(&key, employer, bob, 100, "safe").await, json!({"status": "completed"}));
}
