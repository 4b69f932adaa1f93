//! Tells what a run has done, and what to do next.

use std::collections::BTreeMap;

use serde_json::json;
use tollgate_ledger::{RunId, TransferId};
use tollgate_recovery::{Gap, Mode, Report};

use super::{
    runs::{Doubts, Unrecorded},
    unconfirmed::Unconfirmed,
};
use crate::{
    exit::Exit,
    output::{Format, counted, rfc3339},
};

/// How many lines of each kind are shown without `--json`.
pub const SHOWN_MAX: usize = 20;

const END: &str = "`tollgate set --reset recovering`";

pub struct Summary<'a> {
    pub mode: Mode,
    pub report: Report,
    pub unconfirmed: Vec<Unconfirmed>,
    pub gaps: &'a [Gap],
    /// What an earlier release's export leaves open, by transfer.
    pub guesses: BTreeMap<String, String>,
    pub runs: Doubts,
}

fn shown(label: &str, lines: impl ExactSizeIterator<Item = String>) -> Vec<String> {
    let more = lines.len().saturating_sub(SHOWN_MAX);
    let more = (more > 0).then(|| format!("and {more} more, which --json lists"));
    lines.take(SHOWN_MAX).chain(more).map(|line| format!("{label:9} {line}")).collect()
}

impl Summary<'_> {
    pub fn print(self, format: Format) -> Exit {
        let Report { refused, debts, .. } = &self.report;
        let is_whole = !self.report.is_unfinished() && self.runs.is_empty();
        format.report(&self.json(), self.lines().join("\n"));
        Exit::unless(is_whole && refused.is_empty() && debts.is_empty())
    }

    fn lines(&self) -> Vec<String> {
        let report = &self.report;
        let gap = |it: &Gap| format!("shard {} lacks events {} to {}", it.shard, it.first, it.last);
        let stops = report
            .stops
            .iter()
            .map(|it| format!("shard {} at event {}: {}", it.shard, it.event, it.why));
        let left_out =
            report.left_out.iter().map(|it| format!("{} of {}", it.name, rfc3339(it.at_ms)));
        let guessed = report.guessed.iter().map(|id| format!("{id}: no event tells its end"));
        let rows = self.runs.unrecorded.iter().map(|Unrecorded { run, row, hold, .. }| {
            let payee = row.payee().map(|it| it.to_string()).unwrap_or_default();
            format!(
                "run {run} lacks {}, which paid {} to {payee} from hold {hold}",
                row.id, row.amount
            )
        });
        let holds = self.runs.lost_holds.iter().map(|(hold, run)| match run {
            Some(run) => format!("{hold}: its payments are taken for rows of run {run}"),
            None => format!("{hold}: its payments are in no run"),
        });
        let total = format!(
            "{} recovered, {} already there, {} refused, {} in doubt, {} left out",
            counted(report.recovered, "outcome"),
            report.present,
            report.refused.len(),
            report.in_doubt_count,
            report.left_out_old + report.left_out_recent,
        );
        [
            shown("gap", self.gaps.iter().map(gap)),
            shown("stopped", stops),
            shown("left out", left_out),
            shown("refused", report.refused.iter().map(|(name, why)| format!("{name}: {why}"))),
            shown(
                "in doubt",
                report.in_doubt.iter().map(|id| format!("{id}: no event tells its end")),
            ),
            shown("guessed", guessed),
            shown(
                "no debit",
                report
                    .undebited
                    .iter()
                    .map(|(name, paid)| format!("{name}: it is made from its end alone, {paid}")),
            ),
            shown(
                "in debt",
                report.debts.iter().map(|(id, debt)| format!("wallet {id} lacks {debt}")),
            ),
            shown("unsure", self.unconfirmed.iter().map(|it| it.request.clone())),
            shown("row", rows),
            shown("lost hold", holds),
            vec![total],
            self.advice(),
        ]
        .concat()
    }

    fn advice(&self) -> Vec<String> {
        let mut advice = Vec::new();
        if self.runs.unrecorded.iter().any(|it| !it.is_trusted) {
            advice.push(
                "Before version 20 only its reference tied a hold to a run, and anybody can write one. Add \
                 --trust-hold ID for each of those holds whose wallet does pay that run, or its rows can be paid again."
                    .into(),
            );
        }
        if !self.runs.lost_holds.is_empty() {
            advice.push(
                "Before version 20, only a hold told which payroll its payments were rows of. If a lost one was of another \
                 payroll than is shown, repeat this with --trust-hold ID=NAME@OWNER, or those rows can be paid again."
                    .into(),
            );
        }
        if !self.unconfirmed.is_empty() {
            advice.push(
                "A shard lost its majority while it was committing the requests that are listed as unsure. None was \
                 applied. After the last run, send again each one that your client was told had succeeded."
                    .into(),
            );
        }
        let is_unfinished = self.report.is_unfinished()
            || !self.report.refused.is_empty()
            || !self.report.debts.is_empty()
            || !self.runs.is_empty();
        advice.push(match self.mode {
            Mode::Ordinary if is_unfinished => {
                "Not all is recovered. If you have more events, run this again with those too. Once you have given all \
                 that there are, add --past-gaps, which applies the rest and takes no other events afterwards."
                    .into()
            }
            Mode::Ordinary if self.report.left_out_recent > 0 => format!(
                "Only outcomes of the store's last seconds are left out, and --past-gaps applies those that have their \
                 money. If you have no more events, run {END}."
            ),
            Mode::Ordinary => format!("If you have no more events, run {END}."),
            Mode::PastGaps => format!("Keep this report, and run {END}."),
        });
        advice
    }

    fn json(&self) -> serde_json::Value {
        let report = &self.report;
        let ends = report.guessed.iter().map(|id| (id, "how it ended"));
        let guessed = self.guesses.iter().map(|(id, why)| (id, &**why)).chain(ends);
        let row = |Unrecorded { run, row, hold, is_trusted }: &Unrecorded| {
            json!({"run": run.name.to_string(), "owner": run.owner, "id": row.id.to_string(), "to": row.payee(),
                   "amount": row.amount.0, "hold": hold.to_string(), "trusted": is_trusted})
        };
        let hold = |(id, run): (&TransferId, &Option<RunId>)| {
            let (name, owner) = run.as_ref().map(|it| (it.name.to_string(), it.owner)).unzip();
            json!({"id": id.to_string(), "run": name, "owner": owner})
        };
        json!({
            "recovered": report.recovered,
            "present": report.present,
            "refused": Vec::from_iter(report.refused.iter().map(|(id, why)| json!({"id": id, "reason": why}))),
            "stopped": Vec::from_iter(report.stops.iter().map(|it| json!({"shard": it.shard, "event": it.event, "reason": it.why}))),
            "left_out": Vec::from_iter(report.left_out.iter().map(|it| json!({"id": it.name, "at_ms": it.at_ms}))),
            "left_out_count": report.left_out_old + report.left_out_recent,
            "in_doubt": report.in_doubt,
            "in_doubt_count": report.in_doubt_count,
            "guessed": Vec::from_iter(guessed.map(|(id, why)| json!({"id": id, "unknown": why}))),
            "no_debit": Vec::from_iter(report.undebited.iter().map(|(id, paid)| json!({"id": id, "paid": paid}))),
            "debts": Vec::from_iter(report.debts.iter().map(|(id, debt)| json!({"wallet": id, "amount": debt.0}))),
            "unsure": self.unconfirmed,
            "unrecorded_rows": Vec::from_iter(self.runs.unrecorded.iter().map(row)),
            "lost_holds": Vec::from_iter(self.runs.lost_holds.iter().map(hold)),
            "advice": self.advice(),
            "gaps": Vec::from_iter(self.gaps.iter().map(|it| json!({"shard": it.shard, "first": it.first, "last": it.last}))),
        })
    }
}
