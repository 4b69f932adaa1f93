//! Telling a caller which gateway would have spared its request a trip across the network.

use std::sync::{Arc, Mutex};

use axum::{
    http::{HeaderName, HeaderValue},
    response::{IntoResponse, Response},
};
use serde::Serialize;
use tollgate_client::Client;
use tollgate_ledger::{Term, WalletId};
use tollgate_wire::{Cluster, Hint, Node};

use crate::{connections::lock, json::Json};

const HEADER: HeaderName = HeaderName::from_static(Hint::HEADER);

/// The last hint that was given for each shard.
pub struct Hints(Vec<Mutex<Option<Given>>>);

struct Given {
    cluster: Arc<Cluster>,
    leader: Node,
    value: HeaderValue,
}

impl Hints {
    pub fn new(shards: u16) -> Self {
        Self((0..shards).map(|_| Mutex::default()).collect())
    }

    /// An answer about one wallet, with the hint for that wallet's shard. Call it once the answer has
    /// come, so that it names the leader who gave it.
    pub fn add(&self, client: &Client, wallet: WalletId, answer: impl Serialize) -> Response {
        self.add_to(client, wallet, None, Json(answer).into_response())
    }

    /// The same for an answer that has been written. It gets none if the leader of its `term` has been replaced.
    pub fn add_to(
        &self,
        client: &Client,
        wallet: WalletId,
        term: Option<Term>,
        mut response: Response,
    ) -> Response {
        if let Some(hint) = self.hint(client, wallet, term) {
            response.headers_mut().insert(HEADER, hint);
        }
        response
    }

    fn hint(&self, client: &Client, wallet: WalletId, term: Option<Term>) -> Option<HeaderValue> {
        let (cluster, shard) = (client.cluster(), client.shard_of(wallet));
        let (leader, mut given) =
            (client.leader_in(shard, term)?, lock(&self.0[usize::from(shard)]));
        given.take_if(|it| it.leader != leader || !Arc::ptr_eq(&it.cluster, &cluster));
        if given.is_none() {
            let (gateway, shards) = (&cluster.machine_of(leader)?.gateway(), cluster.shard_count());
            let value = Hint { gateway, shard, shards }.to_string().try_into().ok()?;
            *given = Some(Given { cluster, leader, value });
        }
        given.as_ref().map(|it| it.value.clone())
    }
}
