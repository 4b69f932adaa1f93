//! Runs over HTTP.

use tollgate_client::runs::{Payment, Run};
use tollgate_ledger::{Amount, RunId};

use super::*;

async fn firm() -> (Dev, Http) {
    let dev = Dev::start(2, 1).await;
    let http = Http::new(&dev);
    http.post("/v1/wallets", json!({"ids": [1, 2, 3, 4]})).await.ok();
    http.post("/v1/issues", json!({"key": "funds", "to": 1, "amount": 100})).await.ok();
    (dev, http)
}

fn run(rows: &[(u64, u64)], mut more: Value) -> Value {
    let rows = rows.iter().map(|(to, amount)| json!({"from": 1, "to": to, "amount": amount}));
    let fields = more.as_object_mut().unwrap();
    fields.entry("name").or_insert("jan".into());
    fields.extend([("owner".into(), 1.into()), ("rows".into(), rows.collect())]);
    more
}

#[tokio::test]
async fn a_run_is_checked_paid_read_and_amended_by_its_revision() {
    let (_dev, http) = firm().await;
    let pay = async |rows, more| http.post("/v1/runs", run(rows, more)).await;
    let (first, longer) = (&[(2, 10), (3, 20)][..], &[(2, 10), (3, 20), (4, 5)][..]);
    has(
        &pay(first, json!({"dry_run": true})).await.ok(),
        json!({"status": "ready", "revision": 0}),
    );
    has(&pay(&[(2, 101)], json!({})).await.ok(), json!({"status": "declined", "revision": 0}));
    http.get("/v1/runs/jan?owner=1").await.problem(404, "not_found");

    for earlier in [false, true] {
        let paid = pay(first, json!({"count": 2, "total": 30})).await.ok();
        has(&paid, json!({"status": "completed", "revision": 1, "missing": []}));
        has(
            &paid["rows"][1],
            json!({"id": "1:jan.to3", "status": "completed", "earlier": earlier}),
        );
    }
    let conflict = pay(longer, json!({})).await.problem(409, "conflict");
    has(&conflict["run"], json!({"status": "conflict", "revision": 1}));
    has(&conflict["run"]["rows"][2], json!({"status": "conflict", "to": 4}));
    pay(longer, json!({"amend": 2})).await.problem(409, "conflict");
    for _ in 0..2 {
        has(
            &pay(longer, json!({"amend": 1})).await.ok(),
            json!({"status": "completed", "revision": 2}),
        );
    }
    let conflict = pay(first, json!({"amend": 2})).await.problem(409, "conflict");
    has(&conflict["run"]["missing"][0], json!({"id": "1:jan.to4", "status": "completed"}));
    let repeat = pay(first, json!({"name": "Jan"})).await.problem(409, "conflict");
    has(&repeat["run"]["rows"][0], json!({"status": "repeat"}));

    let read = http.get("/v1/runs/jan?owner=1").await.ok();
    assert_eq!((&read["status"], read["rows"].as_array().unwrap().len()), (&"completed".into(), 3));
    http.get("/v1/runs/jan").await.problem(404, "not_found");
    has(&http.get("/v1/wallets/1").await.ok(), json!({"final": 65, "held": 0}));
}

#[tokio::test]
async fn a_run_with_a_flaw_pays_nobody() {
    let (_dev, http) = firm().await;
    let mixed =
        json!([{"from": 1, "to": 2, "amount": 1, "key": "a"}, {"from": 1, "to": 3, "amount": 1}]);
    for body in [
        run(&[], json!({})),
        run(&[(2, 1), (1, 1)], json!({})),
        run(&[(2, u64::MAX), (3, 1)], json!({})),
        run(&[(2, 1)], json!({"total": 2})),
        run(&[(2, 1)], json!({"total": -1})),
        run(&[(2, 1)], json!({"count": 2})),
        run(&[(2, 1)], json!({"tier": "instant"})),
        run(&[(2, 1)], json!({"hold_for_ms": 0})),
        json!({"name": "jan", "rows": mixed}),
        json!({"name": "jan", "rows": [[1, 2, 3]]}),
    ] {
        let problem = http.post("/v1/runs", body).await.problem(422, "invalid_input");
        has(&problem, json!({"effect": "none"}));
    }
    has(&http.get("/v1/wallets/1").await.ok(), json!({"final": 100, "held": 0}));
}

#[tokio::test]
async fn a_small_request_cannot_make_a_gateway_read_a_huge_run() {
    let (dev, http) = firm().await;
    http.post("/v1/issues", json!({"key": "more", "to": 1, "amount": 60_000})).await.ok();
    let [from, to] = ["1", "2"].map(|id| id.parse().unwrap());
    let row = Payment { from, to, amount: Amount(1), reference: None, key: None };
    let id = RunId { owner: Some(from), name: "jan".parse().unwrap() };
    assert!(dev.client.pay_run(&Run::new(id, vec![row; 60_001])).await.unwrap().is_paid());
    http.post("/v1/runs", run(&[(2, 1)], json!({}))).await.problem(422, "invalid_input");
    http.get("/v1/runs/jan?owner=1").await.problem(422, "invalid_input");
}

#[tokio::test]
async fn a_run_goes_on_once_its_caller_has_hung_up() {
    let (dev, http) = firm().await;
    // The payee's balance is read before any row is sent, and is on this shard.
    let node = tollgate_wire::Node { shard: 0, seat: 0 };
    dev.pause(node).await;
    let request = http.request("POST /v1/runs").body(run(&[(2, 10)], json!({})).to_string());
    request.timeout(std::time::Duration::from_secs(1)).send().await.unwrap_err();
    dev.resume(node).await;
    until(async || http.get("/v1/wallets/2").await.ok(), |it| it["final"] == 10).await;
}

#[tokio::test]
async fn only_a_revision_that_the_run_has_had_can_be_amended() {
    let (_dev, http) = firm().await;
    let pay = async |amend| http.post("/v1/runs", run(&[(2, 10)], json!({"amend": amend}))).await;
    has(&pay(1).await.problem(409, "conflict"), json!({"effect": "none"}));
    has(&pay(0).await.ok(), json!({"status": "completed", "revision": 1}));
    pay(2).await.problem(409, "conflict");
}

#[tokio::test]
async fn an_amendment_fences_every_earlier_request_although_it_changes_nothing() {
    let (_dev, http) = firm().await;
    let pay = async |body: &Value| http.post("/v1/runs", body.clone()).await;
    let fund = async |key| {
        http.post("/v1/issues", json!({"key": key, "to": 1, "amount": 100})).await.ok();
    };
    for (key, delayed, revision) in
        [("a", run(&[(2, 101)], json!({})), 0), ("b", run(&[(2, 201)], json!({"amend": 1})), 2)]
    {
        has(&pay(&delayed).await.ok(), json!({"status": "declined", "revision": revision}));
        for _ in 0..2 {
            let given_up = pay(&run(&[], json!({"amend": revision}))).await.ok();
            assert_eq!(given_up["status"], "completed");
        }
        fund(key).await;
        pay(&delayed).await.problem(409, "conflict");
    }
    has(&http.get("/v1/runs/jan?owner=1").await.ok(), json!({"revision": 3, "rows": []}));
    has(&http.get("/v1/wallets/1").await.ok(), json!({"final": 300, "held": 0}));
}

#[tokio::test]
async fn a_run_does_not_grow_too_large_by_being_sent_again() {
    let dev = Dev::start_with(2, 1, |config| config.secure = true).await;
    let (from, to) = (dev.wallet(0, 20_000).await, dev.unopened(0));
    // This token cannot check the payee, so each try fails and takes a revision.
    let line = format!("token create firm --scopes read,transfer --wallets {from} --json");
    let token = dev.run(&line).await.json()["token"].as_str().unwrap().into();
    let row = Payment { from, to, amount: Amount(1), reference: None, key: None };
    let id = RunId { owner: Some(from), name: "jan".parse().unwrap() };
    let (firm, run) = (dev.client.with_token(Some(token)), Run::new(id, vec![row; 20_000]));
    for revision in 1..=4 {
        assert_eq!(firm.pay_run(&run).await.unwrap().revision, revision);
    }
    dev.client.open([to]).await.unwrap();
    let rows = vec![json!({"from": from.get(), "to": to.get(), "amount": 1}); 20_000];
    let body = json!({"name": "jan", "owner": from.get(), "rows": rows});
    let http = Http::new(&dev)
        .with("authorization", format!("Bearer {}", dev.root_token().unwrap().expose()));
    assert_eq!(http.post("/v1/runs", body).await.ok()["status"], "completed");
    assert_eq!(http.get(&format!("/v1/runs/jan?owner={from}")).await.ok()["status"], "completed");
}

#[tokio::test]
async fn an_amendment_that_is_declined_fences_too_and_is_paid_when_it_is_sent_again() {
    let (_dev, http) = firm().await;
    let pay = async |rows, more| http.post("/v1/runs", run(rows, more)).await;
    let (first, mistyped, last) = (&[(2, 150)][..], &[(9, 120)][..], &[(3, 120)][..]);
    has(&pay(first, json!({})).await.ok(), json!({"status": "declined", "revision": 0}));
    for (rows, amend) in [(mistyped, 0), (last, 1)] {
        let answer = pay(rows, json!({"amend": amend})).await.ok();
        has(&answer, json!({"status": "declined", "revision": amend + 1}));
    }
    http.post("/v1/issues", json!({"key": "more", "to": 1, "amount": 100})).await.ok();
    http.post("/v1/wallets", json!({"id": 9})).await.ok();
    pay(first, json!({})).await.problem(409, "conflict");
    pay(mistyped, json!({"amend": 0})).await.problem(409, "conflict");
    assert_eq!(pay(last, json!({"amend": 1})).await.ok()["status"], "completed");
    has(&http.get("/v1/wallets/1").await.ok(), json!({"final": 80, "held": 0}));
}

#[tokio::test]
async fn withdrawn_rows_take_none_of_the_gateways_budget() {
    let (_dev, http) = firm().await;
    // Each amendment is declined for a payee that is not open, and withdraws the rows of the one before.
    for revision in 0..4 {
        let rows = vec![(100 + revision, 1); 20_000];
        let answer = http.post("/v1/runs", run(&rows, json!({"amend": revision}))).await.ok();
        assert_eq!(answer["status"], "declined");
    }
    assert_eq!(http.get("/v1/runs/jan?owner=1").await.ok()["revision"], 4);
    http.post("/v1/wallets", json!({"id": 100})).await.ok();
    let paid = http.post("/v1/runs", run(&[(100, 1)], json!({"amend": 4}))).await.ok();
    has(&paid["rows"][0], json!({"id": "1:jan.to100.try2", "status": "completed"}));
}
