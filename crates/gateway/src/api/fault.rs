//! Faults, which only a dev cluster takes.

use serde::{Deserialize, Serialize};
use tollgate_ledger::ShardId;
use tollgate_wire::Seat;
use utoipa::ToSchema;

/// Trouble for one shard.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct FaultRequest {
    /// As for `tollgate fault`: `kill-leader`, `isolate-leader`, `heal` and so on.
    pub action: String,
    /// Which shard.
    #[schema(value_type = u16)]
    pub shard: ShardId,
    /// How long the shard puts off its next election.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub hold_ms: Option<u64>,
    /// Which replica, for the actions that leave a choice.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<u8>)]
    pub seat: Option<Seat>,
}

/// The fault is in place.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct FaultDone {
    /// What was done.
    pub ok: String,
}
