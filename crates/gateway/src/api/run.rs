//! Runs: what is asked, and what has become of each row.

use std::{borrow::Cow, time::Duration};

use serde::{Deserialize, Serialize};
use tollgate_client::runs::{self, Amend, Payment, Report, RowReport, RowState, Stop};
use tollgate_ledger::{Key, Reference, RunId, Tier, TransferId, WalletId};
use utoipa::ToSchema;

use super::{Object, Positive, Problem, Sum, Text, TierName};

/// A named list of payments, such as a payroll.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
#[schema(example = json!({"name": "salaries-2027-01", "owner": 1, "rows": [{"from": 1, "to": 2, "amount": 25}]}))]
pub struct RunRequest {
    /// Names it among its owner's runs. With a retention it must be a UUIDv7.
    #[schema(value_type = String, pattern = "^[A-Za-z0-9_.-]{1,64}$")]
    pub name: Text<Key>,
    /// The wallet that stands for your firm, whichever wallets pay. Give the same one to all your runs.
    /// Without it the run is the cluster's own, which needs a token that is not tied to wallets.
    pub owner: Option<Positive>,
    /// Their order does not matter.
    #[schema(value_type = Vec<RunRowRequest>, max_items = 20_000)]
    pub rows: Vec<Object<RunRowRequest>>,
    /// `fast` or `safe`. They act alike, since a row is paid only once it has completed.
    #[schema(value_type = Option<TierName>)]
    pub tier: Option<Text<Tier>>,
    /// How long the sum stays held if the run is interrupted. The default is an hour.
    #[schema(minimum = 1, maximum = 31_536_000_000_u64)]
    pub hold_for_ms: Option<u64>,
    /// Nobody is paid unless there are so many rows.
    pub count: Option<u64>,
    /// Nobody is paid unless the amounts have this sum.
    pub total: Option<Sum>,
    /// Checks and reports, and changes nothing.
    pub dry_run: Option<bool>,
    /// The `revision` whose unpaid rows these replace. They must still have every row that is paid.
    /// After any answer with 200, even `declined`, no earlier request can pay other rows. So to give up
    /// a run that has paid nobody, send no rows.
    pub amend: Option<u32>,
    /// Pays rows although another of the owner's runs has had their payee, amount and reference.
    pub again: Option<bool>,
}

/// One payment of a run.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct RunRowRequest {
    /// The payer.
    pub from: Positive,
    /// The payee.
    pub to: Positive,
    /// In the currency's smallest unit.
    pub amount: Positive,
    /// Up to 128 bytes of your own text, which both sides see.
    #[schema(value_type = Option<String>, max_length = 128)]
    pub reference: Option<Text<Reference>>,
    /// The key of its first attempt, in place of one that is derived from the name. Give it to every row or none.
    #[schema(value_type = Option<String>, pattern = "^[A-Za-z0-9_.-]{1,64}$")]
    pub key: Option<Text<Key>>,
}

impl From<RunRequest> for runs::Run {
    fn from(request: RunRequest) -> Self {
        let payment = |Object(row): Object<RunRowRequest>| Payment {
            from: row.from.into(),
            to: row.to.into(),
            amount: row.amount.into(),
            reference: row.reference.map(|it| it.0),
            key: row.key.map(|it| it.0),
        };
        let id = RunId { owner: request.owner.map(WalletId::from), name: request.name.0 };
        let usual = Self::new(id, request.rows.into_iter().map(payment).collect());
        Self {
            tier: request.tier.map_or(usual.tier, |it| it.0),
            hold_for: request.hold_for_ms.map_or(usual.hold_for, Duration::from_millis),
            count: request.count,
            total: request.total.map(|it| it.0.try_into().unwrap_or(u128::MAX)),
            dry_run: request.dry_run.unwrap_or(false),
            amend: request.amend.map(Amend::Revision),
            again: request.again.unwrap_or(false),
            ..usual
        }
    }
}

/// How a run stands. `completed`: every row is paid. `ready`: a dry run has found nothing wrong.
/// `incomplete`: some rows are unpaid, under way or have failed, and sending the run again retries them. `declined`:
/// nobody more was paid, for want of money or of a payee. `conflict`: nobody more was paid, since that
/// could have paid a row twice.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum RunStatus {
    Completed,
    Ready,
    Incomplete,
    Declined,
    Conflict,
}

/// A run, and what has become of each row.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Run {
    #[schema(value_type = String)]
    pub name: Text<Key>,
    pub owner: Option<Positive>,
    /// It rises with each amendment and each retry of failed rows. It is 0 if the run is not recorded.
    pub revision: u32,
    pub status: RunStatus,
    /// Why it is `declined` or a `conflict`, for people.
    pub detail: Option<String>,
    /// In the order of the request.
    pub rows: Vec<RunRow>,
    /// The recorded rows that the request lacks.
    pub missing: Vec<RunRow>,
}

/// What has become of one row of a run.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct RunRow {
    /// Its place in its list, from 1.
    pub row: usize,
    /// The ID of its latest attempt.
    #[schema(value_type = String)]
    pub id: Text<TransferId>,
    pub from: Positive,
    pub to: Positive,
    pub amount: Sum,
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>)]
    pub reference: Option<Text<Reference>>,
    /// A transfer's status, or `unpaid`, `unknown`, `conflict` or `repeat`.
    #[schema(value_type = String)]
    pub status: Cow<'static, str>,
    /// Why it is not paid: a transfer's reason, or words for people.
    pub reason: Option<String>,
    /// Whether it was paid before this request.
    pub earlier: bool,
}

/// The problem of a run that could pay a row twice.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct RunConflict {
    #[serde(flatten)]
    pub problem: Problem,
    /// Its rows say what differs.
    pub run: Run,
}

impl RunRow {
    pub fn new(row: usize, RowReport { payment, state }: &RowReport) -> Self {
        Self {
            row,
            id: Text(payment.id.clone()),
            from: payment.id.wallet.into(),
            to: payment.payee().expect("a row is a plain payment").into(),
            amount: payment.amount.into(),
            reference: payment.reference().cloned().map(Text),
            status: state.name().into(),
            reason: state.reason(),
            earlier: state.is_paid() && matches!(state, RowState::Earlier(_)),
        }
    }
}

impl Run {
    pub(crate) fn new(id: RunId, report: &Report, is_dry_run: bool) -> Self {
        let is_paid_now =
            |row: &RowReport| row.state.is_paid() && !matches!(row.state, RowState::Earlier(_));
        let has_paid = report.rows.iter().any(is_paid_now);
        let (status, advice) = match &report.stop {
            None if report.is_paid() => (RunStatus::Completed, ""),
            None if is_dry_run => (RunStatus::Ready, ""),
            None | Some(Stop::Contended | Stop::Failed(_)) => (RunStatus::Incomplete, ""),
            Some(Stop::Unpayable | Stop::Unfunded { .. } | Stop::Barred) => {
                (if has_paid { RunStatus::Incomplete } else { RunStatus::Declined }, "")
            }
            Some(Stop::PaidRowDiffers | Stop::KeysTaken | Stop::Orphans) => {
                (RunStatus::Conflict, "")
            }
            Some(Stop::NothingToAmend) => (RunStatus::Conflict, "; check `name` and `owner`"),
            Some(Stop::Differs | Stop::StaleAmendment) => {
                (RunStatus::Conflict, "; to replace its unpaid rows, send its revision as `amend`")
            }
            Some(Stop::Repeats | Stop::Namesake(..) | Stop::DiffersFromUnrecorded(_)) => {
                (RunStatus::Conflict, "; to pay all the same, send \"again\": true")
            }
        };
        let [rows, missing] = [&report.rows, &report.missing]
            .map(|rows| (1..).zip(rows).map(|(number, row)| RunRow::new(number, row)).collect());
        Self {
            name: Text(id.name),
            owner: id.owner.map(Positive::from),
            revision: report.revision,
            status,
            detail: report.stop.as_ref().map(|stop| format!("{stop}{advice}")),
            rows,
            missing,
        }
    }
}

#[cfg(test)]
mod tests {
    use tollgate_ledger::{Amount, Kind, Reason, Status, Transfer};

    use super::*;

    /// Bug 578.
    #[test]
    fn a_run_that_runs_out_of_money_is_declined_only_if_this_request_has_paid_nobody() {
        let [payer, payee] = ["1", "2"].map(|it| it.parse().unwrap());
        let payment = Transfer::new("1:jan".parse().unwrap(), Kind::Payment(payee), Amount(5));
        let status = |first: RowState| {
            let rows = [first, RowState::Due]
                .map(|state| RowReport { payment: payment.clone(), state })
                .into();
            let stop = Stop::Unfunded { payer, sum: Amount(5), reason: Reason::InsufficientFunds };
            let report = Report { revision: 1, rows, missing: Vec::new(), stop: Some(stop) };
            Run::new(RunId { owner: None, name: "jan".parse().unwrap() }, &report, false).status
        };
        assert_eq!(status(RowState::Earlier(Status::Completed)), RunStatus::Declined);
        assert_eq!(status(RowState::Sent(Status::Completed)), RunStatus::Incomplete);
    }
}
