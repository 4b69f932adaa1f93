//! The blackout: three of a shard's five replicas are lost under load and only one returns, so the
//! shard must go by a disk that nobody can vouch for. Then every process is killed at once.

use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use futures::future::join_all;
use tokio::time::sleep;
use tollgate_ledger::{Amount, ShardId, Tier};
use tollgate_local::Action;
use tollgate_wire::Settings;

use super::{
    DrillReport, Needs, TestCluster, sized,
    trial::{Act, Trial, payment},
};
use crate::{
    check::Rule,
    load::{Mix, Order},
};

const VICTIM: ShardId = 1;

pub fn needs(small: bool) -> Needs {
    let mut settings = Settings::default();
    settings.rejoin_grace_ms /= sized(small, 1, 4);
    Needs { shards: sized(small, 8, 3), replicas: 5, settings }
}

pub async fn run(test_cluster: &TestCluster<'_>, report: &mut DrillReport) -> Result<()> {
    let (small, mut trial) = (test_cluster.args.small, Trial::new(test_cluster, 0)?);
    let (crowd, grid) = (trial.crowd().await?, trial.grid(0)?);
    let [payer, payee] = [0, 1].map(|row| grid.customer(row, VICTIM));
    let probe = Order::new(0, payment(payer, payee, 1), Tier::Fast);
    let funding = vec![(payer, Amount(1)), (payee, Amount::ZERO)];
    let probe = trial.cast(funding, vec![vec![probe]]).await?.remove(0);
    trial.begin(true).await?;
    let mix = Mix::usual(sized(small, 10_000.0, 400.0), test_cluster.shards());
    let load = trial.offer(&crowd, &mix).await?;
    let rest = Duration::from_millis(sized(small, 3_000, 400));
    sleep(rest).await;

    let one_ms = one_returns(&trial, probe, rest, report).await?;
    sleep(rest).await;
    let nodes = || test_cluster.cluster.cluster().nodes();
    join_all(nodes().map(|node| test_cluster.cluster.kill(node))).await;
    trial.tell("killed every process at once");
    sleep(rest / 3).await;
    let returned = Instant::now();
    join_all(nodes().map(|node| test_cluster.cluster.resume(node))).await;
    trial.tell("started them all again");
    let all_ms = test_cluster.escrow_resolved(returned, &mut report.verdict).await?;
    trial.tell("every shard has a leader, and all escrow from before is resolved");
    sleep(rest).await;

    let tally = trial.end(load, &mut report.verdict).await?;
    report.figure("one_returned_ms", "from the one's return until escrow was resolved, ms", one_ms);
    report.figure("all_returned_ms", "from the restart of all until it was, ms", all_ms);
    report.figure("escrow_resolved_ms", "the longer of the two", one_ms.max(all_ms));
    let stall_us = tally.stalls_us.iter().max().unwrap_or(&0);
    report.figure("longest_stall_ms", "longest stall, the outage included, ms", stall_us / 1_000);
    report.reverts([&tally]);
    report.traffic("all", &tally);
    trial.judge(&mut report.verdict).await
}

/// Gives how long escrow took to resolve after the one's return, in milliseconds.
async fn one_returns(
    trial: &Trial<'_>,
    probe: Act,
    rest: Duration,
    report: &mut DrillReport,
) -> Result<u64> {
    let (test_cluster, cluster) = (trial.test_cluster, &trial.test_cluster.cluster);
    trial.fault(Action::LoseMajority, VICTIM).await?;
    let probe = trial.play(probe).await?;
    sleep(rest).await;
    let lost =
        test_cluster.nodes(VICTIM).into_iter().rfind(|&node| !cluster.process(node).is_running());
    let lost = lost.context("no replica was killed")?;
    let (returned, returned_us) = (Instant::now(), trial.context.clock.now_us());
    cluster.resume(lost).await;
    trial.tell(&format!("started replica {lost} alone"));
    let resolved_ms = test_cluster.escrow_resolved(returned, &mut report.verdict).await?;
    trial.tell("the shard has a leader, and all escrow from before is resolved");

    let start_us = probe.start_us;
    let probe = trial.end(probe, &mut report.verdict).await?;
    if probe.completed > 0 && start_us + probe.last_acknowledgment_us < returned_us {
        report.verdict.add(Rule::NoMajority, "two of five acknowledged a fast transfer".into());
    }
    Ok(resolved_ms)
}
