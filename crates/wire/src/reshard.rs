//! The order to double the shards, and how far a replica has got with it.

use serde::{Deserialize, Serialize};
use tollgate_ledger::Fork;

use crate::Cursor;

/// An order to shard 0. It is carried out at most once, however often it is sent.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReshardOrder {
    /// The number of shards that is to be doubled.
    pub shards: u16,
    /// One for each new replica, in their order. See [`Cluster::doubled`](crate::Cluster::doubled).
    pub ports: Vec<u16>,
}

/// Where a replica is in a doubling.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Resharding {
    /// It leads, takes no more changes, and waits for its tentative transfers to commit.
    Pausing,
    /// Its shard waits for shard 0 to decide.
    Paused,
    /// The shards have been doubled, and its books are still those from before.
    Halving,
}

/// The place after the last event that both halves have.
impl From<&Fork> for Cursor {
    fn from(&Fork { event, leader: (term, nonce), .. }: &Fork) -> Self {
        Self { event, term, nonce, ..Self::default() }
    }
}
