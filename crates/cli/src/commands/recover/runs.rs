//! Brings back the records of runs.
//!
//! A run is on its owner's shard, whose events may end before those of its payers. So each hold names its run, and a
//! row that was paid from one is recorded again if the run lacks it. Before version 20 only a hold's reference did so,
//! which anybody can write, so the operator must trust such a hold.

use std::collections::{BTreeMap, HashMap, HashSet};

use anyhow::{Context, Result};
use tollgate_client::{Client, Error, runs::run_of};
use tollgate_ledger::{Recovered, RunId, RunRecord, Step, Transfer, TransferId};
use tollgate_wire::Refusal;

use crate::output::{counted, warn};

/// The name of each run that was refused, and why.
pub type Refused = Vec<(String, String)>;

pub async fn send(client: &Client, runs: BTreeMap<RunId, Vec<RunRecord>>) -> Result<Refused> {
    let mut refused = Vec::new();
    for (id, records) in runs {
        if let Err(error) = client.recover_run(&id, records).await {
            refused.extend(refusal(&id, error)?);
        }
    }
    Ok(refused)
}

/// A paid row that its run still lacks.
pub struct Unrecorded {
    pub run: RunId,
    pub row: Transfer,
    pub hold: TransferId,
    /// Whether it is sure that the run has made that hold.
    pub is_trusted: bool,
}

/// The payments from holds that may be those of runs.
#[derive(Default)]
pub struct PaidRows {
    /// The holds that name runs.
    holds: HashMap<TransferId, Transfer>,
    /// The other holds that have been recovered, while they are active.
    others: HashSet<TransferId>,
    captures: Vec<Transfer>,
}

impl PaidRows {
    /// Begins with the rows that the backup has paid, each after its hold.
    pub fn new(paid: Vec<(Transfer, Transfer)>) -> Self {
        let (holds, captures): (Vec<_>, _) = paid.into_iter().unzip();
        let holds = holds.into_iter().map(|it| (it.id.clone(), it)).collect();
        Self { holds, captures, others: HashSet::new() }
    }

    pub fn note(&mut self, outcome: &Recovered) {
        if let Recovered::Released(hold, _) = outcome {
            self.others.remove(hold);
        }
        for (parts, _) in outcome.decisions() {
            let (first, step) = &parts[0];
            match (step, first.captured_hold()) {
                (Step::Rejected(_) | Step::Reverted(..), _) => {}
                (Step::Held(_), _) if run_of(first).is_some() => {
                    self.holds.insert(first.id.clone(), first.clone());
                }
                (Step::Held(_), _) => _ = self.others.insert(first.id.clone()),
                (_, Some(hold)) if !self.others.contains(&hold) => {
                    let paid = parts.iter().filter(|(_, end)| !matches!(end, Step::Refunded(_)));
                    self.captures.extend(paid.map(|(part, _)| part.clone()));
                }
                (_, Some(hold)) if first.capture().is_some_and(|it| !it.keep) => {
                    self.others.remove(&hold);
                }
                _ => {}
            }
        }
    }

    /// Gives the rows that their runs lack. If it `writes`, it first adds those whose holds are sure or `trusted`.
    pub async fn complete(
        mut self,
        client: &Client,
        trusted: &[TransferId],
        writes: bool,
    ) -> Result<(Vec<Unrecorded>, Refused)> {
        let holds = self.captures.iter().filter_map(Transfer::captured_hold);
        let older = holds.filter(|it| !self.holds.contains_key(it)).collect();
        self.holds.extend(client.holds_of_runs(older).await?);
        let mut runs = BTreeMap::<_, Vec<_>>::new();
        for row in self.captures {
            let Some(hold) = row.captured_hold().and_then(|it| self.holds.get(&it)) else {
                continue;
            };
            let Some(run) = run_of(hold) else { continue };
            let (is_trusted, hold) =
                (hold.run().is_some() || trusted.contains(&hold.id), hold.id.clone());
            runs.entry(run.clone()).or_default().push(Unrecorded { run, row, hold, is_trusted });
        }
        let (mut unrecorded, mut refused) = (Vec::new(), Vec::new());
        for (id, paid) in runs {
            match complete_run(client, &id, paid, writes).await {
                Ok(rows) => unrecorded.extend(rows),
                Err(error) => refused.extend(refusal(&id, error)?),
            }
        }
        Ok((unrecorded, refused))
    }
}

async fn complete_run(
    client: &Client,
    id: &RunId,
    paid: Vec<Unrecorded>,
    writes: bool,
) -> Result<Vec<Unrecorded>, Error> {
    let (sure, mut others): (Vec<_>, Vec<_>) =
        paid.into_iter().partition(|it| writes && it.is_trusted);
    if !sure.is_empty() {
        let count =
            client.recover_paid_rows(id, sure.into_iter().map(|it| it.row).collect()).await?;
        if count > 0 {
            warn(format_args!(
                "the events lack the record of {} of run {id}, which now has them; to pay any others, run \
                 its file with --amend",
                counted(count as u64, "paid row")
            ));
        }
    }
    if !others.is_empty() {
        let lacked =
            client.unrecorded_rows(id, others.iter().map(|it| it.row.clone()).collect()).await?;
        others.retain(|it| lacked.contains(&it.row.id));
    }
    Ok(others)
}

fn refusal(id: &RunId, error: Error) -> Result<Option<(String, String)>> {
    let why = match error.refusal() {
        // Nothing can be paid under that name any more.
        Some(Refusal::Expired | Refusal::UndatedKey) => return Ok(None),
        Some(Refusal::Conflict) => "this cluster has recorded other rows for it".into(),
        Some(Refusal::Invalid(why)) => why.clone(),
        _ => return Err(error).with_context(|| format!("cannot recover run {id}")),
    };
    Ok(Some((format!("run {id}"), why)))
}
