//! When to send the rows of a payer whom earlier rows of the batch pay. Those are the rows' *fundings*.
//!
//! A shard rejects for good a payment whose money it cannot find. So a row is sent as it stands only once
//! all its fundings are decided. Before that it is sent on [trial](tollgate_wire::Trial), which pays it if
//! it has the money already. A row that is short waits here, and the payer's later rows stay behind it, so
//! that they cannot take its money. If it is not sent after all, neither are they.

use std::collections::{BTreeMap, BTreeSet};

use tollgate_ledger::TransferId;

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
}

/// What to do with a row.
pub(super) enum Step {
    Send,
    /// Send it on trial, behind this row of its payer.
    Try(Option<TransferId>),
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
    /// How many are on trial, and the first of those.
    trials: usize,
    first_trial: Option<usize>,
    /// Whether its shard has called a trial invalid, as a leader of `f6c168bc` always does.
    lacks_trials: bool,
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
        } else if !problem.is_transient() && !problem.refuses_early_key() {
            return;
        }
        self.undecided.insert(index);
    }

    pub fn hold(&mut self, mut row: Row) {
        // A funding is answered before its money has arrived, and there may be more than `after` can name.
        row.submission.handling.wait_for_funds = true;
        self.rows.insert(row.index, row);
    }

    /// Takes the answer to a trial. Gives it back if it is the row's, and otherwise holds the row again.
    pub fn end_trial(&mut self, mut row: Row, answer: Answer) -> Option<Answer> {
        self.trials -= 1;
        self.lacks_trials |= answer.as_ref().is_err_and(|it| it.code == Code::InvalidInput);
        let has_failed = |it: &Problem| matches!(it.code, Code::FundsPending | Code::InvalidInput);
        match answer {
            Err(problem) if has_failed(&problem) && problem.effect == Some(Effect::None) => {
                row.is_short = self.first_trial == Some(row.index);
                self.hold(row);
                None
            }
            Err(problem @ Problem { effect, .. }) if has_failed(&problem) => {
                let unsure = pending("it may be short of what earlier rows pay; send it again");
                self.refusal = Some(behind_undecided_row());
                Some(Err(Problem { id: problem.id, effect, ..unsure }))
            }
            answer => Some(answer),
        }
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
            } else if !has_time {
                pending("the batch ran out of time while it waited for earlier rows; send it again")
            } else if !has_earlier(&self.unanswered) && !is_undecided {
                steps.push((row, Step::Send));
                continue;
            } else if self.may_try(&row) {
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
        !self.lacks_trials && !row.is_short && row.refunded.is_none_or(is_decided)
    }

    fn begin_trials(&mut self, steps: &mut Vec<(Row, Step)>) {
        let most = if self.first_trial.is_some() { RETRIALS_MAX } else { usize::MAX };
        self.first_trial = self.rows.keys().next().copied();
        self.trials = self.rows.values().take(most).take_while(|row| self.may_try(row)).count();
        let mut behind = None;
        for (_, row) in std::iter::from_fn(|| self.rows.pop_first()).take(self.trials) {
            let step = Step::Try(behind.replace(row.submission.transfer.id.clone()));
            steps.push((row, step));
        }
    }
}

fn pending(detail: &str) -> Problem {
    Problem::new(Code::FundsPending, detail)
}

fn behind_undecided_row() -> Problem {
    pending("an earlier row of its payer still waits for its funding; send both again")
}
