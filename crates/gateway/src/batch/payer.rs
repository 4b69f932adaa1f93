//! When to send the rows of a payer whom earlier rows of the batch pay. Those are the rows' *fundings*.
//!
//! A shard rejects for good a payment whose money it cannot find. So a row is sent as it stands only once
//! all its fundings are decided. Before that it is sent on [trial](tollgate_wire::Trial), which pays it if
//! it has the money already. A row that is short waits here, and the payer's later rows stay behind it, so
//! that they cannot take its money. If it is not sent after all, neither are they.
//!
//! Many rows are on trial at once, and any may be refused on its way, or have been decided before. So no trial
//! relies on another: each says how much the earlier ones may need, and is paid only if it leaves that.
//!
//! The same goes for a row that is sent as it stands while later ones still await a funding. It may be refused too,
//! so it is watched: their trials leave its amount, and none goes further until it is decided.
//!
//! A row that waits here must not lose its money to another request either. So its shard keeps its place in its
//! wallet's line from its first trial on. One that cannot be tried yet asks for the place alone.

use std::collections::{BTreeMap, BTreeSet};

use foldhash::HashSet;
use tollgate_client::Client;
use tollgate_ledger::{Amount, Transfer, TransferId};
use tollgate_wire::{RETRY_AFTER, Trial};

use super::Answer;
use crate::{
    api::{Code, Effect, Problem},
    submission::Submission,
};

/// All of a payer's rows are tried together at first. Those behind a short one have to be tried again, and
/// this bounds that work.
const RETRIALS_MAX: usize = 64;

/// A row that has not been answered.
pub(super) struct Row {
    pub index: usize,
    pub submission: Submission,
    /// The funding that it refunds. Even a trial would be rejected if it overtook that.
    pub refunded: Option<usize>,
    /// Whether a trial has shown that it needs a funding.
    is_short: bool,
    /// Whether its shard may be keeping a place for it.
    was_tried: bool,
    /// Whether a trial of it may still be on its way, and be paid.
    pub is_in_doubt: bool,
    /// Whether it has been sent as it stands, and later rows wait for its answer.
    is_watched: bool,
}

impl Row {
    pub fn new(index: usize, submission: Submission, refunded: Option<usize>) -> Self {
        let (is_short, was_tried, is_in_doubt, is_watched) = Default::default();
        Self { index, submission, refunded, is_short, was_tried, is_in_doubt, is_watched }
    }

    /// Ends its place, if it may have one. If this is lost, the place ends by itself. It is not sent for long,
    /// since it would also end the places of the batch's resend.
    pub fn withdraw(&self, client: &Client) {
        if self.was_tried {
            self.submission
                .on_trial(Trial::Withdrawal)
                .send(&client.with_deadline(RETRY_AFTER / 2));
        }
    }
}

/// What the rows that are under way together may take from those after them.
#[derive(Default)]
struct Claims {
    amount: Amount,
    /// Rows also compete for what is left of a hold, or of a payment that they refund.
    holds: HashSet<TransferId>,
    payments: HashSet<TransferId>,
    /// Nobody here knows how much a sweep needs.
    has_sweep: bool,
}

impl Claims {
    /// Adds a row. Gives how much it must leave, unless no amount would protect the earlier rows.
    fn add(&mut self, transfer: &Transfer) -> Option<Amount> {
        let refunded = transfer.refund_of().map(|it| it.transfer.clone());
        let has_no_rival = transfer.drawn_hold().is_none_or(|it| self.holds.insert(it))
            & refunded.is_none_or(|it| self.payments.insert(it));
        let left = (has_no_rival && !self.has_sweep).then_some(self.amount);
        self.has_sweep |= transfer.up_to().is_some();
        self.amount = self.amount.saturating_add(transfer.amount);
        left
    }
}

/// What to do with a row.
pub(super) enum Step {
    Send,
    /// Send this copy, which is on trial or watched, and tell its [`Payer`] how that ends.
    Try(Submission),
    /// The same for the first trial of a chain, which gets no place without an [opening](Trial::Opening).
    Open(Submission),
    /// Answer it without sending it. The caller can send it again as it is.
    Refuse(Problem),
}

#[derive(Default)]
pub(super) struct Payer {
    /// The fundings that have no answer yet, and those that have one which decides nothing.
    unanswered: BTreeSet<usize>,
    undecided: BTreeSet<usize>,
    /// The answer to a funding whose shard has refused the token.
    denial: Option<Problem>,
    /// The rows that wait here.
    rows: BTreeMap<usize, Row>,
    /// How many are on trial or watched, and the trial that has no other row before it.
    trials: usize,
    first_trial: Option<usize>,
    /// Whether a row that pays it has been seen, or one that says so of another request.
    is_funded: bool,
    /// The first row whose trial has ended with an answer that decides nothing.
    in_doubt: Option<usize>,
    /// The answer to every row that is left, once one has been given up.
    refusal: Option<Problem>,
}

impl Payer {
    pub fn expect_funding(&mut self, index: usize) {
        self.unanswered.insert(index);
        self.is_funded = true;
    }

    pub fn note_funding(&mut self, index: usize, answer: &Answer) {
        self.unanswered.remove(&index);
        let Err(problem) = answer else { return };
        if problem.code == Code::Unauthenticated {
            self.denial = Some(problem.clone());
        }
        if decides_nothing(problem) {
            self.undecided.insert(index);
        }
    }

    /// Takes the payer's next row.
    pub fn add(&mut self, mut row: Row) {
        self.is_funded |= row.submission.names_itself();
        // A funding is answered before its money has arrived, and there may be more than `after` can name.
        row.submission.handling.wait_for_funds |= self.is_funded;
        self.hold(row);
    }

    fn hold(&mut self, row: Row) {
        self.rows.insert(row.index, row);
    }

    /// The row's shard has decided it, so later rows need leave nothing for it, whatever becomes of its credit.
    pub fn end_decided_trial(&mut self) {
        self.trials -= 1;
    }

    /// Takes the answer to a trial. Gives it back if it is the row's, and otherwise holds the row again.
    pub fn end_trial(&mut self, mut row: Row, answer: Answer) -> Option<Answer> {
        self.trials -= 1;
        let Err(problem) = answer else { return Some(answer) };
        let is_first = self.first_trial == Some(row.index);
        // A leader of `fc1cbfc0` calls every trial but the first invalid.
        let has_failed =
            problem.code == Code::FundsPending || problem.code == Code::InvalidInput && !is_first;
        if has_failed && !row.is_watched {
            row.is_short = is_first;
            row.is_in_doubt |= problem.effect != Some(Effect::None);
            self.hold(row);
            return None;
        }
        if decides_nothing(&problem) {
            self.in_doubt = Some(self.in_doubt.map_or(row.index, |it| it.min(row.index)));
        }
        if problem.code == Code::Unauthenticated {
            self.refusal = Some(problem.clone());
        }
        Some(Err(problem))
    }

    /// The rows that need not wait here any longer, in order.
    pub fn release(&mut self, has_time: bool) -> Vec<(Row, Step)> {
        let mut steps = Vec::new();
        while self.trials == 0
            && let Some((_, row)) = self.rows.pop_first()
        {
            let has_earlier =
                |fundings: &BTreeSet<usize>| fundings.first().is_some_and(|&at| at < row.index);
            let is_undecided = has_earlier(&self.undecided) || row.submission.names_itself();
            let problem = if let Some(refusal) = &self.refusal {
                refusal.clone()
            } else if self.is_behind_doubt(&row) {
                behind_undecided_row()
            } else if !has_time {
                pending("the batch ran out of time while it waited for earlier rows; send it again")
            } else if !has_earlier(&self.unanswered) && !is_undecided {
                steps.push((row, Step::Send));
                continue;
            } else if self.may_try(&row) || !row.was_tried {
                self.hold(row);
                let claims = self.watch(&mut steps);
                self.begin_trials(claims, &mut steps);
                break;
            } else if has_earlier(&self.unanswered) {
                self.hold(row);
                self.watch(&mut steps);
                break;
            } else if let Some(denial) = &self.denial {
                // Each shard commits a revocation by itself, so this row's might still take the token.
                self.refusal.insert(denial.clone()).clone()
            } else {
                pending("an earlier row that pays its payer is not decided; send both again")
            };
            self.refusal.get_or_insert_with(behind_undecided_row);
            steps.push((row, Step::Refuse(problem)));
        }
        steps
    }

    fn may_try(&self, row: &Row) -> bool {
        let is_decided = |at| !self.unanswered.contains(&at) && !self.undecided.contains(&at);
        !row.is_short && !self.is_behind_doubt(row) && row.refunded.is_none_or(is_decided)
    }

    fn is_behind_doubt(&self, row: &Row) -> bool {
        self.in_doubt.is_some_and(|at| at < row.index)
    }

    /// Watches the rows that are about to be sent as they stand.
    fn watch(&mut self, steps: &mut [(Row, Step)]) -> Claims {
        let mut claims = Claims::default();
        for (row, step) in steps {
            claims.add(&row.submission.transfer);
            (*step, row.is_watched) = (Step::Try(row.submission.clone()), true);
            self.trials += 1;
        }
        claims
    }

    fn begin_trials(&mut self, mut claims: Claims, steps: &mut Vec<(Row, Step)>) {
        let is_retrial = self.rows.values().next().is_some_and(|it| it.was_tried);
        let most = if is_retrial { self.trials + RETRIALS_MAX } else { usize::MAX };
        self.first_trial = None;
        let (mut previous, mut may_pay) = (None, true);
        while self.trials < most
            && let Some((_, mut row)) = self.rows.pop_first()
        {
            let transfer = &row.submission.transfer;
            let left = claims.add(transfer).filter(|_| may_pay && self.may_try(&row));
            may_pay = left.is_some();
            let trial = match left {
                None if is_retrial => return self.hold(row),
                None => Trial::Place(previous.as_ref()),
                Some(_) if self.trials == 0 => {
                    self.first_trial = Some(row.index);
                    Trial::First
                }
                Some(left) => Trial::Leaving(left, previous.as_ref().unwrap_or(&transfer.id)),
            };
            let trial = row.submission.on_trial(trial);
            let step =
                if may_pay && previous.is_none() { Step::Open(trial) } else { Step::Try(trial) };
            previous = Some(transfer.id.clone());
            (row.was_tried, self.trials) = (true, self.trials + 1);
            steps.push((row, step));
        }
    }
}

/// Whether the same row may still be paid when it is sent again.
fn decides_nothing(problem: &Problem) -> bool {
    problem.is_transient() || problem.refuses_early_key() || problem.code == Code::Unauthenticated
}

fn pending(detail: &str) -> Problem {
    Problem::new(Code::FundsPending, detail)
}

fn behind_undecided_row() -> Problem {
    pending("an earlier row of its payer is not decided; send both again")
}
