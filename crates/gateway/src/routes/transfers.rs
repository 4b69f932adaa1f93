//! Moving money, and asking what became of it.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use axum::extract::State;
use serde::Deserialize;
use serde_json::value::RawValue;
use tollgate_client::{self as client, Client, ErrorKind, Handle};
use tollgate_ledger::{ShardId, Tier, Transfer, TransferId};
use tollgate_wire::{BATCH_MAX, Refusal, Ticket, after_flaw};
use utoipa::IntoParams;

use crate::{
    Gateway,
    api::{
        Batch, BatchResult, BatchResults, Code, Effect, IssueRequest, Outcome, Problem,
        RedemptionRequest, Text, TierName, TransferRequest,
    },
    extract::{Body, Caller, KnownCaller, Path, Query, Raw, decode, decode_object},
    hint::Hinted,
    idempotency::IdempotencyKey,
    json::Json,
    long_poll::LongPoll,
};

/// About what one payment of a batch holds while it is under way, however short its text.
const PAYMENT_BYTES: usize = 512;
const WAIT_MS_DEFAULT: u64 = 8_000;
const WAIT_MS_MAX: u64 = 60_000;

/// Pay from one wallet to another
///
/// Answers once the transfer has reached its tier, or has been rejected. If the gateway had to resend
/// an instant one, it may wait for a committed status, which can be `reverted`. Sending the same
/// transfer again never pays twice, and gives its present status. Needs the `transfer` scope.
#[utoipa::path(post, path = "/v1/transfers", tag = "transfers", request_body = TransferRequest,
    params(IdempotencyKey),
    responses((status = 200, description = "Decided, perhaps as rejected", body = Outcome,
        headers(("Tollgate-Leader" = String, description = "The gateway beside the shard's leader")))))]
pub async fn transfer(
    State(gateway): State<Arc<Gateway>>,
    Caller(client): Caller,
    header: IdempotencyKey,
    Body(request): Body<TransferRequest>,
) -> Result<Hinted<Outcome>, Problem> {
    let (arrived, asked) = (Instant::now(), request.tier.as_ref().map(|tier| tier.0));
    let payer = request.from.into();
    let outcome = Submission::of_payment(request, header)?.send(client.clone()).await?;
    gateway.meters.time_transfer(asked.unwrap_or(Tier::Safe), arrived.elapsed());
    Ok(Hinted::new(&client, payer, outcome))
}

/// End the doubt about a payment
///
/// For a payment whose answer was lost, and whose resends are refused. Send the same body. If the
/// payment has been accepted, this gives its status and undoes nothing. Otherwise it is rejected as
/// `cancelled`, which uses up its key. Needs the `transfer` scope.
#[utoipa::path(post, path = "/v1/transfers/cancel", tag = "transfers",
    request_body = TransferRequest, params(IdempotencyKey),
    responses((status = 200, description = "Decided, perhaps as cancelled", body = Outcome)))]
pub async fn cancel(
    Caller(client): Caller,
    header: IdempotencyKey,
    Body(request): Body<TransferRequest>,
) -> Result<Json<Outcome>, Problem> {
    let Submission { transfer, .. } = Submission::of_payment(request, header)?;
    let id = transfer.id.clone();
    match client.cancel(transfer).await {
        Ok(outcome) => Ok(Json(outcome.into())),
        Err(error) => Err(Problem::explained(&client, id, error).await),
    }
}

/// Make many payments at once
///
/// A batch is not atomic: each payment has its own outcome or problem. Each needs its own `key`,
/// which makes the whole batch safe to send again. An `Idempotency-Key` header is refused. A payment
/// that names an earlier one in `after` is sent once that one is answered.
/// Needs the `transfer` scope.
#[utoipa::path(post, path = "/v1/transfers/batch", tag = "transfers", request_body = Batch,
    responses((status = 200, description = "A result for each", body = BatchResults)))]
pub async fn batch(
    State(gateway): State<Arc<Gateway>>,
    KnownCaller(client): KnownCaller,
    header: IdempotencyKey,
    Raw(json): Raw,
) -> Result<Json<BatchResults>, Problem> {
    header.refuse_for_batch()?;
    let items = split(&json)?;
    let _charge = gateway
        .budgets
        .writes
        .charge(items.len() * PAYMENT_BYTES)
        .map_err(Problem::without_effect)?;
    let mut rows = Vec::with_capacity(items.len());
    for item in items {
        let request = decode_object(item.get().as_bytes());
        rows.push(request.and_then(|it| Submission::of_payment(it, IdempotencyKey::default())));
        // Single transfers share this thread, and must not wait for a whole payroll.
        tokio::task::consume_budget().await;
    }
    let answers = crate::batch::send(&client, rows).await.into_iter();
    let results = answers.map(|it| it.map_or_else(BatchResult::Problem, BatchResult::Outcome));
    Ok(Json(BatchResults { results: unless_unauthorised(results.collect())? }))
}

/// A batch's items, unread, so that a bad one spoils no other.
pub fn split(json: &[u8]) -> Result<Vec<&RawValue>, Problem> {
    #[derive(Deserialize)]
    #[serde(deny_unknown_fields)]
    struct Wrapped<'a> {
        #[serde(borrow)]
        transfers: Vec<&'a RawValue>,
    }
    let items: Vec<_> = match json.trim_ascii_start() {
        [b'[', ..] => decode(json)?,
        _ => decode_object::<Wrapped>(json)?.transfers,
    };
    let code = match items.len() {
        1..=BATCH_MAX => return Ok(items),
        0 => Code::InvalidInput,
        _ => Code::BatchTooLarge,
    };
    Err(Problem::new(code, format_args!("a batch has 1 to {BATCH_MAX} transfers")).without_effect())
}

/// A token that was refused for every payment is the request's problem, and not each payment's.
fn unless_unauthorised(results: Vec<BatchResult>) -> Result<Vec<BatchResult>, Problem> {
    let refused = |result: &BatchResult| {
        matches!(result, BatchResult::Problem(problem)
            if problem.refuses_token() && problem.effect == Some(Effect::None))
    };
    match results.first() {
        Some(BatchResult::Problem(first)) if results.iter().all(refused) => {
            Err(Problem { id: None, ..first.clone() })
        }
        _ => Ok(results),
    }
}

/// Issue new money
///
/// Always safe. Needs the `issue` scope.
#[utoipa::path(post, path = "/v1/issues", tag = "transfers", request_body = IssueRequest,
    params(IdempotencyKey),
    responses((status = 200, description = "Decided, perhaps as rejected", body = Outcome,
        headers(("Tollgate-Leader" = String, description = "The gateway beside the shard's leader")))))]
pub async fn issue(
    Caller(client): Caller,
    header: IdempotencyKey,
    Body(request): Body<IssueRequest>,
) -> Result<Hinted<Outcome>, Problem> {
    submit_safely(&client, request.into_transfer(header)?, None).await
}

/// Take money out of the ledger
///
/// Always safe, and from final funds only. Needs the `issue` scope.
#[utoipa::path(post, path = "/v1/redemptions", tag = "transfers", request_body = RedemptionRequest,
    params(IdempotencyKey),
    responses((status = 200, description = "Decided, perhaps as rejected", body = Outcome,
        headers(("Tollgate-Leader" = String, description = "The gateway beside the shard's leader")))))]
pub async fn redeem(
    Caller(client): Caller,
    header: IdempotencyKey,
    Body(mut request): Body<RedemptionRequest>,
) -> Result<Hinted<Outcome>, Problem> {
    let after = request.after.take();
    submit_safely(&client, request.into_transfer(header)?, after).await
}

async fn submit_safely(
    client: &Client,
    transfer: Transfer,
    after: Option<Vec<Text<TransferId>>>,
) -> Result<Hinted<Outcome>, Problem> {
    let wallet = transfer.id.wallet;
    let outcome = Submission::new(transfer, Tier::Safe, true, after)?.send(client.clone()).await?;
    Ok(Hinted::new(client, wallet, outcome))
}

/// A transfer that has been checked, and how to send it.
pub struct Submission {
    pub transfer: Transfer,
    pub after: Vec<TransferId>,
    tier: Tier,
    downgrade: bool,
}

impl Submission {
    fn new(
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

    fn of_payment(mut request: TransferRequest, header: IdempotencyKey) -> Result<Self, Problem> {
        let tier = request.tier.as_ref().map_or(Tier::Safe, |tier| tier.0);
        let downgrade = request.downgrade.unwrap_or(true);
        let after = request.after.take();
        Self::new(request.into_transfer(header)?, tier, downgrade, after)
    }

    /// Sends it at once, and gives its acknowledgment when awaited. The client library follows a
    /// ticket from there by itself, so a revert is committed and told even if nobody asks.
    pub fn send(self, client: Client) -> impl Future<Output = Result<Outcome, Problem>> {
        let id = self.transfer.id.clone();
        let wait = Wait::of(&client, &self.transfer, self.tier);
        let sent = client.submit_after(self.transfer, wait.tier(), self.downgrade, self.after);
        async move {
            match wait.until_over(&client, sent).await {
                Ok(outcome) => Ok(outcome.into()),
                Err(error) => Err(Box::pin(Problem::explained(&client, id, error)).await),
            }
        }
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
        sent: Handle,
    ) -> Result<client::Outcome, client::Error> {
        let unreachable = |shard, progress| {
            let why = format!(
                "the payee's shard {shard} cannot be reached, and the payment {progress}; ask \
                 again under the same ID"
            );
            client::Error { kind: ErrorKind::Unreachable(why), effect: client::Effect::Unknown }
        };
        match self {
            Self::Payer(_) => sent.acknowledged().await,
            Self::Credit(shard) => tokio::select! {
                biased;
                acknowledged = sent.acknowledged() => acknowledged,
                () = client.until_unreachable(shard) => Err(unreachable(shard, "may be in escrow")),
            },
            Self::Escrow(shard) => {
                let outcome = sent.acknowledged().await?;
                if !outcome.status.satisfies(Tier::Safe) {
                    return Err(unreachable(shard, "is in escrow"));
                }
                Ok(client::Outcome { tier: Tier::Safe, ..outcome })
            }
        }
    }
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct Lookup {
    /// The ticket from a tentative answer. With it, a transfer that was lost with its leader is
    /// `reverted`; without, it may be not found.
    ticket: Option<String>,
    /// Wait until the status satisfies this tier: `safe` waits until it is terminal.
    #[param(value_type = Option<TierName>)]
    wait: Option<Text<Tier>>,
    /// How long to wait: 8,000 unless given.
    #[param(minimum = 1, maximum = 60_000)]
    timeout_ms: Option<u64>,
}

/// Look a transfer up
///
/// When a wait runs out, the answer is the present status, which may not be terminal yet: ask
/// again. Needs the `read` scope, or with a ticket the `transfer` scope.
#[utoipa::path(get, path = "/v1/transfers/{id}", tag = "transfers",
    params(("id" = String, Path, description = "`<from>:<key>`", example = "1:order-17",
        pattern = "^[1-9][0-9]{0,19}:[A-Za-z0-9_.-]{1,64}$"), Lookup),
    responses((status = 200, description = "Its status", body = Outcome,
        headers(("Tollgate-Leader" = String, description = "The gateway beside the shard's leader")))))]
pub async fn lookup(
    State(gateway): State<Arc<Gateway>>,
    Caller(client): Caller,
    Path(Text(id)): Path<Text<TransferId>>,
    Query(query): Query<Lookup>,
) -> Result<Hinted<Outcome>, Problem> {
    let ticket = query.ticket.map(|text| ticket_for(&id, &text)).transpose()?;
    let wait = query.wait.map_or(Tier::Instant, |tier| tier.0);
    let timeout_ms = query.timeout_ms.unwrap_or(WAIT_MS_DEFAULT);
    if !(1..=WAIT_MS_MAX).contains(&timeout_ms) {
        let detail = format_args!("timeout_ms is from 1 to {WAIT_MS_MAX}");
        return Err(Problem::new(Code::InvalidInput, detail));
    }
    let (wallet, end) = (id.wallet, Instant::now() + Duration::from_millis(timeout_ms));
    let outcome =
        LongPoll { client: &client, id, ticket }.run(&gateway.long_polls, wait, end).await?;
    Ok(Hinted::new(&client, wallet, outcome.into()))
}

fn ticket_for(id: &TransferId, text: &str) -> Result<Ticket, Problem> {
    let ticket: Ticket = text.parse().map_err(|bad| Problem::new(Code::InvalidTicket, bad))?;
    if ticket.transfer.id == *id { Ok(ticket) } else { Err(Refusal::ForgedTicket.into()) }
}
