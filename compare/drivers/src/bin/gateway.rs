//! Keeps a gateway busy in a closed loop, checks every answer and balance, and reads its CPU time.

use std::{
    fmt::{Debug, Write},
    fs,
    ops::{Range, RangeInclusive},
    path::PathBuf,
    thread,
    time::Instant,
};

use anyhow::{Context, Result, anyhow, ensure};
use clap::Parser;
use futures::{StreamExt, TryStreamExt, future::try_join_all, stream};
use serde::Deserialize;
use serde_json::{Value, json};
use tokio::{runtime, time::sleep_until};
use tollgate_client::{GatewayConnection, GatewayUrl, HttpVersion, Options};
use tollgate_compare::{Expected, FUNDS, Payment, Score, Workload};
use tollgate_ledger::Tier;
use uuid::{NoContext, Timestamp, Uuid};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

#[derive(Parser)]
struct Args {
    #[command(flatten)]
    workload: Workload,
    #[arg(long)]
    url: String,
    /// The cluster's folder of secrets
    #[arg(long)]
    secrets: PathBuf,
    /// The gateway's process
    #[arg(long)]
    pid: u32,
    #[arg(long, default_value_t = 1)]
    threads: usize,
    /// How many connections each thread has
    #[arg(long)]
    connections: usize,
    /// Speak HTTP/2, with this many requests in flight on each connection
    #[arg(long)]
    streams: Option<usize>,
    /// Send batches of this many payments
    #[arg(long)]
    batch: Option<usize>,
    /// The server is `bare_http`, which has no ledger to check
    #[arg(long)]
    bare: bool,
}

#[derive(Deserialize)]
struct Outcome<'a> {
    key: &'a str,
    amount: u64,
    status: &'a str,
    downgraded: Option<&'a str>,
}

#[derive(Deserialize)]
struct Results<'a> {
    #[serde(borrow)]
    results: Vec<Outcome<'a>>,
}

struct Row {
    key: Uuid,
    payment: Payment,
    tier: Tier,
}

impl Row {
    fn draw(workload: &Workload, now: Timestamp) -> Self {
        let tier = match rand::random_range(0..100) {
            0..80 => Tier::Instant,
            80..95 => Tier::Fast,
            _ => Tier::Safe,
        };
        Self { key: Uuid::new_v7(now), payment: workload.draw(), tier }
    }

    fn write(&self, json: &mut String) {
        let Self { key, payment: Payment { payer, payee, amount }, tier } = self;
        _ = write!(json, r#"{{"key":"{key}","from":{payer},"to":{payee},"#);
        _ = write!(json, r#""amount":{amount},"tier":"{tier}"}}"#);
    }

    fn is_answered_by(&self, outcome: &Outcome) -> bool {
        let has_reached_tier = match outcome.status {
            "tentative" => self.tier == Tier::Instant && outcome.downgraded.is_none(),
            "debited" => self.tier != Tier::Safe,
            status => status == "completed",
        };
        has_reached_tier
            && outcome.amount == self.payment.amount
            && Uuid::try_parse(outcome.key) == Ok(self.key)
    }
}

struct Load {
    args: Args,
    url: GatewayUrl,
    expected: Expected,
    scored: Range<Instant>,
}

impl Load {
    /// One thread's share.
    async fn run(&self) -> Result<Score> {
        let mut callers = Vec::new();
        for _ in 0..self.args.connections {
            let connection = self.url.connect().await.map_err(lost)?;
            callers.extend((1..self.args.streams.unwrap_or(1)).filter_map(|_| connection.share()));
            callers.push(connection);
        }
        let scores = try_join_all(callers.into_iter().map(|caller| self.call(caller))).await?;
        scores.into_iter().reduce(Score::merged).context("no connections")
    }

    async fn call(&self, mut connection: GatewayConnection) -> Result<Score> {
        let (mut score, batch) = (Score::new(self.scored.clone()), self.args.batch);
        while Instant::now() < self.scored.end {
            let now = Timestamp::now(NoContext);
            let rows = (0..batch.unwrap_or(1)).map(|_| Row::draw(&self.args.workload, now));
            let (rows, mut json) = (Vec::from_iter(rows), String::with_capacity(160));
            for row in &rows {
                json.extend((!json.is_empty()).then_some(','));
                row.write(&mut json);
            }
            let (path, json) = match batch {
                Some(_) => ("/v1/transfers/batch", format!(r#"{{"transfers":[{json}]}}"#)),
                None => ("/v1/transfers", json),
            };
            let sent = Instant::now();
            let answer = connection.ask(&self.url, path, Some(json)).await;
            let answer = answer.map_err(lost)?;
            score.record(sent, Instant::now());
            let text = str::from_utf8(&answer.body)?;
            if !self.args.bare {
                let problem = || format!("{:.400}", &text[text.find("\"code\"").unwrap_or(0)..]);
                self.check(&rows, text).with_context(problem)?;
            }
        }
        Ok(score)
    }

    fn check(&self, rows: &[Row], answer: &str) -> Result<()> {
        let outcomes = match self.args.batch {
            Some(_) => serde_json::from_str::<Results>(answer)?.results,
            None => vec![serde_json::from_str(answer)?],
        };
        ensure!(outcomes.len() == rows.len(), "answers are missing");
        for (row, outcome) in rows.iter().zip(outcomes) {
            ensure!(row.is_answered_by(&outcome), "{} is {}", row.key, outcome.status);
            self.expected.apply(row.payment);
        }
        Ok(())
    }
}

/// Makes one request for each wallet, and gives the answers in order. It uses only what every release
/// of the gateway has.
async fn ask_each(
    url: &GatewayUrl,
    wallets: RangeInclusive<u64>,
    request: impl Fn(u64) -> (String, Option<Value>),
) -> Result<Vec<Value>> {
    let connection = url.connect().await.map_err(lost)?;
    let ask = async |wallet| {
        let ((path, json), mut stream) =
            (request(wallet), connection.share().context("not HTTP/2")?);
        let answer = stream.ask(url, &path, json.map(|it| it.to_string())).await.map_err(lost)?;
        ensure!(answer.status == 200, "{path}: {:?}", answer.body);
        Ok(serde_json::from_slice::<Value>(&answer.body)?)
    };
    stream::iter(wallets).map(ask).buffered(100).try_collect().await
}

async fn fund(url: &GatewayUrl, last: u64) -> Result<()> {
    let open =
        |first| ("/v1/wallets".into(), Some(json!({"range": {"first": first, "last": last}})));
    ask_each(url, 1..=1, open).await?;
    let issue = |to| ("/v1/issues".into(), Some(json!({"key": "k", "to": to, "amount": FUNDS})));
    ask_each(url, 1..=last, issue).await.map(drop)
}

async fn balances(url: &GatewayUrl, last: u64) -> Result<Vec<u64>> {
    let wallets = ask_each(url, 1..=last, |id| (format!("/v1/wallets/{id}"), None)).await?;
    wallets.iter().map(|wallet| wallet["final"].as_u64().context("no balance")).collect()
}

fn lost(loss: impl Debug) -> anyhow::Error {
    anyhow!("{loss:?}")
}

/// The time for which all of a process's threads have run, in µs.
fn cpu_us(pid: u32) -> Result<f64> {
    let of_thread = |thread: std::io::Result<fs::DirEntry>| -> Result<f64> {
        let statistics = fs::read_to_string(thread?.path().join("schedstat"))?;
        Ok(statistics.split(' ').next().unwrap_or_default().parse::<f64>()? / 1e3)
    };
    fs::read_dir(format!("/proc/{pid}/task"))?.map(of_thread).sum()
}

fn main() -> Result<()> {
    let new_runtime = || runtime::Builder::new_current_thread().enable_all().build();
    let (args, runtime) = (Args::parse(), new_runtime()?);
    let Args { workload, pid, threads, batch, bare, .. } = args;
    let options = Options {
        token: Some(fs::read_to_string(args.secrets.join("root.token"))?.as_str().into()),
        ca_pem: Some(fs::read(args.secrets.join("ca.pem"))?),
        ..Options::default()
    };
    let setup_url = GatewayUrl::parse(&args.url, HttpVersion::Http2, &options)?;
    if !bare {
        runtime.block_on(fund(&setup_url, workload.last_account()))?;
    }
    let version = args.streams.map_or(HttpVersion::Http1, |_| HttpVersion::Http2);
    let load = Load {
        url: GatewayUrl::parse(&args.url, version, &options)?,
        expected: Expected::new(vec![FUNDS; workload.last_account() as usize]),
        scored: workload.scored(),
        args,
    };
    let (score, used_us) = thread::scope(|scope| {
        let start = |_| scope.spawn(|| new_runtime()?.block_on(load.run()));
        let threads = Vec::from_iter((0..threads).map(start));
        let [before, after] = [load.scored.start, load.scored.end].map(|time| {
            runtime.block_on(async { sleep_until(time.into()).await });
            cpu_us(pid)
        });
        let mut score = Score::new(load.scored.clone());
        for thread in threads {
            score = score.merged(thread.join().expect("it does not panic")?);
        }
        anyhow::Ok((score, after? - before?))
    })?;
    if !bare {
        // The last credits are still on their way.
        thread::sleep(std::time::Duration::from_millis(500));
        load.expected.check(&runtime.block_on(balances(&setup_url, workload.last_account()))?)?;
    }
    let (mut report, transfers) =
        (score.report_closed(), score.count() * batch.unwrap_or(1) as u64);
    report["per_s"] = (transfers / workload.seconds).into();
    report["cpu_us"] = (used_us / transfers as f64).into();
    report["cores"] = (used_us / 1e6 / workload.seconds as f64).into();
    println!("{report}");
    Ok(())
}
