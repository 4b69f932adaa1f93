//! What a client may ask about a [run](tollgate_ledger::RunId).

use serde::{Deserialize, Serialize};
use tollgate_ledger::{RUN_PAGE_ROWS, RunId, RunRecord, RunRow, RunSlot, Scope};

use crate::Reach;

/// One request about one run.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RunRequest {
    pub run: RunId,
    pub action: RunAction,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum RunAction {
    /// Gives the `RunRecord` in a slot, if it has one.
    Read(RunSlot),
    /// Gives `Repeats`: for each of up to a page of rows, another of the owner's runs that has had its like,
    /// from a payer that the token may read. So the token need not read the owner.
    FindRepeats(Vec<RunRow>),
    /// Gives `Done` once the record's slot has this very record, or `Conflict` if it has another.
    Write(RunRecord),
    /// Writes a record that a backup lacked. A cluster that is recovering takes only this and `Review`.
    Recover(RunRecord),
    /// Gives `TokenLimits` with only the caller's own, which say what wallets may have paid its payrolls.
    ReadOwnLimits,
    /// Does what `Read` does, for a recovery.
    Review(RunSlot),
    /// Gives `Age`: how long ago the record in a slot was written, at least. The server must speak version 20.
    ReadAge(RunSlot),
}

impl RunRequest {
    /// What it needs of a token. The cluster's own runs are for tokens that are not tied to wallets.
    pub(crate) fn rights(&self) -> (Scope, Reach<'static>) {
        let payers = self.rows().iter().map(|row| row.payment.id.wallet);
        let skips_owner = matches!(&self.action, RunAction::FindRepeats(rows) if !rows.is_empty());
        let owner = self.run.owner.filter(|_| !skips_owner);
        let wallets = self.run.owner.map(|_| owner.into_iter().chain(payers).collect());
        match self.action {
            RunAction::Read(_)
            | RunAction::ReadAge(_)
            | RunAction::FindRepeats(_)
            | RunAction::ReadOwnLimits => {
                (Scope::Read, wallets.map_or(Reach::ReadAll, Reach::Read))
            }
            RunAction::Write(_) => {
                (Scope::Transfer, wallets.map_or(Reach::Everything, Reach::Change))
            }
            RunAction::Recover(_) | RunAction::Review(_) => (Scope::Admin, Reach::Everything),
        }
    }

    /// About how much memory it takes with its answer.
    pub(crate) fn bytes(&self) -> usize {
        const ROW_BYTES: usize = 512;
        ROW_BYTES
            * if let RunAction::Read(RunSlot::Page { .. })
            | RunAction::Review(RunSlot::Page { .. }) = self.action
            {
                RUN_PAGE_ROWS
            } else {
                self.rows().len()
            }
    }

    pub fn rows(&self) -> &[RunRow] {
        match &self.action {
            RunAction::Read(_)
            | RunAction::ReadAge(_)
            | RunAction::Review(_)
            | RunAction::ReadOwnLimits => &[],
            RunAction::FindRepeats(rows) => rows,
            RunAction::Write(record) | RunAction::Recover(record) => record.rows(),
        }
    }
}
