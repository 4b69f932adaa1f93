//! Finds the paid rows of payrolls that a cut has without their run's record.
//!
//! A run is on its owner's shard, and no receipt ties its rows to it. So a cut that is later on the payer's shard
//! can have a payment that the run does not know, and a payroll under another name would pay that again.

use std::{
    collections::{HashMap, HashSet},
    hash::{DefaultHasher, Hash, Hasher},
};

use anyhow::Result;
use tollgate_client::{Client, runs::run_of};
use tollgate_ledger::{Cut, Event, Fact, RunEntry, RunId, ShardId, Step, Transfer, TransferId};

use crate::take::{after, fetch_page};

/// Follows one shard's events, and tells which run each payment is a row of.
#[derive(Default)]
pub(crate) struct RunHolds(HashMap<TransferId, (RunId, Transfer)>);

impl RunHolds {
    /// If the event pays a row: its run and its hold, and that payment.
    pub fn paid_row<'a>(&mut self, event: &'a Event) -> Option<(&(RunId, Transfer), &'a Transfer)> {
        if let Fact::Transfer { transfer, step: Step::Held(_), .. } = &event.fact {
            self.0
                .extend(run_of(transfer).map(|run| (transfer.id.clone(), (run, transfer.clone()))));
        }
        let (hold, payment) = capture(event)?;
        Some((self.0.get(&hold)?, payment))
    }
}

/// The hold that an event takes money from, and that payment.
fn capture(event: &Event) -> Option<(TransferId, &Transfer)> {
    let Fact::Transfer { transfer, step: Step::Completed | Step::Debited(_), .. } = &event.fact
    else {
        return None;
    };
    Some((transfer.captured_hold()?, transfer))
}

/// The rows that one shard has paid and has recorded. It keeps only their hashes, since it sees years of them.
#[derive(Default)]
pub(crate) struct Rows {
    holds: RunHolds,
    /// Those of each draft that no revision has named yet.
    drafts: HashMap<(RunId, u64), Vec<u64>>,
    /// The draft whose page has last begun.
    draft: u64,
    pub recorded: HashSet<u64>,
    pub paid: Vec<u64>,
}

impl Rows {
    pub fn note(&mut self, event: &Event) {
        self.paid.extend(self.holds.paid_row(event).map(|((run, _), it)| row_hash(run, it)));
        let Fact::Run(fact) = &event.fact else { return };
        match &fact.entry {
            RunEntry::Page { draft, .. } => self.draft = *draft,
            RunEntry::Row(row) => {
                let rows = self.drafts.entry((fact.run.clone(), self.draft)).or_default();
                rows.push(row_hash(&fact.run, &row.payment));
            }
            RunEntry::Revision { draft, .. } => {
                let rows = self.drafts.remove(&(fact.run.clone(), *draft));
                self.recorded.extend(rows.into_iter().flatten());
            }
        }
    }
}

pub(crate) fn row_hash(run: &RunId, payment: &Transfer) -> u64 {
    let mut hasher = DefaultHasher::new();
    (run, &payment.id).hash(&mut hasher);
    hasher.finish()
}

/// Each shard's last event.
pub(crate) async fn last_events(client: &Client) -> Result<Vec<u64>> {
    let last = async |shard| anyhow::Ok(client.feed(shard, None, None).await?.cursor.event);
    futures::future::try_join_all((0..client.shard_count()).map(last)).await
}

/// Whether a checkpoint may have a row without its record. That takes a run that was revised after one shard's cut,
/// and paid from before another's. `begun` and `ended` are the last events from before and after the cutting.
/// Without `begun`, which a first try seldom needs, any such revision counts.
pub(crate) async fn is_torn(
    client: &Client,
    cuts: &[Cut],
    (begun, ended): (Option<Vec<u64>>, Vec<u64>),
) -> Result<bool> {
    let mut revised = HashSet::new();
    let mut note_revision = |event: Event| {
        if let Fact::Run(fact) = event.fact
            && matches!(fact.entry, RunEntry::Revision { .. })
        {
            revised.insert(fact.run);
        }
    };
    for ((shard, cut), ended) in (0..).zip(cuts).zip(ended) {
        if !scan(client, shard, (cut.last_event, ended), &mut note_revision).await? {
            return Ok(true);
        }
    }
    let Some(begun) = begun.filter(|_| !revised.is_empty()) else { return Ok(!revised.is_empty()) };
    let mut holds = HashSet::new();
    for ((shard, cut), begun) in (0..).zip(cuts).zip(begun) {
        let note_hold = |event: Event| holds.extend(capture(&event).map(|it| it.0));
        if !scan(client, shard, (begun, cut.last_event), note_hold).await? {
            return Ok(true);
        }
    }
    let holds = client.known_holds(holds).await?;
    Ok(holds.values().filter_map(run_of).any(|run| revised.contains(&run)))
}

/// Visits the events after the first number, through the second. Gives false if the shard no longer has them.
async fn scan(
    client: &Client,
    shard: ShardId,
    (first, last): (u64, u64),
    mut visit: impl FnMut(Event),
) -> Result<bool> {
    let mut cursor = after(first);
    while cursor.event < last {
        let Some((events, next)) = fetch_page(client, shard, last, cursor).await? else {
            return Ok(false);
        };
        cursor = tollgate_wire::Cursor { notice: (0, 0), ..next };
        events.into_iter().for_each(&mut visit);
    }
    Ok(true)
}
