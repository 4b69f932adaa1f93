//! The same API over HTTP/2. The gateway's own tests cover its limits on streams.

use futures::future::join_all;
use h2::{RecvStream, client::SendRequest};
use hyper::{Request, Response, body::Bytes};
use serde_json::{Value, json};
use tokio::{
    io::{AsyncRead, AsyncWrite},
    net::TcpStream,
};
use tokio_rustls::TlsConnector;
use tollgate_wire::tls;

use super::Answer;
use crate::harness::{Dev, patiently, until};

/// One connection.
#[derive(Clone)]
struct Http2 {
    requests: SendRequest<Bytes>,
    url: String,
    headers: Vec<(&'static str, String)>,
}

impl Http2 {
    async fn over(dev: &Dev, socket: impl AsyncRead + AsyncWrite + Send + Unpin + 'static) -> Self {
        let (requests, connection) = h2::client::handshake(socket).await.unwrap();
        tokio::spawn(connection);
        let token = dev.root_token().map(|it| ("authorization", format!("Bearer {}", it.expose())));
        Self { requests, url: dev.url(), headers: token.into_iter().collect() }
    }

    async fn open(&self, method: &str, path: &str, body: &str) -> Response<RecvStream> {
        let request = Request::builder().method(method).uri(self.url.clone() + path);
        let request =
            self.headers.iter().fold(request, |it, (name, value)| it.header(*name, value));
        let mut requests = self.requests.clone().ready().await.unwrap();
        let (answer, mut out) = requests.send_request(request.body(()).unwrap(), false).unwrap();
        out.send_data(body.to_owned().into(), true).unwrap();
        patiently(answer).await.unwrap()
    }

    /// Sends it again after a 503, which a busy machine may cause.
    async fn post(&self, path: &str, body: impl ToString) -> Answer {
        let body = body.to_string();
        let open = async || self.open("POST", path, &body).await;
        let (head, mut body) = until(open, |answer| answer.status() != 503).await.into_parts();
        let mut text = String::new();
        while read_more(&mut body, &mut text).await {}
        Answer { status: head.status.as_u16(), headers: head.headers, text }
    }
}

/// Says whether there was more.
async fn read_more(body: &mut RecvStream, text: &mut String) -> bool {
    let Some(data) = patiently(body.data()).await.transpose().unwrap() else { return false };
    body.flow_control().release_capacity(data.len()).unwrap();
    *text += str::from_utf8(&data).unwrap();
    true
}

async fn socket(dev: &Dev) -> TcpStream {
    TcpStream::connect(("127.0.0.1", dev.port())).await.unwrap()
}

#[tokio::test]
async fn one_connection_carries_payments_a_large_body_and_events_at_once() {
    let dev = Dev::start_with(2, 1, |config| config.secure = true).await;
    let (alice, bob) = (dev.wallet(0, 100).await, dev.wallet(1, 0).await);
    let mut config = tls::client_config(&std::fs::read(dev.ca_path().unwrap()).unwrap()).unwrap();
    std::sync::Arc::make_mut(&mut config).alpn_protocols = vec!["http/1.1".into(), "h2".into()];
    let name = "127.0.0.1".try_into().unwrap();
    let secured = TlsConnector::from(config).connect(name, socket(&dev).await).await.unwrap();
    assert_eq!(secured.get_ref().1.alpn_protocol(), Some(&b"h2"[..]));
    let http = Http2::over(&dev, secured).await;

    let path = format!("/v1/events?wallet={bob}");
    let open = async || http.open("GET", &path, "").await;
    let mut events = until(open, |answer| answer.status() == 200).await.into_body();
    let pay = async |key: usize| {
        let payment = json!({"key": key.to_string(), "from": alice, "to": bob, "amount": 1});
        assert_eq!(http.post("/v1/transfers", payment).await.ok()["status"], "completed");
    };
    let large = http.post("/v1/wallets", " ".repeat(3 << 20) + r#"{"id": 99}"#);
    tokio::join!(large, join_all((0..50).map(pay))).0.ok();

    let mut text = String::new();
    while text.matches("event: credited").count() < 50 {
        assert!(read_more(&mut events, &mut text).await, "the stream has ended");
    }
    let guesser = Http2 { headers: vec![("authorization", "Bearer guess".into())], ..http };
    guesser.post("/v1/wallets", json!({"id": 98})).await.problem(401, "unauthenticated");
}

/// HTTP/2 has no `Host` header, and a request without one would pass for a local program's.
#[tokio::test]
async fn the_origin_is_checked_against_the_authority() {
    let dev = Dev::start(1, 1).await;
    let issue = json!({"key": "k", "to": dev.wallet(0, 0).await, "amount": 5});
    let http = Http2::over(&dev, socket(&dev).await).await;

    let rebound = Http2 { url: format!("http://evil.example:{}", dev.port()), ..http.clone() };
    rebound.post("/v1/issues", &issue).await.problem(403, "foreign_origin");
    let own = Http2 { headers: vec![("origin", dev.url())], ..http };
    own.post("/v1/issues", &issue).await.ok();
}

#[tokio::test]
async fn bench_speaks_it_with_tls_and_without() {
    for secure in [false, true] {
        let dev = Dev::start_with(2, 1, |config| config.secure = secure).await;
        let bench = "bench --json --via http --http2 --rate 200 --wallets 200 --warmup 0";
        let run = dev.run(&format!("{bench} --duration 1s")).await;
        let report: Value = run.says(0, "").json();
        assert!(report["goodput"].as_f64() > Some(0.0), "{report}");
        assert!(report.to_string().contains(r#""via":"http2""#), "{report}");
    }
}

/// Bug 364.
#[tokio::test]
async fn a_refused_head_has_no_body() {
    let dev = Dev::start(1, 1).await;
    let http = Http2::over(&dev, socket(&dev).await).await;
    let (head, mut body) = http.open("HEAD", "/healthz?probe=1", "").await.into_parts();
    let mut text = String::new();
    while read_more(&mut body, &mut text).await {}
    assert_eq!((head.status.as_u16(), text.as_str()), (422, ""));
}
