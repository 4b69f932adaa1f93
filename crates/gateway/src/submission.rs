//! One transfer, from its checks to its acknowledgment.

use std::{future::ready, time::Duration};

use futures::{
    FutureExt,
    future::{BoxFuture, select_all},
};
use smallvec::SmallVec;
use tollgate_client::{self as client, Acknowledgment, Client, ErrorKind};
use tollgate_ledger::{PartId, ShardId, Tier, Transfer, TransferId};
use tollgate_wire::{Handling, Member, Trial, after_flaw};

use crate::{
    answers::Answers,
    api::{Code, IdempotencyKey, Outcome, Problem, Text, TransferRequest},
};

/// How long a credit may take before the payer's shard is asked about the debit alone.
const CREDIT_PATIENCE: Duration = Duration::from_millis(500);

/// A transfer that has been checked, and how to send it.
#[derive(Clone, Debug, PartialEq)]
pub struct Submission {
    pub transfer: Transfer,
    pub after: Vec<TransferId>,
    pub tier: Tier,
    pub handling: Handling,
}

impl Submission {
    pub fn new(
        transfer: Transfer,
        tier: Tier,
        handling: Handling,
        after: Option<Vec<Text<PartId>>>,
    ) -> Result<Self, Problem> {
        let after: Vec<_> = after.into_iter().flatten().map(|id| id.0.transfer).collect();
        match transfer.flaw().or_else(|| after_flaw(&after)) {
            Some(flaw) => Err(Problem::new(Code::InvalidInput, flaw).without_effect()),
            None => Ok(Self { transfer, after, tier, handling }),
        }
    }

    pub fn of_payment(
        mut request: TransferRequest,
        header: IdempotencyKey,
    ) -> Result<Self, Problem> {
        let tier = request.tier.as_ref().map_or(Tier::Safe, |tier| tier.0);
        let handling = handling(request.downgrade.unwrap_or(true), request.wait_for_funds);
        let after = request.after.take();
        Self::new(request.into_transfer(header)?, tier, handling, after)
    }

    pub fn into_member(self) -> Member {
        let Self { transfer, after, tier, handling } = self;
        Member { transfer, tier, handling, after }
    }

    /// In a batch, this says that a funding outside the batch is undecided.
    pub fn names_itself(&self) -> bool {
        self.after.contains(&self.transfer.id)
    }

    /// A copy to send on [trial](Trial).
    pub fn on_trial(&self, trial: Trial) -> Self {
        let after = trial.to_after(&self.transfer.id);
        Self { transfer: self.transfer.clone(), after, ..*self }
    }

    /// Sends it at once. The client library follows a ticket by itself, so a revert is committed and
    /// told even if nobody asks.
    pub fn send(self, client: &Client) -> Sent {
        let Self { transfer, after, tier, handling } = self;
        let (id, wait) = (transfer.id.clone(), Wait::of(client, &transfer, tier));
        let answer = client.submit_for_acknowledgment(transfer, wait.tier(), handling, after);
        Sent { id, wait, answer }
    }

    /// The same, but its outcome is written to one place of `answers`, which is quicker.
    pub fn send_to(self, client: &Client, answers: &Answers, place: usize) -> Collected {
        let Self { transfer, after, tier, handling } = self;
        let (id, wait) = (transfer.id.clone(), Wait::of(client, &transfer, tier));
        let debit = if let Wait::Escrow(_) = wait {
            Some(client.submit_for_acknowledgment(transfer, wait.tier(), handling, after))
        } else {
            client.submit_to((answers.collector(), place), transfer, wait.tier(), handling, after);
            None
        };
        Collected { id, wait, debit }
    }
}

/// The options of a request, which waits for funds unless it says otherwise.
pub fn handling(downgrade: bool, wait_for_funds: Option<bool>) -> Handling {
    Handling { downgrade, wait_for_funds: wait_for_funds.unwrap_or(true) }
}

/// A transfer whose outcome goes to [`Answers`].
pub struct Collected {
    id: TransferId,
    wait: Wait,
    /// Its answer instead, if that is only about the debit, and so is not what the caller is told.
    debit: Option<Acknowledgment>,
}

impl Collected {
    /// Waits until its outcome has been written. It may be called only once.
    pub async fn written(
        &mut self,
        client: &Client,
        answers: &Answers,
        place: usize,
    ) -> Result<(), client::Error> {
        let Some(debit) = self.debit.take() else {
            return self.wait.while_reachable(client, answers.written(place)).await;
        };
        answers.put(place, &Box::pin(self.wait.outcome(client, debit)).await?);
        Ok(())
    }

    /// What the caller is told of an error. That may take a round trip.
    pub async fn explain(self, client: &Client, error: client::Error) -> Problem {
        Problem::explained(client, self.id, error).await
    }
}

/// A transfer that is on its way.
pub struct Sent {
    id: TransferId,
    wait: Wait,
    answer: Acknowledgment,
}

/// What is first known of a transfer.
#[expect(clippy::large_enum_variant, reason = "nearly all news is an answer")]
pub enum News<'a> {
    Answer(Result<Outcome, Problem>),
    /// Its payer's shard has decided it. Its answer is about the credit, and may be late or a 503.
    Decided(BoxFuture<'a, Result<Outcome, Problem>>),
}

impl Sent {
    /// Waits for what the caller is told.
    pub async fn answer(self, client: &Client) -> Result<Outcome, Problem> {
        self.wait.answer(client, self.id, self.answer).await
    }

    /// The same, but a payee's shard that is slow or down does not hide what the payer's has decided.
    pub async fn news(self, client: &Client) -> News<'_> {
        match self.wait {
            Wait::Payer(_) => News::Answer(self.answer(client).await),
            Wait::Escrow(_) => {
                let debit = self.answer.await;
                let is_decided = debit.is_ok();
                let answer = self.wait.answer(client, self.id, ready(debit)).boxed();
                if is_decided { News::Decided(answer) } else { News::Answer(answer.await) }
            }
            Wait::Credit(_) => {
                let id = self.id.clone();
                let debit = async {
                    tokio::time::sleep(CREDIT_PATIENCE).await;
                    Box::pin(client.lookup(id, None, Tier::Fast)).await
                };
                let mut answer = self.answer(client).boxed();
                tokio::select! {
                    biased;
                    answer = &mut answer => News::Answer(answer),
                    true = debit.map(|it| it.is_ok_and(|it| it.status.satisfies(Tier::Fast))) => News::Decided(answer),
                }
            }
        }
    }
}

/// What a transfer's answer waits for. It never waits for a shard that is known to be unreachable,
/// since it would hold a connection, or a whole batch, for nothing.
enum Wait {
    /// The payer's shard alone, at this tier.
    Payer(Tier),
    /// The credits on the payees' shards, for as long as those are reachable.
    Credit(SmallVec<[ShardId; 4]>),
    /// Only the debit, although safe was asked for, because a payee's shard is unreachable.
    Escrow(ShardId),
}

impl Wait {
    fn of(client: &Client, transfer: &Transfer, tier: Tier) -> Self {
        if tier != Tier::Safe {
            return Self::Payer(tier);
        }
        let (own, mut shards) = (client.shard_of(transfer.id.wallet), SmallVec::new());
        for shard in transfer.payees().map(|payee| client.shard_of(payee)).filter(|&it| it != own) {
            if !client.is_reachable(shard) {
                return Self::Escrow(shard);
            }
            shards.push(shard);
        }
        if shards.is_empty() { Self::Payer(tier) } else { Self::Credit(shards) }
    }

    /// The tier to ask the payer's shard for.
    fn tier(&self) -> Tier {
        match *self {
            Self::Payer(tier) => tier,
            Self::Credit(_) => Tier::Safe,
            Self::Escrow(_) => Tier::Fast,
        }
    }

    async fn answer(
        self,
        client: &Client,
        id: TransferId,
        sent: impl Future<Output = Result<client::Outcome, client::Error>>,
    ) -> Result<Outcome, Problem> {
        let error = match self.outcome(client, sent).await {
            Ok(outcome) => return Ok(outcome),
            Err(error) => error,
        };
        Err(Box::pin(Problem::explained(client, id, error)).await)
    }

    async fn outcome(
        &self,
        client: &Client,
        sent: impl Future<Output = Result<client::Outcome, client::Error>>,
    ) -> Result<Outcome, client::Error> {
        let outcome = self.while_reachable(client, sent).await?;
        let Self::Escrow(shard) = *self else { return Ok(outcome.into()) };
        if !outcome.status.satisfies(Tier::Safe) {
            return Err(unreachable(shard, "is in escrow"));
        }
        Ok(client::Outcome { tier: Tier::Safe, ..outcome }.into())
    }

    async fn while_reachable<T>(
        &self,
        client: &Client,
        answer: impl Future<Output = Result<T, client::Error>>,
    ) -> Result<T, client::Error> {
        let Self::Credit(shards) = self else { return answer.await };
        tokio::select! {
            biased;
            answer = answer => answer,
            // Boxed, so that a transfer that need not wait does not carry the room for it.
            shard = async { Box::pin(first_unreachable(client, shards)).await } => Err(unreachable(shard, "may be in escrow")),
        }
    }
}

fn unreachable(shard: ShardId, progress: &str) -> client::Error {
    let why = format!(
        "the payee's shard {shard} cannot be reached, and the payment {progress}; ask again under \
         the same ID"
    );
    client::Error { kind: ErrorKind::Unreachable(why), effect: client::Effect::Unknown }
}

async fn first_unreachable(client: &Client, shards: &[ShardId]) -> ShardId {
    if let [shard] = *shards {
        client.until_unreachable(shard).await;
        return shard;
    }
    let waits = shards.iter().map(|&shard| Box::pin(client.until_unreachable(shard)));
    shards[select_all(waits).await.1]
}
