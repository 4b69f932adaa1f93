//! What a drill found, for people and as JSON.

use std::fmt;

use serde::{Serialize, Serializer};
use serde_json::Value;
use tollgate_ledger::Tier;

use super::TestCluster;
use crate::{
    check::Verdict,
    load::{Score, Tally, named_counts},
};

#[derive(Serialize)]
pub struct DrillReport {
    drill: String,
    small: bool,
    shards: u16,
    replicas: u8,
    /// How many shared servers there were, if the replicas had no processes of their own.
    machines: Option<u16>,
    seed: u64,
    /// What was done, in order.
    pub story: Vec<String>,
    #[serde(flatten, serialize_with = "by_name")]
    figures: Vec<Figure>,
    aims: Vec<Aim>,
    #[serde(flatten)]
    pub verdict: Verdict,
}

struct Figure {
    name: String,
    label: String,
    value: Value,
}

#[derive(Serialize)]
struct Aim {
    aim: &'static str,
    met: bool,
}

fn by_name<S: Serializer>(figures: &[Figure], to: S) -> Result<S::Ok, S::Error> {
    to.collect_map(figures.iter().map(|figure| (&figure.name, &figure.value)))
}

impl DrillReport {
    pub fn new(drill: &str, test_cluster: &TestCluster) -> Self {
        Self {
            drill: drill.into(),
            small: test_cluster.args.small,
            shards: test_cluster.shards(),
            replicas: test_cluster.cluster.cluster().seat_count(),
            machines: test_cluster.args.machines,
            seed: test_cluster.seed,
            story: Vec::new(),
            figures: Vec::new(),
            aims: Vec::new(),
            verdict: Verdict::default(),
        }
    }

    /// Adds a figure, with its name in the JSON and its label for people.
    pub fn figure(&mut self, name: &str, label: &str, value: impl Into<Value>) {
        self.figures.push(Figure { name: name.into(), label: label.into(), value: value.into() });
    }

    /// Adds the figures of some traffic.
    pub fn traffic(&mut self, name: &str, tally: &Tally) {
        let all = Score::sum(&tally.tiers);
        let mut add = |field: &str, label: &str, value: Value| {
            self.figure(&format!("{name}_{field}"), &format!("{name} traffic: {label}"), value);
        };
        add("offered", "transfers", all.count.into());
        add("completed", "completed", tally.completed.into());
        add("on_time", "on-time share", ((all.share() * 1e4).floor() / 1e4).into());
        for (tier, score) in Tier::ALL.iter().zip(&tally.tiers).filter(|(_, it)| it.count > 0) {
            let p99_ms = score.waits.quantile_ms(0.99);
            add(&format!("{tier}_p99_ms"), &format!("{tier} p99, ms"), p99_ms.into());
        }
        let counts = [
            ("downgrades", &tally.downgrades),
            ("refusals", &tally.refusals),
            ("rejections", &tally.rejections),
            ("refunds", &tally.refunds),
            ("reverts", &tally.reverts),
        ];
        for (field, counts) in counts.into_iter().filter(|(_, counts)| !counts.is_empty()) {
            add(field, field, counts.iter().map(|(name, &count)| (name.as_str(), count)).collect());
        }
    }

    /// Adds the counts of reverts that every drill has.
    pub fn reverts<'a>(&mut self, tallies: impl IntoIterator<Item = &'a Tally>) {
        let (mut all, mut dependents, mut value) = (0, 0, 0);
        for tally in tallies {
            all += tally.revert_news.count();
            dependents += tally.reverts.get("funds_withdrawn").unwrap_or(&0);
            value += tally.reverted_value;
        }
        self.figure("reverted_roots", "reverted with their own leader", all - dependents);
        self.figure("reverted_dependents", "reverted because of those", dependents);
        self.figure("reverted_value", "the value of both", value);
    }

    /// Says whether an aim was met. A small drill has none.
    pub fn aim(&mut self, aim: &'static str, met: bool) {
        self.aims.extend((!self.small).then_some(Aim { aim, met }));
    }
}

impl fmt::Display for DrillReport {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { drill, shards, replicas, machines, seed, .. } = self;
        let on = machines.map(|count| format!(" on {count} machines")).unwrap_or_default();
        writeln!(f, "The {drill} drill, on {shards} shards of {replicas}{on}, with seed {seed}\n")?;
        self.story.iter().try_for_each(|line| writeln!(f, "{line}"))?;
        writeln!(f)?;
        let width = self.figures.iter().map(|figure| figure.label.len()).max().unwrap_or(0);
        for Figure { label, value, .. } in &self.figures {
            match serde_json::from_value(value.clone()) {
                Ok(counts) => writeln!(f, "  {label:width$}  {}", named_counts(&counts))?,
                Err(_) => writeln!(f, "  {label:width$}  {value}")?,
            }
        }
        writeln!(f)?;
        for Aim { aim, met } in &self.aims {
            writeln!(f, "{} {aim}", if *met { "Aim met:   " } else { "AIM MISSED:" })?;
        }
        self.verdict.fmt(f)
    }
}
