//! The events in which the ledger records a run. They say all that a recovery needs.

use serde::{Deserialize, Serialize};
use tollgate_ledger::{
    self as ledger, Key, Kind, Reference, RowTurn, RunEntry, RunFact, RunId, Transfer, TransferId,
    WalletId,
};
use utoipa::ToSchema;

use super::{EventType, Place, Positive, Text};

/// Part of the record of a run, which moves no money. It has one of `page`, `row` and `revision`. Only a
/// stream that is not tied to a wallet has this.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct RunEvent {
    /// `run`.
    pub r#type: EventType,
    #[schema(value_type = String)]
    pub name: Text<Key>,
    pub owner: Option<Positive>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub page: Option<RunPage>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub row: Option<RecordedRow>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub revision: Option<RunRevision>,
    /// Where and when.
    #[serde(flatten)]
    pub place: Place,
}

/// The run that has made a hold or a payment.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct RunName {
    #[schema(value_type = String)]
    pub name: Text<Key>,
    pub owner: Option<Positive>,
    /// For a payment, the first says which attempt at which row it is. Any others are of withdrawn rows that it may
    /// stand for too. A recovery needs them.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub turns: Vec<RunTurn>,
}

/// An attempt at a row of a run.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct RunTurn {
    /// A random number, which a row keeps when an amendment changes it.
    #[schema(value_type = String)]
    pub row: Text<u64>,
    /// From 1. Each attempt at that row with a lower turn has failed.
    pub turn: u32,
}

impl RunName {
    pub fn of(transfer: &Transfer) -> Option<Self> {
        let RunId { owner, name } = transfer.run()?.clone();
        let turns = transfer.turns().iter().map(|it| RunTurn { row: Text(it.row), turn: it.turn });
        Some(Self { name: Text(name), owner: owner.map(Positive::from), turns: turns.collect() })
    }

    /// The `transfer` as one of this run.
    pub fn mark(self, transfer: Transfer) -> Transfer {
        let run = RunId { owner: self.owner.map(WalletId::from), name: self.name.0 };
        let turns = self.turns.iter().map(|it| RowTurn { row: it.row.0, turn: it.turn });
        transfer.with_run(Some(run)).with_turns(&Vec::from_iter(turns))
    }
}

/// A page of a draft begins. The shard's next events are its rows.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct RunPage {
    #[schema(value_type = String)]
    pub draft: Text<u64>,
    /// From 0.
    pub number: u32,
    pub rows: u16,
}

/// A row that a draft adds, changes or withdraws.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct RecordedRow {
    /// The only ID that may pay it.
    #[schema(value_type = String)]
    pub id: Text<TransferId>,
    pub to: Positive,
    pub amount: Positive,
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>)]
    pub reference: Option<Text<Reference>>,
    /// The key of its first attempt, which identifies it among its payer's rows.
    #[schema(value_type = String)]
    pub first_key: Text<Key>,
    /// From 1.
    pub attempt: u32,
    pub withdrawn: bool,
}

/// A draft's rows take effect.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct RunRevision {
    /// From 1.
    pub number: u32,
    #[schema(value_type = String)]
    pub draft: Text<u64>,
    pub pages: u32,
}

impl RunEvent {
    pub fn new(place: Place, RunFact { run, entry, .. }: RunFact) -> Self {
        let (name, owner) = (Text(run.name), run.owner.map(Positive::from));
        let bare = Self {
            r#type: EventType::Run,
            name,
            owner,
            page: None,
            row: None,
            revision: None,
            place,
        };
        match entry {
            RunEntry::Page { draft, number, rows } => {
                Self { page: Some(RunPage { draft: Text(draft), number, rows }), ..bare }
            }
            RunEntry::Row(row) => Self { row: Some(row.into()), ..bare },
            RunEntry::Revision { number, draft, pages } => {
                Self { revision: Some(RunRevision { number, draft: Text(draft), pages }), ..bare }
            }
        }
    }

    /// What it says, unless it has more or less than one part. The shard that takes it indexes it anew.
    pub fn fact(&self) -> Option<RunFact> {
        let entry = match (self.page.clone(), self.row.clone(), self.revision.clone()) {
            (Some(RunPage { draft: Text(draft), number, rows }), None, None) => {
                RunEntry::Page { draft, number, rows }
            }
            (None, Some(row), None) => RunEntry::Row(row.into()),
            (None, None, Some(RunRevision { number, draft: Text(draft), pages })) => {
                RunEntry::Revision { number, draft, pages }
            }
            _ => return None,
        };
        let run = RunId { owner: self.owner.map(WalletId::from), name: self.name.0.clone() };
        Some(RunFact { run, entry, index_id: None })
    }
}

impl From<ledger::RunRow> for RecordedRow {
    fn from(ledger::RunRow { payment, first_key, attempt, is_withdrawn }: ledger::RunRow) -> Self {
        Self {
            to: payment.payee().expect("a row is a plain payment").into(),
            amount: Positive(payment.amount.0.try_into().expect("a row pays something")),
            reference: payment.reference().cloned().map(Text),
            id: Text(payment.id),
            first_key: Text(first_key),
            attempt,
            withdrawn: is_withdrawn,
        }
    }
}

impl From<RecordedRow> for ledger::RunRow {
    fn from(row: RecordedRow) -> Self {
        let payment = Transfer::new(row.id.0, Kind::Payment(row.to.into()), row.amount.into());
        Self {
            payment: payment.with_reference(row.reference.map(|it| it.0)),
            first_key: row.first_key.0,
            attempt: row.attempt,
            is_withdrawn: row.withdrawn,
        }
    }
}
