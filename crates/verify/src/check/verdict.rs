//! The rules, and what the checker found.

use std::{collections::BTreeMap, fmt};

use serde::{Deserialize, Serialize};

/// How many breaches of one rule are spelt out. All are counted.
const EXAMPLES_MAX: u64 = 10;

/// Something that a history must obey. The last five need what only a drill can see.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Rule {
    Malformed,
    Conservation,
    PendingBacked,
    Once,
    Told,
    CommittedStays,
    Cascade,
    FinalBalance,
    FinalStays,
    FinalFunds,
    Capped,
    Tier,
    TerminalStays,
    NeverLess,
    Conflict,
    NoEffect,
    NeverSent,
    FalseRejection,
    Refund,
    Feed,
    EscrowResolves,
    Bounded,
    Contained,
    NoMajority,
    Healthy,
}

impl Rule {
    /// What the rule demands.
    pub fn promise(self) -> &'static str {
        match self {
            Self::Malformed => "the history is well formed",
            Self::Conservation => "P1: final balances plus escrow equal what was issued",
            Self::PendingBacked => "P2: pending value never exceeds what backs it",
            Self::Once => "P3: an ID pays at most once",
            Self::Told => "P3, P6: every accepted transfer ends, and its client is told",
            Self::CommittedStays => "P4, P5: only a tentative transfer is ever reverted",
            Self::Cascade => "P6: a revert takes all that was built on it",
            Self::FinalBalance => "P3, P4: a final balance is what the outcomes add up to",
            Self::FinalStays => "P7: a final balance moves only with a committed transfer",
            Self::FinalFunds => "P8: a committed debit spends only final funds",
            Self::Capped => "P9: exposure stays within the caps, and a downgrade says so",
            Self::Tier => "an acknowledgment has the certainty that was asked for",
            Self::TerminalStays => "a terminal status never changes",
            Self::NeverLess => "an answer never says less than was known when it was asked for",
            Self::Conflict => "a conflict means that the ID has another payee or amount",
            Self::NoEffect => "an error that claims no effect had none",
            Self::NeverSent => "the cluster speaks only of transfers that were sent",
            Self::FalseRejection => "a transfer that final or named funds cover is not rejected",
            Self::Refund => "a payee can refund all that a payment has paid it, and no more",
            Self::Feed => "a feed misses no event, repeats none, and is the same for all",
            Self::EscrowResolves => "P10: escrow resolves within 10 s of a majority's return",
            Self::Bounded => "P11: escrow stays within its window, and memory levels off",
            Self::Contained => "P6: a revert takes nothing that was not built on it",
            Self::NoMajority => "P10: a shard without a majority commits nothing",
            Self::Healthy => "no replica breaks an invariant, or disagrees with its peers",
        }
    }
}

/// One breach of a rule.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Violation {
    /// Which.
    pub rule: Rule,
    /// The evidence.
    pub detail: String,
}

impl fmt::Display for Violation {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} [{}]", self.detail, self.rule.promise())
    }
}

/// What the checker looked at, and what it found.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Verdict {
    /// The first few breaches of each rule. A sound history has none.
    #[serde(rename = "examples")]
    pub violations: Vec<Violation>,
    /// How many breaches there were in all.
    #[serde(rename = "violations")]
    pub count: u64,
    /// And of each rule.
    pub by_rule: BTreeMap<Rule, u64>,
    /// The lines of the history.
    pub records: u64,
    /// The distinct transfers in it.
    pub transfers: u64,
    /// Those that were never acknowledged, and may or may not have happened.
    pub undecided: u64,
    /// The balances that were held against their bounds.
    pub reads: u64,
    /// Those for which the bounds left a single value.
    pub exact_reads: u64,
    /// The events that readers got.
    pub events: u64,
    /// The audits.
    pub audits: u64,
}

impl Verdict {
    /// Counts a breach.
    pub fn add(&mut self, rule: Rule, detail: String) {
        self.count += 1;
        let count = self.by_rule.entry(rule).or_default();
        *count += 1;
        if *count <= EXAMPLES_MAX {
            self.violations.push(Violation { rule, detail });
        }
    }

    /// Adds what another check looked at and found.
    pub fn include(&mut self, other: Self) {
        self.records += other.records;
        self.transfers += other.transfers;
        self.undecided += other.undecided;
        self.reads += other.reads;
        self.exact_reads += other.exact_reads;
        self.events += other.events;
        self.audits += other.audits;
        self.count += other.count;
        self.violations.extend(other.violations);
        for (rule, count) in other.by_rule {
            *self.by_rule.entry(rule).or_default() += count;
        }
    }

    /// The breaches, a line each, or that there were none.
    pub fn findings(&self) -> String {
        if self.count == 0 {
            return "No violation.".into();
        }
        let mut text = format!("VIOLATIONS: {}", self.count);
        for (rule, count) in &self.by_rule {
            text += &format!("\n  {count} against \"{}\"", rule.promise());
            let examples = self.violations.iter().filter(|violation| violation.rule == *rule);
            for example in examples.take(EXAMPLES_MAX as usize) {
                text += &format!("\n      {}", example.detail);
            }
        }
        text
    }
}

impl fmt::Display for Verdict {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { transfers, undecided, reads, exact_reads, events, audits, .. } = self;
        writeln!(
            f,
            "Checked {transfers} transfers ({undecided} undecided), {reads} balances \
             ({exact_reads} to the unit), {events} events and {audits} audits."
        )?;
        f.write_str(&self.findings())
    }
}
