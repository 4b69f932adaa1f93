//! Requests about runs. Each is served after a read index, and a write then waits here for its commit.
//!
//! The leader only keeps each slot from being written twice. Whoever drives the run decides what goes in it.

use std::collections::VecDeque;

use foldhash::HashMap;
use tollgate_ledger::{
    Books, Key, Op, RUN_PAGE_ROWS, RunFact, RunId, RunRecord, RunRow, RunSlot, TokenHash,
    TokenLimits, TransferId,
};
use tollgate_wire::{Refusal, Reply, RunAction, RunRequest};

use crate::{
    Caller, Context,
    budgets::Permit,
    commons::Commons,
    scheduler::{Cost, ITEM_COST, LOOKUP_COST},
    sightings::Sightings,
    transfers::Transfers,
};

#[derive(Default)]
pub(crate) struct Runs {
    /// One for each uncommitted record, in log order.
    writers: VecDeque<Permit>,
    /// What the index will find those records and their rows by, each with its run's name.
    claimed: HashMap<TransferId, Key>,
    pub sightings: Sightings,
}

impl Runs {
    /// Gives the answer, unless a write has been proposed.
    pub fn serve(
        &mut self,
        cx: &Context,
        (commons, transfers): (&mut Commons, &Transfers),
        permit: Permit,
        request: RunRequest,
        cost: &mut Cost,
    ) -> Result<Option<Reply>, Refusal> {
        check(cx.books, &request)?;
        *cost += LOOKUP_COST * (1 + request.rows().len());
        let RunRequest { run, action } = request;
        let is_recovery = matches!(action, RunAction::Recover(_));
        // A request names only the owner, so the payers behind its answer are checked here.
        let readable =
            limits_of(cx.books, permit.caller).and_then(|(_, it)| it.read_wallets.as_deref());
        let is_readable = |payer| readable.is_none_or(|it| it.iter().any(|it| it.contains(payer)));
        let record = match action {
            RunAction::ReadOwnLimits => {
                let own =
                    limits_of(cx.books, permit.caller).map(|(&token, it)| (token, it.clone()));
                return Ok(Some(Reply::TokenLimits(own.into_iter().collect())));
            }
            RunAction::Read(slot) | RunAction::Review(slot) => {
                let record = read(cx, &run, slot)?;
                let rows = record.as_ref().map_or(&[][..], RunRecord::rows);
                *cost += ITEM_COST * rows.len();
                if !rows.iter().all(|row| is_readable(row.payment.id.wallet)) {
                    return Err(Refusal::OutOfRange(None));
                }
                return Ok(Some(Reply::RunRecord(record)));
            }
            RunAction::ReadAge(slot) => {
                check_kept(cx.books, &run, slot)?;
                let event = cx.books.run_record_event(&run, slot, cx.archive);
                let age = self.sightings.age(event.ok_or(Refusal::NotFound)?, cx.now);
                return Ok(Some(Reply::Age(age.as_millis() as u64)));
            }
            RunAction::FindRepeats(rows) => {
                // With a retention, each row is looked for under dozens of dates.
                *cost += 8 * LOOKUP_COST * rows.len() * usize::from(cx.books.horizon().at_ms() > 0);
                let mut tried = 0;
                let other = |row: &RunRow| {
                    cx.books.other_run_with((&run, &row.payment), readable, cx.archive, &mut tried)
                };
                let repeats = rows.iter().map(other).collect();
                *cost += LOOKUP_COST * tried;
                return Ok(Some(Reply::Repeats(repeats)));
            }
            RunAction::Write(record) | RunAction::Recover(record) => record,
        };
        if let Some(written) = read(cx, &run, record.slot())? {
            return if written == record { Ok(Some(Reply::Done)) } else { Err(Refusal::Conflict) };
        }
        if let RunSlot::Revision(number) = record.slot()
            && number != 1
            && read(cx, &run, RunSlot::Revision(number.wrapping_sub(1)))?.is_none()
        {
            return Err(Refusal::Invalid(format!("run {run} lacks the revision before {number}")));
        }
        let id = run.index_id(record.slot());
        // A recovery holds the horizon still, and the lost cluster may have had no retention yet.
        if !(is_recovery && cx.books.is_recovering()) {
            transfers.key_rules().check_new(cx.books, cx.archive, &id)?;
        } else if cx.books.horizon().bars(&id) {
            return Err(Refusal::Expired);
        }
        // Any other writer has just been told that each page is stored.
        if let RunRecord::Revision { number, draft, pages } = record
            && is_recovery
            && !cx.books.has_run_draft(&run, (draft, pages), cx.archive)
        {
            return Err(Refusal::Invalid(format!(
                "the events lack rows of its revision {number}; give all the files to one command"
            )));
        }
        transfers.check_load(cx, commons)?;
        if self.claimed.insert(id, run.name.clone()).is_some() {
            return Err(Refusal::Undecided);
        }
        let facts = cx.books.run_facts(&run, &record, cx.archive, &mut self.claimed);
        commons.act_for(cx.now, permit.caller);
        commons.proposer.push_urgent(Op::Run(facts));
        self.writers.push_back(permit);
        Ok(None)
    }

    /// The oldest record that was proposed has committed.
    pub fn applied(&mut self, cx: &mut Context, facts: &[RunFact]) {
        facts.iter().flat_map(|it| &it.index_id).for_each(|id| _ = self.claimed.remove(id));
        let permit = self.writers.pop_front().expect("it was asked for");
        cx.answer(permit.caller, Ok(Reply::Done));
    }

    pub fn into_callers(self) -> impl Iterator<Item = Caller> {
        self.writers.into_iter().map(|permit| permit.caller)
    }
}

fn check(books: &Books, request: &RunRequest) -> Result<(), Refusal> {
    let is_recovery = matches!(request.action, RunAction::Recover(_) | RunAction::Review(_));
    let flaw = if request.run.shard(books.shard_map()) != books.shard() {
        Some("that run is on another shard; check the cluster file")
    } else if books.is_recovering() && !is_recovery {
        Some(
            "the cluster is recovering from a restore, and may lack a run's latest revision; \
             pay it once the recovery has ended",
        )
    } else if request.rows().len() > RUN_PAGE_ROWS {
        Some("that is more rows than a page has")
    } else {
        request.rows().iter().find_map(RunRow::flaw)
    };
    flaw.map_or(Ok(()), |flaw| Err(Refusal::Invalid(flaw.into())))
}

fn check_kept(books: &Books, run: &RunId, slot: RunSlot) -> Result<(), Refusal> {
    if books.may_have_forgotten_run(run, slot) {
        return Err(if run.name.date_ms() == 0 { Refusal::UndatedKey } else { Refusal::Expired });
    }
    Ok(())
}

fn read(cx: &Context, run: &RunId, slot: RunSlot) -> Result<Option<RunRecord>, Refusal> {
    check_kept(cx.books, run, slot)?;
    Ok(cx.books.run_record(run, slot, cx.archive))
}

fn limits_of(books: &Books, caller: Caller) -> Option<(&TokenHash, &TokenLimits)> {
    books.token_limits().get_key_value(&books.grant_of(caller.token)?.token)
}
