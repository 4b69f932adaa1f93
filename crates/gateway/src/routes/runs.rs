//! Paying and reading runs. The gateway keeps nothing of a run once it has driven it.

use std::sync::{Arc, Mutex};

use axum::{
    extract::State,
    response::{IntoResponse, Response},
};
use serde::Deserialize;
use tollgate_client::{
    Error,
    runs::{self, Observer, Report, RowState, Stop},
};
use tollgate_ledger::{Key, RunId, WalletId};
use tollgate_wire::Refusal;
use utoipa::IntoParams;

use crate::{
    api::{Code, Effect, Positive, Problem, Run, RunConflict, RunRequest, RunStatus, Text},
    budget::Charge,
    extract::{Body, Caller, KnownCaller, Path, Query},
    json::Json,
    lock::lock,
    state::Gateway,
};

const ROWS_MAX: usize = 20_000;
/// The command line can record longer runs.
const RECORDED_ROWS_MAX: usize = 3 * ROWS_MAX;
/// About what a row takes while it is paid, and while it is only read.
const PAID_ROW_BYTES: usize = 512;
const READ_ROW_BYTES: usize = 256;

/// Charges a budget for a run's recorded rows, which can be far more than the request has.
struct Room {
    charge: Mutex<Charge>,
    row_bytes: usize,
}

impl Room {
    fn new(charge: Charge, row_bytes: usize) -> Self {
        Self { charge: Mutex::new(charge), row_bytes }
    }
}

impl Observer for Room {
    fn make_room(&self, more: usize) -> Result<(), Refusal> {
        lock(&self.charge).grow(more * self.row_bytes).map_err(|_| Refusal::Overloaded)
    }

    fn check_size(&self, rows: usize) -> Result<(), Refusal> {
        if rows > RECORDED_ROWS_MAX {
            return Err(Refusal::Invalid(
                "this run is too large for HTTP; use the command line".into(),
            ));
        }
        Ok(())
    }
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Path)]
pub struct RunPath {
    /// The run's name.
    #[param(value_type = String, example = "salaries-2027-01", pattern = "^[A-Za-z0-9_.-]{1,64}$")]
    name: Text<Key>,
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct RunQuery {
    /// Its owner, if it has one.
    #[param(value_type = Option<Positive>)]
    owner: Option<Text<WalletId>>,
}

/// Pay a run
///
/// Records a named list of payments, holds each payer's sum, and pays every row that is still unpaid.
/// Nobody is paid unless every row can be. After a 429, a 503 or no answer, send it again: no row is paid
/// twice. Other rows under the same name are a 409, and so are rows that another run has had. Needs the
/// `transfer` and `read` scopes, for the owner and every payer.
#[utoipa::path(post, path = "/v1/runs", tag = "runs", request_body = RunRequest,
    responses((status = 200, description = "Paid, checked or declined; see `status`", body = Run),
        (status = 409, description = "It could pay a row twice", body = RunConflict,
            content_type = "application/problem+json")))]
pub async fn pay_run(
    State(gateway): State<Arc<Gateway>>,
    KnownCaller(client): KnownCaller,
    Body(request): Body<RunRequest>,
) -> Result<Response, Problem> {
    if request.rows.len() > ROWS_MAX {
        let detail = format_args!("a run over HTTP has at most {ROWS_MAX} rows");
        return Err(Problem::new(Code::BatchTooLarge, detail).without_effect());
    }
    let bytes = request.rows.len() * PAID_ROW_BYTES;
    let charge = gateway.budgets.writes.charge(client.token_id(), bytes);
    let room = Room::new(charge.map_err(Problem::without_effect)?, PAID_ROW_BYTES);
    let run = runs::Run::from(request);
    // A caller may give up on a try before a long run has paid its first row, so the run goes on without it.
    let paying = tokio::spawn(async move { (client.pay_run_with(&run, &room).await, run) });
    let (report, run) = paying.await.map_err(|_| Problem::stopping())?;
    let report = report.map_err(|error| match error.effect {
        tollgate_client::Effect::None => Problem::from(error).without_effect(),
        tollgate_client::Effect::Unknown => {
            Problem { effect: Some(Effect::Unknown), ..error.into() }
        }
    })?;
    if let Some(problem) = interruption(&report) {
        return Err(Problem { effect: Some(Effect::Unknown), ..problem });
    }
    let run = Run::new(run.id, &report, run.dry_run);
    let Some(detail) = run.detail.as_ref().filter(|_| run.status == RunStatus::Conflict) else {
        return Ok(Json(run).into_response());
    };
    // Another request may have amended the run while this one was paying it.
    let has_sent = report.rows.iter().any(|row| matches!(row.state, RowState::Sent(_)));
    let effect = Some(if has_sent { Effect::Unknown } else { Effect::None });
    let problem = Problem { effect, ..Problem::new(Code::Conflict, detail) };
    let (head, _) = problem.clone().into_response().into_parts();
    Ok(Response::from_parts(head, Json(RunConflict { problem, run }).into_response().into_body()))
}

/// What has kept the run from getting an answer for every row.
fn interruption(report: &Report) -> Option<Problem> {
    let failure = |error: &Error| match error.refusal() {
        Some(Refusal::Conflict) => Problem::new(Code::Overloaded, Stop::Contended),
        _ => error.clone().into(),
    };
    match &report.stop {
        Some(Stop::Failed(error)) => Some(failure(error)),
        Some(stop @ Stop::Contended) => Some(Problem::new(Code::Overloaded, stop)),
        Some(_) => None,
        None => report.rows.iter().find_map(|row| match &row.state {
            RowState::Unanswered(error) => Some(failure(error)),
            state if state.is_in_doubt() => {
                let detail = format_args!("{} is debited, and not yet credited", row.payment.id);
                Some(Problem::new(Code::Unavailable, detail))
            }
            _ => None,
        }),
    }
}

/// Read a run
///
/// Gives its latest rows, and what has become of each. Needs the `read` scope, for the owner and every payer.
#[utoipa::path(get, path = "/v1/runs/{name}", tag = "runs", params(RunPath, RunQuery),
    responses((status = 200, description = "The run", body = Run)))]
pub async fn read_run(
    State(gateway): State<Arc<Gateway>>,
    Caller(client): Caller,
    Path(RunPath { name: Text(name) }): Path<RunPath>,
    Query(RunQuery { owner }): Query<RunQuery>,
) -> Result<Json<Run>, Problem> {
    let id = RunId { owner: owner.map(|it| it.0), name };
    let room = Room::new(gateway.budgets.reads.charge(client.token_id(), 0)?, READ_ROW_BYTES);
    match client.read_run(&id, &room).await? {
        Some(report) => Ok(Json(Run::new(id, &report, false))),
        None => Err(Problem::new(Code::NotFound, format_args!("there is no run {id}"))),
    }
}
