//! Telling a caller which gateway would have spared its request a trip across the network.

use axum::{
    http::HeaderValue,
    response::{IntoResponse, Response},
};
use serde::Serialize;
use tollgate_client::Client;
use tollgate_ledger::WalletId;
use tollgate_wire::Hint;

use crate::json::Json;

/// An answer about one wallet, with the hint for that wallet's shard.
pub struct Hinted<T> {
    answer: T,
    hint: Option<HeaderValue>,
}

impl<T> Hinted<T> {
    /// Call it once the answer has come, so that it names the leader who gave it.
    pub fn new(client: &Client, wallet: WalletId, answer: T) -> Self {
        Self { answer, hint: hint(client, wallet) }
    }
}

fn hint(client: &Client, wallet: WalletId) -> Option<HeaderValue> {
    let (cluster, shard) = (client.cluster(), client.shard_of(wallet));
    let gateway = &cluster.machine_of(client.leader(shard)?)?.gateway();
    Hint { gateway, shard, shards: cluster.shard_count() }.to_string().try_into().ok()
}

impl<T: Serialize> IntoResponse for Hinted<T> {
    fn into_response(self) -> Response {
        (self.hint.map(|hint| [(Hint::HEADER, hint)]), Json(self.answer)).into_response()
    }
}
