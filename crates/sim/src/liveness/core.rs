//! The premise of the liveness check: which replicas are enough for a shard, by `docs/disks.md`.

use tollgate_ledger::ShardId;

use crate::{
    dice::Dice,
    world::{HostId, World},
};

/// Replicas of one shard that run, reach each other and the clients, and sync within a second.
#[derive(Debug)]
pub struct Core {
    pub shard: ShardId,
    pub members: Vec<HostId>,
    /// Whether it is still enough if its members restart.
    pub may_restart: bool,
}

impl Core {
    /// Mostly a bare majority, and mostly without the leader.
    pub fn draw(world: &World, shard: ShardId, dice: &mut Dice) -> Self {
        let seated = world.seated(shard);
        let (majority, strict) = (seated.len() / 2 + 1, world.shape.settings.strict);
        // A majority is enough if nothing speaks against its disks. Under `strict` no disk is taken
        // on trust, so its members must also have rejoined already.
        let is_fit = |&id: &HostId| match strict {
            true => world.hosts[id].is_well(world.now),
            false => !world.hosts[id].doubtful,
        };
        let mut members: Vec<_> = seated.iter().copied().filter(is_fit).collect();
        if members.len() < majority {
            // Then the shard may wait until every replica is up.
            return Self { shard, members: seated, may_restart: true };
        }
        dice.shuffle(&mut members);
        if dice.chance(0.7) {
            members.sort_by_key(|&id| Some(id) == world.leader(shard));
        }
        members.truncate(majority + if dice.chance(0.2) { dice.below(majority) } else { 0 });
        members.sort_unstable();
        let may_restart = !strict || members.len() == seated.len();
        Self { shard, members, may_restart }
    }

    /// Every host of the shard, the former holders of its seats included.
    pub fn all_hosts(&self, world: &World) -> Vec<HostId> {
        world.hosts.iter().filter(|it| it.node.shard == self.shard).map(|it| it.id).collect()
    }

    /// The hosts of the shard of which nothing is assumed.
    pub fn outsiders(&self, world: &World) -> Vec<HostId> {
        self.all_hosts(world).into_iter().filter(|id| !self.members.contains(id)).collect()
    }
}
