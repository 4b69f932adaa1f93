//! What the books may still grow by.

use serde::{Deserialize, Serialize};

/// What a server's memory budget has room for, from the least to the most.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Room {
    Nothing,
    Holds,
    WalletsAndHolds,
}
