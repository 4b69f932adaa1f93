//! One transfer, from its checks to its acknowledgment.

use tollgate_client::{self as client, Acknowledgment, AnswerSlot, Client, ErrorKind};
use tollgate_ledger::{ShardId, Tier, Transfer, TransferId};
use tollgate_wire::after_flaw;

use crate::{
    api::{Code, Outcome, Problem, Text, TransferRequest},
    idempotency::IdempotencyKey,
};

/// A transfer that has been checked, and how to send it.
#[derive(Debug, PartialEq)]
pub struct Submission {
    pub transfer: Transfer,
    pub after: Vec<TransferId>,
    pub tier: Tier,
    downgrade: bool,
}

impl Submission {
    pub fn new(
        transfer: Transfer,
        tier: Tier,
        downgrade: bool,
        after: Option<Vec<Text<TransferId>>>,
    ) -> Result<Self, Problem> {
        let after: Vec<_> = after.into_iter().flatten().map(|id| id.0).collect();
        match transfer.flaw().or_else(|| after_flaw(&after)) {
            Some(flaw) => Err(Problem::new(Code::InvalidInput, flaw).without_effect()),
            None => Ok(Self { transfer, after, tier, downgrade }),
        }
    }

    pub fn of_payment(
        mut request: TransferRequest,
        header: IdempotencyKey,
    ) -> Result<Self, Problem> {
        let tier = request.tier.as_ref().map_or(Tier::Safe, |tier| tier.0);
        let downgrade = request.downgrade.unwrap_or(true);
        let after = request.after.take();
        Self::new(request.into_transfer(header)?, tier, downgrade, after)
    }

    /// Sends it at once. The client library follows a ticket by itself, so a revert is committed and
    /// told even if nobody asks.
    pub fn send(self, client: &Client, slot: AnswerSlot) -> Sent {
        let Self { transfer, after, tier, downgrade } = self;
        let (id, wait) = (transfer.id.clone(), Wait::of(client, &transfer, tier));
        let answer =
            client.submit_for_acknowledgment(transfer, wait.tier(), downgrade, after, slot);
        Sent { id, wait, answer }
    }
}

/// A transfer that is on its way.
pub struct Sent {
    pub id: TransferId,
    wait: Wait,
    answer: Acknowledgment,
}

impl Sent {
    /// Waits for what the caller is told.
    pub async fn answer(mut self, client: &Client) -> Result<Outcome, Problem> {
        let error = match self.outcome(client).await {
            Ok(outcome) => return Ok(outcome),
            Err(error) => error,
        };
        Err(Box::pin(Problem::explained(client, self.id, error)).await)
    }

    /// The same, but leaves an error unexplained. It may be called only once.
    pub async fn outcome(&mut self, client: &Client) -> Result<Outcome, client::Error> {
        self.wait.until_over(client, &mut self.answer).await.map(Outcome::from)
    }
}

/// What a transfer's answer waits for. It never waits for a shard that is known to be unreachable,
/// since it would hold a connection, or a whole batch, for nothing.
#[derive(Clone, Copy)]
enum Wait {
    /// The payer's shard alone, at this tier.
    Payer(Tier),
    /// The credit on the payee's shard, for as long as that is reachable.
    Credit(ShardId),
    /// Only the debit, although safe was asked for, because the payee's shard is unreachable.
    Escrow(ShardId),
}

impl Wait {
    fn of(client: &Client, transfer: &Transfer, tier: Tier) -> Self {
        let payee = transfer.payee().filter(|_| tier == Tier::Safe);
        match payee.map(|payee| client.shard_of(payee)) {
            None => Self::Payer(tier),
            Some(shard) if shard == client.shard_of(transfer.id.wallet) => Self::Payer(tier),
            Some(shard) if client.is_reachable(shard) => Self::Credit(shard),
            Some(shard) => Self::Escrow(shard),
        }
    }

    /// The tier to ask the payer's shard for.
    fn tier(self) -> Tier {
        match self {
            Self::Payer(tier) => tier,
            Self::Credit(_) => Tier::Safe,
            Self::Escrow(_) => Tier::Fast,
        }
    }

    async fn until_over(
        self,
        client: &Client,
        sent: &mut Acknowledgment,
    ) -> Result<client::Outcome, client::Error> {
        let unreachable = |shard, progress| {
            let why = format!(
                "the payee's shard {shard} cannot be reached, and the payment {progress}; ask \
                 again under the same ID"
            );
            client::Error { kind: ErrorKind::Unreachable(why), effect: client::Effect::Unknown }
        };
        match self {
            Self::Payer(_) => sent.await,
            Self::Credit(shard) => tokio::select! {
                biased;
                acknowledged = sent => acknowledged,
                // Boxed, so that a transfer that need not wait does not carry the room for it.
                () = async { Box::pin(client.until_unreachable(shard)).await } => Err(unreachable(shard, "may be in escrow")),
            },
            Self::Escrow(shard) => {
                let outcome = sent.await?;
                if !outcome.status.satisfies(Tier::Safe) {
                    return Err(unreachable(shard, "is in escrow"));
                }
                Ok(client::Outcome { tier: Tier::Safe, ..outcome })
            }
        }
    }
}
