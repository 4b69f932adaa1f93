//! The HTTP API, through a client that knows nothing of the gateway's own types.

mod access;
mod bad_input;
mod chains;
mod conflicts;
mod contract;
mod events;
mod funding;
mod holds;
mod http2;
mod keys;
mod legs;
mod new_streams;
mod no_wait;
mod operations;
mod outage;
mod outcomes;
mod quiet_readers;
mod recovery;
mod references;
mod refunds;
mod request_ids;
mod retention;
mod reverts;
mod runs;
mod survey;
mod threads;
mod transfers;
mod wallets;

use reqwest::{Certificate, Method, RequestBuilder, header::HeaderMap};
use serde_json::{Value, json};
use tollgate_ledger::WalletId;

use crate::harness::{Dev, patiently, until};

#[derive(Clone)]
struct Http {
    client: reqwest::Client,
    url: String,
    headers: Vec<(&'static str, String)>,
}

#[derive(Debug)]
struct Answer {
    status: u16,
    headers: HeaderMap,
    text: String,
}

impl Http {
    fn new(dev: &Dev) -> Self {
        let mut builder = reqwest::Client::builder().no_proxy();
        if let Some(path) = dev.ca_path() {
            let ca = Certificate::from_pem(&std::fs::read(path).unwrap()).unwrap();
            builder = builder.add_root_certificate(ca);
        }
        Self { client: builder.build().unwrap(), url: dev.url(), headers: Vec::new() }
    }

    fn with(&self, name: &'static str, value: impl ToString) -> Self {
        let mut this = self.clone();
        this.headers.push((name, value.to_string()));
        this
    }

    /// `line` is a method and a path.
    fn request(&self, line: &str) -> RequestBuilder {
        let (method, path) = line.split_once(' ').unwrap();
        let request =
            self.client.request(method.parse::<Method>().unwrap(), self.url.clone() + path);
        self.headers.iter().fold(request, |request, (name, value)| request.header(*name, value))
    }

    async fn once(&self, line: &str, body: impl ToString) -> Answer {
        let response = patiently(self.request(line).body(body.to_string()).send()).await.unwrap();
        let (status, headers) = (response.status().as_u16(), response.headers().clone());
        Answer { status, headers, text: patiently(response.text()).await.unwrap() }
    }

    /// Sends it again after a 503, as a caller should: a busy machine may cause one.
    async fn send(&self, line: &str, body: impl ToString) -> Answer {
        let body = body.to_string();
        until(async || self.once(line, &body).await, |answer| answer.status != 503).await
    }

    async fn get(&self, path: &str) -> Answer {
        self.send(&format!("GET {path}"), "").await
    }

    async fn post(&self, path: &str, body: impl ToString) -> Answer {
        self.send(&format!("POST {path}"), body).await
    }

    async fn pay(&self, key: &str, from: WalletId, to: WalletId, amount: u64, tier: &str) -> Value {
        let body = json!({"key": key, "from": from, "to": to, "amount": amount, "tier": tier});
        self.post("/v1/transfers", body).await.ok()
    }

    async fn events(&self, query: &str) -> Events {
        let open = async || self.request(&format!("GET /v1/events?{query}")).send().await.unwrap();
        let response = until(open, |response| response.status() != 503).await;
        assert_eq!(response.headers()["content-type"], "text/event-stream", "{response:?}");
        let mut events = Events { response, unread: String::new(), last_id: String::new() };
        assert_eq!(events.message().await.unwrap()["type"], "cursor");
        events
    }
}

impl Answer {
    #[track_caller]
    fn ok(&self) -> Value {
        assert_eq!(self.status, 200, "{self:?}");
        serde_json::from_str(&self.text).unwrap()
    }

    #[track_caller]
    fn problem(&self, status: u16, code: &str) -> Value {
        assert_eq!(self.status, status, "{self:?}");
        assert_eq!(self.headers["content-type"], "application/problem+json");
        assert_eq!(self.headers.contains_key("retry-after"), [429, 503].contains(&status));
        let problem = serde_json::from_str(&self.text).unwrap();
        has(&problem, json!({"status": status, "code": code}));
        problem
    }
}

/// Asserts that `whole` has each of the fields of `part`.
#[track_caller]
fn has(whole: &Value, part: Value) {
    for (name, value) in part.as_object().unwrap() {
        assert_eq!(whole.get(name), Some(value), "{name} of {whole}");
    }
}

struct Events {
    response: reqwest::Response,
    unread: String,
    last_id: String,
}

impl Events {
    /// The next message's data, unless the stream has ended.
    async fn message(&mut self) -> Option<Value> {
        while !self.unread.contains("\n\n") {
            let chunk = patiently(self.response.chunk()).await.ok()??;
            self.unread += std::str::from_utf8(&chunk).unwrap();
        }
        let message: String = self.unread.drain(..self.unread.find("\n\n")? + 2).collect();
        let field = |name| message.lines().find_map(|line| line.strip_prefix(name)).unwrap();
        let data: Value = serde_json::from_str(field("data: ")).unwrap();
        assert_eq!(field("event: "), data["type"].as_str().unwrap_or("error"));
        self.last_id = field("id: ").into();
        Some(data)
    }

    /// The messages up to the first of this type, which is the last of them.
    async fn through(&mut self, r#type: &str) -> Vec<Value> {
        let mut seen: Vec<Value> = Vec::new();
        patiently(async {
            while seen.last().is_none_or(|last| last["type"] != r#type) {
                seen.push(self.message().await.expect("the stream has ended"));
            }
        })
        .await;
        seen
    }

    /// The next message of this type.
    async fn next(&mut self, r#type: &str) -> Value {
        self.through(r#type).await.pop().unwrap()
    }
}
