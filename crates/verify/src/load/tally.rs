//! Keeps the score. Tallies add up, whether of two threads or of two machines.
//!
//! A transfer is on time if it was acknowledged at the tier asked for, within that tier's budget
//! of when it was due, and not reverted afterwards. A refusal, a downgrade, a timeout and a revert
//! are misses. Only a real overdraft and a key conflict are left out.

use std::{collections::BTreeMap, ops::AddAssign};

use serde::{Deserialize, Serialize};
use smol_str::SmolStr;
use tollgate_ledger::{ShardId, Tier};

use super::{Latencies, Order};
use crate::history::{Failed, Outcome, Stage};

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
    /// By the payer's shard.
    pub shards: Vec<Score>,
    /// By shard, the longest that it committed nothing while something waited for it alone.
    pub stalls_us: Vec<u64>,
    /// By the second in which they were due, from the end of the warm-up.
    pub seconds: Vec<Score>,
    /// The spends of money that had only just been acknowledged, and those on pending value.
    pub onward: Score,
    pub on_pending: u64,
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
    pub warmup: u64,
    pub last_acknowledgment_us: u64,
    /// Those that timed out and were settled by sending them again, and those that never were.
    pub resolved: u64,
    pub unresolved: u64,
}

impl Tally {
    pub fn new(shards: u16) -> Self {
        let (scores, stalls_us) = (vec![Score::default(); shards.into()], vec![0; shards.into()]);
        Self { shards: scores, stalls_us, ..Self::default() }
    }

    /// Scores a transfer, which must not be done twice.
    pub fn score(&mut self, scoring: &Scoring, order: &Order, at_us: u64, ending: &Ending) {
        let Some(since_us) = order.due_us.checked_sub(scoring.warmup_us) else {
            return self.warmup += 1;
        };
        let is_onward = order.chain.is_some_and(|chain| chain.hop > 0);
        let wait_us = |until_us: u64| until_us.saturating_sub(order.due_us);
        let (waited_us, good, left_out) = match ending {
            Ending::Decided(first, outcome, funded) => {
                self.count_outcome(first, outcome);
                self.on_pending += u64::from(is_onward && first.on_pending);
                let waited = order.tier == Tier::Instant && first.debited;
                self.unannounced += u64::from(waited && first.downgraded.is_none());
                // Money that the client had been told was there is no real overdraft.
                let short = outcome.reason.as_deref() == Some("insufficient_funds");
                let good = first.downgraded.is_none() && outcome.status != Stage::Reverted;
                (Some(wait_us(first.at_us)), good && !short, short && !is_onward && !funded)
            }
            Ending::Failed(failed) => {
                *self.refusals.entry(failed.code.clone()).or_default() += 1;
                let conflict = failed.code == Failed::CONFLICT;
                ((!failed.no_effect).then(|| wait_us(at_us)), false, conflict)
            }
        };
        let budget_us = scoring.network.budget_us(order.tier);
        let on_time = good && waited_us.is_some_and(|waited_us| waited_us <= budget_us);
        for score in self.scores(scoring, order, since_us, is_onward).into_iter().flatten() {
            score.count += 1;
            score.left_out += u64::from(left_out);
            score.on_time += u64::from(on_time);
            waited_us.filter(|_| !left_out).into_iter().for_each(|us| score.waits.record(us));
        }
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

    /// Every score that a transfer counts in.
    fn scores(
        &mut self,
        scoring: &Scoring,
        order: &Order,
        since_us: u64,
        is_onward: bool,
    ) -> [Option<&mut Score>; 6] {
        let (tier, shards) = (order.tier as usize, self.shards.len() as u16);
        let source = order.transfer.id.wallet.shard(shards);
        let destination = order.transfer.payee().map_or(source, |payee| payee.shard(shards));
        let apart = &scoring.apart;
        let clear = !apart.is_empty() && !apart.contains(&source) && !apart.contains(&destination);
        let second = (since_us / 1_000_000) as usize;
        if self.seconds.len() <= second {
            self.seconds.resize_with(second + 1, coarse_score);
        }
        [
            Some(&mut self.tiers[tier]),
            Some(&mut self.shards[usize::from(source)]),
            Some(&mut self.seconds[second]),
            (source != destination).then_some(&mut self.cross_shard[tier]),
            clear.then_some(&mut self.unaffected[tier]),
            is_onward.then_some(&mut self.onward),
        ]
    }

    /// The tally of both.
    pub fn merged(mut self, other: Self) -> Self {
        self.seconds.resize_with(self.seconds.len().max(other.seconds.len()), coarse_score);
        let scores = [
            (&mut self.tiers[..], &other.tiers[..]),
            (&mut self.cross_shard, &other.cross_shard),
            (&mut self.unaffected, &other.unaffected),
            (&mut self.shards, &other.shards),
            (&mut self.seconds, &other.seconds),
        ];
        for (ours, theirs) in scores {
            ours.iter_mut().zip(theirs).for_each(|(ours, theirs)| *ours += theirs);
        }
        let counts = [
            (&mut self.downgrades, other.downgrades),
            (&mut self.refusals, other.refusals),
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
        self.onward += &other.onward;
        self.on_pending += other.on_pending;
        self.chains += &other.chains;
        self.completed += other.completed;
        self.unannounced += other.unannounced;
        self.reverted_value = self.reverted_value.saturating_add(other.reverted_value);
        self.revert_news += &other.revert_news;
        self.last_revert_us = self.last_revert_us.max(other.last_revert_us);
        self.lateness += &other.lateness;
        self.warmup += other.warmup;
        self.last_acknowledgment_us = self.last_acknowledgment_us.max(other.last_acknowledgment_us);
        self.resolved += other.resolved;
        self.unresolved += other.unresolved;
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
        let transfer = Transfer { id: "1:a".parse().unwrap(), kind, amount: Amount(1) };
        let order = Order { chain, ..Order::new(1_000_000, transfer, Tier::Instant) };
        let at_us = order.due_us + wait_us;
        let downgraded = (ending == "downgraded").then(|| "age".into());
        let first = Acknowledgment { at_us, downgraded, on_pending: false, debited: false };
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

    #[test]
    fn only_real_overdrafts_and_conflicts_are_left_out() {
        assert_eq!(scored(1, "overdraft", None), (0, 0));
        assert_eq!(scored(1, "conflict", None), (0, 0));
        assert_eq!(scored(1, "funded", None), (1, 0));
        assert_eq!(scored(1, "overdraft", Some(Chain { begun_us: 0, hop: 1 })), (1, 0));
    }
}
