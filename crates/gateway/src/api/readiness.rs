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
    /// The number of removed machines whose keys this machine refuses, if the cluster has TLS and has
    /// removed any.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub removals_refused: Option<u32>,
    /// When the company's own certificate becomes valid, in Unix time, if this gateway serves one.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub company_certificate_starts_ms: Option<u64>,
    /// When that certificate or its issuer expires.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub company_certificate_expires_ms: Option<u64>,
    /// When the first of its chain's further certificates expires, if there are any.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub intermediate_expires_ms: Option<u64>,
}
