//! What has become of a run and of each of its rows.

use std::fmt;

use tollgate_ledger::{Amount, Key, Reason, RunId, Status, Transfer, WalletId};
use tollgate_wire::Refusal;

use crate::{Effect, Error};

/// How a run stands at the end of a call.
#[derive(Clone, Debug, PartialEq)]
pub struct Report {
    /// The latest revision that the call has seen, or 0 if the ledger has not recorded the run.
    pub revision: u32,
    /// One for each row that was given, in that order.
    pub rows: Vec<RowReport>,
    /// The recorded rows that were not among those. An amendment withdraws them.
    pub missing: Vec<RowReport>,
    /// Why the call went no further, if something has stopped all of it.
    pub stop: Option<Stop>,
}

#[derive(Clone, Debug, PartialEq)]
pub struct RowReport {
    /// The row, under the ID of its latest attempt.
    pub payment: Transfer,
    pub state: RowState,
}

#[derive(Clone, Debug, PartialEq)]
pub enum RowState {
    /// It is unpaid, and has not been sent.
    Due,
    /// It was sent before this call came to it.
    Earlier(Status),
    /// This call has sent it.
    Sent(Status),
    /// It was sent or looked up, with this result.
    Unanswered(Box<Error>),
    /// It is not sent, because its payee could not take it.
    Unpayable(Reason),
    /// The recorded run has no such row.
    Unrecorded,
    /// The recorded run has paid it from this other payer, or under another key.
    Moved(Box<Transfer>),
    /// Whoever cancelled its last attempt may have paid it in another way.
    Cancelled,
    /// Its key has paid this other transfer.
    KeyUsed(Box<Transfer>),
    /// Its key is that of a later attempt at the row with this first key.
    KeyShared(Key),
    /// Its key has paid a row of this run, which has another owner.
    Taken(RunId),
    /// Its key has paid its like before version 20, and a disaster has taken what told whose row that was.
    Orphan,
    /// The run with this name has had a row with the same payee, amount and reference.
    Repeats(Key),
}

/// Why a call pays no more rows.
#[derive(Clone, Debug, PartialEq)]
pub enum Stop {
    /// The rows are not those that are recorded, and the call is no amendment.
    Differs,
    /// A paid row has been changed or left out, or a row's key has paid something else.
    PaidRowDiffers,
    /// Another owner's run has paid under some of the rows' own keys.
    KeysTaken,
    /// Some rows' keys have paid their like, and nothing tells for which run.
    Orphans,
    /// The amendment is of a revision that is not the latest.
    StaleAmendment,
    /// There is no run to amend. Its name or its owner may be mistyped.
    NothingToAmend,
    /// Some rows may have been paid by other runs.
    Repeats,
    /// This payer has paid for a run of the same name and another owner, which may be the same payroll.
    Namesake(WalletId, RunId),
    /// Payments were made under this name that the ledger has no run for, and this payer's rows do not fit them.
    DiffersFromUnrecorded(WalletId),
    /// Some payees cannot take their rows.
    Unpayable,
    Unfunded {
        payer: WalletId,
        sum: Amount,
        reason: Reason,
    },
    /// The retention refuses the keys of some rows.
    Barred,
    /// Another call is paying the run, or its holds keep ending early.
    Contended,
    /// A request has failed after some rows were sent.
    Failed(Error),
}

impl Report {
    /// Whether every row is paid.
    pub fn is_paid(&self) -> bool {
        self.stop.is_none() && self.rows.iter().all(|row| row.state.is_paid())
    }
}

impl RowState {
    /// Whether its payee has the money.
    pub fn is_paid(&self) -> bool {
        matches!(self, Self::Earlier(Status::Completed) | Self::Sent(Status::Completed))
    }

    /// Whether it is paid, or its money is on its way and may yet come back.
    pub(super) fn is_debited(&self) -> bool {
        matches!(self, Self::Earlier(status) | Self::Sent(status) if status.reason().is_none())
    }

    /// Whether the money may have moved, or may yet come back, without the caller having been told.
    pub fn is_in_doubt(&self) -> bool {
        match self {
            Self::Earlier(status) | Self::Sent(status) => !status.is_terminal(),
            Self::Unanswered(error) => {
                error.effect == Effect::Unknown || error.refusal() == Some(&Refusal::Conflict)
            }
            _ => false,
        }
    }

    /// The word that users see.
    pub fn name(&self) -> &'static str {
        match self {
            Self::Earlier(status) | Self::Sent(status) => status.name(),
            Self::Unanswered(error) if self.is_in_doubt() || super::requests::is_barred(error) => {
                "unknown"
            }
            Self::Due | Self::Unanswered(_) | Self::Unpayable(_) => "unpaid",
            Self::Unrecorded
            | Self::Moved(_)
            | Self::Cancelled
            | Self::KeyUsed(_)
            | Self::KeyShared(_)
            | Self::Taken(_)
            | Self::Orphan => "conflict",
            Self::Repeats(_) => "repeat",
        }
    }

    /// Why it is not paid, as a transfer's reason or in words.
    pub fn reason(&self) -> Option<String> {
        Some(match self {
            Self::Due => return None,
            Self::Earlier(status) | Self::Sent(status) => status.reason()?.name().into(),
            Self::Unanswered(error) if error.refusal() == Some(&Refusal::Conflict) => {
                "another sending has used its key".into()
            }
            Self::Unanswered(error) => error.to_string(),
            Self::Unpayable(reason) => reason.name().into(),
            Self::Unrecorded => "the recorded run has no such row".into(),
            Self::Moved(paid) => format!("the run has paid it as {}", paid.id),
            Self::Cancelled => "its last key was cancelled".into(),
            Self::KeyUsed(other) => match other.payee() {
                Some(payee) => format!("its key has paid {} to {payee}", other.amount),
                None => "its key belongs to another kind of transfer".into(),
            },
            Self::KeyShared(first) => format!("its key is that of a retry of the row {first}"),
            Self::Taken(run) => format!("its key has paid a row of run {run}"),
            Self::Orphan => "its key has paid the same, for a payroll that is not known".into(),
            Self::Repeats(run) => format!("run {run} has the same payee, amount and reference"),
        })
    }
}

impl fmt::Display for Stop {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Differs => f.write_str("the ledger has other rows under this name"),
            Self::PaidRowDiffers => f.write_str(
                "a paid row cannot be changed or left out. Put it back as it was, and settle any \
                 difference separately",
            ),
            Self::KeysTaken => f.write_str(
                "a run of another owner has paid under some of these keys. If that is this payroll, \
                 give the owner that it had. If these are new payments, give them other keys",
            ),
            Self::Orphans => f.write_str(
                "a recovery could not tell which payroll some payments under these keys were for. Check \
                 whether they were for this one, and put only the unpaid rows in a run with a new name",
            ),
            Self::StaleAmendment => {
                f.write_str("the run has another revision than the one that this would amend")
            }
            Self::NothingToAmend => {
                f.write_str("there is no run to amend with this name and this owner")
            }
            Self::Repeats => f.write_str("other runs may have paid some of these rows"),
            Self::Namesake(payer, run) => write!(
                f,
                "another owner has paid under this name from wallet {payer}, in {}run {run}",
                if run.owner.is_none() { "the cluster's own " } else { "" }
            ),
            Self::DiffersFromUnrecorded(payer) => write!(
                f,
                "an earlier release has paid under this name, and the rows of \
                 wallet {payer} are not as they were then"
            ),
            Self::Unpayable => f.write_str("no more is paid until every row can be paid"),
            Self::Unfunded { payer, sum, reason } => write!(
                f,
                "wallet {payer} cannot hold the {sum} that its unpaid rows need: {}",
                reason.name()
            ),
            Self::Barred => f.write_str(
                "the retention refuses the keys of some rows. Put only such rows as are unpaid in a \
                 run with a new name",
            ),
            Self::Contended => {
                f.write_str("somebody else is paying this run, or its holds keep ending early")
            }
            Self::Failed(error) => error.fmt(f),
        }
    }
}
