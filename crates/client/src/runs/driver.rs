//! The rounds in which a call pays a run. There is another only if somebody else has got in the way.

use std::{
    collections::{BTreeMap, HashSet},
    sync::Mutex,
    time::{Duration, Instant},
};

use futures::FutureExt;
use tollgate_ledger::{Amount, Reason, Reference, RunId, Status, Tier, Transfer, WalletId};
use tollgate_wire::{Refusal, Request, clock};

use super::{
    Amend, Report, RowReport, RowState, Run, Stop,
    checks::Compared,
    earlier::KeyedRows,
    holds::{Holds, Secured, await_rest},
    origin::{new_label, settled_label},
    plan::{Line, Paid, Plan, Surveyor},
    records::Recorded,
    requests::{ROWS_AT_ONCE, Requests, is_barred},
};
use crate::{Effect, Error};

/// How many rounds may pass with no more rows paid.
const IDLE_ROUNDS_MAX: u32 = 8;
/// Another call is taken to have ended once its hold has not changed for so long.
const QUIET: Duration = Duration::from_secs(2);

pub struct Driver<'a> {
    requests: Requests<'a>,
    run: &'a Run,
    recorded: Recorded<'a>,
    /// The revision that the rows may replace, until they have.
    amends: Option<u32>,
    label: Reference,
    /// Of every payer that the run has or has had.
    holds: BTreeMap<WalletId, Holds>,
    plan: Plan,
    paid: Paid,
    has_sent: bool,
    compared: Compared,
}

/// How a round has ended.
enum Round {
    Finished,
    Stopped(Stop),
    Overtaken,
}

impl<'a> Driver<'a> {
    pub fn new(requests: Requests<'a>, run: &'a Run) -> Self {
        let mut driver = Self {
            requests,
            run,
            recorded: Recorded::new(requests, &run.id),
            amends: None,
            label: new_label(&run.id),
            holds: BTreeMap::new(),
            plan: Plan::default(),
            paid: Paid::new(),
            has_sent: false,
            compared: Compared::All,
        };
        run.rows.iter().for_each(|row| _ = driver.holds_of(row.from));
        for (payer, rows) in KeyedRows::by_payer(&run.rows) {
            driver.holds_of(payer).keyed = Some(rows);
        }
        driver
    }

    fn holds_of(&mut self, payer: WalletId) -> &mut Holds {
        let new = || Holds::new(payer, self.run.id.clone(), self.label.clone());
        self.holds.entry(payer).or_insert_with(new)
    }

    pub async fn drive(mut self) -> Result<Report, Error> {
        let began = clock::now();
        self.recorded.check_version().await?;
        self.recorded.catch_up().await?;
        self.amends = match self.run.amend {
            None => None,
            Some(Amend::Revision(number)) => Some(number),
            Some(Amend::Latest) => Some(self.revision_at(began).await?),
            Some(Amend::LatestAt(time)) => Some(self.revision_at(time).await?),
        };
        let mut result = self.rounds().await;
        if !self.has_sent && result != Ok(None) {
            self.release(Holds::is_fresh).await;
        }
        if let Ok(Some(stop)) = &result
            && let Err(error) = self.file_paid_rows(stop).await
            && !is_barred(&error)
        {
            result = Err(error);
        }
        let stop = match result {
            Ok(stop) => stop,
            Err(error) if self.has_sent => Some(Stop::Failed(error)),
            Err(error) if self.holds.values().any(Holds::may_hold) => {
                return Err(Error { effect: Effect::Unknown, ..error });
            }
            Err(error) => return Err(error),
        };
        let [rows, missing] =
            [&self.plan.lines, &self.plan.dropped].map(|it| it.iter().map(Line::report).collect());
        Ok(Report { revision: self.recorded.revision, rows, missing, stop })
    }

    /// The latest revision, or an earlier one if that came after `time`, as while the first request was held up.
    async fn revision_at(&self, time: Instant) -> Result<u32, Error> {
        let is_later = self.recorded.is_revised_since(time, self.run.rows.len()).await?;
        Ok(self.recorded.revision - u32::from(is_later))
    }

    async fn rounds(&mut self) -> Result<Option<Stop>, Error> {
        let (mut paid_before, mut idle_rounds) = (0, 0);
        while idle_rounds < IDLE_ROUNDS_MAX {
            let round = self.round().await?;
            let is_outdated = self.recorded.catch_up().await?;
            match round {
                // Whatever has stopped it may be the work of somebody who was recording these very rows.
                Round::Stopped(stop) if !is_outdated => return Ok(Some(stop)),
                Round::Stopped(_) | Round::Overtaken => {}
                Round::Finished if self.run.dry_run => return Ok(None),
                Round::Finished => {
                    let unfinished = self.plan.lines.iter().filter(|it| needs_hold(&it.state));
                    let kept = HashSet::<_>::from_iter(unfinished.map(Line::payer));
                    // Whoever has revised the run meanwhile pays from holds of their own.
                    self.release(|it| !kept.contains(&it.payer) && (it.is_own || !is_outdated))
                        .await;
                    return Ok(None);
                }
            }
            let paid = Vec::from_iter(self.plan.lines.iter().filter(|it| it.state.is_paid()));
            idle_rounds = if paid.len() > paid_before { 0 } else { idle_rounds + 1 };
            paid_before = paid.len();
            let sent = paid.into_iter().filter(|it| matches!(it.state, RowState::Sent(_)));
            self.paid.extend(sent.map(|it| (it.row.payment.id.clone(), it.report())));
        }
        Ok(Some(Stop::Contended))
    }

    async fn round(&mut self) -> Result<Round, Error> {
        let began = Instant::now();
        // The holds come first, so that each has no less than the rows that are then found due.
        self.survey_holds().await?;
        self.recorded.read_filed().await?;
        self.plan =
            Plan::make(self.requests, self.run, &self.recorded, (&self.paid, &self.holds)).await?;
        let barred = self.holds.values().find_map(|it| it.barred.clone());
        if let Some(error) = &barred
            && !self.plan.lines.iter().any(|it| it.state.is_debited())
        {
            return Err(error.clone());
        }
        if let Some(stop) = self.check().await? {
            return Ok(Round::Stopped(stop));
        }
        self.compared = Compared::New;
        let wallets = self.plan.read_wallets(self.requests).await?;
        // A hold can wait for money that is on its way, so only a dry run goes by the balance.
        let lasts = |stop: &Stop| {
            self.run.dry_run
                || !matches!(stop, Stop::Unfunded { reason: Reason::InsufficientFunds, .. })
        };
        let stop = self.plan.check_payees(&wallets);
        if stop.is_some() && self.plan.has_unpayable_been_sent(self.requests).await? {
            return Ok(Round::Overtaken);
        }
        if let Some(stop) =
            stop.or_else(|| self.plan.check_funds(&wallets, &self.holds).filter(lasts))
        {
            return self.decline(stop).await;
        } else if barred.is_some() && !self.plan.sums().is_empty() {
            return Ok(Round::Stopped(Stop::Barred));
        } else if barred.is_some() || self.run.dry_run {
            return Ok(Round::Finished);
        }
        // Another call pays nothing while it surveys and records, which takes it about as long as this one.
        match self.secure(QUIET + 4 * began.elapsed()).await? {
            Some(Round::Stopped(stop)) => return self.decline(stop).await,
            Some(end) => return Ok(end),
            None => {}
        }
        match self.record().await? {
            Some(end) => Ok(end),
            None => self.pay().await,
        }
    }

    /// An amendment is recorded although it cannot be paid yet, or an earlier call could pay the rows that it replaces.
    async fn decline(&mut self, stop: Stop) -> Result<Round, Error> {
        let is_amendment = !self.run.dry_run && self.amends == Some(self.recorded.revision);
        if !is_amendment {
            return Ok(Round::Stopped(stop));
        } else if !self.claim().await? {
            return Ok(Round::Overtaken);
        }
        Ok(self.record().await?.unwrap_or(Round::Stopped(stop)))
    }

    /// Claims the stems of the new rows, as their holds would have. Gives false if another run has come first.
    async fn claim(&mut self) -> Result<bool, Error> {
        let requests = self.requests;
        let new = self.plan.lines.iter().filter(|it| it.is_new);
        let versions = &requests.versions(new.map(Line::payer)).await?;
        let payers = self.holds.values_mut().filter_map(|it| Some((*versions.get(&it.payer)?, it)));
        let claims = requests.each(("holding", ROWS_AT_ONCE), payers, |(version, holds)| {
            holds.claim(requests, version)
        });
        Ok(!claims.await?.contains(&false))
    }

    async fn check_namesakes(&mut self) -> Result<Option<Stop>, Error> {
        let run = (self.run, self.recorded.revision);
        self.plan.check_namesakes(self.requests, run, (&self.holds, self.compared)).await
    }

    async fn survey_holds(&mut self) -> Result<(), Error> {
        let requests = self.requests;
        for payer in self.recorded.payers.clone() {
            self.holds_of(payer);
        }
        let holds = self.holds.values_mut();
        requests.each(("finding holds", ROWS_AT_ONCE), holds, |it| it.survey(requests)).await?;
        Ok(())
    }

    async fn check(&mut self) -> Result<Option<Stop>, Error> {
        let revision = self.recorded.revision;
        // A row whose key was cancelled takes an amendment even before its run is recorded.
        if revision == 0
            && self.run.amend.is_some_and(|it| it != Amend::Revision(0))
            && !self.plan.lines.iter().any(Line::is_cancelled)
        {
            return Ok(Some(Stop::NothingToAmend));
        }
        let stop = self.plan.check_differences(revision, self.run);
        if stop.is_some() {
            Ok(stop)
        } else if self.amends > Some(revision)
            || self.plan.amends(revision) && self.amends != Some(revision)
        {
            Ok(Some(Stop::StaleAmendment))
        } else if self.run.again {
            Ok(None)
        } else if revision == 0
            && let Some(stop) = self.plan.check_unrecorded(&self.holds)
        {
            Ok(Some(stop))
        } else if let Some(stop) = self.check_namesakes().await? {
            Ok(Some(stop))
        } else if let Some(stop) =
            self.plan.check_repeats(&self.recorded, self.compared, |_| true).await?
        {
            Ok(Some(stop))
        } else if revision == 0 {
            self.plan.check_former_payers(self.requests, self.run, &self.recorded).await
        } else {
            Ok(None)
        }
    }

    /// Holds the sum of each payer's due rows. Gives the end of the round if it cannot.
    async fn secure(&mut self, quiet: Duration) -> Result<Option<Round>, Error> {
        let (requests, lifetime, sums) = (self.requests, self.run.hold_for, self.plan.sums());
        let versions = &requests.versions(sums.keys().copied()).await?;
        let payers = self.holds.values_mut().filter_map(|it| Some((*sums.get(&it.payer)?, it)));
        // The first payer decides between calls that begin together, or each would win some.
        let mut first = Vec::from_iter(payers);
        let others = first.split_off(first.len().min(1));
        for payers in [first, others] {
            // Every request is seen through, so that no hold is granted unnoticed.
            let results = requests.each(
                ("holding", ROWS_AT_ONCE),
                payers,
                |(sum, holds): (Amount, &mut Holds)| async move {
                    let version = versions[&holds.payer];
                    let secured = holds.secure(requests, sum, (lifetime, quiet), version).await;
                    Ok((holds.payer, sum, secured))
                },
            );
            for (payer, sum, secured) in results.await? {
                match secured? {
                    Secured::Held => {}
                    Secured::Rejected(reason) => {
                        return Ok(Some(Round::Stopped(Stop::Unfunded { payer, sum, reason })));
                    }
                    Secured::Overtaken(hold) => {
                        await_rest(requests, &hold, quiet).await?;
                        return Ok(Some(Round::Overtaken));
                    }
                }
            }
        }
        Ok(None)
    }

    /// Commits the IDs under which the due rows are about to be sent. Gives the end of the round if it cannot.
    async fn record(&mut self) -> Result<Option<Round>, Error> {
        let (requests, changes) = (self.requests, self.plan.changes(&self.recorded));
        // An amendment that changes nothing takes a revision too, which no earlier request can then take.
        let revises = !changes.is_empty() || self.amends == Some(self.recorded.revision);
        let draft = self.recorded.store(changes).await?;
        if let Some(stop) = self.check_rivals().await? {
            return Ok(Some(Round::Stopped(stop)));
        } else if !revises {
            self.amends = None;
            return Ok(None);
        }
        self.sign_for_paid_rows().await?;
        let open = self.plan.to_cancel(&self.recorded);
        let failed = requests.each(("cancelling", ROWS_AT_ONCE), open, |it| cancel(requests, it));
        let is_recorded = !failed.await?.contains(&false) && self.recorded.commit(draft).await?;
        self.amends.take_if(|_| is_recorded);
        Ok((!is_recorded).then_some(Round::Overtaken))
    }

    /// Lets later calls and other runs find the rows that a program has paid under their own keys, although this call records no
    /// revision. It does not if the call may have stopped for a wrong name or owner.
    async fn file_paid_rows(&mut self, stop: &Stop) -> Result<(), Error> {
        let is_named_rightly = match stop {
            Stop::Unfunded { .. }
            | Stop::Unpayable
            | Stop::Differs
            | Stop::PaidRowDiffers
            | Stop::Repeats
            | Stop::StaleAmendment
            | Stop::Orphans
            | Stop::Barred
            | Stop::Contended => true,
            Stop::KeysTaken
            | Stop::NothingToAmend
            | Stop::Namesake(..)
            | Stop::DiffersFromUnrecorded(_)
            | Stop::Failed(_) => false,
        };
        if self.run.dry_run || self.has_sent || !self.run.has_own_keys() || !is_named_rightly {
            return Ok(());
        }
        let paid = self.plan.lines.iter().filter(|it| it.is_new && it.is_paid_by_program());
        let rows = Vec::from_iter(paid.map(|it| it.row.clone()));
        if !rows.is_empty() {
            self.recorded.file(rows).await?;
            self.sign_for_paid_rows().await?;
        }
        Ok(())
    }

    /// Lets namesakes find the run in each payer whose rows are paid, although no hold of the run has paid from there.
    async fn sign_for_paid_rows(&self) -> Result<(), Error> {
        let (requests, id) = (self.requests, &self.run.id);
        let rows = self.run.rows.iter().zip(&self.plan.lines);
        let paid =
            rows.filter(|(_, line)| line.state.is_debited()).map(|(row, _)| &self.holds[&row.from]);
        let unseen = paid.filter(|it| !it.has_paid() && it.barred.is_none());
        let versions = requests.versions(unseen.map(|it| it.payer)).await?;
        let sign = |(payer, version)| async move {
            Holds::new(payer, id.clone(), settled_label(id)).sign_as_paid(requests, version).await
        };
        requests.each(("holding", ROWS_AT_ONCE), versions, sign).await.map(drop)
    }

    /// Of two runs that hold their money and store the same row together, at least one sees the other now.
    async fn check_rivals(&mut self) -> Result<Option<Stop>, Error> {
        if self.run.again {
            return Ok(None);
        }
        match self.plan.check_repeats(&self.recorded, Compared::New, |it| it.was_first).await? {
            None => self.check_namesakes().await,
            stop => Ok(stop),
        }
    }

    /// Rows stay due if their payer cannot go on, or once no row has been answered for a whole deadline.
    async fn pay(&mut self) -> Result<Round, Error> {
        let (requests, holds, turns) = (self.requests, &self.holds, &self.recorded.turns);
        let progress = &Mutex::new((Instant::now(), HashSet::new()));
        let progress = move || progress.lock().expect("nothing panics with the lock");
        let due = Vec::from_iter(self.plan.lines.iter_mut().filter(|it| it.is_due()));
        self.has_sent |= !due.is_empty();
        requests
            .each(("paying", ROWS_AT_ONCE), due, |line: &mut Line| async move {
                let (client, payer) = (requests.client, line.payer());
                if progress().0.elapsed() >= client.deadline() || progress().1.contains(&payer) {
                    return Ok(());
                }
                let capture = holds[&payer].capture(line.row.payment.clone(), &turns.of(&line.row));
                // A debit is not enough, since a payee can close or fill up just after any check.
                let send = || {
                    client.submit_for_acknowledgment(capture.clone(), Tier::Safe, false, Vec::new())
                };
                line.state = match requests.patiently(send).await {
                    Ok(outcome) => {
                        progress().0 = Instant::now();
                        RowState::Sent(outcome.status)
                    }
                    Err(error) => RowState::Unanswered(error.into()),
                };
                if halts_payer(&line.state) {
                    progress().1.insert(payer);
                }
                Ok(())
            })
            .await?;

        // A later round would take a row that is still on its way for unsent.
        let states = || self.plan.lines.iter().map(|line| &line.state);
        let is_under_way = |it: &RowState| {
            matches!(it, RowState::Unanswered(error) if error.effect == Effect::Unknown)
                && !is_overtaken(it)
        };
        let goes_on = states().any(is_overtaken) && !states().any(is_under_way);
        Ok(if goes_on { Round::Overtaken } else { Round::Finished })
    }

    /// Voids some of the holds, each whatever becomes of the others.
    async fn release(&mut self, is_unneeded: impl Fn(&Holds) -> bool) {
        let requests = self.requests;
        let unneeded = Vec::from_iter(self.holds.values_mut().filter(|it| is_unneeded(it)));
        let void = |it| Holds::void(it, requests).map(Ok);
        _ = requests.each(("releasing", ROWS_AT_ONCE), unneeded, void).await;
    }
}

/// Says whether this attempt has failed for good, which it has unless somebody has sent it first.
async fn cancel(requests: Requests<'_>, attempt: Transfer) -> Result<bool, Error> {
    let shard = requests.client.shard_of(attempt.id.wallet);
    requests.patiently(|| requests.client.insist(shard, Request::Cancel(attempt.clone()))).await?;
    Ok(requests.look_up(&attempt.id).await?.is_some_and(|it| it.status.reason().is_some()))
}

/// Whether the row's hold has ended before it, or somebody else has used its key.
fn is_overtaken(state: &RowState) -> bool {
    match state {
        RowState::Sent(Status::Rejected(Reason::HoldNotActive | Reason::ExceedsHold)) => true,
        RowState::Unanswered(error) => error.refusal() == Some(&Refusal::Conflict),
        _ => false,
    }
}

/// Whether the payer's other rows would only fail as this one did.
fn halts_payer(state: &RowState) -> bool {
    is_overtaken(state) || *state == RowState::Sent(Status::Rejected(Reason::PayerFrozen))
}

/// Whether a later call may yet pay the row as it stands.
fn needs_hold(state: &RowState) -> bool {
    matches!(state, RowState::Due | RowState::Unanswered(_)) || halts_payer(state)
}

pub async fn read(requests: Requests<'_>, id: &RunId) -> Result<Option<Report>, Error> {
    let mut recorded = Recorded::new(requests, id);
    recorded.check_version().await?;
    if !recorded.catch_up().await? {
        return Ok(None);
    }
    let surveyor = Surveyor { requests, id, paid: &Paid::new(), passes_taken: false };
    let lines = surveyor.survey_recorded(&recorded).await?;
    let report = |line: &Line| match &line.failure {
        Some(failure) if line.is_due() => RowReport::clone(failure),
        _ => line.report(),
    };
    let rows = lines.iter().map(report).collect();
    Ok(Some(Report { revision: recorded.revision, rows, missing: Vec::new(), stop: None }))
}
