//! Sends the rows of a batch, each as soon as it may go.
//!
//! A shard waits only for a funding that has been accepted, and rejects for good a payment whose
//! funding it cannot find. So a row that names an earlier row in `after` or `refund_of`, and is paid by it, stays
//! in the gateway until that row is answered. Its payer's later rows stay behind it, so that they
//! cannot take its money. If it is not sent after all, neither are they. Every other row goes at once.
//!
//! Only fundings are awaited in the order of their answers. The others are awaited in the batch's
//! order, and each answer is written out at once, so a row holds little while it is under way.

mod read;

pub use read::read_in_one_pass;
use std::{
    collections::{HashMap, HashSet, VecDeque},
    time::{Duration, Instant},
};

use futures::{
    StreamExt,
    stream::{FuturesOrdered, FuturesUnordered},
};
use tokio::task::coop::{consume_budget, unconstrained};
use tollgate_client::{AnswerSlot, Client};
use tollgate_ledger::WalletId;

use crate::{
    api::{Code, Effect, Outcome, Problem, Text},
    json::{self, OUTCOME_BYTES},
    submission::{Sent, Submission},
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

/// How far a row has got.
enum Stage {
    /// It waits for a funding, or is one that others wait for.
    Waiting,
    Sent(Sent),
    Answered(Box<Answer>),
}

/// Gives the JSON of the batch's [results](crate::api::BatchResults).
pub async fn answer(
    client: &Client,
    rows: Vec<Result<Submission, Problem>>,
) -> Result<Vec<u8>, Problem> {
    let mut stages = send(client, rows).await.into_iter();
    let mut results = Results::new(stages.len());
    while let Some(stage) = stages.next() {
        consume_budget().await;
        let Stage::Sent(mut sent) = stage else {
            results.push(&stage.answer(client).await);
            continue;
        };
        match sent.outcome(client).await {
            Ok(outcome) => results.push(&Ok(outcome)),
            // Explaining an error may take a round trip, so the remaining rows share theirs.
            Err(error) => {
                let rest = stages.by_ref().map(|stage| unconstrained(stage.answer(client)));
                let rest = FuturesOrdered::from_iter(rest).collect::<Vec<_>>();
                let (problem, rest) =
                    tokio::join!(Problem::explained(client, sent.id, error), rest);
                for answer in [Err(problem)].into_iter().chain(rest) {
                    consume_budget().await;
                    results.push(&answer);
                }
            }
        }
    }
    results.finish()
}

/// Ends once each row has been sent or answered.
async fn send(client: &Client, rows: Vec<Result<Submission, Problem>>) -> Vec<Stage> {
    let deadline = Instant::now() + client.deadline();
    let named: HashSet<_> = rows.iter().flatten().flat_map(Submission::fundings).cloned().collect();
    let (mut stages, mut slots) = (Vec::with_capacity(rows.len()), AnswerSlot::many(rows.len()));
    let mut waiting: HashMap<WalletId, VecDeque<Row>> = HashMap::new();
    let mut unsent: HashMap<WalletId, Problem> = HashMap::new();
    // Gives a future of the answer if another row may wait for it.
    let mut start = |row: Row, stages: &mut [Stage]| {
        let (index, transfer) = (row.index, &row.submission.transfer);
        let funded = named.contains(&transfer.id).then(|| Vec::from_iter(transfer.payees()));
        let payer = transfer.id.wallet;
        let time_left = deadline.saturating_duration_since(Instant::now());
        let stage = match row.refusal(stages, unsent.get(&payer), time_left) {
            Some(problem) => {
                unsent.entry(payer).or_insert_with(|| problem.clone());
                Stage::Answered(Box::new(Err(problem)))
            }
            None => {
                let slot = slots.next().expect("each row has one");
                Stage::Sent(row.submission.send(&client.with_deadline(time_left), slot))
            }
        };
        let Some(funded) = funded else {
            stages[index] = stage;
            return None;
        };
        // Tokio's budget would have the set poll all of its rows again after every hundred or so.
        // The loops below yield instead.
        Some(unconstrained(Box::pin(async move { (index, funded, stage.answer(client).await) })))
    };

    let (mut indexes, mut awaited) = (HashMap::new(), FuturesUnordered::new());
    for (index, row) in rows.into_iter().enumerate() {
        // Single transfers share this thread, and must not wait for a whole payroll.
        consume_budget().await;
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
            awaited.extend(start(row, &mut stages));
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
                awaited.extend(start(row, &mut stages));
                consume_budget().await;
            }
        }
    }
    stages
}

impl Stage {
    async fn answer(self, client: &Client) -> Answer {
        match self {
            Self::Waiting => unreachable!("a row waits only for earlier rows"),
            Self::Sent(sent) => sent.answer(client).await,
            Self::Answered(answer) => *answer,
        }
    }

    fn answered(&self) -> Option<&Answer> {
        match self {
            Self::Answered(answer) => Some(answer),
            Self::Waiting | Self::Sent(_) => None,
        }
    }
}

/// The answer to a batch of one row or more, as it is being written.
struct Results {
    json: Vec<u8>,
    /// The first row's problem, for as long as every row's token has been refused.
    denial: Option<Problem>,
}

impl Results {
    fn new(rows: usize) -> Self {
        Self { json: Vec::with_capacity(rows * OUTCOME_BYTES), denial: None }
    }

    fn push(&mut self, answer: &Answer) {
        let is_denial = |it: &&Problem| it.refuses_token() && it.effect == Some(Effect::None);
        let denial = answer.as_ref().err().filter(is_denial);
        if self.json.is_empty() {
            self.json.extend(br#"{"results":["#);
            self.denial = denial.cloned();
        } else {
            self.json.push(b',');
            self.denial.take_if(|_| denial.is_none());
        }
        match answer {
            Ok(outcome) => outcome.append_to(&mut self.json),
            Err(problem) => json::append(&mut self.json, problem),
        }
    }

    /// A token that was refused for every payment is the request's problem, and not each payment's.
    fn finish(mut self) -> Result<Vec<u8>, Problem> {
        self.json.extend(b"]}");
        self.denial.map_or(Ok(self.json), |denial| Err(Problem { id: None, ..denial }))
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
        let problem = if let Some(denial) = problems().chain(unsent).find(|it| it.refuses_token()) {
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
