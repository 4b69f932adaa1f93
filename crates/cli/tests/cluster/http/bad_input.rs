//! Whatever is wrong with a request, the answer is a problem, and no money moves.

use futures::future::join_all;
use serde_json::json;
use tokio::{io::AsyncWriteExt, net::TcpStream};

use super::Http;
use crate::harness::{Dev, until};

#[tokio::test]
async fn a_bad_transfer_is_refused_and_moves_nothing() {
    let dev = Dev::start(1, 1).await;
    let (http, alice, bob) = (Http::new(&dev), dev.wallet(0, 100).await, dev.wallet(0, 0).await);
    let good = format!(r#"{{"key":"k","from":{alice},"to":{bob},"amount":5}}"#);
    let amounts =
        ["0", "-5", "5.5", "5.0", "18446744073709551616", "null", "true", r#""5 ""#, "[5]"];
    let mut invalid = amounts.map(|amount| good.replace(":5}", &format!(":{amount}}}"))).to_vec();
    let keys = ["", "a b", "a:b", "é", &"k".repeat(65)];
    invalid.extend(keys.map(|key| good.replace(r#""k""#, &format!(r#""{key}""#))));
    let extras = [r#""tier":"soon""#, r#""downgrade":0"#, r#""kye":"k""#, r#""amount":6"#];
    invalid.extend(extras.map(|extra| good.replace('}', &format!(",{extra}}}"))));
    invalid.extend(
        [alice.get(), 0]
            .map(|to| json!({"key": "k", "from": alice, "to": to, "amount": 5}).to_string()),
    );
    invalid.extend(["{}".into(), "null".into(), format!(r#"["k",{alice},{bob},5,null,null]"#)]);
    let malformed =
        ["", "{", "amount=5", &good[..good.len() - 1], &good.repeat(2)].map(String::from);

    let invalid = invalid.into_iter().map(|body| (body, 422, "invalid_input"));
    let malformed = malformed.into_iter().map(|body| (body, 400, "malformed_json"));
    let huge = (good.clone() + &" ".repeat(9 << 20), 422, "body_too_large");
    for (body, status, code) in invalid.chain(malformed).chain([huge]) {
        println!("{body:.100}");
        assert_eq!(http.post("/v1/transfers", body).await.problem(status, code)["effect"], "none");
    }
    let batch = format!("[{}]", vec![good; 10_001].join(","));
    http.post("/v1/transfers/batch", batch).await.problem(422, "batch_too_large");

    let stranger = http.pay("k", dev.unopened(0), bob, 5, "safe").await;
    assert_eq!(stranger["reason"], "unknown_payer");
    assert_eq!(dev.finals([alice, bob]).await, [100, 0]);
}

#[tokio::test]
async fn every_other_error_is_a_problem_too() {
    let dev = Dev::start(2, 1).await;
    let (http, alice, bob) = (Http::new(&dev), dev.wallet(0, 100).await, dev.wallet(1, 0).await);
    let paid = http.pay("k", alice, bob, 5, "instant").await;
    let borrowed =
        format!("GET /v1/transfers/{alice}:other?ticket={}", paid["ticket"].as_str().unwrap());
    let endless = r#"{"range": {"first": 1, "last": 18446744073709551615}}"#;
    let cases = [
        ("GET /v2/wallets", "", 404, "unknown_path"),
        ("PUT /v1/transfers", "", 405, "method_not_allowed"),
        ("GET /v1/wallets/0", "", 422, "invalid_input"),
        ("GET /v1/wallets/%ff", "", 422, "invalid_input"),
        ("DELETE /v1/wallets/999", "", 404, "not_found"),
        ("GET /v1/wallets/999/history", "", 404, "not_found"),
        ("GET /v1/wallets/2/history?limit=0", "", 422, "invalid_input"),
        ("GET /v1/wallets/2/history?cursor=999999", "", 422, "invalid_input"),
        ("POST /v1/wallets", "{}", 422, "invalid_input"),
        ("POST /v1/wallets", r#"{"id": 1, "ids": [2]}"#, 422, "invalid_input"),
        ("POST /v1/wallets", endless, 422, "batch_too_large"),
        ("POST /v1/transfers/batch", "[]", 422, "invalid_input"),
        ("GET /v1/transfers/nonsense", "", 422, "invalid_input"),
        ("GET /v1/transfers/2:k?wait=long", "", 422, "invalid_input"),
        ("GET /v1/transfers/2:k?ticket=forged", "", 422, "invalid_ticket"),
        (&borrowed, "", 422, "invalid_ticket"),
        ("GET /v1/events?cursor=AAAA", "", 422, "invalid_cursor"),
        ("GET /v1/events?shard=2", "", 422, "invalid_input"),
        ("GET /v1/events?types=gossip", "", 422, "invalid_input"),
        ("POST /v1/faults", r#"{"action": "meteor", "shard": 0}"#, 422, "invalid_input"),
    ];
    for (line, body, status, code) in cases {
        println!("{line}");
        http.send(line, body).await.problem(status, code);
    }
}

/// Bug 314.
#[tokio::test]
async fn a_body_as_an_editor_saves_it_is_read_or_the_error_names_the_cause() {
    let dev = Dev::start(1, 1).await;
    let (http, alice, bob) = (Http::new(&dev), dev.wallet(0, 100).await, dev.wallet(0, 0).await);
    let payment = json!({"key": "k", "from": alice, "to": bob, "amount": 5});
    for (path, clean) in [("transfers", payment.clone()), ("transfers/batch", json!([payment]))] {
        let send = async |body: Vec<u8>| {
            let request = || http.request(&format!("POST /v1/{path}")).body(body.clone());
            let answer = until(async || request().send().await.unwrap(), |it| it.status() != 503);
            answer.await.text().await.unwrap()
        };
        let clean = format!("{clean:#}\n");
        let expected = send(clean.clone().into()).await;
        assert!(expected.contains("completed"), "{expected}");

        let marked = format!("\u{feff}{}", clean.replace('\n', "\r\n"));
        let utf16 = |text: &str, bytes: fn(u16) -> [u8; 2]| -> Vec<u8> {
            text.encode_utf16().flat_map(bytes).collect()
        };
        let [little, big] = [u16::to_le_bytes, u16::to_be_bytes].map(|it| utf16(&marked, it));
        for body in [marked.into(), little, big] {
            assert_eq!(send(body).await, expected);
        }
        let flawed = [
            (clean.replace('"', "“").into(), "U+201C"),
            (clean.replace(": ", ":\u{a0}").into(), "U+00A0"),
            (utf16(&clean, u16::to_le_bytes), "U+0000"),
            ([b"\xa0", clean.as_bytes()].concat(), "UTF-8"),
            (format!("// rent\n{clean}").into(), "`// rent`"),
            (Vec::new(), "empty"),
        ];
        for (body, cause) in flawed {
            let answer = send(body).await;
            assert!(answer.contains("malformed_json") && answer.contains(cause), "{answer}");
        }
    }
    assert_eq!(dev.finals([alice, bob]).await, [95, 5]);
}

/// A request that announces a large body, sends `bytes` of it, and stalls.
async fn hog(dev: &Dev, bytes: usize) -> TcpStream {
    let mut hog = TcpStream::connect(("127.0.0.1", dev.port())).await.unwrap();
    let head = "POST /v1/issues HTTP/1.1\r\nHost: localhost\r\nContent-Length: 4000000\r\n\r\n";
    hog.write_all((head.to_owned() + &" ".repeat(bytes)).as_bytes()).await.unwrap();
    hog
}

#[tokio::test]
async fn bodies_that_never_end_cost_a_bounded_budget_and_give_it_back() {
    let dev = Dev::start(1, 1).await;
    let (http, large) = (Http::new(&dev), " ".repeat(3 << 20) + r#"{"id": 1}"#);
    let open = async || http.send("POST /v1/wallets", &large).await;

    // These announce four times the budget, which reserves none of it.
    let mut hogs = join_all((0..64).map(|_| hog(&dev, 0))).await;
    open().await.ok();

    // The budget is 64 MiB, and a hog lasts only 10 s, so those that surely fit are sent together.
    // Near the limit, a hog may be the one that is shed, so the rest are added singly.
    hogs.extend(join_all((0..60).map(|_| hog(&dev, 1 << 20))).await);
    let mut answer = open().await;
    while answer.status == 200 && hogs.len() < 64 + 72 {
        hogs.push(hog(&dev, 1 << 20).await);
        answer = open().await;
    }
    answer.problem(429, "overloaded");
    let (alice, bob) = (dev.wallet(0, 1).await, dev.wallet(0, 0).await);
    assert_eq!(http.pay("k", alice, bob, 1, "safe").await["status"], "completed");
    until(open, |answer| answer.status == 200).await;
}

#[tokio::test]
async fn answers_that_are_never_read_are_charged_to_the_budget() {
    let dev = Dev::start(1, 1).await;
    let http = Http::new(&dev);
    // Each item's problem quotes it, so the answer is more than the kernel will buffer.
    let batch = json!(vec![json!({"from": "x".repeat(380)}); 10_000]).to_string();
    let send = async || http.request("POST /v1/transfers/batch").body(batch.clone()).send().await;
    let mut unread = vec![send().await.unwrap()];
    while unread.last().unwrap().status() == 200 {
        assert!(unread.len() < 20, "over 90 MiB of answers are waiting");
        unread.push(send().await.unwrap());
    }
    assert_eq!(unread.last().unwrap().status(), 429);
    drop(unread);
    until(async || send().await.unwrap().status(), |status| *status == 200).await;
}
