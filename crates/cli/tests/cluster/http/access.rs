//! Who gets in.

use futures::future::join_all;
use serde_json::json;
use tokio::{io::AsyncWriteExt, net::TcpStream};
use tokio_rustls::TlsConnector;
use tollgate_ledger::{Grant, Scope, TokenLimits};
use tollgate_local::Action;
use tollgate_wire::{Token, tls};

use super::Http;
use crate::harness::{Dev, patiently, until};

#[tokio::test]
async fn no_page_of_another_origin_can_drive_a_dev_cluster() {
    let dev = Dev::start(1, 1).await;
    let (http, alice) = (Http::new(&dev), dev.wallet(0, 0).await);
    let issue = json!({"key": "k", "to": alice, "amount": 5});
    let rebound = format!("evil.example:{}", dev.port());
    let pages = [
        http.with("origin", "http://evil.example"),
        http.with("origin", "http://127.0.0.1:1"),
        http.with("origin", "null"),
        http.with("sec-fetch-site", "cross-site"),
        http.with("sec-fetch-site", "same-site"),
        http.with("host", &rebound).with("origin", format!("http://{rebound}")),
        http.with("host", "127.0.0.1.evil.example"),
    ];
    for page in pages {
        page.post("/v1/issues", &issue).await.problem(403, "foreign_origin");
        page.get("/v1/status").await.problem(403, "foreign_origin");
    }
    assert_eq!(dev.finals([alice]).await, [0]);

    let own = http.with("origin", dev.url()).with("sec-fetch-site", "same-origin");
    own.post("/v1/issues", &issue).await.ok();
    assert_eq!(http.with("sec-fetch-site", "cross-site").get("/").await.status, 200);
}

#[tokio::test]
async fn a_caller_without_a_genuine_token_cannot_spend_the_budget() {
    let dev = Dev::start_with(1, 1, |config| config.secure = true).await;
    let nobody = Http::new(&dev);
    let guesser = nobody.with("authorization", "Bearer guess");
    let root =
        nobody.with("authorization", format!("Bearer {}", dev.root_token().unwrap().expose()));
    let large = " ".repeat(3 << 20) + r#"{"id": 1}"#;
    root.post("/v1/wallets", &large).await.ok();

    // Twice the budget, in bodies that never end.
    let ca_pem = std::fs::read(dev.ca_path().unwrap()).unwrap();
    let tls = TlsConnector::from(tls::client_config(&ca_pem).unwrap());
    let hog = async |token| {
        let socket = TcpStream::connect(("127.0.0.1", dev.port())).await.unwrap();
        let mut hog = tls.connect("127.0.0.1".try_into().unwrap(), socket).await.unwrap();
        let head = "POST /v1/issues HTTP/1.1\r\nHost: localhost\r\nContent-Length: 4000000";
        let request = format!("{head}\r\n{token}\r\n{}", " ".repeat(1 << 20));
        // The gateway may have given up on it already.
        _ = async { hog.write_all(request.as_bytes()).await.and(hog.flush().await) }.await;
        hog
    };
    let _hogs =
        join_all(["", "Authorization: Bearer guess\r\n"].repeat(64).into_iter().map(hog)).await;
    for _ in 0..5 {
        root.post("/v1/wallets", &large).await.ok();
    }
    // A short batch of junk would have a long answer, which is charged until it is read.
    let junk = guesser.post("/v1/transfers/batch", json!(vec![1; 2_000])).await;
    assert_eq!(junk.problem(401, "unauthenticated")["effect"], "none");
    guesser.post("/v1/wallets", &large).await.problem(401, "unauthenticated");
}

/// A caller whose token has only this scope.
async fn caller_with(dev: &Dev, scope: Scope) -> Http {
    let token = Token::from(scope.name());
    let grant = Grant { token: token.hash(), name: scope.name().into(), scopes: vec![scope] };
    dev.client.grant(grant).await.unwrap();
    Http::new(dev).with("authorization", format!("Bearer {}", token.expose()))
}

/// Only the gateway ever reads junk. So an answer about the junk shows that it was let in, and was
/// charged to the budget.
#[tokio::test]
async fn the_budget_is_spent_only_once_a_leader_has_vouched_for_the_transfer_scope() {
    let dev = Dev::start_with(1, 1, |config| config.secure = true).await;
    let (payer, reader) =
        (caller_with(&dev, Scope::Transfer).await, caller_with(&dev, Scope::Read).await);
    let (batch, large) = (json!([1]), "x".repeat(1 << 20));
    payer.post("/v1/transfers/batch", &batch).await.ok();
    payer.post("/v1/transfers", &large).await.problem(400, "malformed_json");
    reader.post("/v1/transfers/batch", &batch).await.problem(403, "forbidden");
    reader.post("/v1/transfers", &large).await.problem(403, "forbidden");

    dev.fault(Action::LoseMajority, 0).await.unwrap();
    let guesser = Http::new(&dev).with("authorization", "Bearer guess");
    guesser.once("POST /v1/transfers/batch", &batch).await.problem(503, "unavailable");
    guesser.once("POST /v1/transfers", &large).await.problem(503, "unavailable");
}

#[tokio::test]
async fn only_a_token_that_may_read_competes_for_the_places_of_streams() {
    let dev = Dev::start_with(16, 1, |config| config.secure = true).await;
    let (reader, payer) =
        (caller_with(&dev, Scope::Read).await, caller_with(&dev, Scope::Transfer).await);
    let guesser = Http::new(&dev).with("authorization", "Bearer guess");
    let all_but_one = join_all((1..2_048 / 16).map(|_| reader.events(""))).await;
    let resumed = format!("cursor={}", all_but_one[0].last_id);

    // Whoever held the last place for a moment would have the others refused as overloaded.
    dev.fault(Action::PauseLeader, 5).await.unwrap();
    let intrude = async |_| {
        guesser.get("/v1/events").await.problem(401, "unauthenticated");
        payer.get("/v1/events").await.problem(403, "forbidden");
    };
    let (_, _last) = tokio::join!(join_all((0..20).map(intrude)), reader.events(&resumed));
    intrude(0).await;
    reader.get("/v1/events").await.problem(429, "overloaded");
}

/// Bug 367.
#[tokio::test]
async fn a_token_that_has_all_its_streams_leaves_some_for_others() {
    let dev = Dev::start_with(16, 1, |config| config.secure = true).await;
    let (reader, admin) =
        (caller_with(&dev, Scope::Read).await, caller_with(&dev, Scope::Admin).await);
    let _all = join_all((0..2_048 / 16).map(|_| reader.events(""))).await;
    reader.get("/v1/events?shard=0").await.problem(429, "overloaded");
    admin.events("").await;
}

#[tokio::test]
async fn only_a_token_that_may_ask_takes_a_place_to_wait_for_a_dead_shard() {
    let dev = Dev::start_with(2, 1, |config| config.secure = true).await;
    let (reader, payer) =
        (caller_with(&dev, Scope::Read).await, caller_with(&dev, Scope::Transfer).await);
    let guesser = Http::new(&dev).with("authorization", "Bearer guess");
    dev.fault(Action::LoseMajority, 1).await.unwrap();

    // The shard that would have refused these tokens is the one that is down.
    let lookup = "/v1/transfers/1:k?wait=safe&timeout_ms=3000";
    reader.once("GET /v1/wallets/1", "").await.problem(503, "unavailable");
    guesser.once(&format!("GET {lookup}"), "").await.problem(401, "unauthenticated");
    payer.once(&format!("GET {lookup}"), "").await.problem(403, "forbidden");
}

#[tokio::test]
async fn a_reader_gets_no_audit_even_beside_an_auditor() {
    let dev = Dev::start_with(2, 1, |config| config.secure = true).await;
    let mut callers = Vec::new();
    for (scope, status) in [(Scope::Audit, 200), (Scope::Read, 403)] {
        let token = Token::from(scope.name());
        let grant = Grant { token: token.hash(), name: scope.name().into(), scopes: vec![scope] };
        dev.client.grant(grant).await.unwrap();
        let http = Http::new(&dev).with("authorization", format!("Bearer {}", token.expose()));
        callers.push(async move {
            for _ in 0..200 {
                assert_eq!(http.send("POST /v1/checkpoints", "").await.status, status);
            }
        });
    }
    tokio::join!(callers.remove(0), callers.remove(0));
}

#[tokio::test]
async fn each_request_needs_its_scope_even_when_the_answer_is_cached() {
    let dev = Dev::start_with(2, 1, |config| config.secure = true).await;
    let (nobody, alice, bob) = (Http::new(&dev), dev.wallet(0, 100).await, dev.wallet(1, 0).await);
    let bearing =
        |token: &Token| nobody.with("authorization", format!("Bearer {}", token.expose()));
    let tokens = Scope::ALL.map(|scope| (scope, Token::from(scope.name())));
    for (scope, token) in &tokens {
        let grant = Grant { token: token.hash(), name: scope.name().into(), scopes: vec![*scope] };
        dev.client.grant(grant).await.unwrap();
    }
    let payment = json!({"key": "k", "from": alice, "to": bob, "amount": 1});
    let cases = [
        (Scope::Transfer, "POST /v1/transfers".into(), payment.to_string()),
        (Scope::Transfer, "POST /v1/transfers/batch".into(), json!([payment]).to_string()),
        (Scope::Transfer, "POST /v1/transfers/cancel".into(), payment.to_string()),
        (Scope::Transfer, "POST /v1/wallets".into(), json!({"id": 99}).to_string()),
        (
            Scope::Issue,
            "POST /v1/issues".into(),
            json!({"key": "i", "to": bob, "amount": 1}).to_string(),
        ),
        (Scope::Read, format!("GET /v1/transfers/{alice}:k"), String::new()),
        (Scope::Read, format!("GET /v1/wallets/{alice}"), String::new()),
        (Scope::Read, format!("GET /v1/wallets/{alice}/history"), String::new()),
        (Scope::Read, "GET /v1/status".into(), String::new()),
        (Scope::Read, "GET /v1/machines".into(), String::new()),
        (Scope::Read, "GET /v1/reverts".into(), String::new()),
        (Scope::Read, "GET /metrics".into(), String::new()),
    ];
    for (needed, line, body) in cases {
        println!("{line}");
        let covers = |scope| {
            scope == needed
                || matches!(
                    (scope, needed),
                    (Scope::Admin | Scope::Freeze | Scope::Audit, Scope::Read)
                )
        };
        let (allowed, others): (Vec<_>, Vec<_>) = tokens.iter().partition(|each| covers(each.0));
        for (_, token) in allowed {
            assert_eq!(bearing(token).send(&line, &body).await.status, 200);
        }
        nobody.send(&line, &body).await.problem(401, "unauthenticated");
        bearing(&"guess".into()).send(&line, &body).await.problem(401, "unauthenticated");
        for (_, token) in others {
            bearing(token).send(&line, &body).await.problem(403, "forbidden");
        }
    }
    let [reader, payer, ..] = tokens.each_ref().map(|(_, token)| bearing(token));
    payer.get("/v1/events").await.problem(403, "forbidden");
    reader.post("/v1/checkpoints", "").await.problem(403, "forbidden");
    let audit = bearing(dev.root_token().unwrap()).post("/v1/checkpoints", "").await.ok();
    let summed = async || reader.get("/v1/status").await.ok()["checkpoint"]["number"].as_u64();
    until(summed, |number| *number >= audit["number"].as_u64()).await;
    nobody.get("/healthz").await.ok();

    let mut events = reader.events("").await;
    dev.client.revoke(tokens[0].1.hash(), "read").await.unwrap();
    reader.get("/v1/status").await.problem(401, "unauthenticated");
    patiently(async { while events.message().await.unwrap()["code"] != "unauthenticated" {} })
        .await;
    assert_eq!(events.message().await, None);
}

/// Bug 364.
#[tokio::test]
async fn a_wallet_out_of_range_is_refused_truthfully_beside_others() {
    let dev = Dev::start_with(2, 1, |config| config.secure = true).await;
    let (own, foreign) = (dev.wallet(0, 100).await, dev.wallet(1, 100).await);
    let token = Token::from("shop").hash();
    let grant = Grant { token, name: "shop".into(), scopes: vec![Scope::Transfer] };
    let wallets = Some([&own.to_string(), "100"].map(|it| it.parse().unwrap()).into());
    dev.client.grant_within(grant, TokenLimits { wallets, ..Default::default() }).await.unwrap();
    let shop = Http::new(&dev).with("authorization", "Bearer shop");

    let batch = json!([
        {"key": "a", "from": foreign, "to": own, "amount": 1},
        {"key": "b", "from": own, "to": foreign, "amount": 1, "after": [format!("{foreign}:a")]},
    ]);
    let results = &shop.post("/v1/transfers/batch", batch).await.ok()["results"];
    assert_eq!([&results[0]["code"], &results[1]["status"]], ["forbidden", "completed"]);

    let partly = shop.post("/v1/wallets", json!({"ids": [100, 101]})).await;
    assert_eq!(partly.problem(403, "forbidden")["effect"], "unknown");
}
