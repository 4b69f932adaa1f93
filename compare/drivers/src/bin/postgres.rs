//! Drives the ledger of `ledger.sql`: each connection makes one transfer after another, by a
//! prepared statement and in one round trip.

use std::{ops::Range, sync::Arc, time::Instant};

use anyhow::{Result, ensure};
use clap::Parser;
use futures::future::try_join_all;
use tokio_postgres::{Client, NoTls};
use tollgate_compare::{Expected, FUNDS, Payment, Score, Workload};
use uuid::Uuid;

#[derive(Parser)]
struct Args {
    /// The primary, as a connection string
    #[arg(long)]
    database: String,
    #[command(flatten)]
    workload: Workload,
    #[command(subcommand)]
    task: Task,
}

#[derive(clap::Subcommand)]
enum Task {
    /// Create and fund the accounts
    SetUp,
    /// Keep this many connections busy
    Transfer { connections: usize },
}

#[tokio::main(worker_threads = 4)]
async fn main() -> Result<()> {
    let Args { database, workload, task } = Args::parse();
    let client = connect(&database).await?;
    let Task::Transfer { connections } = task else { return set_up(&client, workload).await };

    let expected = Arc::new(Expected::new(balances(&client).await?));
    let clients = try_join_all((0..connections).map(|_| connect(&database))).await?;
    let scored = workload.scored();
    let start = |client| tokio::spawn(transfer(client, workload, scored.clone(), expected.clone()));
    let mut score = Score::new(scored.clone());
    for part in try_join_all(clients.into_iter().map(start)).await? {
        score = score.merged(part?);
    }
    expected.check(&balances(&client).await?)?;
    println!("{}", score.report_closed());
    Ok(())
}

async fn connect(database: &str) -> Result<Client> {
    let (client, connection) = tokio_postgres::connect(database, NoTls).await?;
    tokio::spawn(connection);
    Ok(client)
}

async fn set_up(client: &Client, workload: Workload) -> Result<()> {
    client.batch_execute(include_str!("../../ledger.sql")).await?;
    let last = workload.last_account();
    let fund = format!("insert into accounts select generate_series(1, {last}), {FUNDS}");
    for statement in [&fund, "vacuum (freeze, analyze) accounts", "checkpoint"] {
        client.batch_execute(statement).await?;
    }
    Ok(())
}

async fn balances(client: &Client) -> Result<Vec<u64>> {
    let row = client.query_one("select array_agg(balance order by id) from accounts", &[]).await?;
    Ok(row.get::<_, Vec<i64>>(0).into_iter().map(i64::cast_unsigned).collect())
}

async fn transfer(
    client: Client,
    workload: Workload,
    scored: Range<Instant>,
    expected: Arc<Expected>,
) -> Result<Score> {
    let statement = client.prepare("select transfer($1, $2, $3, $4)").await?;
    let mut score = Score::new(scored.clone());
    while Instant::now() < scored.end {
        let payment @ Payment { payer, payee, amount } = workload.draw();
        let [payer, payee, amount] = [payer, payee, amount].map(u64::cast_signed);
        let (key, sent) = (Uuid::now_v7(), Instant::now());
        let row = client.query_one(&statement, &[&key, &payer, &payee, &amount]).await?;
        let status: &str = row.get(0);
        ensure!(status == "completed", "a transfer was {status}");
        score.record(sent, Instant::now());
        expected.apply(payment);
    }
    Ok(score)
}
