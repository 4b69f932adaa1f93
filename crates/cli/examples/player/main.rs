//! Plays the steps of `compare/interfaces.py` through the `native` client, or over bare `http`.

mod http;
mod native;

use std::{env, fs, io, time::Instant};

use anyhow::Result;
use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, de::DeserializeOwned};
use serde_json::{Value, json};
use tollgate_client::{Client, Options};
use tollgate_gateway::api::Problem;

/// Gives the objects of an answer. It is called once the clock has been stopped.
type Answer = Box<dyn FnOnce() -> Vec<Value>>;

#[derive(Deserialize)]
struct Step<Call> {
    op: String,
    calls: Vec<Call>,
    lanes: usize,
}

async fn play<Call: DeserializeOwned>(
    make: impl AsyncFn(&str, Call) -> Result<Answer>,
) -> Result<()> {
    for line in io::stdin().lines() {
        let Step { op, calls, lanes } = serde_json::from_str(&line?)?;
        if op == "export" {
            println!("null");
            continue;
        }
        let timed = async |(index, call)| {
            let (sent, answer) = (Instant::now(), make(&op, call).await?);
            anyhow::Ok((index, sent.elapsed().as_secs_f64(), answer))
        };
        let began = Instant::now();
        let calls = stream::iter(calls).enumerate().map(timed).buffer_unordered(lanes);
        let mut calls: Vec<_> = match calls.try_collect().await {
            Ok(calls) => calls,
            Err(error) => {
                let problem = Problem::from(error.downcast::<tollgate_client::Error>()?);
                println!("{}", json!({"refused": problem.code, "detail": problem.detail}));
                continue;
            }
        };
        let seconds = began.elapsed().as_secs_f64();
        calls.sort_by_key(|&(index, ..)| index);
        let calls = Vec::from_iter(calls.into_iter().map(|(_, took, answer)| (took, answer())));
        println!("{}", json!({"seconds": seconds, "calls": calls}));
    }
    Ok(())
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    let (url, token) = (env::var("TOLLGATE_URL")?, env::var("TOLLGATE_TOKEN")?);
    let ca = fs::read(env::var("TOLLGATE_CA")?)?;
    if env::args().any(|it| it == "http") {
        let gateway = http::Gateway::new(url, token, &ca)?;
        return play(async |op, call| gateway.make(op, call).await).await;
    }
    let options =
        Options { token: Some(token.as_str().into()), ca_pem: Some(ca), ..Options::default() };
    let client = Client::connect(&url, options).await?;
    play(async |op, call| native::make(&client, op, call).await).await
}
