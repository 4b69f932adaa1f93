//! The premise of the liveness check: which replicas are enough for a shard, by `docs/disks.md`,
//! and which paths are enough for two.

use tollgate_ledger::ShardId;

use super::Faults;
use crate::{
    dice::Dice,
    world::{HolderId, World},
};

/// Replicas of one shard that run, reach each other and the clients, and sync within a second.
#[derive(Debug)]
pub struct Core {
    pub shard: ShardId,
    pub members: Vec<HolderId>,
    /// Whether it is still enough if its members' machines reboot.
    pub may_reboot: bool,
}

impl Core {
    /// Mostly a bare majority, and mostly without the leader. It keeps to the servers of the
    /// `earlier` cores where it can, so that whole servers are left for faults.
    pub fn draw(world: &World, shard: ShardId, earlier: &[Self], dice: &mut Dice) -> Self {
        let seated = world.seated(shard);
        let (majority, strict) = (seated.len() / 2 + 1, world.shape.settings.strict);
        // A majority is enough if nothing speaks against its disks. Under `strict` its members must
        // also have marks, or have rejoined already.
        let is_fit = |&id: &HolderId| world.is_trusted(id) || (strict && world.is_well(id));
        let mut members: Vec<_> = seated.iter().copied().filter(is_fit).collect();
        if members.len() < majority {
            // Then the shard may wait until every replica is up. A joiner is none until it is seated.
            let awaited = seated.iter().filter_map(|&id| world.holder_before_unknown_move(id));
            let members = seated.iter().copied().chain(awaited).collect();
            return Self { shard, members, may_reboot: true };
        }
        dice.shuffle(&mut members);
        if dice.chance(0.7) {
            members.sort_by_key(|&id| Some(id) == world.leader(shard));
        }
        members.sort_by_key(|&id| !earlier.iter().any(|core| core.needs_server_of(world, id)));
        members.truncate(majority + if dice.chance(0.2) { dice.below(majority) } else { 0 });
        members.sort_unstable();
        let may_reboot = !strict || members.len() == seated.len();
        Self { shard, members, may_reboot }
    }

    /// Whether one of its members runs on the same server as this holder.
    pub fn needs_server_of(&self, world: &World, id: HolderId) -> bool {
        self.members.iter().any(|&member| world.holders[member].server == world.holders[id].server)
    }

    /// Every holder of the shard's seats, the former ones included.
    pub fn all_holders(&self, world: &World) -> Vec<HolderId> {
        world.holders.iter().filter(|it| it.node.shard == self.shard).map(|it| it.id).collect()
    }

    /// The holders of the shard of which nothing is assumed.
    pub fn outsiders(&self, world: &World) -> Vec<HolderId> {
        self.all_holders(world).into_iter().filter(|id| !self.members.contains(id)).collect()
    }
}

/// Whether a shard may wait for another that is away. Under `strict` it does if no majority of its
/// replicas has marks or has rejoined and been reconciled, and none can both ask that shard and be answered.
pub fn lacks_a_witness(world: &World, cores: &[Core], shard: ShardId) -> bool {
    let seated = world.seated(shard);
    let is_back = |id| world.is_well(id) && world.replica(id).is_some_and(|it| it.is_vouched_for());
    let is_sure = |&&id: &&HolderId| world.is_trusted(id) || is_back(id);
    let can_ask = |other: &Core| {
        let is_two_way = |&one: &HolderId| {
            other.members.iter().any(|&it| world.reaches(one, it) && world.reaches(it, one))
        };
        cores[usize::from(shard)].members.iter().any(is_two_way)
    };
    world.shape.settings.strict
        && seated.iter().filter(is_sure).count() <= seated.len() / 2
        && !cores.iter().all(can_ask)
}

/// Whether a path leads each way between two cores, by way of the replicas of their two shards.
///
/// Nobody can reach or believe a replica of another shard without having heard of its move. But what
/// comes along the first path tells of the moves that the way back may need.
pub fn are_connected(world: &World, faults: &Faults, one: &Core, other: &Core) -> bool {
    let knows = |core: &Core, id| core.members.iter().any(|&member| world.knows(member, id));
    let is_known = |id| knows(one, id) && knows(other, id);
    [(one, other), (other, one)].into_iter().any(|(first, second)| {
        has_path(world, faults, (first, second), is_known)
            && has_path(world, faults, (second, first), |id| knows(first, id))
    })
}

fn has_path(
    world: &World,
    faults: &Faults,
    (from, to): (&Core, &Core),
    may_cross: impl Fn(HolderId) -> bool,
) -> bool {
    let mut unreached = [world.seated(from.shard), world.seated(to.shard)].concat();
    unreached.retain(|&id| faults.leaves_a_relay(id) && !world.holders[id].doubtful);
    let mut senders = from.members.clone();
    while let Some(sender) = senders.pop() {
        if to.members.contains(&sender) {
            return true;
        }
        senders.extend(unreached.extract_if(.., |&mut id| {
            let crosses = world.holders[id].node.shard != world.holders[sender].node.shard;
            world.reaches(sender, id) && (!crosses || (may_cross(sender) && may_cross(id)))
        }));
    }
    false
}
