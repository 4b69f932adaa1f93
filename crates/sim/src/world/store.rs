//! An object store, as far as it is evidence against a disk: the last commit that each shard has shipped.

use std::collections::BTreeMap;

use tollgate_consensus::{Position, Shipped};
use tollgate_ledger::ShardId;

use super::{HolderId, World};
use crate::agenda::{Micros, SECOND};

const SHIP_INTERVAL: Micros = SECOND;

#[derive(Default)]
pub struct ObjectStore {
    /// It takes no writes, and still answers reads.
    pub is_full: bool,
    pub is_down: bool,
    /// By shard: that commit, and when the next is due.
    ends: BTreeMap<ShardId, (Position, Micros)>,
}

impl World {
    /// Does for one replica what a server's shipments do between turns.
    pub(super) fn visit_store(&mut self, id: HolderId) {
        let (Some(store), holder) = (&mut self.store, &self.holders[id]) else { return };
        let process = self.servers[holder.server].process.as_mut();
        let Some(replica) = process.and_then(|it| it.host.replica_mut(holder.node)) else { return };
        let (end, due) = store.ends.entry(holder.node.shard).or_default();
        if replica.is_leader() && self.now >= *due && !store.is_full && !store.is_down {
            (*end, *due) = (replica.applied(), self.now + SHIP_INTERVAL);
        }
        replica.set_shipped(if store.is_down { Shipped::Unread } else { Shipped::Through(*end) });
    }
}
