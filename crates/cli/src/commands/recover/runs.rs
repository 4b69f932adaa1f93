//! Brings back the records of runs. They rest on no transfer, so they need no place in the plan.

use std::collections::BTreeMap;

use anyhow::{Context, Result};
use tollgate_client::Client;
use tollgate_ledger::{Fact, RunEntry, RunId, RunRecord};
use tollgate_wire::Refusal;

use super::events::Events;

/// The whole records that are later than the backup, in the order of their events.
pub fn gather(events: &Events, restored_through: &[u64]) -> BTreeMap<RunId, Vec<RunRecord>> {
    let mut runs = BTreeMap::<_, Vec<_>>::new();
    for (&(shard, first), (_, fact)) in &events.all {
        let Fact::Run(head) = fact else { continue };
        if first <= restored_through[usize::from(shard)] || matches!(head.entry, RunEntry::Row(_)) {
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

/// Gives the name of each run that was refused, and why.
pub async fn send(
    client: &Client,
    runs: BTreeMap<RunId, Vec<RunRecord>>,
) -> Result<Vec<(String, String)>> {
    let mut refused = Vec::new();
    for (id, records) in runs {
        let Err(error) = client.recover_run(&id, records).await else { continue };
        let why = match error.refusal() {
            // Nothing can be paid under that name any more.
            Some(Refusal::Expired | Refusal::UndatedKey) => continue,
            Some(Refusal::Conflict) => "this cluster has recorded other rows for it".into(),
            Some(Refusal::Invalid(why)) => why.clone(),
            _ => return Err(error).with_context(|| format!("cannot recover run {id}")),
        };
        refused.push((format!("run {id}"), why));
    }
    Ok(refused)
}
