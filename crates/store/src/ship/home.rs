//! Where a shard's objects go.

use anyhow::Result;
use tollgate_ledger::ShardId;
use tollgate_wire::{Cluster, StoreTarget};

use crate::{Lane, bucket::Bucket, layout};

pub struct Home {
    pub target: StoreTarget,
    pub shard: ShardId,
    pub cluster_folder: String,
    pub shards: u16,
    /// How many there were before each doubling.
    pub earlier: Vec<u16>,
}

impl Home {
    pub fn new(target: StoreTarget, cluster: &Cluster, shard: ShardId) -> Self {
        let key_name = layout::key_name(target.key_bytes());
        Self {
            target,
            shard,
            cluster_folder: layout::cluster_folder(&cluster.id, &key_name),
            shards: cluster.shard_count(),
            earlier: (0..cluster.doublings).map(|it| cluster.founding_shards() << it).collect(),
        }
    }

    pub fn open(&self, lane: Lane) -> Result<Bucket> {
        self.open_shard(self.shard, lane)
    }

    /// The next shard, unless the cluster has only this one.
    pub fn neighbour(&self) -> Option<ShardId> {
        (self.shards > 1).then_some((self.shard + 1) % self.shards)
    }

    pub fn open_shard(&self, shard: ShardId, lane: Lane) -> Result<Bucket> {
        let cluster = Bucket::attached(&self.target, lane)?.within(&self.cluster_folder);
        Ok(layout::open_shard(&cluster, (shard, self.shards), &self.earlier))
    }
}
