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
//! A row that waits here must not lose its money to another request either. So its shard keeps its place in its
//! wallet's line from its first trial on. One that cannot be tried yet asks for the place alone.

use std::collections::{BTreeMap, BTreeSet};

use foldhash::HashSet;
use tollgate_ledger::Amount;
use tollgate_wire::Trial;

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
    pub is_short: bool,
    /// Whether its shard may be keeping a place for it.
    pub was_tried: bool,
}

/// What to do with a row.
pub(super) enum Step {
    Send,
    /// Send this copy, which is on trial.
    Try(Submission),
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
    /// How many are on trial, and the first of those that may be paid.
    trials: usize,
    first_trial: Option<usize>,
    /// The first row whose trial has ended with an answer that decides nothing.
    in_doubt: Option<usize>,
    /// The answer to every row that is left, once one has been given up.
    refusal: Option<Problem>,
}

impl Payer {
    pub fn expect_funding(&mut self, index: usize) {
        self.unanswered.insert(index);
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

    pub fn hold(&mut self, mut row: Row) {
        // A funding is answered before its money has arrived, and there may be more than `after` can name.
        row.submission.handling.wait_for_funds = true;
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
        if has_failed && problem.effect == Some(Effect::None) {
            row.is_short = is_first;
            self.hold(row);
            return None;
        }
        if has_failed || decides_nothing(&problem) {
            self.in_doubt = Some(self.in_doubt.map_or(row.index, |it| it.min(row.index)));
        }
        if problem.code == Code::Unauthenticated {
            self.refusal = Some(problem.clone());
        }
        let unsure = || pending("it may be short of what earlier rows pay; send it again");
        Some(Err(match has_failed {
            true => Problem { id: problem.id, effect: problem.effect, ..unsure() },
            false => problem,
        }))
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
                self.begin_trials(&mut steps);
                break;
            } else if has_earlier(&self.unanswered) {
                self.hold(row);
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

    fn begin_trials(&mut self, steps: &mut Vec<(Row, Step)>) {
        let is_retrial = self.rows.values().next().is_some_and(|it| it.was_tried);
        let most = if is_retrial { RETRIALS_MAX } else { usize::MAX };
        self.first_trial = None;
        let (mut previous, mut may_pay) = (None, true);
        let (mut needed, mut holds, mut payments) =
            (Amount::ZERO, HashSet::default(), HashSet::default());
        while self.trials < most
            && let Some((_, mut row)) = self.rows.pop_first()
        {
            // Rows also compete for what is left of a hold, or of a payment that they refund.
            let transfer = &row.submission.transfer;
            let refunded = transfer.refund_of().map(|it| it.transfer.clone());
            let has_no_rival = transfer.drawn_hold().is_none_or(|it| holds.insert(it))
                && refunded.is_none_or(|it| payments.insert(it));
            may_pay &= has_no_rival && self.may_try(&row);
            let trial = match &previous {
                _ if !may_pay && is_retrial => return self.hold(row),
                _ if !may_pay => Trial::Place(previous.as_ref()),
                Some(previous) => Trial::Leaving(needed, previous),
                None => {
                    self.first_trial = Some(row.index);
                    Trial::First
                }
            };
            let step = Step::Try(row.submission.on_trial(trial));
            // Nobody here knows how much a sweep needs.
            may_pay &= transfer.up_to().is_none();
            needed = needed.saturating_add(transfer.amount);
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
