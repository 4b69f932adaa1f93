//! Sends the rows of a batch, each as soon as it may go.
//!
//! A shard waits only for a funding that has been accepted, and rejects for good a payment whose
//! funding it cannot find. So a row that names an earlier row in `after` or `refund_of`, and is paid by it, stays
//! in the gateway until that row is answered. Its payer's later rows stay behind it, so that they
//! cannot take its money. If it is not sent after all, neither are they. Every other row goes at once.
//!
//! Only fundings are awaited in the order of their answers. The others are awaited in the batch's
//! order, and each answer is written out as it arrives, so a row holds little while it is under way.

mod read;

pub use read::read_in_one_pass;
use std::{
    collections::{HashMap, HashSet, VecDeque},
    time::{Duration, Instant},
};

use futures::{StreamExt, stream::FuturesUnordered};
use tokio::task::coop::{consume_budget, unconstrained};
use tollgate_client::Client;
use tollgate_ledger::WalletId;

use crate::{
    answers::Answers,
    api::{Code, Effect, Outcome, Problem, Text},
    submission::{Collected, Sent, Submission},
};

/// The whole batch has one deadline. A row is not sent with less than this much of it left.
const TIME_LEFT_MIN: Duration = Duration::from_secs(1);
/// So many rows that go at once share one reading of the clock.
const ROWS_PER_READING: usize = 64;

type Answer = Result<Outcome, Problem>;

/// A row that has not been sent yet.
struct Row {
    index: usize,
    submission: Submission,
    /// The indexes of the earlier rows that it names and that pay its payer.
    fundings: Vec<usize>,
}

/// How far a row has got.
enum Stage {
    /// It waits for a funding, or is one that others wait for.
    Waiting,
    Sent(Collected),
    Answered(Box<Answer>),
}

/// Gives the JSON of the batch's [results](crate::api::BatchResults).
pub async fn answer(
    client: &Client,
    rows: Vec<Result<Submission, Problem>>,
) -> Result<Vec<u8>, Problem> {
    let (count, answers) = (rows.len(), Answers::new(rows.len()));
    let mut stages = send(client, rows, &answers).await.into_iter().enumerate();
    // A token that was refused for every payment is the request's problem, and not each payment's.
    let (mut denials, mut first_denial) = (0, None);
    let mut refuse = |index, problem: Problem| {
        answers.put(index, &problem);
        if problem.refuses_token() && problem.effect == Some(Effect::None) {
            denials += 1;
            if index == 0 {
                first_denial = Some(Problem { id: None, ..problem });
            }
        }
    };
    while let Some((index, stage)) = stages.next() {
        consume_budget().await;
        let Stage::Sent(mut sent) = stage else {
            if let Err(problem) = Box::pin(stage.write(client, &answers, index)).await {
                refuse(index, problem);
            }
            continue;
        };
        let Err(error) = sent.written(client, &answers, index).await else { continue };
        // Explaining an error may take a round trip, so the remaining rows share theirs.
        let answers = &answers;
        let rest = stages.by_ref().map(|(index, stage)| {
            unconstrained(
                async move { Some((index, stage.write(client, answers, index).await.err()?)) },
            )
        });
        let rest = FuturesUnordered::from_iter(rest).collect::<Vec<_>>();
        let (problem, rest) = tokio::join!(sent.explain(client, error), rest);
        for (index, problem) in rest.into_iter().flatten().chain([(index, problem)]) {
            consume_budget().await;
            refuse(index, problem);
        }
    }
    first_denial.filter(|_| denials == count).map_or_else(|| Ok(answers.into_results()), Err)
}

/// Ends once each row has been sent or answered.
async fn send(
    client: &Client,
    rows: Vec<Result<Submission, Problem>>,
    answers: &Answers,
) -> Vec<Stage> {
    let mut now = Instant::now();
    let (deadline, mut hasty) = (now + client.deadline(), client.clone());
    let named: HashSet<_> = rows.iter().flatten().flat_map(Submission::fundings).cloned().collect();
    let mut stages = Vec::with_capacity(rows.len());
    let mut waiting: HashMap<WalletId, VecDeque<Row>> = HashMap::new();
    let mut unsent: HashMap<WalletId, Problem> = HashMap::new();
    // Gives a future of the answer if another row may wait for it.
    let mut start = |row: Row, stages: &mut [Stage], now: Instant| {
        let (index, transfer) = (row.index, &row.submission.transfer);
        let funded = named.contains(&transfer.id).then(|| Vec::from_iter(transfer.payees()));
        let payer = transfer.id.wallet;
        let time_left = deadline.saturating_duration_since(now);
        if let Some(problem) = row.refusal(stages, unsent.get(&payer), time_left) {
            unsent.entry(payer).or_insert_with(|| problem.clone());
            let Some(funded) = funded else {
                stages[index] = Stage::Answered(Box::new(Err(problem)));
                return None;
            };
            return Some(await_funding(client, index, funded, Err(problem)));
        }
        if hasty.deadline() != time_left {
            hasty = client.with_deadline(time_left);
        }
        let Some(funded) = funded else {
            stages[index] = Stage::Sent(row.submission.send_to(&hasty, answers, index));
            return None;
        };
        Some(await_funding(client, index, funded, Ok(row.submission.send(&hasty))))
    };

    let (mut indexes, mut awaited) = (HashMap::new(), FuturesUnordered::new());
    for (index, row) in rows.into_iter().enumerate() {
        // Single transfers share this thread, and must not wait for a whole payroll.
        consume_budget().await;
        if index % ROWS_PER_READING == 0 {
            now = Instant::now();
        }
        let submission = match row {
            Ok(submission) => submission,
            Err(problem) => {
                stages.push(Stage::Answered(Box::new(Err(problem))));
                continue;
            }
        };
        stages.push(Stage::Waiting);
        let (transfer, payer) = (&submission.transfer, submission.transfer.id.wallet);
        let earlier = submission.fundings().map(|id| indexes.get(&(id.clone(), payer)));
        let fundings: Vec<usize> = earlier.flatten().copied().collect();
        if named.contains(&transfer.id) {
            indexes.extend(transfer.payees().map(|payee| ((transfer.id.clone(), payee), index)));
        }
        let row = Row { index, submission, fundings };
        if row.fundings.is_empty() && !waiting.contains_key(&payer) {
            awaited.extend(start(row, &mut stages, now));
        } else {
            waiting.entry(payer).or_default().push_back(row);
        }
    }
    drop(indexes);

    while let Some((index, funded, answer)) = awaited.next().await {
        consume_budget().await;
        stages[index] = Stage::Answered(Box::new(answer));
        for payee in funded {
            let Some(queue) = waiting.get_mut(&payee) else { continue };
            while let Some(row) = queue.pop_front_if(|row| row.is_ready(&stages)) {
                awaited.extend(start(row, &mut stages, Instant::now()));
                consume_budget().await;
            }
        }
    }
    stages
}

/// Gives a row's index, the wallets that it pays, and its answer.
fn await_funding(
    client: &Client,
    index: usize,
    funded: Vec<WalletId>,
    sent: Result<Sent, Problem>,
) -> impl Future<Output = (usize, Vec<WalletId>, Answer)> {
    // Tokio's budget would have a set poll all of its rows again after every hundred or so. The loops
    // that use the set yield instead.
    unconstrained(Box::pin(
        async move { (index, funded, async { sent?.answer(client).await }.await) },
    ))
}

impl Stage {
    /// Waits until the row's outcome has been written. A problem is left to the caller.
    async fn write(self, client: &Client, answers: &Answers, index: usize) -> Result<(), Problem> {
        match self {
            Self::Waiting => unreachable!("a row waits only for earlier rows"),
            Self::Sent(mut sent) => match sent.written(client, answers, index).await {
                Ok(()) => Ok(()),
                Err(error) => Err(Box::pin(sent.explain(client, error)).await),
            },
            Self::Answered(answer) => answer.map(|outcome| answers.put(index, &outcome)),
        }
    }

    fn answered(&self) -> Option<&Answer> {
        match self {
            Self::Answered(answer) => Some(answer),
            Self::Waiting | Self::Sent(_) => None,
        }
    }
}

impl Row {
    fn is_ready(&self, stages: &[Stage]) -> bool {
        self.fundings.iter().all(|&funding| stages[funding].answered().is_some())
    }

    /// Why a row that is ready is not sent after all. The caller can send it again as it is.
    /// `unsent` is the answer to the first row of its payer that was not sent.
    fn refusal(
        &self,
        stages: &[Stage],
        unsent: Option<&Problem>,
        time_left: Duration,
    ) -> Option<Problem> {
        let problems =
            || self.fundings.iter().filter_map(|&at| stages[at].answered()?.as_ref().err());
        let pending = |detail| Problem::new(Code::FundsPending, detail);
        // Each shard commits a revocation by itself, so this row's might still take the token.
        let denial = problems().chain(unsent).find(|it| it.code == Code::Unauthenticated);
        let problem = if let Some(denial) = denial {
            denial.clone()
        } else if problems().any(|it| it.is_transient() || it.refuses_early_key()) {
            pending("an earlier row that it names is not decided; send both again")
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
