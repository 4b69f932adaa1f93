//! Brings back the records of runs. They rest on no transfer, so they need no place in the plan.
//!
//! A run is on its owner's shard, whose events may end before those of its payers. So each hold names its run,
//! and a row that was paid from one is recorded again if the run lacks it.

use std::collections::{BTreeMap, HashMap, HashSet};

use anyhow::{Context, Result};
use tollgate_client::{Client, Error, runs::run_of};
use tollgate_ledger::{Fact, RunEntry, RunId, RunRecord, ShardId, Step, Transfer};
use tollgate_wire::Refusal;

use super::{
    events::{Events, is_after},
    plan::Plan,
};
use crate::output::{counted, warn};

/// The whole records that are later than the backup, in the order of their events.
pub fn gather(events: &Events, restored_through: &[u64]) -> BTreeMap<RunId, Vec<RunRecord>> {
    let mut runs = BTreeMap::<_, Vec<_>>::new();
    for (&(shard, first), (_, fact)) in &events.all {
        let Fact::Run(head) = fact else { continue };
        if !is_after(restored_through, shard, first) || matches!(head.entry, RunEntry::Row(_)) {
            continue;
        }
        // A page with a gap is left out, so the shard refuses any revision that needs it.
        let mut entries = (first..).map_while(|number| match events.all.get(&(shard, number))? {
            (_, Fact::Run(it)) if it.run == head.run => Some(it.entry.clone()),
            _ => None,
        });
        runs.entry(head.run.clone()).or_default().extend(RunRecord::gather(&mut entries));
    }
    runs
}

/// The name of each run that was refused, and why.
type Refused = Vec<(String, String)>;

pub async fn send(client: &Client, runs: BTreeMap<RunId, Vec<RunRecord>>) -> Result<Refused> {
    let mut refused = Vec::new();
    for (id, records) in runs {
        if let Err(error) = client.recover_run(&id, records).await {
            refused.extend(refusal(&id, error)?);
        }
    }
    Ok(refused)
}

/// By run, the payments that the plan takes from its holds, after those that the backup has `paid`.
pub async fn paid_rows(
    client: &Client,
    plan: &Plan,
    mut paid: BTreeMap<RunId, Vec<Transfer>>,
) -> Result<BTreeMap<RunId, Vec<Transfer>>> {
    let parts = || plan.transfers.iter().flat_map(|it| it.parts().map(|part| (it.is_new, part)));
    let holds = parts().map(|(_, (it, _))| it).filter(|it| it.is_hold());
    let mut runs = HashMap::<_, _>::from_iter(holds.map(|it| (it.id.clone(), run_of(it))));
    let captures = || {
        let paid = parts().filter(|(is_new, (_, step))| {
            *is_new && !matches!(step, Step::Rejected(_) | Step::Reverted(..))
        });
        paid.filter_map(|(_, (part, _))| Some((part.captured_hold()?, part)))
    };
    let older = captures().map(|(hold, _)| hold).filter(|it| !runs.contains_key(it));
    let found = client.runs_of_holds(older.collect()).await?;
    runs.extend(found.into_iter().map(|(hold, run)| (hold, Some(run))));
    for (hold, part) in captures() {
        if let Some(Some(run)) = runs.get(&hold) {
            paid.entry(run.clone()).or_default().push(part.clone());
        }
    }
    Ok(paid)
}

/// Adds the `paid` rows to the runs that lack them, unless the operator has been asked for more of their events.
pub async fn complete(
    client: &Client,
    paid: BTreeMap<RunId, Vec<Transfer>>,
    already_refused: &Refused,
    awaiting_events: &HashSet<ShardId>,
) -> Result<Refused> {
    let mut refused = Vec::new();
    for (id, payments) in paid {
        if awaiting_events.contains(&id.shard(client.shard_map()))
            || already_refused.iter().any(|(it, _)| *it == name(&id))
        {
            continue;
        }
        match client.recover_paid_rows(&id, payments).await {
            Ok(0) => {}
            Ok(count) => warn(format_args!(
                "the events lack the record of {} of run {id}, which now has them; to pay any others, run \
                 its file with --amend",
                counted(count as u64, "paid row")
            )),
            Err(error) => refused.extend(refusal(&id, error)?),
        }
    }
    Ok(refused)
}

fn name(id: &RunId) -> String {
    format!("run {id}")
}

fn refusal(id: &RunId, error: Error) -> Result<Option<(String, String)>> {
    let why = match error.refusal() {
        // Nothing can be paid under that name any more.
        Some(Refusal::Expired | Refusal::UndatedKey) => return Ok(None),
        Some(Refusal::Conflict) => "this cluster has recorded other rows for it".into(),
        Some(Refusal::Invalid(why)) => why.clone(),
        _ => return Err(error).with_context(|| format!("cannot recover run {id}")),
    };
    Ok(Some((name(id), why)))
}
