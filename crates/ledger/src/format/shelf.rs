//! The shelf, as the books and the log keep it.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{Shelf, ShelfStep};

stored_as! {
    Shelf => StoredShelf,
    ShelfStep => StoredShelfStep,
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "Shelf")]
struct StoredShelf {
    after: u64,
    through: u64,
    until_ms: u64,
    catalogue: Arc<[u8]>,
    is_growing: bool,
    times_from_ms: u64,
    keys_from_ms: u64,
    has_all_undated: bool,
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "ShelfStep")]
enum StoredShelfStep {
    Open,
    Extend { after: u64, through: u64, until_ms: u64, catalogue: Box<[u8]> },
}
