//! Sends the rows of a batch, each as soon as it may go.
//!
//! If the batch funds a payer, its rows go when that [`payer`] allows. Every other row goes at once.
//!
//! Only fundings and trials are awaited in the order of their answers. The others are awaited in the batch's
//! order, and each answer is written out as it arrives, so a row holds little while it is under way.

pub mod items;
mod payer;
mod read;

pub use read::read_in_one_pass;
use std::time::{Duration, Instant};

use foldhash::{HashMap, HashSet};
use futures::{FutureExt, StreamExt, future::BoxFuture, stream::FuturesUnordered};
use tokio::task::coop::{Unconstrained, consume_budget, unconstrained};
use tollgate_client::Client;
use tollgate_ledger::{Transfer, WalletId};
use tollgate_wire::Trial;

use self::payer::{Payer, Row, Step};
use crate::{
    answers::Answers,
    api::{Code, Effect, Outcome, Problem, Text},
    submission::{Collected, News, Submission},
};

/// The whole batch has one deadline. A row is not sent with less than this much of it left.
const TIME_LEFT_MIN: Duration = Duration::from_secs(1);
/// So many rows that go at once share one reading of the clock.
const ROWS_PER_READING: usize = 64;
/// Batches that hold up each other's fundings give up together, and their resends would meet in the same way. So
/// the answer to such a batch is delayed at random, by up to this. It is several round trips between regions.
const STAGGER_MAX: Duration = Duration::from_millis(500);

type Answer = Result<Outcome, Problem>;

/// News of a row that others wait for.
struct Awaited<'a> {
    index: usize,
    /// The payers of later rows that it pays.
    funded: Vec<WalletId>,
    /// The row, if it was only on trial.
    tried: Option<Row>,
    news: News<'a>,
}

impl<'a> Awaited<'a> {
    fn of(
        index: usize,
        funded: Vec<WalletId>,
        tried: Option<Row>,
        news: impl Future<Output = News<'a>> + Send + 'a,
    ) -> Unconstrained<BoxFuture<'a, Self>> {
        // Tokio's budget would have the set poll all of its rows again after every hundred or so. The loops
        // that use the set yield instead.
        unconstrained(news.map(move |news| Self { index, funded, tried, news }).boxed())
    }
}

/// How far a row has got.
enum Stage {
    /// It waits for a funding, is on trial, or is one that others wait for.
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
    let valid =
        || rows.iter().enumerate().filter_map(|(at, row)| Some((at, &row.as_ref().ok()?.transfer)));
    let last_rows: HashMap<_, _> = valid().map(|(index, it)| (it.id.wallet, index)).collect();
    let refunded: HashSet<_> =
        valid().filter_map(|(_, it)| Some(it.refund_of()?.transfer.clone())).collect();
    let drawn: HashSet<_> = valid().filter_map(|(_, it)| it.drawn_hold()).collect();
    let funded_by = |index, transfer: &Transfer| {
        // A hold funds its own payer's captures.
        let holder =
            (transfer.is_hold() && drawn.contains(&transfer.id)).then_some(transfer.id.wallet);
        let pays_later = |payee: &WalletId| last_rows.get(payee) > Some(&index);
        Vec::from_iter(transfer.payees().chain(holder).filter(pays_later))
    };
    let mut payers = HashMap::<WalletId, Payer>::default();
    for (index, row) in rows.iter().enumerate().filter_map(|(at, it)| Some((at, it.as_ref().ok()?)))
    {
        let own = row.names_itself().then_some(row.transfer.id.wallet);
        for wallet in funded_by(index, &row.transfer).into_iter().chain(own) {
            payers.entry(wallet).or_default();
        }
    }
    // Gives a future of the answer if another row waits for it.
    let mut start = |row: Row, step: Step, stages: &mut [Stage], now: Instant| {
        let (index, funded) = (row.index, funded_by(row.index, &row.submission.transfer));
        let time_left = deadline.saturating_duration_since(now);
        if hasty.deadline() != time_left {
            hasty = client.with_deadline(time_left);
        }
        let resending = row.is_in_doubt.then(|| hasty.resending());
        let hasty = resending.as_ref().unwrap_or(&hasty);
        let (sent, tried) = match step {
            Step::Send if funded.is_empty() => {
                stages[index] = Stage::Sent(row.submission.send_to(hasty, answers, index));
                return None;
            }
            Step::Send => (Ok(row.submission.send(hasty)), None),
            Step::Try(trial) => (Ok(trial.send(hasty)), Some(row)),
            Step::Open(trial) => {
                trial.on_trial(Trial::Opening).send(hasty);
                (Ok(trial.send(hasty)), Some(row))
            }
            Step::Refuse(problem) => {
                row.withdraw(client);
                let id = Some(Box::new(Text(row.submission.transfer.id)));
                let effect = Some(if row.is_in_doubt { Effect::Unknown } else { Effect::None });
                (Err(Problem { id, effect, ..problem }), None)
            }
        };
        let is_trial = tried.is_some();
        Some(Awaited::of(index, funded, tried, async move {
            match sent {
                Ok(sent) if is_trial => sent.news(client).await,
                Ok(sent) => News::Answer(sent.answer(client).await),
                Err(problem) => News::Answer(Err(problem)),
            }
        }))
    };

    let (mut stages, mut awaited) = (Vec::with_capacity(rows.len()), FuturesUnordered::new());
    let mut payments = HashMap::default();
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
        let transfer = &submission.transfer;
        let payment = transfer.refund_of().and_then(|it| payments.get(&it.transfer).copied());
        if refunded.contains(&transfer.id) {
            payments.entry(transfer.id.clone()).or_insert(index);
        }
        let funded = funded_by(index, transfer);
        let row = Row::new(index, submission, payment);
        match payers.get_mut(&row.submission.transfer.id.wallet) {
            Some(payer) => payer.add(row),
            None => awaited.extend(start(row, Step::Send, &mut stages, now)),
        }
        for payee in funded {
            payers.get_mut(&payee).expect("it has been seen").expect_funding(index);
        }
    }

    // The payers that have news.
    let mut woken = Vec::from_iter(payers.keys().copied());
    // Whether a funding has waited in vain although no shard is away, and whether rows were given up after that.
    let (mut is_held_up, mut has_yielded) = (false, false);
    loop {
        for wallet in woken.drain(..) {
            let now = Instant::now();
            let payer = payers.get_mut(&wallet).expect("it has been seen");
            for (row, step) in payer.release(now + TIME_LEFT_MIN <= deadline) {
                has_yielded |= matches!(step, Step::Refuse(_)) && is_held_up;
                awaited.extend(start(row, step, &mut stages, now));
                consume_budget().await;
            }
        }
        let Some(Awaited { index, funded, tried, news }) = awaited.next().await else {
            if has_yielded {
                let most = STAGGER_MAX.min(deadline.saturating_duration_since(Instant::now()));
                tokio::time::sleep(most.mul_f64(rand::random())).await;
            }
            return stages;
        };
        consume_budget().await;
        let tried = tried.map(|row| {
            let wallet = row.submission.transfer.id.wallet;
            woken.push(wallet);
            (row, payers.get_mut(&wallet).expect("it held the row"))
        });
        let answer = match (news, tried) {
            (News::Answer(answer), None) => Some(answer),
            (News::Answer(answer), Some((row, payer))) => payer.end_trial(row, answer),
            (News::Decided(answer), tried) => {
                tried.expect("only a trial has such news").1.end_decided_trial();
                awaited.push(Awaited::of(index, funded, None, answer.map(News::Answer)));
                continue;
            }
        };
        let Some(answer) = answer else { continue };
        is_held_up |= !funded.is_empty()
            && answer.as_ref().is_err_and(|it| it.code == Code::FundsPending && it.shard.is_none());
        for payee in &funded {
            payers.get_mut(payee).expect("it expects the row").note_funding(index, &answer);
        }
        woken.extend(funded);
        stages[index] = Stage::Answered(Box::new(answer));
    }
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
}
