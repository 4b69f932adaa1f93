//! The answer to `/readyz`.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// Which shards a gateway can pass requests to.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Readiness {
    /// The ID of the gateway's cluster.
    pub cluster: String,
    /// How many shards the cluster has.
    pub shards: u16,
    /// The shards whose leader this gateway does not reach.
    pub unreachable: Vec<u16>,
}
