//! Sends the rows of a batch, each as soon as it may go.
//!
//! A shard waits only for a funding that has been accepted, and rejects for good a payment whose
//! funding it cannot find. So a row that names an earlier row in `after`, and is paid by it, stays
//! in the gateway until that row is answered. Its payer's later rows stay behind it, so that they
//! cannot take its money. If it is not sent after all, neither are they. Every other row goes at once.

use std::{
    collections::{HashMap, VecDeque},
    time::{Duration, Instant},
};

use futures::{StreamExt, stream::FuturesUnordered};
use tokio::task::coop::{consume_budget, unconstrained};
use tollgate_client::Client;
use tollgate_ledger::WalletId;

use crate::{
    api::{Code, Outcome, Problem, Text},
    routes::transfers::Submission,
};

/// The whole batch has one deadline. A row is not sent with less than this much of it left.
const TIME_LEFT_MIN: Duration = Duration::from_secs(1);

type Answer = Result<Outcome, Problem>;

/// A row that has not been sent yet.
struct Row {
    index: usize,
    submission: Submission,
    /// The indexes of the earlier rows that it names and that pay its payer.
    fundings: Vec<usize>,
}

/// Gives an answer for each row, in order.
pub async fn send(client: &Client, rows: Vec<Result<Submission, Problem>>) -> Vec<Answer> {
    let deadline = Instant::now() + client.deadline();
    let mut answers: Vec<Option<Answer>> = vec![None; rows.len()];
    let mut waiting: HashMap<WalletId, VecDeque<Row>> = HashMap::new();
    let mut in_flight = FuturesUnordered::new();
    let mut unsent: HashMap<WalletId, Problem> = HashMap::new();
    let mut start = |row: Row, answers: &[Option<Answer>]| {
        let (index, payee) = (row.index, row.submission.transfer.payee());
        let id = &row.submission.transfer.id;
        let time_left = deadline.saturating_duration_since(Instant::now());
        let sent = match row.refusal(answers, unsent.get(&id.wallet), time_left) {
            Some(problem) => {
                unsent.entry(id.wallet).or_insert_with(|| problem.clone());
                Err(problem)
            }
            None => Ok(row.submission.send(client.with_deadline(time_left))),
        };
        // Tokio's budget would have the set poll all of its rows again after every hundred or so.
        // The loops below yield instead.
        unconstrained(async move { (index, payee, async { sent?.await }.await) })
    };

    let mut indexes = HashMap::new();
    for (index, row) in rows.into_iter().enumerate() {
        // Single transfers share this thread, and must not wait for a whole payroll.
        consume_budget().await;
        let submission = match row {
            Ok(submission) => submission,
            Err(problem) => {
                answers[index] = Some(Err(problem));
                continue;
            }
        };
        let (transfer, payer) = (&submission.transfer, submission.transfer.id.wallet);
        let named = submission.after.iter().map(|id| indexes.get(&(id.clone(), Some(payer))));
        let fundings: Vec<usize> = named.flatten().copied().collect();
        indexes.insert((transfer.id.clone(), transfer.payee()), index);
        let row = Row { index, submission, fundings };
        if row.fundings.is_empty() && !waiting.contains_key(&payer) {
            in_flight.push(start(row, &answers));
        } else {
            waiting.entry(payer).or_default().push_back(row);
        }
    }
    drop(indexes);

    while let Some((index, payee, answer)) = in_flight.next().await {
        consume_budget().await;
        answers[index] = Some(answer);
        let Some(queue) = payee.and_then(|payee| waiting.get_mut(&payee)) else { continue };
        while let Some(row) = queue.pop_front_if(|row| row.is_ready(&answers)) {
            in_flight.push(start(row, &answers));
            consume_budget().await;
        }
    }
    answers.into_iter().map(|answer| answer.expect("a row waits only for earlier rows")).collect()
}

impl Row {
    fn is_ready(&self, answers: &[Option<Answer>]) -> bool {
        self.fundings.iter().all(|&funding| answers[funding].is_some())
    }

    /// Why a row that is ready is not sent after all. The caller can send it again as it is.
    /// `unsent` is the answer to the first row of its payer that was not sent.
    fn refusal(
        &self,
        answers: &[Option<Answer>],
        unsent: Option<&Problem>,
        time_left: Duration,
    ) -> Option<Problem> {
        let problems =
            || self.fundings.iter().filter_map(|&at| answers[at].as_ref()?.as_ref().err());
        let pending = |detail| Problem::new(Code::FundsPending, detail);
        // Each shard commits a revocation by itself, so this row's might still take the token.
        let problem = if let Some(denial) = problems().chain(unsent).find(|it| it.refuses_token()) {
            denial.clone()
        } else if problems().any(|it| it.is_transient() || it.refuses_early_key()) {
            pending("an earlier row that it names in `after` is not decided; send both again")
        } else if time_left < TIME_LEFT_MIN {
            pending("the batch ran out of time while it waited for earlier rows; send it again")
        } else if unsent.is_some() {
            pending("an earlier row of its payer still waits for its funding; send both again")
        } else {
            return None;
        };
        let id = Some(Box::new(Text(self.submission.transfer.id.clone())));
        Some(Problem { id, ..problem.without_effect() })
    }
}
