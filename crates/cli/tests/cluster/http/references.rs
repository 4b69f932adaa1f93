//! The caller's own text on a transfer.

use serde_json::json;
use tempfile::TempDir;

use super::{Http, has};
use crate::harness::Dev;

/// It would end an event of the stream, add a header, run in a spreadsheet, and steer a terminal.
const AWKWARD: &str = "=1+1,\"caf\u{e9}\"\r\n\nid: 7\0\x1b[2K\u{9b}\u{202e}";

#[tokio::test]
async fn both_sides_see_it_and_a_resend_must_repeat_it() {
    let dev = Dev::start(2, 1).await;
    let (http, alice, bob) = (Http::new(&dev), dev.wallet(0, 0).await, dev.wallet(1, 0).await);
    let mut events = http.events(&format!("wallet={bob}")).await;
    for (path, mut body) in [
        ("/v1/issues", json!({"key": "in", "to": alice, "amount": 9})),
        (
            "/v1/transfers",
            json!({"key": "k", "from": alice, "to": bob, "amount": 5, "tier": "instant"}),
        ),
        ("/v1/redemptions", json!({"key": "out", "from": alice, "amount": 1})),
    ] {
        body["reference"] = json!("\u{20ac}".repeat(43));
        let long = http.post(path, &body).await.problem(422, "invalid_input");
        assert!(long["detail"].as_str().unwrap().contains("at most 128 bytes"), "{long}");
        body["reference"] = json!(AWKWARD);
        for _ in 0..2 {
            assert_eq!(http.post(path, &body).await.ok()["reference"], AWKWARD);
        }
        for other in [json!("x".repeat(128)), json!(null)] {
            body["reference"] = other;
            let conflict = http.post(path, &body).await.problem(409, "conflict");
            assert_eq!(conflict["existing"]["reference"], AWKWARD);
        }
    }
    has(&events.next("credited").await, json!({"reference": AWKWARD}));
    has(&http.get(&format!("/v1/transfers/{alice}:k")).await.ok(), json!({"reference": AWKWARD}));
    for wallet in [alice, bob] {
        let history = http.get(&format!("/v1/wallets/{wallet}/history")).await.ok();
        has(&history["events"][0], json!({"reference": AWKWARD}));
    }
    assert_eq!(dev.finals([alice, bob]).await, [3, 5]);

    let empty = json!({"key": "e", "from": alice, "to": bob, "amount": 1, "reference": ""});
    assert_eq!(
        http.post("/v1/transfers", empty).await.ok(),
        http.pay("e", alice, bob, 1, "safe").await
    );
}

#[tokio::test]
async fn it_stays_text_in_a_terminal_and_in_an_export() {
    let (dev, kept) = (Dev::start(1, 1).await, TempDir::new().unwrap());
    let (http, alice) = (Http::new(&dev), dev.wallet(0, 0).await);
    let exported = [
        (AWKWARD, "\"'=1+1,\"\"caf\u{e9}\"\"\r\n\nid: 7\\u{0}\\u{1b}[2K\\u{9b}\u{202e}\""),
        (" @SUM(A1)", "\"' @SUM(A1)\""),
        ("'tis", "\"''tis\""),
        ("a-b", "\"a-b\""),
    ];
    for (key, (reference, _)) in exported.iter().enumerate() {
        let issue =
            json!({"key": key.to_string(), "to": alice, "amount": 1, "reference": reference});
        http.post("/v1/issues", issue).await.ok();
    }
    for (code, line) in [
        (0, format!("lookup {alice}:0")),
        (0, format!("lookup {alice}:0 --json")),
        (3, format!("issue --to {alice} --key 0 --amount 1")),
    ] {
        let ran = dev.run(&line).await;
        let printed = format!("{}{}", ran.says(code, "caf\u{e9}").stdout, ran.stderr);
        assert!(
            !printed.trim_end().contains(|it: char| it.is_control() || it == '\u{202e}'),
            "{ran:?}"
        );
    }
    let csv = kept.path().join("csv");
    dev.run(&format!("export {}", csv.display())).await.says(0, "history.csv");
    let history = std::fs::read_to_string(csv.join("history.csv")).unwrap();
    for (_, field) in exported {
        assert!(history.contains(&format!(",{field}\n")), "{field} in {history}");
    }
}
