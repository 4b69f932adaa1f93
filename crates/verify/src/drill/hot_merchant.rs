//! The hot merchant: one wallet is paid from every shard while its own shard's leader is killed,
//! then another is paused, and then the shard loses its majority.
//!
//! On shared servers its neighbours lose theirs with it, so the drill watches the shards that are
//! on other machines.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use futures::future::join_all;
use tokio::time::sleep;
use tollgate_ledger::ShardId;
use tollgate_local::Action;
use tollgate_wire::Settings;

use super::{
    DrillReport, Needs, TestCluster,
    memory::{Growth, MemoryWatch, Reading},
    sized,
    trial::{Crowd, Trial},
};
use crate::{
    check::Rule,
    load::{Mix, Score, Tally},
};

/// Where the merchant lives.
const VICTIM: ShardId = 0;
/// How often the other shards' replicas are looked at while it has no majority, at the least.
const READINGS_MIN: u32 = 12;

pub fn needs(small: bool) -> Needs {
    let settings = Settings { window: sized(small, None, Some(50)), ..Settings::default() };
    Needs { shards: sized(small, 16, 3), replicas: sized(small, 5, 3), settings }
}

pub async fn run(test_cluster: &TestCluster<'_>, report: &mut DrillReport) -> Result<()> {
    let (small, mut trial) = (test_cluster.args.small, Trial::new(test_cluster, 0)?);
    let apart = test_cluster.apart_from(VICTIM);
    ensure!(
        !apart.is_empty(),
        "this drill needs shards that keep their majority while the merchant's has none; pass \
         --machines {} or more",
        2 * test_cluster.cluster.cluster().seat_count(),
    );
    let (crowd, others) = (trial.crowd().await?, trial.crowd().await?);
    trial.begin(true).await?;
    let rate = sized(small, 8_000.0, 400.0);
    let usual = Mix::usual(rate / 4.0, test_cluster.shards());
    let elsewhere = Mix { merchant: 0.0, among: apart.clone(), ..usual.clone() };
    let sales = trial.offer(&crowd, &Mix { rate, merchant: 1.0, ..usual }).await?;
    let bystanders = trial.offer(&others, &elsewhere).await?;
    trial.tell(&format!("{rate} payments a second go to wallet {}", crowd.grid.merchant()));
    let rest = Duration::from_millis(sized(small, 4_000, 300));
    sleep(rest).await;

    let killed_ms = stall(&trial, &crowd, Action::KillLeader, rest, report).await?;
    let paused_ms = stall(&trial, &crowd, Action::PauseLeader, rest, report).await?;
    report.figure("killed_stall_ms", "stall with its leader killed, ms", killed_ms);
    report.figure("paused_stall_ms", "stall with its leader paused, ms", paused_ms);
    report.figure("longest_stall_ms", "the longer of the two", killed_ms.max(paused_ms));
    report.aim(
        "a dead or paused leader stalls it for at most 500 ms",
        killed_ms.max(paused_ms) <= 500,
    );

    let second =
        || (trial.context.clock.now_us().saturating_sub(bystanders.start_us) / 1_000_000) as usize;
    let lost = second();
    outage(&trial, &apart, report).await?;
    let (returned, back) = (Instant::now(), second());
    trial.fault(Action::Heal, VICTIM).await?;
    let resolved_ms = test_cluster.escrow_resolved(returned, &mut report.verdict).await?;
    trial.tell("all escrow from before the majority's return is resolved, with the load still on");
    report.figure("escrow_resolved_ms", "from the majority's return until then, ms", resolved_ms);
    report.aim("escrow resolved within 2 s of the majority's return", resolved_ms <= 2_000);
    sleep(rest).await;

    bystanders.stop();
    let sales = trial.end(sales, &mut report.verdict).await?;
    let bystanders = trial.end(bystanders, &mut report.verdict).await?;
    report.reverts([&sales, &bystanders]);
    report.traffic("merchant", &sales);
    report.aim("senders are told to back off", sales.refusals.contains_key("window_full"));
    unaffected(&bystanders, rest.as_secs() as usize, lost..back, report);
    trial.judge(&mut report.verdict).await
}

/// How long a fault keeps the merchant's shard from committing, in milliseconds.
async fn stall(
    trial: &Trial<'_>,
    crowd: &Crowd,
    action: Action,
    rest: Duration,
    report: &mut DrillReport,
) -> Result<u64> {
    let rate = sized(trial.test_cluster.args.small, 1_000.0, 100.0);
    let fast =
        Mix { merchant: 0.0, tiers: [0.0, 1.0, 0.0], among: vec![VICTIM], ..Mix::usual(rate, 1) };
    let probe = trial.offer(crowd, &fast).await?;
    sleep(rest / 8).await;
    trial.fault(action, VICTIM).await?;
    sleep(rest / 2).await;
    let probe = trial.end(probe, &mut report.verdict).await?;
    trial.fault(Action::Heal, VICTIM).await?;
    trial.test_cluster.whole(VICTIM).await?;
    sleep(rest / 2).await;
    Ok(probe.stalls_us[usize::from(VICTIM)] / 1_000)
}

/// Takes the majority away, for as long as asked and at least until a window is full.
async fn outage(trial: &Trial<'_>, sources: &[ShardId], report: &mut DrillReport) -> Result<()> {
    let test_cluster = trial.test_cluster;
    let length = test_cluster.args.duration.unwrap_or(Duration::from_secs(sized(
        test_cluster.args.small,
        30,
        1,
    )));
    let window = u64::from(test_cluster.cluster.cluster().settings.window(test_cluster.shards()));
    let backlog = async || {
        let leaders = test_cluster.leaders(sources.iter().copied()).await?;
        leaders.iter().map(|leader| leader.escrow_count_max).max()
    };
    let memory_mib = || test_cluster.resident_mib(sources.iter().copied());
    let (start, memory_before) = (Instant::now(), memory_mib());
    trial.fault(Action::LoseMajority, VICTIM).await?;
    let full = async || backlog().await.filter(|&receipts| receipts >= window);
    let mut peak = test_cluster.until("a window to fill", full).await?;
    trial.tell(&format!("a channel's window of {window} receipts is full"));
    let memory_full = memory_mib();
    let end = (start + length).max(Instant::now() + length / 4);
    let pause = ((end - Instant::now()) / READINGS_MIN).min(Duration::from_millis(250));
    let (mut watch, mut readings) = (MemoryWatch::default(), 0);
    while Instant::now() < end || readings < READINGS_MIN {
        sleep(pause).await;
        peak = peak.max(backlog().await.unwrap_or(0));
        read_memory(test_cluster, sources, &mut watch).await;
        readings += 1;
    }
    judge_memory(&watch, report);
    if peak > window {
        report.verdict.add(Rule::Bounded, format!("a channel held {peak} receipts, not {window}"));
    }
    report.figure("window", "the window of a channel", window);
    report.figure("backlog_peak", "the most receipts in one", peak);
    let memory = vec![memory_before, memory_full, memory_mib()];
    report.figure(
        "memory_mib",
        "largest source replica before, once full, at the end, MiB",
        memory,
    );
    Ok(())
}

/// Looks once at every server of the `sources`. Its first replica stands for it in the watch, with
/// the events of all.
async fn read_memory(test_cluster: &TestCluster<'_>, sources: &[ShardId], watch: &mut MemoryWatch) {
    let mut servers = test_cluster.servers();
    servers.retain(|nodes| nodes.iter().any(|node| sources.contains(&node.shard)));
    let statuses = join_all(servers.iter().map(|nodes| test_cluster.statuses(nodes.clone()))).await;
    for (nodes, statuses) in servers.iter().zip(statuses) {
        if statuses.len() == nodes.len()
            && let Some(resident_bytes) = test_cluster.heap_bytes(nodes[0])
        {
            let last_event = statuses.iter().map(|status| status.last_event).sum();
            watch.record(nodes[0], Reading { resident_bytes, last_event });
        }
    }
}

/// Once the windows are full, further payments to the merchant must cost no memory.
fn judge_memory(watch: &MemoryWatch, report: &mut DrillReport) {
    let Some(Growth { node, bytes, allowed_bytes }) = watch.worst() else {
        return report.verdict.add(Rule::Bounded, "no replica's memory could be read".into());
    };
    let (kib, allowed_kib) = (bytes >> 10, allowed_bytes >> 10);
    report.figure("memory_growth_kib", "growth of a source replica once full, KiB", kib);
    report.figure("memory_allowance_kib", "what it was allowed, KiB", allowed_kib);
    if bytes > allowed_bytes {
        let finding =
            format!("replica {node} kept growing: by {kib} KiB, of {allowed_kib} allowed");
        report.verdict.add(Rule::Bounded, finding);
    }
}

/// Compares the traffic between other shards before any fault and during the outage.
fn unaffected(
    tally: &Tally,
    calm: usize,
    outage: std::ops::Range<usize>,
    report: &mut DrillReport,
) {
    let p99_ms =
        |skip, take| Score::sum(tally.seconds.iter().skip(skip).take(take)).waits.quantile_ms(0.99);
    let (usual_ms, during_ms) =
        (p99_ms(1, calm.saturating_sub(1)), p99_ms(outage.start, outage.len()));
    report.traffic("other", tally);
    report.figure("other_usual_p99_ms", "other traffic: p99 beforehand, ms", usual_ms);
    report.figure("other_outage_p99_ms", "other traffic: p99 in the outage, ms", during_ms);
    let all_went = tally.completed == Score::sum(&tally.tiers).count;
    report
        .aim("traffic between other shards is unaffected", all_went && during_ms <= 2.0 * usual_ms);
}
