//! Keeps a gateway busy in a closed loop, checks every answer and balance, and reads its CPU time.

use std::{fmt::Write, fs, ops::Range, path::PathBuf, thread, time::Instant};

use anyhow::{Context, Result, anyhow, ensure};
use clap::Parser;
use futures::{StreamExt, TryStreamExt, future::try_join_all, stream};
use serde::Deserialize;
use tokio::{runtime, time::sleep_until};
use tollgate_client::{Client, GatewayConnection, GatewayUrl, HttpVersion, Options, new_key};
use tollgate_compare::{Expected, FUNDS, Payment, Score, Workload};
use tollgate_ledger::{Amount, Kind, Tier, Transfer, TransferId, WalletId};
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
            let connection = self.url.connect().await.map_err(|loss| anyhow!("{loss:?}"))?;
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
            let answer = answer.map_err(|loss| anyhow!("{loss:?}"))?;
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

fn wallets(workload: &Workload) -> impl Iterator<Item = WalletId> {
    (1..=workload.last_account()).filter_map(WalletId::new)
}

async fn fund(client: &Client, workload: &Workload) -> Result<()> {
    client.open(wallets(workload)).await?;
    let issue = async |wallet| {
        let id = TransferId { wallet, key: new_key() };
        let transfer = Transfer { id, kind: Kind::Issue, amount: Amount(FUNDS) };
        client.submit(transfer, Tier::Safe, true).acknowledged().await.map(drop)
    };
    Ok(stream::iter(wallets(workload)).map(issue).buffer_unordered(2_000).try_collect().await?)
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
    let Args { workload, pid, threads, batch, .. } = args;
    let options = Options {
        token: Some(fs::read_to_string(args.secrets.join("root.token"))?.as_str().into()),
        ca_pem: Some(fs::read(args.secrets.join("ca.pem"))?),
        ..Options::default()
    };
    let connect = || runtime.block_on(Client::connect(&args.url, options.clone()));
    let client = (!args.bare).then(connect).transpose()?;
    if let Some(client) = &client {
        runtime.block_on(fund(client, &workload))?;
    }
    let version = args.streams.map_or(HttpVersion::Http1, |_| HttpVersion::Http2);
    let load = Load {
        url: GatewayUrl::parse(&args.url, version, &options)?,
        expected: Expected::new(wallets(&workload).map(|_| FUNDS).collect()),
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
    if let Some(client) = &client {
        // The last credits are still on their way.
        thread::sleep(std::time::Duration::from_secs(1));
        let balances = runtime.block_on(client.balances(wallets(&workload)))?;
        load.expected.check(&Vec::from_iter(balances.iter().flatten().map(|it| it.r#final.0)))?;
    }
    let (mut report, transfers) =
        (score.report_closed(), score.count() * batch.unwrap_or(1) as u64);
    report["per_s"] = (transfers / workload.seconds).into();
    report["cpu_us"] = (used_us / transfers as f64).into();
    report["cores"] = (used_us / 1e6 / workload.seconds as f64).into();
    println!("{report}");
    Ok(())
}
