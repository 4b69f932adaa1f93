//! Telling a caller which gateway would have spared its request a trip across the network.

use std::sync::{Arc, Mutex};

use axum::{
    http::{HeaderName, HeaderValue},
    response::{IntoResponse, Response},
};
use tollgate_client::Client;
use tollgate_ledger::{ShardId, WalletId};
use tollgate_wire::{Cluster, Hint, Node};

use crate::lock::lock;

const HEADER: HeaderName = HeaderName::from_static(Hint::HEADER);

/// The last hint that was given for each shard.
pub struct Hints(Vec<Mutex<Option<Given>>>);

struct Given {
    cluster: Arc<Cluster>,
    leader: Node,
    value: HeaderValue,
}

impl Hints {
    pub fn new() -> Self {
        Self((0..Cluster::SHARDS_MAX).map(|_| Mutex::default()).collect())
    }

    /// Call it before a request about `wallet` is sent.
    pub fn begin(&self, client: &Client, wallet: WalletId) -> Asking<'_> {
        let shard = client.shard_of(wallet);
        Asking {
            given: &self.0[usize::from(shard)],
            shard,
            leaders_lost: client.leaders_lost(shard),
        }
    }
}

/// A request that is under way. If the leader changes meanwhile, either may have answered, so it gets no hint.
pub struct Asking<'a> {
    given: &'a Mutex<Option<Given>>,
    shard: ShardId,
    leaders_lost: u64,
}

impl Asking<'_> {
    /// The answer that the same `client` has got, with its hint.
    pub fn respond(self, client: &Client, answer: impl IntoResponse) -> Response {
        let mut response = answer.into_response();
        if let Some(hint) = self.hint(client) {
            response.headers_mut().insert(HEADER, hint);
        }
        response
    }

    fn hint(&self, client: &Client) -> Option<HeaderValue> {
        let shard = self.shard;
        let leader =
            client.leader(shard).filter(|_| client.leaders_lost(shard) == self.leaders_lost)?;
        let mut given = lock(self.given);
        given.take_if(|it| it.leader != leader || !client.has_cluster(&it.cluster));
        if given.is_none() {
            let cluster =
                Some(client.cluster()).filter(|it| it.shard_map() == client.shard_map())?;
            let (gateway, shards) = (&cluster.machine_of(leader)?.gateway(), cluster.shard_count());
            let value = Hint { gateway, shard, shards }.to_string().try_into().ok()?;
            *given = Some(Given { cluster, leader, value });
        }
        let given = given.as_ref().filter(|it| it.cluster.shard_map() == client.shard_map());
        given.map(|it| it.value.clone())
    }
}

#[cfg(test)]
mod tests;
