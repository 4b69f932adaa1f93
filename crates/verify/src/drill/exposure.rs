//! Exposure: with the default caps, every disk but one shard's is slowed while instant demand
//! rises, most of it towards that shard. Then a leader is cut off at the peak, and dies.
//!
//! Half of the requests allow a downgrade, and half do not. The replicas' own peaks are held
//! against the caps, and so are two things that they cannot fudge: the lots that the destination
//! shows, and what the clients are told was reverted.

use std::{sync::atomic::Ordering::Relaxed, time::Duration};

use anyhow::Result;
use futures::future::try_join_all;
use rand::{Rng, SeedableRng, rngs::SmallRng};
use tokio::time::sleep;
use tollgate_ledger::{Amount, ShardId, Tier, WalletId};
use tollgate_local::{Action, FaultRequest};
use tollgate_wire::{Caps, ReplicaStatus, Reply, Request, Settings};

use super::{
    DrillReport, Needs, TestCluster, sized,
    trial::{Trial, payment},
};
use crate::{
    check::Rule,
    load::{Grid, Load, Order},
};

const DESTINATION: ShardId = 0;
const VICTIM: ShardId = 1;

/// Below the age cap, so that the caps on value are reached too.
const SYNC_DELAY_MS: u64 = 100;

const WALLETS_PER_SHARD: u64 = 100;
const FUNDS: Amount = Amount(1_000_000_000);

pub fn needs(small: bool) -> Needs {
    let mut settings = Settings::default();
    if small {
        // A fiftieth, like the demand.
        (settings.caps.total, settings.caps.incoming) = (Amount(20_000), Amount(25_000));
    }
    Needs { shards: sized(small, 8, 3), replicas: sized(small, 5, 3), settings }
}

pub async fn run(test_cluster: &TestCluster<'_>, report: &mut DrillReport) -> Result<()> {
    let (small, mut trial) = (test_cluster.args.small, Trial::new(test_cluster, 0)?);
    let (caps, sources) = (test_cluster.cluster.cluster().settings.caps, 1..test_cluster.shards());
    let mut demand =
        Demand { grid: trial.grid(0)?, caps, draws: SmallRng::seed_from_u64(trial.seed()) };
    let peak_rate = sized(small, 10_000.0, 400.0);
    let ramp_us = sized(small, 5_000_000, 1_000_000);
    let ramp = sources.clone().map(|shard| demand.orders(shard, [0.0, peak_rate], ramp_us));
    let ramp: Vec<_> = ramp.flatten().collect();
    let last = demand.orders(VICTIM, [peak_rate; 2], 500_000);
    let counts = [ramp.len(), last.len()];
    let mut acts = trial.cast(demand.funding(test_cluster.shards()), vec![ramp, last]).await?;
    trial.begin(false).await?;

    let slow = |shard| FaultRequest {
        hold_ms: Some(SYNC_DELAY_MS),
        ..FaultRequest::new(Action::SlowDisk, shard)
    };
    try_join_all(sources.clone().map(|shard| test_cluster.cluster.fault_with(slow(shard)))).await?;
    trial.tell(&format!("syncs take {SYNC_DELAY_MS} ms longer on all shards but {DESTINATION}"));
    if test_cluster.apart_from(DESTINATION).len() < sources.len() {
        trial.tell(&format!("shard {DESTINATION} shares disks with them, and so is slowed too"));
    }
    trial.tell(&format!("instant demand rises to {peak_rate} a second on each of them"));
    let ramp = trial.play(acts.remove(0)).await?;
    let mut shown = shown_while_sending(&trial, &ramp, counts[0]).await?;
    let ramp = trial.end(ramp, &mut report.verdict).await?;

    trial.strand_leader(VICTIM).await?;
    let last = trial.play(acts.remove(0)).await?;
    shown = shown.max(shown_while_sending(&trial, &last, counts[1]).await?);
    let statuses = test_cluster.statuses(test_cluster.cluster.cluster().nodes()).await;
    trial.fault(Action::KillLeader, VICTIM).await?;
    try_join_all(sources.map(|shard| test_cluster.cluster.fault(Action::Heal, shard))).await?;
    trial.tell("healed every shard");
    let last = trial.end(last, &mut report.verdict).await?;

    peaks(caps, &statuses, shown, report);
    report.reverts([&last]);
    let bound = caps.total.0.min(caps.amount.0.saturating_mul(caps.count.into()));
    report.figure("revert_bound", "the most that the caps allow", bound);
    if last.reverted_value > bound {
        report.verdict.add(Rule::Capped, format!("{} was reverted", last.reverted_value));
    }
    report.traffic("rising", &ramp);
    report.figure("unannounced", "made to wait for a commit, and not told so", ramp.unannounced);
    if ramp.unannounced > 0 {
        report.verdict.add(Rule::Capped, format!("{} downgrades were silent", ramp.unannounced));
    }
    report.traffic("last", &last);
    let is_reached = |cap| ramp.downgrades.contains_key(cap) || last.downgrades.contains_key(cap);
    report.aim(
        "the caps at source and destination are reached",
        ["total", "allowance"].into_iter().all(is_reached),
    );
    trial.judge(&mut report.verdict).await
}

struct Demand {
    grid: Grid,
    caps: Caps,
    draws: SmallRng,
}

impl Demand {
    fn funding(&self, shards: u16) -> Vec<(WalletId, Amount)> {
        let row = |row| (0..shards).map(move |shard| (self.grid.customer(row, shard), FUNDS));
        (0..WALLETS_PER_SHARD).flat_map(row).collect()
    }

    /// One shard's payments, at a rate that goes evenly from one value to another. A few are above
    /// the cap on amounts. Odd shards keep most of theirs at home, and so reach their own total
    /// before their allowance.
    fn orders(&mut self, shard: ShardId, [from, to]: [f64; 2], length_us: u64) -> Vec<Order> {
        let mut orders = Vec::new();
        for _ in 0..(from.max(to) * length_us as f64 / 1e6) as u64 {
            let moment: f64 = self.draws.random();
            if self.draws.random::<f64>() * from.max(to) > from + (to - from) * moment {
                continue;
            }
            let row = self.draws.random_range(0..WALLETS_PER_SHARD - 1);
            let is_away = self.draws.random_bool(if shard % 2 == 1 { 0.3 } else { 0.9 });
            let payee = self.grid.customer(row + 1, if is_away { DESTINATION } else { shard });
            let cap = self.caps.amount.0.min(1_000_000);
            let amount = self.draws.random_range(cap / 2 + 1..=cap + cap / 50 + 1);
            let transfer = payment(self.grid.customer(row, shard), payee, amount);
            let order = Order::new((moment * length_us as f64) as u64, transfer, Tier::Instant);
            orders.push(Order { downgrade: self.draws.random(), ..order });
        }
        orders
    }
}

/// The most that the destination's lots added up to, until `count` transfers had been sent.
async fn shown_while_sending(trial: &Trial<'_>, load: &Load, count: usize) -> Result<u64> {
    let mut peak = 0;
    let look = async || {
        let is_last = load.meter.sent.load(Relaxed) >= count as u64;
        sleep(Duration::from_millis(100)).await;
        if let Ok(Reply::Lots(lots)) = trial.context.client.ask(DESTINATION, Request::Lots).await {
            peak = peak.max(lots.iter().map(|lot| lot.transfer.amount.0).sum());
        }
        is_last.then_some(())
    };
    trial.test_cluster.until("the load to be sent", look).await.map(|()| peak)
}

fn peaks(caps: Caps, statuses: &[ReplicaStatus], shown: u64, report: &mut DrillReport) {
    let peak = |of: fn(&ReplicaStatus) -> u64| statuses.iter().map(of).max().unwrap_or(0);
    let peaks = [
        ("exposure", "value exposed", peak(|it| it.counters.exposure_peak.0), caps.total.0),
        (
            "count",
            "transfers exposed",
            peak(|it| it.counters.exposure_count_peak.into()),
            caps.count.into(),
        ),
        ("incoming", "value incoming", peak(|it| it.counters.incoming_peak.0), caps.incoming.0),
        ("shown", "value in the lots listed", shown, caps.incoming.0),
    ];
    for (name, label, peak, cap) in peaks {
        report.figure(&format!("{name}_peak"), &format!("most {label} on a shard"), peak);
        report.figure(&format!("{name}_cap"), "  its cap", cap);
        if peak > cap {
            report.verdict.add(Rule::Capped, format!("the {label} reached {peak}, above {cap}"));
        }
    }
}
