//! Bug 310: each operation of the OpenAPI document refuses whatever the document does not give it.

use serde_json::{Value, json};

use super::Http;
use crate::harness::Dev;

/// A request that would succeed, and change something if it can.
struct Example {
    /// Its method and path.
    line: String,
    body: Option<Value>,
}

/// One for each operation. Wallet 1 has money, and wallet 2 is empty.
async fn examples(http: &Http) -> Vec<Example> {
    let payment = json!({"key": "k", "from": 1, "to": 2, "amount": 5});
    let body = |path: &str| match path {
        "/v1/transfers" | "/v1/transfers/cancel" => payment.clone(),
        "/v1/transfers/batch" => json!({"transfers": [payment]}),
        "/v1/issues" => json!({"key": "k", "to": 1, "amount": 5}),
        "/v1/redemptions" | "/v1/holds" => json!({"key": "k", "from": 1, "amount": 5}),
        "/v1/runs" => json!({"name": "k", "rows": [{"from": 1, "to": 2, "amount": 5}]}),
        "/v1/wallets" => json!({"id": 3}),
        "/v1/wallets/{id}" => json!({"frozen": true}),
        "/v1/faults" => json!({"action": "heal", "shard": 0}),
        _ => panic!("this test needs a body for {path}"),
    };
    let mut examples = Vec::new();
    for (path, item) in http.get("/openapi.json").await.ok()["paths"].as_object().unwrap() {
        let id = if path.starts_with("/v1/wallets") { "2" } else { "1:opening" };
        examples.extend(item.as_object().unwrap().iter().map(|(method, operation)| Example {
            line: format!(
                "{} {}",
                method.to_uppercase(),
                path.replace("{id}", id).replace("{name}", "k")
            ),
            body: operation.get("requestBody").map(|_| body(path)),
        }));
    }
    assert!(examples.len() >= 17);
    examples
}

async fn assert_refused(http: &Http, line: &str, body: &str) {
    println!("{line} {body}");
    let problem = http.send(line, body).await.problem(422, "invalid_input");
    assert!(problem["detail"].as_str().unwrap().contains("dry_run"), "{problem}");
    assert_eq!(problem["effect"], json!((!line.starts_with("GET")).then_some("none")));
}

#[tokio::test]
async fn every_operation_refuses_a_parameter_or_a_field_that_it_does_not_know() {
    let dev = Dev::start(1, 1).await;
    let http = Http::new(&dev);
    http.post("/v1/wallets", json!({"ids": [1, 2]})).await.ok();
    http.post("/v1/issues", json!({"key": "opening", "to": 1, "amount": 100})).await.ok();

    for Example { line, body } in examples(&http).await {
        let text = body.as_ref().map(Value::to_string).unwrap_or_default();
        for query in ["dry_run=true", "dry_run", "&dry%5Frun="] {
            assert_refused(&http, &format!("{line}?{query}"), &text).await;
        }
        let mut body = body.unwrap_or_default();
        body[if line == "POST /v1/runs" { "dryrun" } else { "dry_run" }] = true.into();
        assert_refused(&http, &line, &body.to_string()).await;
    }
    assert_refused(&http, "GET /openapi.json?dry_run", "").await;
    let nested = json!({"range": {"first": 3, "last": 3, "dry_run": true}});
    assert_refused(&http, "POST /v1/wallets", &nested.to_string()).await;
    assert_eq!(http.send("HEAD /v1/wallets/1?dry_run=1", "").await.status, 422);

    http.get("/v1/transfers/1:k").await.problem(404, "not_found");
    http.get("/v1/wallets/3").await.problem(404, "not_found");
    assert_eq!(http.get("/v1/wallets/2").await.ok()["closed"], false);
}

#[tokio::test]
async fn an_empty_query_or_object_asks_for_nothing() {
    let dev = Dev::start(1, 1).await;
    for body in ["", "\r\n", "{}", " { }\n"] {
        Http::new(&dev).post("/v1/checkpoints?", body).await.ok();
    }
}
