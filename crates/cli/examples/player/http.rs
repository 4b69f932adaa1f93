//! Each operation as plain requests of HTTP/1.1. Answers are parsed only as far as paging needs.

use anyhow::{Context, Result, bail};
use reqwest::{Certificate, Client, Method, Response};
use serde::Deserialize;
use serde_json::{Value, json};

use crate::Answer;

pub struct Gateway {
    client: Client,
    url: String,
    token: String,
}

#[derive(Deserialize)]
struct Page {
    next: Option<String>,
}

impl Gateway {
    pub fn new(url: String, token: String, ca: &[u8]) -> Result<Self> {
        let client = Client::builder().no_proxy().add_root_certificate(Certificate::from_pem(ca)?);
        Ok(Self { client: client.build()?, url, token })
    }

    pub async fn make(&self, op: &str, call: Value) -> Result<Answer> {
        let id = call["id"].as_str().map_or(call["id"].to_string(), String::from);
        let list = |name| call[name].as_array().context("no list");
        let get = |path| (Method::GET, path, String::new());
        let post = |path: &str| (Method::POST, path.into(), call.to_string());
        let requests = match op {
            "open" => vec![post("wallets")],
            "issue" => vec![post("issues")],
            "redeem" => vec![post("redemptions")],
            "transfer" => vec![post("transfers")],
            "group" => {
                let group = json!({"atomic": true, "transfers": call["transfers"]});
                vec![(Method::POST, "transfers/batch".into(), group.to_string())]
            }
            "authorize" => vec![post("holds")],
            "audit" => vec![post("checkpoints")],
            "void" => vec![(Method::POST, format!("holds/{id}/void"), String::new())],
            "close" => vec![(Method::DELETE, format!("wallets/{id}"), String::new())],
            "freeze" | "bound" => {
                let path = format!("wallets/{id}");
                let read = self.send(Method::GET, &path, String::new()).await?.bytes().await?;
                let read = serde_json::from_slice::<Value>(&read)?;
                let change = if op == "freeze" {
                    json!({"frozen": call["frozen"], "freeze_version": read["freeze_version"]})
                } else {
                    let version = &read["bounds_version"];
                    json!({"min": call["min"], "max": call["max"], "bounds_version": version})
                };
                vec![(Method::PATCH, path, change.to_string())]
            }
            "lookup" => vec![get(format!("transfers/{id}?wait=safe"))],
            "hold" => vec![get(format!("holds/{id}"))],
            "wallet" => vec![get(format!("wallets/{id}"))],
            "balance_at" => vec![get(format!("wallets/{id}?at_ms={}", call["at_ms"]))],
            "status" => vec![get("status".into())],
            "batch" => Vec::from_iter(list("transfers")?.chunks(10_000).map(|rows| {
                (Method::POST, "transfers/batch".into(), serde_json::to_string(rows).unwrap())
            })),
            "wallets" => Vec::from_iter(list("ids")?.chunks(1_000).map(|ids| {
                get(format!("wallets?ids={}", json!(ids).to_string().trim_matches(['[', ']'])))
            })),
            "holds" => return self.pages(format!("wallets/{id}/holds?limit=1000")).await,
            "history" if let Some(text) = call["reference"].as_str() => {
                return self.pages(format!("wallets/{id}/history?reference={text}")).await;
            }
            "history" => return self.pages(format!("wallets/{id}/history?limit=1000")).await,
            "statement" => {
                let period = format!("order=oldest&from_ms={}", call["from_ms"]);
                return self.pages(format!("wallets/{id}/history?limit=1000&{period}")).await;
            }
            "events" => return self.events(&id, call["count"].as_u64().context("no count")?).await,
            _ => bail!("there is no operation {op}"),
        };
        let mut bodies = Vec::new();
        for (method, path, body) in requests {
            bodies.push(self.send(method, &path, body).await?.bytes().await?);
        }
        Ok(objects(bodies))
    }

    async fn send(&self, method: Method, path: &str, body: String) -> Result<Response> {
        let request = self.client.request(method, format!("{}/v1/{path}", self.url));
        Ok(request.bearer_auth(&self.token).body(body).send().await?.error_for_status()?)
    }

    async fn pages(&self, first: String) -> Result<Answer> {
        let (mut bodies, mut next) = (Vec::new(), Some(first.clone()));
        while let Some(path) = next {
            let body = self.send(Method::GET, &path, String::new()).await?.bytes().await?;
            next = serde_json::from_slice::<Page>(&body)?
                .next
                .map(|it| format!("{first}&cursor={it}"));
            bodies.push(body);
        }
        Ok(objects(bodies))
    }

    async fn events(&self, wallet: &str, count: u64) -> Result<Answer> {
        let path = format!("events?cursor=start&wallet={wallet}");
        let mut response = self.send(Method::GET, &path, String::new()).await?;
        let (mut events, mut text) = (Vec::new(), String::new());
        while events.len() < count as usize {
            text += str::from_utf8(&response.chunk().await?.context("the stream has ended")?)?;
            let whole = text.drain(..text.rfind('\n').unwrap_or(0));
            let data = whole.as_str().lines().filter_map(|line| line.strip_prefix("data: "));
            events.extend(data.filter(|it| it.contains(r#""id":"#)).map(String::from));
        }
        Ok(objects(events))
    }
}

/// Each body is an object, or has a list of them.
fn objects(bodies: Vec<impl AsRef<[u8]> + 'static>) -> Answer {
    let unpack = |mut body: Value| {
        let list = ["results", "wallets", "events", "holds"]
            .into_iter()
            .find_map(|name| body.get_mut(name)?.as_array_mut().map(std::mem::take));
        list.unwrap_or(vec![body])
    };
    Box::new(move || {
        bodies.iter().flat_map(|it| unpack(serde_json::from_slice(it.as_ref()).unwrap())).collect()
    })
}
