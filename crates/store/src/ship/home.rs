//! Where a shard's objects go.

use anyhow::Result;
use tokio::task::spawn_blocking;
use tollgate_ledger::ShardId;
use tollgate_wire::{Cluster, StoreTarget};

use crate::{bucket::Bucket, layout};

pub struct Home {
    pub target: StoreTarget,
    pub shard: ShardId,
    cluster_folder: String,
    shards: u16,
    /// How many there were before each doubling.
    earlier: Vec<u16>,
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

    /// Each runtime needs its own, since a connection belongs to the one that has opened it.
    pub async fn open(&self) -> Result<Bucket> {
        let url = self.target.url.parse()?;
        let cluster =
            spawn_blocking(move || Bucket::open(&url)).await??.within(&self.cluster_folder);
        Ok(layout::open_shard(&cluster, (self.shard, self.shards), &self.earlier))
    }
}
