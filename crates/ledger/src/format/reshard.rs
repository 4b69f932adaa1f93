//! The steps of a doubling, and what the books keep of them.

use serde::{Deserialize, Serialize};

use crate::{Fork, ReshardStep, reshard::Resharding};

stored_as! {
    ReshardStep => StoredStep,
    Resharding => StoredResharding,
    Fork => StoredFork,
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "ReshardStep")]
enum StoredStep {
    Pause(u64, Box<[u8]>),
    Resume(u64),
    Double(u64),
    Halve { shard: u16, shards: u16 },
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "Resharding")]
struct StoredResharding {
    attempt: u64,
    is_paused: bool,
    paused_after: u64,
    is_decided: bool,
    plan: Box<[u8]>,
    forks: Vec<Fork>,
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "Fork")]
struct StoredFork {
    shards: u16,
    event: u64,
    leader: (u64, u32),
}
