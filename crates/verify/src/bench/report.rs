//! A run's figures. The fields here are those of `bench --json`, so they may only be added to.

use serde::Serialize;
use tollgate_ledger::{ShardId, Tier};

use super::{
    replay::Struck,
    result::{AuditSummary, Description, RunResult, Setup},
};
use crate::{
    check::Verdict,
    load::{Counts, HELD_SHARE, Latencies, Network, Outcomes, Score, Tally},
};

#[derive(Serialize)]
pub struct BenchReport<'a> {
    /// The transfers that were due after the warm-up, and how many that is a second.
    pub offered: u64,
    pub rate: f64,
    /// Those that completed, a second, counting the time until the last was acknowledged.
    pub goodput: f64,
    /// Whether each tier was 99% on time, with escrow not growing and no violation.
    pub held: bool,
    /// The same, with reads, declines, holds and dependent spends each 99% on time too.
    pub held_in_full: bool,
    pub on_time: f64,
    pub violations: u64,
    pub network: Network,
    pub via: &'a str,
    pub mix: &'a str,
    pub seeds: &'a [u64],
    pub duration_s: f64,
    pub warmup_s: f64,
    pub warmup_excluded: u64,
    /// How the offered transfers ended, and how long it took to refuse those that were refused.
    pub outcomes: Outcomes,
    pub refused_after: Spread,
    pub burst: Option<Burst>,
    pub tiers: Tiers,
    pub cross_shard: Tiers,
    /// The transfers that touched none of the shards in `apart`.
    pub unaffected: Option<Tiers>,
    pub apart: &'a [ShardId],
    /// With homes, the instant tier by where its money was.
    pub instant_funded: Option<Funded>,
    pub reads: Figures,
    pub declines: Figures,
    pub holds: Figures,
    pub dependent: Dependent,
    pub onward: Onward,
    pub downgrades: &'a Counts,
    pub refusals: &'a Counts,
    pub failed_reads: &'a Counts,
    pub rejections: &'a Counts,
    pub refunds: &'a Counts,
    pub reverts: Reverts<'a>,
    /// Timeouts whose outcome was learnt afterwards.
    pub resolved: u64,
    /// The timeouts whose keys had outlived the retention when they were sent again.
    pub expired: u64,
    pub round_trip: Spread,
    pub generator_lateness: Spread,
    /// The CPU time that a transfer cost the threads that sent, with its share of the reads.
    pub generator_cpu_ns: u64,
    pub threads: usize,
    pub escrow: Option<Escrow>,
    pub setup: Setup,
    pub faults: &'a [Struck],
    pub balances_checked: u64,
    pub audit: Option<AuditSummary>,
    pub violation_examples: Vec<String>,
    pub shards: Vec<Shard>,
    pub timeline: Vec<Second>,
    #[serde(skip)]
    pub description: &'a Description,
    #[serde(skip)]
    pub verdict: &'a Verdict,
}

#[derive(Clone, Copy, Serialize)]
pub struct Spread {
    pub p50_ms: f64,
    pub p99_ms: f64,
    pub p999_ms: f64,
    pub max_ms: f64,
}

impl From<&Latencies> for Spread {
    fn from(waits: &Latencies) -> Self {
        let [p50_ms, p99_ms, p999_ms, max_ms] =
            [0.5, 0.99, 0.999, 1.0].map(|q| waits.quantile_ms(q));
        Self { p50_ms, p99_ms, p999_ms, max_ms }
    }
}

#[derive(Clone, Copy, Serialize)]
pub struct Figures {
    /// All that were offered. The on-time share is of those that are not left out.
    pub count: u64,
    pub left_out: u64,
    pub on_time: f64,
    #[serde(flatten)]
    pub waits: Spread,
}

impl From<&Score> for Figures {
    fn from(score: &Score) -> Self {
        let Score { count, left_out, .. } = *score;
        Self { count, left_out, on_time: score.share(), waits: (&score.waits).into() }
    }
}

#[derive(Clone, Copy, Serialize)]
pub struct Tiers {
    pub instant: Figures,
    pub fast: Figures,
    pub safe: Figures,
}

impl From<&[Score; 3]> for Tiers {
    fn from(scores: &[Score; 3]) -> Self {
        let [instant, fast, safe] = scores.each_ref().map(Figures::from);
        Self { instant, fast, safe }
    }
}

#[derive(Serialize)]
pub struct Funded {
    pub at_home: Figures,
    /// The onward spends of money that had only just left another region.
    pub from_afar: Figures,
}

/// The spends of money that was not final yet, at the tiers that must wait until it is.
#[derive(Serialize)]
pub struct Dependent {
    pub fast: Figures,
    pub safe: Figures,
}

#[derive(Serialize)]
pub struct Onward {
    #[serde(flatten)]
    pub figures: Figures,
    pub on_pending: u64,
    /// Those that were declined though their funding had been acknowledged.
    pub rejected: u64,
    /// From the first transfer of a chain being due to the last being acknowledged.
    pub chain: Spread,
}

#[derive(Serialize)]
pub struct Reverts<'a> {
    pub count: u64,
    pub value: u64,
    pub reasons: &'a Counts,
    /// From the acknowledgment until the client knew.
    pub known_after: Spread,
}

/// Receipts in escrow, averaged over the first quarter of the run and over the last.
#[derive(Clone, Copy, Serialize)]
pub struct Escrow {
    pub start: u64,
    pub end: u64,
    pub peak: u64,
    pub growing: bool,
}

impl Escrow {
    fn new(samples: &[u64], crossing_per_s: f64) -> Option<Self> {
        let (peak, quarter) = (*samples.iter().max()?, samples.len().div_ceil(4));
        let mean = |samples: &[u64]| samples.iter().sum::<u64>() / quarter as u64;
        let (start, end) = (mean(&samples[..quarter]), mean(&samples[samples.len() - quarter..]));
        // A steady backlog swings by about one batch of reports, which is well under 50 ms' worth.
        let growing = end as f64 > 1.5 * start as f64 + 0.05 * crossing_per_s + 10.0;
        Some(Self { start, end, peak, growing })
    }
}

/// The time during which the rate was multiplied.
#[derive(Clone, Copy, Serialize)]
pub struct Burst {
    pub from_s: f64,
    pub to_s: f64,
    /// The transfers a second that completed meanwhile.
    pub goodput: f64,
    /// How those that were due meanwhile ended.
    pub outcomes: Outcomes,
    /// From its end to the first whole second in which every class was on time, if there was one.
    pub recovered_after_ms: Option<u64>,
}

impl Burst {
    fn new(description: &Description, Tally { timeline, .. }: &Tally) -> Option<Self> {
        let period_us = description.burst_us.as_ref()?;
        let recovery_us = timeline.recovery_us(period_us.end, description.duration_us);
        Some(Self {
            from_s: period_us.start as f64 / 1e6,
            to_s: period_us.end as f64 / 1e6,
            goodput: timeline.goodput(period_us),
            outcomes: timeline.outcomes(period_us),
            recovered_after_ms: recovery_us.map(|us| us / 1_000),
        })
    }
}

/// The transfers whose payer lives on one shard.
#[derive(Serialize)]
pub struct Shard {
    pub shard: ShardId,
    pub count: u64,
    pub on_time: f64,
    pub p99_ms: f64,
    pub longest_stall_ms: f64,
}

/// The transfers that were due in one second.
#[derive(Serialize)]
pub struct Second {
    pub second: usize,
    pub count: u64,
    pub on_time: f64,
    /// Whether every class was 99% on time in it.
    pub held_in_full: bool,
    pub p99_ms: f64,
    pub escrow: Option<u64>,
    pub outcomes: Outcomes,
    /// The transfers that completed in it, whenever they were due.
    pub goodput: f64,
}

impl<'a> BenchReport<'a> {
    pub fn new(result: &'a RunResult) -> Self {
        let RunResult { description, tally, watch, verdict, .. } = result;
        let (scoring, all) = (&description.scoring, Score::sum(&tally.tiers));
        let duration_s = description.duration_us as f64 / 1e6;
        let busy_s = tally.last_acknowledgment_us.saturating_sub(scoring.warmup_us) as f64 / 1e6;
        let crossing_per_s = Score::sum(&tally.cross_shard).count as f64 / duration_s;
        let escrow = Escrow::new(&watch.escrow, crossing_per_s);
        let is_held = |score: &Score| score.share() >= HELD_SHARE;
        let held = tally.tiers.iter().all(is_held)
            && !escrow.is_some_and(|escrow| escrow.growing)
            && verdict.count == 0;
        let mut apart =
            tally.dependents.iter().chain([&tally.reads, &tally.declines, &tally.holds]);
        let dependent = |tier: Tier| Figures::from(&tally.dependents[tier as usize]);
        Self {
            offered: all.count,
            rate: all.count as f64 / duration_s,
            goodput: tally.completed as f64 / busy_s.max(duration_s),
            held,
            held_in_full: held && apart.all(is_held),
            on_time: all.share(),
            violations: verdict.count,
            network: scoring.network,
            via: &description.via,
            mix: &description.mix,
            seeds: &description.seeds,
            duration_s,
            warmup_s: scoring.warmup_us as f64 / 1e6,
            warmup_excluded: tally.warmup,
            outcomes: tally.timeline.outcomes(&(0..u64::MAX)),
            refused_after: (&tally.refusal_waits).into(),
            burst: Burst::new(description, tally),
            tiers: (&tally.tiers).into(),
            cross_shard: (&tally.cross_shard).into(),
            unaffected: (!scoring.apart.is_empty()).then(|| (&tally.unaffected).into()),
            apart: &scoring.apart,
            instant_funded: (!scoring.homes.is_empty()).then(|| Funded {
                at_home: (&tally.funded_at_home).into(),
                from_afar: (&tally.funded_from_afar).into(),
            }),
            reads: (&tally.reads).into(),
            declines: (&tally.declines).into(),
            holds: (&tally.holds).into(),
            dependent: Dependent { fast: dependent(Tier::Fast), safe: dependent(Tier::Safe) },
            onward: Onward {
                figures: (&tally.onward).into(),
                on_pending: tally.on_pending,
                rejected: tally.rejected_spends,
                chain: (&tally.chains).into(),
            },
            downgrades: &tally.downgrades,
            refusals: &tally.refusals,
            failed_reads: &tally.failed_reads,
            rejections: &tally.rejections,
            refunds: &tally.refunds,
            reverts: Reverts {
                count: tally.revert_news.count(),
                value: tally.reverted_value,
                reasons: &tally.reverts,
                known_after: (&tally.revert_news).into(),
            },
            resolved: tally.resolved,
            expired: tally.expired,
            round_trip: (&watch.round_trips).into(),
            generator_lateness: (&tally.lateness).into(),
            generator_cpu_ns: tally.cpu_ns / (all.count + tally.warmup).max(1),
            threads: description.threads,
            escrow,
            setup: result.setup,
            faults: &result.faults,
            balances_checked: verdict.reads,
            audit: result.audit,
            violation_examples: verdict.violations.iter().map(ToString::to_string).collect(),
            shards: shards(tally),
            timeline: timeline(tally, &watch.escrow),
            description,
            verdict,
        }
    }
}

fn shards(tally: &Tally) -> Vec<Shard> {
    let shard = |(shard, (score, &stall_us)): (ShardId, (&Score, &u64))| Shard {
        shard,
        count: score.count,
        on_time: score.share(),
        p99_ms: score.waits.quantile_ms(0.99),
        longest_stall_ms: stall_us as f64 / 1e3,
    };
    (0..).zip(tally.shards.iter().zip(&tally.stalls_us)).map(shard).collect()
}

fn timeline(tally: &Tally, escrow: &[u64]) -> Vec<Second> {
    let second = |(second, score): (usize, &Score)| {
        let period_us = second as u64 * 1_000_000..(second as u64 + 1) * 1_000_000;
        Second {
            second,
            count: score.count,
            on_time: score.share(),
            held_in_full: tally.timeline.recovery_us(period_us.start, period_us.end).is_some(),
            p99_ms: score.waits.quantile_ms(0.99),
            escrow: escrow.get(second).copied(),
            outcomes: tally.timeline.outcomes(&period_us),
            goodput: tally.timeline.goodput(&period_us),
        }
    };
    tally.seconds.iter().enumerate().map(second).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn escrow_grows_only_if_it_ends_well_above_where_it_began() {
        let growing = |samples: &[u64]| Escrow::new(samples, 10_000.0).unwrap().growing;
        assert!(!growing(&[300, 100, 9_000, 200, 500, 150, 400, 600]));
        assert!(growing(&[300, 500, 700, 900, 1_100, 1_300, 1_500, 1_700]));
    }
}
