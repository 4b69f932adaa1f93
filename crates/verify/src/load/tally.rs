//! Keeps the score. Tallies add up, whether of two threads or of two machines.
//!
//! A transfer is on time if it was acknowledged at the tier asked for, within that tier's budget
//! of when it was due, and not reverted afterwards. A refusal, a downgrade, a timeout and a revert
//! are misses. Only a real overdraft and a key conflict are left out.
//!
//! Four more classes are scored apart, each against its own budget: reads, declines, holds, and fast or
//! safe spends of money that is not final yet. The last are then left out of their tiers too.

use std::{collections::BTreeMap, ops::AddAssign};

use serde::{Deserialize, Serialize};
use smol_str::SmolStr;
use tollgate_ledger::{ShardId, ShardMap, Tier};
use tollgate_wire::Homes;

use super::{
    Latencies, Order, ReadOrder,
    timeline::{Class, Outcomes, Timeline},
};
use crate::{
    check::{Rule, Verdict},
    history::{Failed, Outcome, Stage},
};

/// The on-time share that each class must have for a rate to be held.
pub const HELD_SHARE: f64 = 0.99;

/// The network between the machines, which sets the budgets.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize, clap::ValueEnum)]
#[serde(rename_all = "snake_case")]
pub enum Network {
    /// 5 ms for instant, 10 for fast and 20 for safe
    #[default]
    Near,
    /// 35 ms for instant, 70 for fast and 140 for safe
    Far,
}

impl Network {
    pub fn budget_us(self, tier: Tier) -> u64 {
        let budgets_ms = match self {
            Self::Near => [5, 10, 20],
            Self::Far => [35, 70, 140],
        };
        budgets_ms[tier as usize] * 1_000
    }
}

/// How a run is scored.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Scoring {
    pub network: Network,
    /// What is due before this is checked like the rest, and not scored.
    pub warmup_us: u64,
    /// The shards that are going to fail. What touches none of them is also scored by itself.
    pub apart: Vec<ShardId>,
    /// Whether fast and safe spends of money that is not final are scored apart from their tiers.
    pub dependents_apart: bool,
    /// The cluster's home regions.
    #[serde(default)]
    pub homes: Homes,
}

impl Scoring {
    /// Whether an order must wait for its funding's commit and then for its own.
    pub fn needs_two_commits(&self, order: &Order) -> bool {
        self.dependents_apart && order.is_dependent && order.tier != Tier::Instant
    }

    /// Whether an order spends money that has only just left another region.
    fn is_funded_from_afar(&self, order: &Order) -> bool {
        let home = self.homes.of_wallet(order.transfer.id.wallet);
        let funder = order.chain.and_then(|chain| chain.funder);
        funder.is_some_and(|funder| self.homes.of_wallet(funder) != home)
    }

    /// The budget of an order that is answered as expected.
    pub fn budget_us(&self, order: &Order) -> u64 {
        let budget_us = |tier| self.network.budget_us(tier);
        if order.is_overdraft {
            budget_us(Tier::Safe)
        } else if self.needs_two_commits(order) {
            budget_us(order.tier) + budget_us(Tier::Fast)
        } else {
            budget_us(order.tier)
        }
    }
}

/// The score of some set of transfers.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Score {
    pub count: u64,
    pub left_out: u64,
    pub on_time: u64,
    /// Until the acknowledgment, or until the client gave up. A refusal has none.
    pub waits: Latencies,
}

impl Score {
    /// The on-time share. Of no transfers, none was late.
    pub fn share(&self) -> f64 {
        match self.count - self.left_out {
            0 => 1.0,
            counted => self.on_time as f64 / counted as f64,
        }
    }

    /// Counts one that waited this long, if it has a wait, and was answered well or not. Gives
    /// whether it was on time.
    fn record(&mut self, waited_us: Option<u64>, is_good: bool, budget_us: u64) -> bool {
        let is_on_time = is_good && waited_us.is_some_and(|us| us <= budget_us);
        self.count += 1;
        self.on_time += u64::from(is_on_time);
        waited_us.into_iter().for_each(|us| self.waits.record(us));
        is_on_time
    }

    fn leave_out(&mut self) {
        self.count += 1;
        self.left_out += 1;
    }

    pub fn sum<'a>(scores: impl IntoIterator<Item = &'a Self>) -> Self {
        let mut sum = Self::default();
        scores.into_iter().for_each(|score| sum += score);
        sum
    }
}

impl AddAssign<&Self> for Score {
    fn add_assign(&mut self, other: &Self) {
        self.count += other.count;
        self.left_out += other.left_out;
        self.on_time += other.on_time;
        self.waits += &other.waits;
    }
}

/// A transfer's first answer.
#[derive(Clone, Debug)]
pub struct Acknowledgment {
    pub at_us: u64,
    pub downgraded: Option<SmolStr>,
    /// Whether it was said to have spent pending value.
    pub on_pending: bool,
    /// Whether it said that the debit was committed.
    pub debited: bool,
    /// Whether it may answer a resend, which can find its transfer already committed.
    pub resent: bool,
}

/// How a transfer ended for the client that offered it.
pub enum Ending<'a> {
    /// With whether the client's own records show that its payer had the money.
    Decided(&'a Acknowledgment, &'a Outcome, bool),
    Failed(&'a Failed),
}

/// Counts by name.
pub type Counts = BTreeMap<SmolStr, u64>;

/// Counts for people, as in "3 age, 1 total".
pub fn named_counts(counts: &Counts) -> String {
    let each: Vec<_> = counts.iter().map(|(name, count)| format!("{count} {name}")).collect();
    if each.is_empty() { "none".into() } else { each.join(", ") }
}

/// Everything that is counted. Times are since the start of the load.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Tally {
    /// By the tier asked for: all transfers, those across shards, and those clear of the failures.
    pub tiers: [Score; 3],
    pub cross_shard: [Score; 3],
    pub unaffected: [Score; 3],
    /// With homes, the instant transfers whose money is in their payer's home, and those that spend what
    /// has only just left another. These cannot be answered before it has crossed.
    #[serde(default)]
    pub funded_at_home: Score,
    #[serde(default)]
    pub funded_from_afar: Score,
    /// By the payer's shard.
    pub shards: Vec<Score>,
    /// By shard, the longest that it committed nothing while something waited for it alone.
    pub stalls_us: Vec<u64>,
    /// By the second in which they were due, from the end of the warm-up.
    pub seconds: Vec<Score>,
    #[serde(default)]
    pub timeline: Timeline,
    /// From when a transfer was due until the cluster had refused it with no effect.
    #[serde(default)]
    pub refusal_waits: Latencies,
    /// The spends of money that had only just been acknowledged, and those on pending value.
    pub onward: Score,
    pub on_pending: u64,
    /// The onward spends that were declined though their funding had been acknowledged, in the
    /// warm-up too.
    pub rejected_spends: u64,
    /// The ID of one of them.
    #[serde(default)]
    pub rejected_spend: String,
    pub reads: Score,
    pub failed_reads: Counts,
    /// Real overdrafts, and the orders that were meant to be.
    pub declines: Score,
    /// The holds that captures need. They are no part of the rate.
    #[serde(default)]
    pub holds: Score,
    /// By tier, the spends that need two commits in a row. No instant one does.
    pub dependents: [Score; 3],
    /// What was found by checking answers as they came.
    pub verdict: Verdict,
    /// From when a chain's first transfer was due until its last was acknowledged.
    pub chains: Latencies,
    pub completed: u64,
    pub downgrades: Counts,
    /// Instant transfers whose first answer was a commit, and named no cap. A resend may be one.
    pub unannounced: u64,
    pub refusals: Counts,
    pub rejections: Counts,
    pub refunds: Counts,
    pub reverts: Counts,
    pub reverted_value: u64,
    /// From a transfer's acknowledgment until its client knew that it was reverted.
    pub revert_news: Latencies,
    pub last_revert_us: u64,
    /// From when each transfer was due until it left.
    pub lateness: Latencies,
    /// The CPU time of the threads that sent, in the warm-up too.
    #[serde(default)]
    pub cpu_ns: u64,
    pub warmup: u64,
    pub last_acknowledgment_us: u64,
    /// Those that timed out and were settled by sending them again, and those that never were.
    pub resolved: u64,
    pub unresolved: u64,
    /// Those whose keys had outlived the retention by then, so that nobody knows their end.
    #[serde(default)]
    pub expired: u64,
}

impl Tally {
    pub fn new(shards: u16) -> Self {
        let (scores, stalls_us) = (vec![Score::default(); shards.into()], vec![0; shards.into()]);
        Self { shards: scores, stalls_us, ..Self::default() }
    }

    /// Scores a transfer, which must not be done twice.
    pub fn score(&mut self, scoring: &Scoring, order: &Order, at_us: u64, ending: &Ending) {
        if order.transfer.is_hold() {
            return self.score_hold(scoring, order, at_us, ending);
        }
        let is_onward = order.chain.is_some_and(|chain| chain.hop > 0);
        let wait_us = |until_us: u64| until_us.saturating_sub(order.due_us);
        if let Ending::Decided(_, outcome, funded) = ending {
            if is_onward && *funded && outcome.is_decline() {
                self.rejected_spends += 1;
                self.rejected_spend = order.transfer.id.to_string();
            }
            if outcome.status == Stage::Completed && at_us >= scoring.warmup_us {
                self.timeline.count_completion(at_us - scoring.warmup_us);
            }
        }
        let Some(since_us) = order.due_us.checked_sub(scoring.warmup_us) else {
            return self.warmup += 1;
        };
        let outcome = Outcomes::of(ending);
        self.timeline.count_outcome(since_us, outcome);
        if outcome.refused > 0 {
            self.refusal_waits.record(wait_us(at_us));
        }
        let (waited_us, good, is_overdrawn, is_conflict) = match ending {
            Ending::Decided(first, outcome, funded) => {
                self.count_outcome(first, outcome);
                self.on_pending += u64::from(is_onward && first.on_pending);
                let waited = order.tier == Tier::Instant && first.debited && !first.resent;
                self.unannounced += u64::from(waited && first.downgraded.is_none());
                // Money that the client had been told was there is no real overdraft.
                let short = outcome.is_decline();
                let good = first.downgraded.is_none() && outcome.status != Stage::Reverted;
                let is_overdrawn = short && (order.is_overdraft || (!is_onward && !funded));
                (Some(wait_us(first.at_us)), good && !short, is_overdrawn, false)
            }
            Ending::Failed(failed) => {
                *self.refusals.entry(failed.code.clone()).or_default() += 1;
                let is_conflict = failed.code == Failed::CONFLICT;
                ((!failed.no_effect).then(|| wait_us(at_us)), false, false, is_conflict)
            }
        };
        let (budget_us, is_decline) =
            (scoring.budget_us(order), is_overdrawn || order.is_overdraft);
        let is_dependent = scoring.needs_two_commits(order) && !is_decline && !is_conflict;
        if is_decline {
            let budget_us = scoring.network.budget_us(Tier::Safe);
            let is_on_time = self.declines.record(waited_us, is_overdrawn, budget_us);
            self.timeline.score(since_us, Class::Decline, is_on_time);
        } else if is_dependent {
            let is_on_time =
                self.dependents[order.tier as usize].record(waited_us, good, budget_us);
            self.timeline.score(since_us, Class::Dependent(order.tier), is_on_time);
        } else if !is_conflict {
            let is_on_time = good && waited_us.is_some_and(|us| us <= budget_us);
            self.timeline.score(since_us, Class::Tier(order.tier), is_on_time);
        }
        match (is_onward, is_conflict) {
            (false, _) => {}
            (true, true) => self.onward.leave_out(),
            (true, false) => _ = self.onward.record(waited_us, good, budget_us),
        }
        for score in self.scores(scoring, order, since_us).into_iter().flatten() {
            if is_decline || is_dependent || is_conflict {
                score.leave_out();
            } else {
                score.record(waited_us, good, budget_us);
            }
        }
    }

    fn score_hold(&mut self, scoring: &Scoring, order: &Order, at_us: u64, ending: &Ending) {
        let Some(since_us) = order.due_us.checked_sub(scoring.warmup_us) else { return };
        let (has_wait, is_granted) = match ending {
            Ending::Decided(_, outcome, _) => (true, outcome.status == Stage::Completed),
            Ending::Failed(failed) => (!failed.no_effect, false),
        };
        let waited_us = has_wait.then(|| at_us.saturating_sub(order.due_us));
        let is_on_time = self.holds.record(waited_us, is_granted, scoring.budget_us(order));
        self.timeline.score(since_us, Class::Tier(order.tier), is_on_time);
    }

    /// Scores a read that was answered, or that failed with this code.
    pub fn score_read(
        &mut self,
        scoring: &Scoring,
        order: ReadOrder,
        at_us: u64,
        failure: Option<&str>,
    ) {
        if order.due_us < scoring.warmup_us {
            return;
        }
        if let Some(code) = failure {
            *self.failed_reads.entry(code.into()).or_default() += 1;
        }
        let has_wait = failure.is_none_or(|code| code == "timeout");
        let waited_us = has_wait.then(|| at_us.saturating_sub(order.due_us));
        let budget_us = scoring.network.budget_us(Tier::Fast);
        let is_on_time = self.reads.record(waited_us, failure.is_none(), budget_us);
        self.timeline.score(order.due_us - scoring.warmup_us, Class::Read, is_on_time);
    }

    fn count_outcome(&mut self, first: &Acknowledgment, outcome: &Outcome) {
        self.last_acknowledgment_us = self.last_acknowledgment_us.max(first.at_us);
        self.completed += u64::from(outcome.status == Stage::Completed);
        if let Some(cap) = &first.downgraded {
            *self.downgrades.entry(cap.clone()).or_default() += 1;
        }
        let counts = match outcome.status {
            Stage::Rejected => &mut self.rejections,
            Stage::Refunded => &mut self.refunds,
            _ => return,
        };
        *counts.entry(outcome.reason.clone().unwrap_or_default()).or_default() += 1;
    }

    /// Counts a revert, in the warm-up too.
    pub fn revert(&mut self, order: &Order, outcome: &Outcome, acknowledged_us: u64, at_us: u64) {
        *self.reverts.entry(outcome.reason.clone().unwrap_or_default()).or_default() += 1;
        self.reverted_value = self.reverted_value.saturating_add(order.transfer.amount.0);
        self.revert_news.record(at_us.saturating_sub(acknowledged_us));
        self.last_revert_us = self.last_revert_us.max(at_us);
    }

    /// The scores of its tier, shard and second that a transfer counts in.
    fn scores(
        &mut self,
        scoring: &Scoring,
        order: &Order,
        since_us: u64,
    ) -> [Option<&mut Score>; 6] {
        let (tier, map) = (order.tier as usize, ShardMap::first(self.shards.len() as u16));
        let source = map.shard_of(order.transfer.id.wallet);
        let destinations = order.transfer.payees().map(|payee| map.shard_of(payee));
        let crosses = destinations.clone().any(|shard| shard != source);
        let apart = &scoring.apart;
        let clear =
            !apart.is_empty() && !destinations.chain([source]).any(|it| apart.contains(&it));
        let second = (since_us / 1_000_000) as usize;
        if self.seconds.len() <= second {
            self.seconds.resize_with(second + 1, coarse_score);
        }
        let by_funding = (order.tier == Tier::Instant && !scoring.homes.is_empty()).then(|| {
            match scoring.is_funded_from_afar(order) {
                true => &mut self.funded_from_afar,
                false => &mut self.funded_at_home,
            }
        });
        [
            by_funding,
            Some(&mut self.tiers[tier]),
            Some(&mut self.shards[usize::from(source)]),
            Some(&mut self.seconds[second]),
            crosses.then_some(&mut self.cross_shard[tier]),
            clear.then_some(&mut self.unaffected[tier]),
        ]
    }

    /// Judges the spends that were rejected before their funding was known to be final.
    ///
    /// That is allowed only if the funding was reverted. No outage excuses it.
    pub fn check_rejected_spends(&mut self) {
        if self.rejected_spends > 0 && self.reverts.is_empty() {
            let (count, id) = (self.rejected_spends, &self.rejected_spend);
            let detail = format!(
                "{count} spends of acknowledged money were declined, with no revert, such as {id}"
            );
            self.verdict.add(Rule::FalseRejection, detail);
        }
    }

    /// The tally of both.
    pub fn merged(mut self, other: Self) -> Self {
        self.seconds.resize_with(self.seconds.len().max(other.seconds.len()), coarse_score);
        let scores = [
            (&mut self.tiers[..], &other.tiers[..]),
            (&mut self.cross_shard, &other.cross_shard),
            (&mut self.unaffected, &other.unaffected),
            (&mut self.dependents, &other.dependents),
            (&mut self.shards, &other.shards),
            (&mut self.seconds, &other.seconds),
        ];
        for (ours, theirs) in scores {
            ours.iter_mut().zip(theirs).for_each(|(ours, theirs)| *ours += theirs);
        }
        let counts = [
            (&mut self.downgrades, other.downgrades),
            (&mut self.refusals, other.refusals),
            (&mut self.failed_reads, other.failed_reads),
            (&mut self.rejections, other.rejections),
            (&mut self.refunds, other.refunds),
            (&mut self.reverts, other.reverts),
        ];
        for (ours, theirs) in counts {
            theirs.into_iter().for_each(|(name, count)| *ours.entry(name).or_default() += count);
        }
        for (ours, theirs) in self.stalls_us.iter_mut().zip(other.stalls_us) {
            *ours = theirs.max(*ours);
        }
        self.timeline += &other.timeline;
        self.refusal_waits += &other.refusal_waits;
        self.funded_at_home += &other.funded_at_home;
        self.funded_from_afar += &other.funded_from_afar;
        self.onward += &other.onward;
        self.on_pending += other.on_pending;
        self.rejected_spends += other.rejected_spends;
        self.rejected_spend = self.rejected_spend.max(other.rejected_spend);
        self.reads += &other.reads;
        self.declines += &other.declines;
        self.holds += &other.holds;
        self.verdict.include(other.verdict);
        self.chains += &other.chains;
        self.completed += other.completed;
        self.unannounced += other.unannounced;
        self.reverted_value = self.reverted_value.saturating_add(other.reverted_value);
        self.revert_news += &other.revert_news;
        self.last_revert_us = self.last_revert_us.max(other.last_revert_us);
        self.lateness += &other.lateness;
        self.cpu_ns += other.cpu_ns;
        self.warmup += other.warmup;
        self.last_acknowledgment_us = self.last_acknowledgment_us.max(other.last_acknowledgment_us);
        self.resolved += other.resolved;
        self.unresolved += other.unresolved;
        self.expired += other.expired;
        self
    }
}

/// There is one for each second of a soak, so it has to be small.
fn coarse_score() -> Score {
    Score { waits: Latencies::coarse(), ..Score::default() }
}

#[cfg(test)]
mod tests {
    use tollgate_ledger::{Amount, Kind, Transfer};

    use super::{super::Chain, *};

    /// The counted and the on-time among one instant transfer, due at 1 s, that ended like this.
    fn scored(wait_us: u64, ending: &str, chain: Option<Chain>) -> (u64, u64) {
        let kind = Kind::Payment("2".parse().unwrap());
        let transfer = Transfer::new("1:a".parse().unwrap(), kind, Amount(1));
        let order = Order { chain, ..Order::new(1_000_000, transfer, Tier::Instant) };
        let at_us = order.due_us + wait_us;
        let downgraded = (ending == "downgraded").then(|| "age".into());
        let first =
            Acknowledgment { at_us, downgraded, on_pending: false, debited: false, resent: false };
        let outcome = match ending {
            "reverted" => Stage::Reverted.into(),
            "overdraft" | "funded" => {
                Outcome { reason: Some("insufficient_funds".into()), ..Stage::Rejected.into() }
            }
            _ => Stage::Completed.into(),
        };
        let failed = Failed { at_us, call: 0, code: ending.into(), no_effect: ending != "timeout" };
        let ending = match ending {
            "conflict" | "overloaded" | "funds_pending" | "timeout" => Ending::Failed(&failed),
            _ => Ending::Decided(&first, &outcome, ending == "funded"),
        };
        let mut tally = Tally::new(2);
        tally.score(&Scoring::default(), &order, at_us, &ending);
        let saved: Tally = serde_json::from_str(&serde_json::to_string(&tally).unwrap()).unwrap();
        let twice = saved.merged(tally);
        let [score, ..] = &twice.tiers;
        assert_eq!((score, score.count), (&twice.cross_shard[0], twice.seconds[1].count));
        ((score.count - score.left_out) / 2, score.on_time / 2)
    }

    #[test]
    fn only_a_prompt_answer_at_its_tier_that_lasts_is_on_time() {
        assert_eq!(scored(5_000, "completed", None), (1, 1));
        assert_eq!(scored(5_001, "completed", None), (1, 0));
        for miss in ["downgraded", "reverted", "overloaded", "funds_pending", "timeout"] {
            assert_eq!(scored(1, miss, None), (1, 0), "{miss}");
        }
    }

    fn order(tier: Tier) -> Order {
        let kind = Kind::Payment("2".parse().unwrap());
        Order::new(0, Transfer::new("1:a".parse().unwrap(), kind, Amount(1)), tier)
    }

    fn decided(order: &Order, at_us: u64, outcome: &Outcome, funded: bool) -> Tally {
        let first = Acknowledgment {
            at_us,
            downgraded: None,
            on_pending: false,
            debited: false,
            resent: false,
        };
        let (mut tally, scoring) =
            (Tally::new(2), Scoring { dependents_apart: true, ..Scoring::default() });
        tally.score(&scoring, order, at_us, &Ending::Decided(&first, outcome, funded));
        Tally::new(2).merged(tally)
    }

    fn declined() -> Outcome {
        Outcome { reason: Some("insufficient_funds".into()), ..Stage::Rejected.into() }
    }

    #[test]
    fn reads_declines_and_dependent_spends_have_budgets_of_their_own() {
        for (late_us, on_time) in [(0, 1), (1, 0)] {
            let mut tally = Tally::new(2);
            let read = ReadOrder { due_us: 0, wallet: "1".parse().unwrap() };
            tally.score_read(&Scoring::default(), read, 10_000 + late_us, None);
            tally.score_read(&Scoring::default(), read, 1, Some("overloaded"));
            assert_eq!((tally.reads.count, tally.reads.on_time), (2, on_time));

            let tally = decided(&order(Tier::Instant), 20_000 + late_us, &declined(), false);
            assert_eq!((tally.declines.count, tally.declines.on_time), (1, on_time));

            for (tier, budget_us) in [(Tier::Fast, 20_000), (Tier::Safe, 30_000)] {
                let spend = Order { is_dependent: true, ..order(tier) };
                let tally = decided(&spend, budget_us + late_us, &Stage::Completed.into(), true);
                let (apart, own) = (&tally.dependents[tier as usize], &tally.tiers[tier as usize]);
                assert_eq!((apart.count, apart.on_time, own.left_out), (1, on_time, 1));
            }
        }
        let instant = Order { is_dependent: true, ..order(Tier::Instant) };
        let tally = decided(&instant, 5_001, &Stage::Completed.into(), true);
        assert_eq!(tally.tiers[0].share(), 0.0);
    }

    #[test]
    fn with_homes_an_instant_spend_of_money_from_another_is_also_scored_apart() {
        let counts = |homes: Homes, funder: &str| {
            let chain = Some(Chain { begun_us: 0, hop: 1, funder: funder.parse().ok() });
            let (mut tally, scoring) = (Tally::new(2), Scoring { homes, ..Scoring::default() });
            let spend = Order { chain, ..order(Tier::Instant) };
            let failed = Failed { at_us: 1, call: 0, code: "timeout".into(), no_effect: false };
            tally.score(&scoring, &spend, 1, &Ending::Failed(&failed));
            let tally = Tally::new(2).merged(tally);
            [&tally.tiers[0], &tally.funded_at_home, &tally.funded_from_afar].map(|it| it.count)
        };
        let in_two = ["nobody", "3", "4"].map(|funder| counts("a,b".parse().unwrap(), funder));
        assert_eq!(in_two, [[1, 1, 0], [1, 1, 0], [1, 0, 1]]);
        assert_eq!(counts(Homes::NONE, "4"), [1, 0, 0]);
    }

    #[test]
    fn a_rejected_spend_of_pending_money_is_a_violation_even_in_an_outage() {
        let chain = Some(Chain { begun_us: 0, hop: 1, funder: None });
        let spend = Order { chain, is_dependent: true, ..order(Tier::Fast) };
        for other_wait_us in [1_000, 500_000] {
            let other = decided(&order(Tier::Safe), other_wait_us, &Stage::Completed.into(), true);
            let mut tally = decided(&spend, 1_000, &declined(), true).merged(other);
            tally.check_rejected_spends();
            assert_eq!((tally.rejected_spends, tally.verdict.count), (1, 1));
            assert_eq!((tally.dependents[1].share(), tally.declines.count), (0.0, 0));
        }
    }

    #[test]
    fn an_instant_transfer_that_is_first_answered_as_committed_is_unannounced_unless_resent() {
        for (resent, unannounced) in [(false, 1), (true, 0)] {
            let first = Acknowledgment {
                at_us: 1,
                downgraded: None,
                on_pending: false,
                debited: true,
                resent,
            };
            let (mut tally, outcome) = (Tally::new(2), Stage::Completed.into());
            let ending = Ending::Decided(&first, &outcome, true);
            tally.score(&Scoring::default(), &order(Tier::Instant), 1, &ending);
            assert_eq!(tally.unannounced, unannounced);
        }
    }

    #[test]
    fn only_real_overdrafts_and_conflicts_are_left_out() {
        assert_eq!(scored(1, "overdraft", None), (0, 0));
        assert_eq!(scored(1, "conflict", None), (0, 0));
        assert_eq!(scored(1, "funded", None), (1, 0));
        assert_eq!(
            scored(1, "overdraft", Some(Chain { begun_us: 0, hop: 1, funder: None })),
            (1, 0)
        );
    }
}
