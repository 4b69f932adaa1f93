//! What a recovery is given.

use anyhow::Result;
use tollgate_ledger::{Fact, ShardId, ShardMap, WalletId, WalletVersions};

/// One event of a lost shard.
#[derive(Clone, Debug)]
pub struct Record {
    pub number: u64,
    pub at_ms: u64,
    pub fact: Fact,
}

pub type Records<'a> = Box<dyn Iterator<Item = Result<Record>> + 'a>;

/// The lost cluster's events, which can be read any number of times.
pub trait Events {
    /// The shards that have any, in order. After a doubling, there are more than the restored cluster has.
    fn shards(&self) -> Vec<ShardId>;

    /// A shard's events after this number, in order, and each once.
    fn after(&self, shard: ShardId, number: u64) -> Records<'_>;
}

pub struct Input<'a> {
    pub events: &'a dyn Events,
    /// For each restored shard, the last of those events that it has from its backup.
    pub shared: Vec<u64>,
    /// Steps of transfers that only tell how the backup's escrow has ended.
    pub escrow_steps: Vec<Fact>,
    /// The openings and closings that an export's balances show. Before version 19 no event tells of them.
    pub wallets: Vec<Fact>,
    /// The wallets' versions in the lost cluster's last books. A request can raise one without an event.
    pub versions: Vec<(WalletId, WalletVersions)>,
    /// Whether a number that the events skip is a gap. An earlier release's export leaves some out.
    pub are_numbered: bool,
    /// Whether they may lack more than their gaps show.
    pub are_filtered: bool,
    /// Later events are from a store's last seconds, in which its shards' logs end raggedly. Without a store it
    /// is `u64::MAX`.
    pub recent_after_ms: u64,
}

impl Input<'_> {
    /// Where the restored cluster's wallets live.
    pub fn map(&self) -> ShardMap {
        ShardMap::first(self.shared.len() as u16)
    }

    /// The last event of a lane that the backup has.
    pub fn shared_through(&self, lane: ShardId) -> u64 {
        self.shared[usize::from(lane) % self.shared.len()]
    }
}
