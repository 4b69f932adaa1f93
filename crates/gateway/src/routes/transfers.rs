//! Moving money, and asking what became of it.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use axum::{extract::State, http::request::Parts, response::Response};
use serde::Deserialize;
use tollgate_client::Client;
use tollgate_ledger::{PartId, Tier, TransferId};
use tollgate_wire::{Refusal, Ticket};
use utoipa::IntoParams;

use crate::{
    answers::Answers,
    api::{
        Batch, BatchResults, Code, IdempotencyKey, IssueRequest, Outcome, Problem,
        RedemptionRequest, Text, TierName, TransferRequest,
    },
    batch::{items::unwrap, read_in_one_pass},
    budget::Charge,
    decode::decode_object,
    extract::{Body, Caller, KnownCaller, Path, Query, Raw},
    json::{self, Json},
    long_poll::LongPoll,
    state::Gateway,
    submission::{Submission, handling},
};

pub const PAYMENT_PATH: &str = "/v1/transfers";
/// About what one payment of a batch holds while it is under way, however short its text.
const PAYMENT_BYTES: usize = 512;
/// What each leg adds. The largest batch must still fit in the budget.
const LEG_BYTES: usize = 192;
const WAIT_MS_DEFAULT: u64 = 8_000;
const WAIT_MS_MAX: u64 = 60_000;

/// Pay from one wallet to another, or to several
///
/// Answers once the transfer has reached its tier, or has been rejected. If the gateway had to resend
/// an instant one, it may wait for a committed status, which can be `reverted`. Sending the same
/// transfer again never pays twice, and gives its present status. Needs the `transfer` scope.
#[utoipa::path(post, path = PAYMENT_PATH, tag = "transfers", request_body = TransferRequest,
    params(IdempotencyKey),
    responses((status = 200, description = "Decided, perhaps as rejected", body = Outcome,
        headers(("Tollgate-Leader" = String, description = "The gateway beside the shard's leader")))))]
pub async fn transfer(
    State(gateway): State<Arc<Gateway>>,
    head: Parts,
    body: Raw,
) -> Result<Response, Problem> {
    pay(&gateway, &head, body)?.await
}

/// Sends a payment at once. The future keeps nothing of the request, since hundreds wait at a time.
pub fn pay<'a>(
    gateway: &'a Gateway,
    head: &Parts,
    Raw(json): Raw,
) -> Result<impl Future<Output = Result<Response, Problem>> + use<'a>, Problem> {
    let (Caller(client), place) = Caller::on_own_thread(head, gateway)?;
    let header = IdempotencyKey::parse(&head.headers)?;
    let payment = Submission::of_payment(decode_object(&json)?, header)?;
    let (arrived, asked, payer) = (Instant::now(), payment.tier, payment.transfer.id.wallet);
    let (answers, asking) = (Answers::new(1), gateway.hints.begin(&client, payer));
    let mut sent = payment.send_to(&client, &answers, 0);
    Ok(async move {
        if let Err(error) = sent.written(&client, &answers, 0).await {
            return Err(Box::pin(sent.explain(&client, error)).await);
        }
        drop(place);
        gateway.meters.time_transfer(asked, arrived.elapsed());
        Ok(asking.respond(&client, json::response(answers.into_only())))
    })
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
/// Each payment has its own outcome or problem. Each needs its own `key`, which makes the whole batch
/// safe to send again. An `Idempotency-Key` header is refused. A payment that lacks the money waits
/// for the earlier ones that pay its payer. With `atomic`, all are accepted or all are rejected, and
/// a problem is that of the whole request. Needs the `transfer` scope.
#[utoipa::path(post, path = "/v1/transfers/batch", tag = "transfers", request_body = Batch,
    responses((status = 200, description = "A result for each", body = BatchResults)))]
pub async fn batch(
    State(gateway): State<Arc<Gateway>>,
    KnownCaller(client): KnownCaller,
    header: IdempotencyKey,
    Raw(json): Raw,
) -> Result<Response, Problem> {
    header.refuse_for_batch()?;
    let charge = |bytes: usize| {
        gateway.budgets.writes.charge(client.token_id(), bytes).map_err(Problem::without_effect)
    };
    if let Some(rows) = read_in_one_pass(&json) {
        let charge = charge(rows.len() * PAYMENT_BYTES + leg_bytes(&rows))?;
        return send_batch(client, rows, charge).await;
    }
    let (items, is_atomic) = unwrap(&json)?;
    let mut charge = charge(items.len() * PAYMENT_BYTES)?;
    if is_atomic {
        let members = Batch::read_group(&json)?;
        let asking = gateway.hints.begin(&client, members[0].transfer.id.wallet);
        return Ok(asking.respond(&client, Json(crate::group::answer(&client, members).await?)));
    }
    let mut rows = Vec::with_capacity(items.len());
    for item in items {
        let request = decode_object(item.get().as_bytes());
        rows.push(request.and_then(|it| Submission::of_payment(it, IdempotencyKey::default())));
        // Single transfers share this thread, and must not wait for a whole payroll.
        tokio::task::consume_budget().await;
    }
    charge.grow(leg_bytes(&rows)).map_err(Problem::without_effect)?;
    send_batch(client, rows, charge).await
}

/// It goes on if its caller hangs up, or the places of its waiting rows would hold up their wallets for seconds.
async fn send_batch(
    client: Client,
    rows: Vec<Result<Submission, Problem>>,
    charge: Charge,
) -> Result<Response, Problem> {
    let sending = tokio::spawn(async move { (crate::batch::answer(&client, rows).await, charge) });
    sending.await.map_err(|_| Problem::stopping())?.0.map(json::response)
}

fn leg_bytes(rows: &[Result<Submission, Problem>]) -> usize {
    rows.iter().flatten().map(|row| row.transfer.legs().len() * LEG_BYTES).sum()
}

/// Issue new money
///
/// Always safe. Needs the `issue` scope.
#[utoipa::path(post, path = "/v1/issues", tag = "transfers", request_body = IssueRequest,
    params(IdempotencyKey),
    responses((status = 200, description = "Decided, perhaps as rejected", body = Outcome,
        headers(("Tollgate-Leader" = String, description = "The gateway beside the shard's leader")))))]
pub async fn issue(
    State(gateway): State<Arc<Gateway>>,
    Caller(client): Caller,
    header: IdempotencyKey,
    Body(request): Body<IssueRequest>,
) -> Result<Response, Problem> {
    let issue = Submission::new(request.into_transfer(header)?, Tier::Safe, true.into(), None)?;
    submit_safely(&gateway, &client, issue).await
}

/// Take money out of the ledger
///
/// Always safe, and from final funds only. Needs the `redeem` scope, which `issue` includes.
#[utoipa::path(post, path = "/v1/redemptions", tag = "transfers", request_body = RedemptionRequest,
    params(IdempotencyKey),
    responses((status = 200, description = "Decided, perhaps as rejected", body = Outcome,
        headers(("Tollgate-Leader" = String, description = "The gateway beside the shard's leader")))))]
pub async fn redeem(
    State(gateway): State<Arc<Gateway>>,
    Caller(client): Caller,
    header: IdempotencyKey,
    Body(mut request): Body<RedemptionRequest>,
) -> Result<Response, Problem> {
    let (after, handling) = (request.after.take(), handling(true, request.wait_for_funds));
    let redemption = Submission::new(request.into_transfer(header)?, Tier::Safe, handling, after)?;
    submit_safely(&gateway, &client, redemption).await
}

async fn submit_safely(
    gateway: &Gateway,
    client: &Client,
    submission: Submission,
) -> Result<Response, Problem> {
    let asking = gateway.hints.begin(client, submission.transfer.id.wallet);
    let outcome = submission.send(client).answer(client).await?;
    Ok(asking.respond(client, Json(outcome)))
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
/// again. The lookup of a leg waits for its whole payment. Needs the `read` scope, or
/// with a ticket the `transfer` scope.
#[utoipa::path(get, path = "/v1/transfers/{id}", tag = "transfers",
    params(("id" = String, Path, description = "`<from>:<key>`, or `<from>:<key>~<leg>`", example = "1:order-17",
        pattern = "^[1-9][0-9]{0,19}:[A-Za-z0-9_.-]{1,64}(~([0-9]|1[0-5]))?$"), Lookup),
    responses((status = 200, description = "Its status", body = Outcome,
        headers(("Tollgate-Leader" = String, description = "The gateway beside the shard's leader")))))]
pub async fn lookup(
    State(gateway): State<Arc<Gateway>>,
    Caller(client): Caller,
    Path(Text(PartId { transfer: id, leg })): Path<Text<PartId>>,
    Query(query): Query<Lookup>,
) -> Result<Response, Problem> {
    let ticket = query.ticket.map(|text| ticket_for(&id, &text)).transpose()?;
    let wait = query.wait.map_or(Tier::Instant, |tier| tier.0);
    let timeout_ms = query.timeout_ms.unwrap_or(WAIT_MS_DEFAULT);
    if !(1..=WAIT_MS_MAX).contains(&timeout_ms) {
        let detail = format_args!("timeout_ms is from 1 to {WAIT_MS_MAX}");
        return Err(Problem::new(Code::InvalidInput, detail));
    }
    let asking = gateway.hints.begin(&client, id.wallet);
    let end = Instant::now() + Duration::from_millis(timeout_ms);
    let outcome =
        LongPoll { client: &client, id, ticket }.run(&gateway.long_polls, wait, end).await?;
    let outcome = outcome.into_part(leg).ok_or(Refusal::NotFound)?;
    Ok(asking.respond(&client, Json(Outcome::from(outcome))))
}

fn ticket_for(id: &TransferId, text: &str) -> Result<Ticket, Problem> {
    let ticket: Ticket = text.parse().map_err(|bad| Problem::new(Code::InvalidTicket, bad))?;
    if ticket.transfer.id == *id { Ok(ticket) } else { Err(Refusal::ForgedTicket.into()) }
}
