//! Authorising, reading, listing and voiding holds. A capture is a payment.

use std::sync::Arc;

use axum::{extract::State, response::Response};
use serde::Deserialize;
use tollgate_client::Error;
use tollgate_ledger::{Expiry, Tier, TransferId, WalletId};
use tollgate_wire::Refusal;
use utoipa::IntoParams;

use super::history::page_limit;
use crate::{
    api::{Code, Hold, HoldRequest, Holds, IdempotencyKey, Positive, Problem, Text},
    extract::{Body, Caller, Path, Query},
    json::Json,
    state::Gateway,
    submission::{Submission, handling},
};

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Path)]
pub struct HoldPath {
    /// `<from>:<key>`
    #[param(value_type = String, example = "1:cart-17", pattern = "^[1-9][0-9]{0,19}:[A-Za-z0-9_.-]{1,64}$")]
    id: Text<TransferId>,
}

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct Paging {
    /// The previous page's `next`.
    cursor: Option<String>,
    /// The most holds in the page: 100 unless given.
    #[param(minimum = 1, maximum = 1_000)]
    limit: Option<u16>,
}

/// Hold money in a wallet
///
/// Sets final funds aside, for payments that name the hold as their `hold`. It waits for money and is
/// rejected as a safe payment is. Sending it again holds nothing more, and gives the hold as it is
/// now. Needs the `transfer` scope.
#[utoipa::path(post, path = "/v1/holds", tag = "holds", request_body = HoldRequest,
    params(IdempotencyKey),
    responses((status = 200, description = "Decided, perhaps as rejected", body = Hold,
        headers(("Tollgate-Leader" = String, description = "The gateway beside the shard's leader")))))]
pub async fn authorize(
    State(gateway): State<Arc<Gateway>>,
    Caller(client): Caller,
    header: IdempotencyKey,
    Body(mut request): Body<HoldRequest>,
) -> Result<Response, Problem> {
    let (after, handling) = (request.after.take(), handling(false, request.wait_for_funds));
    let Submission { transfer, after, tier, handling } =
        Submission::new(request.into_transfer(header)?, Tier::Safe, handling, after)?;
    let id = transfer.id.clone();
    let asking = gateway.hints.begin(&client, id.wallet);
    match client.submit_after(transfer, tier, handling, after).acknowledged().await {
        Ok(outcome) => Ok(asking.respond(&client, Json(Hold::from(outcome)))),
        Err(error) => Err(Problem::explained(&client, id, error).await),
    }
}

/// Read a hold
///
/// Needs the `read` scope.
#[utoipa::path(get, path = "/v1/holds/{id}", tag = "holds", params(HoldPath),
    responses((status = 200, description = "The hold", body = Hold,
        headers(("Tollgate-Leader" = String, description = "The gateway beside the shard's leader")))))]
pub async fn hold(
    State(gateway): State<Arc<Gateway>>,
    Caller(client): Caller,
    Path(HoldPath { id: Text(id) }): Path<HoldPath>,
) -> Result<Response, Problem> {
    let asking = gateway.hints.begin(&client, id.wallet);
    let outcome = client.hold(id.clone()).await.map_err(|error| problem(&id, error))?;
    Ok(asking.respond(&client, Json(Hold::from(outcome))))
}

/// List a wallet's active holds
///
/// The first to expire comes first. A hold that is active throughout is on exactly one page. Needs the
/// `read` scope.
#[utoipa::path(get, path = "/v1/wallets/{id}/holds", tag = "holds",
    params(("id" = Positive, Path, description = "The wallet's number"), Paging),
    responses((status = 200, description = "One page", body = Holds)))]
pub async fn holds(
    Caller(client): Caller,
    Path(id): Path<Positive>,
    Query(Paging { cursor, limit }): Query<Paging>,
) -> Result<Json<Holds>, Problem> {
    let wallet = WalletId::from(id);
    let strange =
        || Problem::new(Code::InvalidCursor, "that cursor is not from this wallet's holds");
    let after = cursor.map(|it| read_cursor(wallet, &it).ok_or_else(strange)).transpose()?;
    let (holds, end) = client.holds(wallet, after, page_limit(limit)?).await?;
    let next = end.map(|(expires_at_ms, event)| format!("{wallet}.{expires_at_ms}.{event}"));
    Ok(Json(Holds { holds: holds.into_iter().map(Hold::from).collect(), next }))
}

fn read_cursor(wallet: WalletId, cursor: &str) -> Option<Expiry> {
    let (expires_at_ms, event) = cursor.strip_prefix(&format!("{wallet}."))?.split_once('.')?;
    Some((expires_at_ms.parse().ok()?, event.parse().ok()?))
}

/// Void a hold
///
/// Releases what it has left. If it has ended already, nothing changes, and `status` says how it
/// ended. An unknown hold is a 404, and can then never be granted. Needs the `transfer` scope.
#[utoipa::path(post, path = "/v1/holds/{id}/void", tag = "holds", params(HoldPath),
    responses((status = 200, description = "The hold, which is not active", body = Hold,
        headers(("Tollgate-Leader" = String, description = "The gateway beside the shard's leader")))))]
pub async fn void(
    State(gateway): State<Arc<Gateway>>,
    Caller(client): Caller,
    Path(HoldPath { id: Text(id) }): Path<HoldPath>,
) -> Result<Response, Problem> {
    let asking = gateway.hints.begin(&client, id.wallet);
    let outcome = client.void(id.clone()).await.map_err(|error| problem(&id, error))?;
    Ok(asking.respond(&client, Json(Hold::from(outcome))))
}

fn problem(id: &TransferId, error: Error) -> Problem {
    if error.refusal() == Some(&Refusal::NotFound) {
        return Problem::new(Code::NotFound, format_args!("there is no hold {id}"));
    }
    error.into()
}
