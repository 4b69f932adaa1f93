//! A gateway's word to its HTTP caller on which gateway is on the machine of a shard's leader.
//!
//! Any gateway is as correct as any other, so a hint that is stale, or ignored, costs only time.

use std::fmt;

use tollgate_ledger::ShardId;

/// The value of the header, such as `db7:7400; shard=3; shards=64`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Hint<'a> {
    /// As [`Machine::gateway`](crate::Machine::gateway) spells it.
    pub gateway: &'a str,
    /// The shard that was asked.
    pub shard: ShardId,
    /// How many there are, with which a caller can tell any wallet's shard.
    pub shards: u16,
}

impl<'a> Hint<'a> {
    /// The header's name.
    pub const HEADER: &'static str = "tollgate-leader";

    /// Reads the header's value.
    pub fn parse(text: &'a str) -> Option<Self> {
        let (gateway, rest) = text.split_once("; shard=")?;
        let (shard, shards) = rest.split_once("; shards=")?;
        Some(Self { gateway, shard: shard.parse().ok()?, shards: shards.parse().ok()? })
    }
}

impl fmt::Display for Hint<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}; shard={}; shards={}", self.gateway, self.shard, self.shards)
    }
}
