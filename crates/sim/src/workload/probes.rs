//! What clients ask during the liveness check.

use tollgate_ledger::{Kind, ShardId, Tier, WalletId};
use tollgate_wire::Request;

use super::{Workload, balance, calls::Purpose, wallet};
use crate::world::World;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ProbeState {
    Sent,
    Committed,
}

impl Workload {
    /// Has a client ask `shard` to commit an op, and ask again if that fails. Call it until it says
    /// that the client has been told of the commit.
    pub fn probe(&mut self, world: &mut World, shard: ShardId) -> bool {
        match self.probes.get(&shard) {
            Some(ProbeState::Sent) => false,
            Some(ProbeState::Committed) => self.probes.remove(&shard).is_some(),
            None => {
                self.probes.insert(shard, ProbeState::Sent);
                let id = self.wallet_on(shard);
                let request =
                    Request::open(vec![id], world.oracle.asset_of(id).unwrap_or_default());
                self.ask(world, shard, request, Purpose::Probe);
                false
            }
        }
    }

    /// Puts money into escrow between two shards, or else gives the payer some for the next time.
    pub fn pay_between(&mut self, world: &mut World, from: ShardId, to: ShardId) {
        let (payer, payee) = (self.wallet_on(from), self.wallet_on(to));
        match balance(world, payer) {
            0 => self.send_new(world, payer, Kind::Issue, 20, Tier::Safe),
            _ => self.send_new(world, payer, Kind::Payment(payee), 1, Tier::Fast),
        }
    }

    /// One of the lasting wallets of a shard.
    pub(super) fn wallet_on(&mut self, shard: ShardId) -> WalletId {
        let place = self.dice.within(0..self.mix.wallets_per_shard);
        // After a doubling, it may be on the other half.
        let first =
            Some(u64::from(shard) % self.shards).filter(|&it| it > 0).unwrap_or(self.shards);
        wallet(first + place * self.shards)
    }
}
