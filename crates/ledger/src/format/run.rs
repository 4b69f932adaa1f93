//! A run, as ops, events and the index's hashes have it.

use serde::{Deserialize, Serialize};

use crate::{
    Key, RowTurn, RunEntry, RunFact, RunId, RunRecord, RunRow, RunSlot, Transfer, TransferId,
    WalletId,
};

stored_as! {
    RunId => StoredRunId,
    RowTurn => StoredRowTurn,
    RunRow => StoredRunRow,
    RunSlot => StoredRunSlot,
    RunRecord => StoredRunRecord,
    RunEntry => StoredRunEntry,
    RunFact => StoredRunFact,
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "RunId")]
struct StoredRunId {
    owner: Option<WalletId>,
    name: Key,
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "RowTurn")]
struct StoredRowTurn {
    row: u64,
    turn: u32,
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "RunRow")]
struct StoredRunRow {
    payment: Transfer,
    first_key: Key,
    attempt: u32,
    is_withdrawn: bool,
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "RunSlot")]
enum StoredRunSlot {
    Page { draft: u64, number: u32 },
    Revision(u32),
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "RunRecord")]
enum StoredRunRecord {
    Page { draft: u64, number: u32, rows: Vec<RunRow> },
    Revision { number: u32, draft: u64, pages: u32 },
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "RunEntry")]
enum StoredRunEntry {
    Page { draft: u64, number: u32, rows: u16 },
    Row(RunRow),
    Revision { number: u32, draft: u64, pages: u32 },
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "RunFact")]
struct StoredRunFact {
    run: RunId,
    entry: RunEntry,
    index_id: Option<TransferId>,
}
