//! The cascade: a cut-off leader acknowledges thousands of instant transfers, they are spent onward
//! through the whole cluster, and then it dies.
//!
//! Each root pays 80 to a wallet on another shard. That pays 40 to each of two more, those pay 20
//! to each of two more, and half of those pay 10 on again: eight dependents a root. Every wallet
//! has 5 of its own as well, so final funds are reserved throughout, and must all be released.

use std::{
    sync::atomic::Ordering::Relaxed,
    time::{Duration, SystemTime, UNIX_EPOCH},
};

use anyhow::Result;
use rand::{Rng, SeedableRng, rngs::SmallRng};
use tokio::time::sleep;
use tollgate_ledger::{Amount, ShardId, Tier, WalletId};
use tollgate_local::Action;
use tollgate_wire::{Balance, Counters, Fault, ReplicaStatus, Request, Settings};

use super::{
    DrillReport, Needs, TestCluster, sized,
    trial::{Trial, payment},
};
use crate::{
    check::Rule,
    history::{Read, Record},
    load::{Grid, Load, Mix, Order, Score, Tally},
};

const VICTIM: ShardId = 1;

/// For each wave: the amount, how many wallets of the last wave's two pay, and how often each does.
const WAVES: [(u64, usize, usize); 4] = [(80, 2, 1), (40, 2, 2), (20, 2, 2), (10, 1, 1)];
const OWN_FUNDS: u64 = 5;

/// The time between two transfers of a wave.
const GAP_US: u64 = 100;

/// What the age cap and the timeout for pending value are widened to.
const WIDENED_MS: u64 = 120_000;

pub fn needs(small: bool) -> Needs {
    let mut settings = Settings { pending_timeout_ms: WIDENED_MS, ..Settings::default() };
    settings.caps.age_ms = WIDENED_MS;
    // An election elsewhere would cut branches off before they were counted.
    settings.election_timeout_ms = sized(small, 1_000, 1_500);
    Needs { shards: sized(small, 64, 4), replicas: sized(small, 5, 3), settings }
}

pub async fn run(test_cluster: &TestCluster<'_>, report: &mut DrillReport) -> Result<()> {
    let (small, mut trial) = (test_cluster.args.small, Trial::new(test_cluster, 0)?);
    let roots = test_cluster.args.roots.unwrap_or(sized(small, 3_000, 40));
    let grid = trial.grid(0)?;
    let (funding, waves) = plant(&grid, test_cluster.shards(), roots, trial.seed());
    let payees: Vec<Vec<_>> = waves.iter().map(|wave| payees(wave)).collect();
    let wallets: Vec<_> = funding.iter().map(|&(wallet, _)| wallet).collect();
    let (acts, crowd) = (trial.cast(funding, waves).await?, trial.crowd().await?);
    trial.begin(false).await?;
    trial.tell(
        "caps.age_ms, pending_timeout_ms and election_timeout_ms are widened to build this up",
    );

    let rate = test_cluster.args.rate.unwrap_or(sized(small, 5_000, 200));
    let mut mix = Mix::usual(rate.into(), test_cluster.shards());
    mix.among.retain(|&shard| shard != VICTIM);
    let before = test_cluster.statuses(test_cluster.cluster.cluster().nodes()).await;
    let unrelated = trial.offer(&crowd, &mix).await?;
    sleep(Duration::from_secs(sized(small, 5, 3))).await;
    let usual_until_us = trial.context.clock.now_us().saturating_sub(unrelated.start_us);

    trial.strand_leader(VICTIM).await?;
    let mut waves = Vec::new();
    for (act, payees) in acts.into_iter().zip(payees) {
        waves.push(spread(&trial, trial.play(act).await?, &payees).await?);
    }
    let built = test_cluster.statuses(test_cluster.cluster.cluster().nodes()).await;
    if test_cluster.args.no_kill {
        for node in test_cluster.cluster.cluster().nodes().filter(|it| it.shard == VICTIM) {
            trial.context.client.ask_node(node, Request::Fault(Fault::HoldElections(0))).await?;
        }
    } else {
        trial.fault(Action::KillLeader, VICTIM).await?;
    }

    let (mut tallies, mut told_us) = (Vec::new(), 0);
    for wave in waves {
        let start_us = wave.start_us;
        let tally = trial.end(wave, &mut report.verdict).await?;
        told_us = told_us.max(start_us + tally.last_revert_us);
        tallies.push(tally);
    }
    trial.tell("every client has been told");
    let after = test_cluster.statuses(test_cluster.cluster.cluster().nodes()).await;
    let is_clear = |it: &Balance| it.pending.is_zero() && it.reserved.is_zero();
    let clear = async || read(&trial, &wallets).await?.iter().all(is_clear).then_some(());
    if test_cluster.until("pending value to go", clear).await.is_err() {
        report.verdict.add(Rule::PendingBacked, "pending or reserved value outlived it all".into());
    }
    sleep(Duration::from_secs(sized(small, 2, 0))).await;
    let since_us = unrelated.start_us;
    let unrelated = trial.end(unrelated, &mut report.verdict).await?;

    let unwinding_us = unwinding(&trial, &tallies, [&built, &after], told_us, report);
    let seconds = unwinding_us.map(|at_us| (at_us.saturating_sub(since_us) / 1_000_000) as usize);
    bystanders(&unrelated, (usual_until_us / 1_000_000) as usize, seconds, report);
    let elections = growth([&before, &after], |it| it.elections_won).filter(|it| it.0 != VICTIM);
    let elections: u64 = elections.map(|(_, won)| won).sum();
    report.figure("other_elections", "elections on other shards", elections);
    if elections == 0 && unrelated.revert_news.count() > 0 {
        report.verdict.add(Rule::Contained, "unrelated transfers were reverted".into());
    }
    trial.fault(Action::Heal, VICTIM).await?;
    trial.judge(&mut report.verdict).await
}

/// The wallets and their funds, and the transfers of each wave.
fn plant(
    grid: &Grid,
    shards: u16,
    roots: u64,
    seed: u64,
) -> (Vec<(WalletId, Amount)>, Vec<Vec<Order>>) {
    let (mut draws, mut rows) = (SmallRng::seed_from_u64(seed), roots..);
    let mut payers: Vec<_> = (0..roots).map(|row| grid.customer(row, VICTIM)).collect();
    let mut funding: Vec<_> = payers.iter().map(|&payer| (payer, Amount(WAVES[0].0))).collect();
    let waves = WAVES.map(|(amount, of_two, times)| {
        let paying = payers.iter().enumerate().filter(|(place, _)| place % 2 < of_two);
        let paying = paying.flat_map(|(_, &payer)| std::iter::repeat_n(payer, times));
        let order = |(payer, place): (WalletId, u64)| {
            let shard = (VICTIM + draws.random_range(1..shards)) % shards;
            let payee = grid.customer(rows.next().expect("it has no end"), shard);
            let order = Order::new(place * GAP_US, payment(payer, payee, amount), Tier::Instant);
            Order { downgrade: false, ..order }
        };
        let wave: Vec<_> = paying.zip(0..).map(order).collect();
        payers = payees(&wave);
        funding.extend(payers.iter().map(|&payee| (payee, Amount(OWN_FUNDS))));
        wave
    });
    (funding, waves.into())
}

fn payees(wave: &[Order]) -> Vec<WalletId> {
    wave.iter().filter_map(|order| order.transfer.payee()).collect()
}

/// Waits until a wave has been answered, and its payees see the money.
async fn spread(trial: &Trial<'_>, wave: Load, payees: &[WalletId]) -> Result<Load> {
    let (test_cluster, count) = (trial.test_cluster, payees.len() as u64);
    let answered = async || (wave.meter.answered.load(Relaxed) >= count).then_some(());
    test_cluster.until("a wave to be acknowledged", answered).await?;
    let shown =
        async || read(trial, payees).await?.iter().all(|it| !it.pending.is_zero()).then_some(());
    test_cluster.until("a wave's payees to see it as pending", shown).await?;
    trial.tell(&format!("{count} instant transfers are acknowledged, and shown as pending"));
    Ok(wave)
}

async fn read(trial: &Trial<'_>, wallets: &[WalletId]) -> Option<Vec<Balance>> {
    let (context, asked_us) = (&trial.context, trial.context.clock.now_us());
    let balances = context.client.balances(wallets.iter().copied()).await.ok()?;
    let balances: Vec<_> = balances.into_iter().collect::<Option<_>>()?;
    let at_us = context.clock.now_us();
    for (&wallet, balance) in wallets.iter().zip(&balances) {
        context.recorder.record(|| Record::Read(Read::new(asked_us, at_us, wallet, balance)));
    }
    Some(balances)
}

/// By how much a counter grew on each replica, with the replica's shard.
fn growth<'a>(
    [before, after]: [&'a [ReplicaStatus]; 2],
    counter: fn(&Counters) -> u64,
) -> impl Iterator<Item = (ShardId, u64)> + 'a {
    after.iter().map(move |now| {
        let then = before.iter().find(|then| then.node == now.node);
        (
            now.node.shard,
            counter(&now.counters).saturating_sub(then.map_or(0, |it| counter(&it.counters))),
        )
    })
}

/// Reports on the revert, and gives its start and end on the trial's clock.
fn unwinding(
    trial: &Trial<'_>,
    waves: &[Tally],
    statuses: [&[ReplicaStatus]; 2],
    told_us: u64,
    report: &mut DrillReport,
) -> [u64; 2] {
    let survivors: u64 = waves.iter().map(|wave| wave.completed).sum();
    if survivors > 0 {
        report.verdict.add(Rule::Cascade, format!("{survivors} of its transfers completed"));
    }
    let successors = statuses[1].iter().filter(|status| status.node.shard == VICTIM);
    let first_commit_ms =
        successors.map(|successor| successor.counters.leading_since_ms).max().unwrap_or(0);
    let first_commit = UNIX_EPOCH + Duration::from_millis(first_commit_ms);
    let ago_us = SystemTime::now().duration_since(first_commit).unwrap_or_default().as_micros();
    let first_commit_us = trial.context.clock.now_us().saturating_sub(ago_us as u64);
    let unwind_ms = told_us.saturating_sub(first_commit_us) / 1_000;

    let reverts = growth(statuses, |it| it.reverted_roots + it.reverted_dependents);
    let mut touched: Vec<_> =
        reverts.filter(|&(_, count)| count > 0).map(|(shard, _)| shard).collect();
    touched.dedup();
    let messages: u64 = growth(statuses, |it| it.withdrawal_frames).map(|(_, count)| count).sum();
    let pairs = (touched.len() * touched.len().saturating_sub(1)) as u64;
    let reverted: Vec<_> = waves.iter().map(|wave| wave.revert_news.count()).collect();

    report.reverts(waves);
    report.figure("shards_touched", "shards that reverted any", touched.len());
    report.figure("depth", "the longest chain", waves.len());
    report.figure(
        "unwind_ms",
        "from the successor's first commit until all were told, ms",
        unwind_ms,
    );
    report.figure("withdrawal_messages", "messages that carried withdrawals", messages);
    report.figure("shard_pairs", "ordered pairs of those shards", pairs);
    let is_full = reverted[0] >= 3_000 && reverted[1..].iter().sum::<u64>() >= 20_000;
    report.aim("3,000 roots and 20,000 dependents on 40 shards", is_full && touched.len() >= 40);
    report.aim("unwound within 1 s of the new leader's first commit", unwind_ms <= 1_000);
    report.aim("at most a message for each pair and level", messages <= pairs * waves.len() as u64);
    [first_commit_us, told_us]
}

/// Compares the unrelated traffic's seconds before the fault with those of the unwinding.
fn bystanders(tally: &Tally, usual_until: usize, [from, to]: [usize; 2], report: &mut DrillReport) {
    let score = |skip, take| Score::sum(tally.seconds.iter().skip(skip).take(take));
    // The first second opens connections.
    let (usual, during) =
        (score(1, usual_until.saturating_sub(1)), score(from, (to + 1).saturating_sub(from)));
    let [usual_ms, during_ms] = [&usual, &during].map(|it| it.waits.quantile_ms(0.99));
    report.traffic("unrelated", tally);
    report.figure("unrelated_usual_p99_ms", "unrelated traffic: p99 beforehand, ms", usual_ms);
    report.figure("unrelated_unwind_p99_ms", "unrelated traffic: p99 meanwhile, ms", during_ms);
    report.figure("unrelated_usual_on_time", "on time beforehand, %", 100.0 * usual.share());
    report.figure("unrelated_unwind_on_time", "on time meanwhile, %", 100.0 * during.share());
    report.aim("unrelated traffic's p99 within twice its usual", during_ms <= 2.0 * usual_ms);
}
