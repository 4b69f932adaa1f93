//! Opening, reading and closing wallets.

use std::sync::Arc;

use axum::{
    extract::{FromRequestParts, Request, State},
    http::{HeaderMap, Method, request::Parts},
    response::{IntoResponse, Response},
};
use serde::Deserialize;
use tollgate_ledger::{Scope, WalletId};
use utoipa::IntoParams;

use crate::{
    api::{
        Closed, Code, Effect, OpenRequest, Opened, PastBalance, Positive, Problem, Range, Wallet,
        WalletChange, WalletRead, Wallets, asset_or_default, bounds,
    },
    extract::{Body, Caller, KnownCaller, Path, Query},
    json::Json,
    state::Gateway,
};

const OPEN_MAX: usize = 100_000;
/// About what one wallet holds while it is being opened.
const WALLET_BYTES: usize = 32;
/// So many of the longest numbers fit in the head of a request.
const READ_MAX: usize = 1_000;
/// About what one wallet holds while it is being read.
const BALANCE_BYTES: usize = 256;

/// Open wallets
///
/// Opening one that is open changes nothing. One that was closed stays closed: the answer is then
/// `wallet_closed`, and the others are open. If a shard would have too many wallets, the answer is
/// `wallet_limit`, and if one is open with another asset it is `asset_mismatch`. Each shard decides by
/// itself, so after any error some may be open, unless its `effect` is `none`. Needs the `transfer` scope.
#[utoipa::path(post, path = "/v1/wallets", tag = "wallets", request_body = OpenRequest,
    responses((status = 200, description = "They are open", body = Opened)))]
pub async fn open(
    State(gateway): State<Arc<Gateway>>,
    KnownCaller(client): KnownCaller,
    Body(request): Body<OpenRequest>,
) -> Result<Json<Opened>, Problem> {
    let wallets = named(&request).map_err(Problem::without_effect)?;
    let count = wallets.len();
    let _charge = gateway
        .budgets
        .writes
        .charge(client.token_id(), count * WALLET_BYTES)
        .map_err(Problem::without_effect)?;
    let opened =
        client.open_as(wallets, asset_or_default(request.asset)).await.map_err(not_opened)?;
    match opened.closed.as_slice() {
        [] => Ok(Json(Opened::new(request.id, count, opened.created))),
        closed => {
            let some: Vec<_> = closed.iter().take(10).map(WalletId::to_string).collect();
            let (count, some) = (closed.len(), some.join(", "));
            let detail = format_args!(
                "a closed wallet cannot reopen; {count} closed: {some}; any others are open"
            );
            Err(Problem::new(Code::WalletClosed, detail))
        }
    }
}

/// Each shard decides about its own wallets only, so the others may have opened theirs.
fn not_opened(error: tollgate_client::Error) -> Problem {
    if error.effect == tollgate_client::Effect::None {
        return Problem::from(error).without_effect();
    }
    let mut problem = Problem { effect: Some(Effect::Unknown), ..error.into() };
    problem.detail += "; some of the other wallets may be open";
    problem
}

/// The wallets that a request names.
pub fn named(request: &OpenRequest) -> Result<Vec<WalletId>, Problem> {
    let wallets: Vec<_> = match (request.id, &request.ids, request.range) {
        (Some(id), None, None) => vec![id.into()],
        (None, Some(ids), None) => ids.iter().copied().map(WalletId::from).collect(),
        (None, None, Some(Range { first, last })) => {
            (first.0.get()..=last.0.get()).filter_map(WalletId::new).take(OPEN_MAX + 1).collect()
        }
        _ => return Err(Problem::new(Code::InvalidInput, "give exactly one of id, ids and range")),
    };
    let code = match wallets.len() {
        1..=OPEN_MAX => return Ok(wallets),
        0 => Code::InvalidInput,
        _ => Code::BatchTooLarge,
    };
    Err(Problem::new(code, format_args!("a request opens 1 to {OPEN_MAX} wallets")))
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Moment {
    /// Gives only the final balance, as it was at the end of this Unix millisecond. A time in
    /// seconds is refused.
    at_ms: Option<u64>,
}

/// Read a wallet
///
/// Needs the `read` scope.
#[utoipa::path(get, path = "/v1/wallets/{id}", tag = "wallets",
    params(("id" = Positive, Path, description = "The wallet's number"), Moment),
    responses((status = 200, description = "Its balances", body = WalletRead,
        headers(("Tollgate-Leader" = String, description = "The gateway beside the shard's leader")))))]
pub async fn wallet(
    State(gateway): State<Arc<Gateway>>,
    path: Result<Path<Positive>, Problem>,
    request: Request,
) -> Result<Response, Problem> {
    let (mut parts, _) = request.into_parts();
    let Caller(client) = Caller::from_request_parts(&mut parts, &gateway).await?;
    let Path(id) = path?;
    let Query(Moment { at_ms }) = Query::from_request_parts(&mut parts, &()).await?;
    let Some(at_ms) = at_ms else { return read(&gateway, &parts, id.into())?.await };
    let page = client.balance_at(id.into(), at_ms).await?;
    Ok(Json(PastBalance::new(id, at_ms, &page)).into_response())
}

/// The wallet, if a request plainly asks for its present balance. Any other form is left to the router.
pub fn plainly_read(head: &Parts) -> Option<WalletId> {
    let is_plain = head.method == Method::GET && head.uri.query().is_none();
    let digits = head.uri.path().strip_prefix("/v1/wallets/").filter(|_| is_plain)?;
    digits.starts_with(|first| matches!(first, '1'..='9')).then(|| digits.parse().ok())?
}

/// Reads a present balance. The future keeps nothing of the request, since hundreds wait at a time.
pub fn read<'a>(
    gateway: &'a Gateway,
    head: &Parts,
    id: WalletId,
) -> Result<impl Future<Output = Result<Response, Problem>> + use<'a>, Problem> {
    let (Caller(client), place) = Caller::on_own_thread(head, gateway)?;
    Ok(async move {
        let never = || Problem::new(Code::NotFound, format_args!("wallet {id} was never opened"));
        let asking = gateway.hints.begin(&client, id);
        let balance = client.balance(id).await?.ok_or_else(never)?;
        drop(place);
        Ok(asking.respond(&client, Json(Wallet::new(id, balance))))
    })
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Selection {
    /// The numbers of 1 to 1,000 wallets, separated by commas.
    #[param(example = "1,2,3", pattern = "^[1-9][0-9]{0,19}(,[1-9][0-9]{0,19})*$")]
    ids: String,
}

impl Selection {
    fn wallets(&self) -> Result<Vec<WalletId>, Problem> {
        if self.ids.split(',').count() > READ_MAX {
            let detail = format_args!("a request reads 1 to {READ_MAX} wallets");
            return Err(Problem::new(Code::BatchTooLarge, detail));
        }
        let parse = |id: &str| {
            let invalid =
                |bad| Problem::new(Code::InvalidInput, format_args!("ids: {bad}, not `{id}`"));
            id.parse().map_err(invalid)
        };
        self.ids.split(',').map(parse).collect()
    }
}

/// Read many wallets
///
/// Each is read linearizably, but not all at the same moment. If the shard of any of them cannot be
/// reached, the whole request fails. Needs the `read` scope.
#[utoipa::path(get, path = "/v1/wallets", tag = "wallets", params(Selection),
    responses((status = 200, description = "Their balances", body = Wallets)))]
pub async fn wallets(
    State(gateway): State<Arc<Gateway>>,
    Caller(client): Caller,
    headers: HeaderMap,
    Query(selection): Query<Selection>,
) -> Result<Json<Wallets>, Problem> {
    // This asks many shards and takes from a budget, which a false token must not bring about.
    gateway.known_tokens.check(&client, &headers, Scope::Read).await?;
    let ids = selection.wallets()?;
    let _charge = gateway.budgets.reads.charge(client.token_id(), ids.len() * BALANCE_BYTES)?;
    let balances = client.balances(ids.clone()).await?;
    let wallets = ids.into_iter().zip(balances).map(|(id, it)| Some(Wallet::new(id, it?)));
    Ok(Json(Wallets { wallets: wallets.collect() }))
}

/// Freeze or unfreeze a wallet, or set its floor and ceiling
///
/// Answers once that is committed. Payments that had been acknowledged go ahead first, so a freeze
/// or a higher floor reverts none. A request that would change the wallet gets `conflict` unless it names the wallet's
/// present `freeze_version` or `bounds_version`, so a late one cannot undo a later one. Needs the `admin` scope,
/// or for a freeze only `freeze`.
#[utoipa::path(patch, path = "/v1/wallets/{id}", tag = "wallets", request_body = WalletChange,
    params(("id" = Positive, Path, description = "The wallet's number")),
    responses((status = 200, description = "The wallet, as it now is", body = Wallet)))]
pub async fn change(
    Caller(client): Caller,
    Path(id): Path<Positive>,
    Body(request): Body<WalletChange>,
) -> Result<Json<Wallet>, Problem> {
    let invalid = |detail| Problem::new(Code::InvalidInput, detail).without_effect();
    let WalletChange { frozen, freeze_version, min, max, bounds_version } = request;
    let changed = match (frozen, min.is_some() || max.is_some()) {
        (Some(frozen), false) => client.set_frozen_after(id.into(), frozen, freeze_version).await,
        (None, true) => {
            let change = bounds::change(min, max).map_err(invalid)?;
            client.set_bounds_after(id.into(), change, bounds_version).await
        }
        (None, false) => return Err(invalid("give `frozen`, `min` or `max`")),
        (Some(_), true) => return Err(invalid("change `frozen` and the bounds in two requests")),
    };
    let balance = changed.map_err(Problem::of_wallet_change)?;
    if balance.closed {
        return Err(Problem::new(Code::WalletClosed, format_args!("wallet {} is closed", id.0)));
    }
    Ok(Json(Wallet::new(id.into(), balance)))
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Closing {
    /// The number that a `conflict` has just given. Keep it the same when you resend.
    close_version: Option<u64>,
}

/// Close a wallet, for good
///
/// It must be empty, with no transfer under way. If an earlier closing may have been refused, this gets
/// `conflict` with a `close_version` to send, so a late one closes nothing. Needs the `transfer` scope.
#[utoipa::path(delete, path = "/v1/wallets/{id}", tag = "wallets",
    params(("id" = Positive, Path, description = "The wallet's number"), Closing),
    responses((status = 200, description = "It is closed", body = Closed)))]
pub async fn close(
    Caller(client): Caller,
    Path(id): Path<Positive>,
    Query(Closing { close_version }): Query<Closing>,
) -> Result<Json<Closed>, Problem> {
    client.close_after(id.into(), close_version.unwrap_or(0)).await?;
    Ok(Json(Closed { id, closed: true }))
}
