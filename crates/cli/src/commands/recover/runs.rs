//! Brings back the records of runs.
//!
//! A run is on its owner's shard, whose events may end before those of its payers. So each row's payment names its run,
//! and is recorded again if the run lacks it. Before version 20 only its hold's reference did so, which anybody can
//! write, so the operator must trust such a hold. If that hold is lost too, only its key or the operator can tell the run.

use std::{
    collections::{BTreeMap, BTreeSet, HashMap, HashSet},
    str::FromStr,
};

use anyhow::{Context, Result};
use futures::{StreamExt, TryStreamExt, stream};
use tollgate_client::{
    Client, Error,
    runs::{Origin, likely_run_of, run_of},
};
use tollgate_ledger::{Recovered, RunId, RunRecord, Step, Transfer, TransferId, WalletId};
use tollgate_wire::Refusal;

use crate::output::{counted, warn};

const PAYERS_AT_ONCE: usize = 64;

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

/// A hold that the operator vouches for, with its run if that is named.
#[derive(Clone)]
pub struct Trusted(TransferId, Option<RunId>);

impl FromStr for Trusted {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let Some((hold, run)) = text.split_once('=') else { return Ok(Self(text.parse()?, None)) };
        let (name, owner) = run.split_once('@').map_or((run, None), |(name, it)| (name, Some(it)));
        let owner = owner.map(str::parse::<WalletId>).transpose()?;
        Ok(Self(hold.parse()?, Some(RunId { owner, name: name.parse()? })))
    }
}

/// What is left to put right about runs.
#[derive(Default)]
pub struct Doubts {
    pub unrecorded: Vec<Unrecorded>,
    /// The lost holds that have paid what no run in the events has, each with the run that has been guessed.
    pub lost_holds: BTreeMap<TransferId, Option<RunId>>,
}

impl Doubts {
    pub fn is_empty(&self) -> bool {
        self.unrecorded.is_empty() && self.lost_holds.is_empty()
    }
}

/// A paid row that its run still lacks.
pub struct Unrecorded {
    pub run: RunId,
    pub row: Transfer,
    pub hold: TransferId,
    /// Whether it is sure that the run has made that payment.
    pub is_trusted: bool,
}

/// The payments from holds that may be those of runs.
#[derive(Default)]
pub struct PaidRows {
    /// The holds that name runs, and in the end any older ones.
    holds: HashMap<TransferId, Transfer>,
    /// The other holds that have been recovered, while they are active.
    others: HashSet<TransferId>,
    captures: Vec<Transfer>,
    /// The rows that the events record, with their runs.
    recorded: HashMap<TransferId, RunId>,
}

impl PaidRows {
    /// Begins with the rows that the backup has paid, each after its hold, and with the events' `runs`.
    pub fn new(paid: Vec<(Transfer, Transfer)>, runs: &BTreeMap<RunId, Vec<RunRecord>>) -> Self {
        let (holds, captures): (Vec<_>, _) = paid.into_iter().unzip();
        let holds = holds.into_iter().map(|it| (it.id.clone(), it)).collect();
        let mut recorded = HashMap::new();
        for (run, records) in runs {
            let rows = records.iter().flat_map(RunRecord::rows);
            recorded.extend(rows.map(|it| (it.payment.id.clone(), run.clone())));
        }
        Self { holds, captures, recorded, others: HashSet::new() }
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
                (_, Some(hold)) if first.run().is_some() || !self.others.contains(&hold) => {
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

    /// Gives the rows that their runs lack. If it `writes`, it first adds those that name their runs, or whose holds are
    /// `trusted` or lost, and brings back those runs' claims.
    pub async fn complete(
        mut self,
        client: &Client,
        trusted: &[Trusted],
        writes: bool,
    ) -> Result<(Doubts, Refused)> {
        let unnamed = self.captures.iter().filter(|it| it.run().is_none());
        let holds = unnamed.filter_map(Transfer::captured_hold);
        let older = holds.filter(|it| !self.holds.contains_key(it)).collect();
        self.holds.extend(client.known_holds(older).await?);
        let trusted =
            HashMap::<_, _>::from_iter(trusted.iter().map(|Trusted(hold, run)| (hold, run)));
        let (mut runs, mut doubts) = (BTreeMap::<_, Vec<_>>::new(), Doubts::default());
        let mut claims = BTreeMap::<_, BTreeSet<_>>::new();
        for row in self.captures {
            let Some(hold) = row.captured_hold() else { continue };
            let origin = Origin::by_hold(self.holds.get(&hold));
            let (run, is_trusted) = match (row.run(), origin, trusted.get(&hold)) {
                (Some(run), ..) => (run.clone(), true),
                (None, Origin::Run(run) | Origin::Shared(run), word) => (run, word.is_some()),
                (None, Origin::Nobody, _) => continue,
                // It was made by hand, or an earlier recovery has dealt with it before its hold's key was used again.
                (None, Origin::Lost, _) if self.holds.contains_key(&hold) => continue,
                (None, Origin::Lost, _) if !writes => continue,
                (None, Origin::Lost, Some(Some(run))) => (run.clone(), true),
                (None, Origin::Lost, _) => {
                    let run = self.recorded.get(&row.id).cloned().or_else(|| {
                        let guess = doubts.lost_holds.entry(hold.clone());
                        guess.or_insert_with_key(likely_run_of).clone()
                    });
                    let Some(run) = run else { continue };
                    (run, true)
                }
            };
            if writes && is_trusted {
                claims.entry((hold.wallet, run.name.clone())).or_default().insert(run.owner);
            }
            runs.entry(run.clone()).or_default().push(Unrecorded { run, row, hold, is_trusted });
        }
        let mut refused = Vec::new();
        for (id, paid) in runs {
            match complete_run(client, &id, paid, writes).await {
                Ok(rows) => doubts.unrecorded.extend(rows),
                Err(error) => refused.extend(refusal(&id, error)?),
            }
        }
        let claim = async |((payer, name), owners)| {
            let result = client.recover_claims((payer, &name), owners).await;
            result.map_or_else(|error| refusal(&RunId { owner: None, name }, error), |()| Ok(None))
        };
        let results = stream::iter(claims).map(claim).buffer_unordered(PAYERS_AT_ONCE);
        refused.extend(results.try_collect::<Vec<_>>().await?.into_iter().flatten());
        Ok((doubts, refused))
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
