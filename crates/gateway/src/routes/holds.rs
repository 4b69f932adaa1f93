//! Authorising, reading and voiding holds. A capture is a payment.

use std::sync::Arc;

use axum::{extract::State, response::Response};
use serde::Deserialize;
use tollgate_client::Error;
use tollgate_ledger::{Tier, TransferId};
use tollgate_wire::Refusal;
use utoipa::IntoParams;

use crate::{
    api::{Code, Hold, HoldRequest, IdempotencyKey, Problem, Text},
    extract::{Body, Caller, Path},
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
