//! What the liveness check demands, and by when.
//!
//! A client keeps asking each shard to commit something, and pays from it to the others.
//!
//! 1. While the client waits, the shard must never go 10 s without committing an entry.
//! 2. The client must be told of its own commit within 10 s.
//! 3. Each receipt must be settled within 10 s, if a path leads each way between its two shards.
//!
//! The first holds however slow the core's disks are. The other two are chains of commits, which a
//! failing leader may break at any link, so on slow disks they get time for some syncs as well.
//! Nothing is demanded of a shard while it has rebooted and cannot ask one of the others.

use std::collections::VecDeque;

use tollgate_ledger::ShardId;

use super::{
    Core, Faults,
    premise::{are_connected, lacks_a_witness},
};
use crate::{
    agenda::{MS, Micros, SECOND},
    dice::Dice,
    paths::Path,
    workload::Workload,
    world::World,
};

const LIMIT: Micros = 10 * SECOND;
/// How many syncs of the core's slowest disk a client or a receipt may wait beyond that. A failover
/// takes about five, and a commit up to two.
const SYNCS_ALLOWED: u64 = 7;

/// A deadline that has passed.
pub enum Miss {
    Commit(ShardId),
    Answer(ShardId),
    /// From the first shard to the second.
    Escrow(ShardId, ShardId),
}

pub struct Deadlines {
    /// When the premise began to hold, and when the last probe may be sent.
    start: Micros,
    end: Micros,
    dice: Dice,
    /// By shard.
    probes: Vec<Probe>,
    /// The channels that have a path.
    channels: Vec<Channel>,
}

/// A client's demands that one shard commit.
struct Probe {
    /// When the one that is unanswered was first sent, or else when the next will be.
    since: Micros,
    /// How long an answer may take.
    limit: Micros,
    /// The index of the shard's last commit, and when that was first seen.
    last_commit: (u64, Micros),
}

struct Channel {
    from: ShardId,
    to: ShardId,
    /// For each receipt that is unsettled: its number, and when it was first seen.
    receipts: VecDeque<(u64, Micros)>,
}

impl Deadlines {
    pub fn new(
        world: &mut World,
        cores: &[Core],
        faults: &Faults,
        duration: Micros,
        dice: Dice,
    ) -> Self {
        // What an earlier stall holds up still blocks its path, so the core is not connected yet.
        let start = world.unblocked_at();
        let probes = cores.iter().map(|core| Probe {
            since: world.now,
            limit: LIMIT + SYNCS_ALLOWED * faults.slowest_sync(world, core),
            last_commit: (world.oracle.last_commit(core.shard), world.now),
        });
        let pairs = cores.iter().flat_map(|from| cores.iter().map(move |to| (from, to)));
        let channels = pairs
            .filter(|(from, to)| from.shard != to.shard)
            .filter(|(from, to)| are_connected(world, faults, from, to))
            .map(|(from, to)| Channel {
                from: from.shard,
                to: to.shard,
                receipts: VecDeque::new(),
            });
        let (probes, channels) = (probes.collect(), channels.collect());
        Self { start, end: world.now + duration, dice, probes, channels }
    }

    /// Whether the check is over, and nothing is owed.
    pub fn are_met(&self, now: Micros) -> bool {
        now > self.end
            && self.probes.iter().all(|probe| probe.since > self.end)
            && self.channels.iter().all(|channel| channel.receipts.is_empty())
    }

    pub fn check(
        &mut self,
        world: &mut World,
        workload: &mut Workload,
        cores: &[Core],
    ) -> Result<(), Miss> {
        let may_wait =
            Vec::from_iter(cores.iter().map(|it| lacks_a_witness(world, cores, it.shard)));
        for (shard, &may_wait) in (0..).zip(&may_wait) {
            if may_wait {
                let probe = &mut self.probes[usize::from(shard)];
                probe.since = probe.since.max(world.now);
            } else {
                self.check_probe(world, workload, shard)?;
            }
        }
        for place in 0..self.channels.len() {
            let Channel { from, to, ref mut receipts } = self.channels[place];
            if may_wait[usize::from(from)] || may_wait[usize::from(to)] {
                receipts.clear();
            } else {
                self.check_channel(world, place)?;
            }
        }
        Ok(())
    }

    fn check_probe(
        &mut self,
        world: &mut World,
        workload: &mut Workload,
        shard: ShardId,
    ) -> Result<(), Miss> {
        let probe = &mut self.probes[usize::from(shard)];
        let index = world.oracle.last_commit(shard);
        if index > probe.last_commit.0 {
            probe.last_commit = (index, world.now);
        }
        let waiting_since = probe.since.max(self.start);
        if world.now < probe.since || probe.since > self.end {
            return Ok(());
        } else if world.now > waiting_since.max(probe.last_commit.1) + LIMIT {
            return Err(Miss::Commit(shard));
        } else if world.now > waiting_since + probe.limit {
            return Err(Miss::Answer(shard));
        }
        if workload.probe(world, shard) {
            probe.since = world.now + self.dice.scale(100 * MS..2 * SECOND);
            for channel in self.channels.iter().filter(|channel| channel.from == shard) {
                workload.pay_between(world, shard, channel.to);
            }
        }
        Ok(())
    }

    fn check_channel(&mut self, world: &mut World, place: usize) -> Result<(), Miss> {
        let Channel { from, to, ref mut receipts } = self.channels[place];
        let unsettled = world.oracle.unsettled(from, to);
        while receipts.pop_front_if(|(number, _)| !unsettled.contains(number)).is_some() {
            let leader = world.leader(from).and_then(|id| world.status(id)?.leader);
            if leader.is_some_and(|it| it.links_relayed.contains(&to)) {
                world.oracle.paths.hit(Path::SettledThroughRelays);
            }
        }
        let next = receipts.back().map_or(*unsettled.start(), |(number, _)| number + 1);
        receipts.extend((next..=*unsettled.end()).map(|number| (number, world.now)));

        let limit = self.probes[usize::from(from)].limit.max(self.probes[usize::from(to)].limit);
        let is_late = |&(_, since): &(u64, Micros)| world.now > since.max(self.start) + limit;
        if receipts.front().is_some_and(is_late) { Err(Miss::Escrow(from, to)) } else { Ok(()) }
    }
}

impl Miss {
    /// What was missed, and the state of every replica that had a part in it.
    pub fn describe(&self, world: &World, cores: &[Core], faults: &Faults) -> String {
        let (mut text, shards) = match *self {
            Self::Commit(shard) => {
                (format!("shard {shard} has not committed for 10 s"), vec![shard])
            }
            Self::Answer(shard) => (format!("shard {shard} is late with an answer"), vec![shard]),
            Self::Escrow(from, to) => {
                (format!("escrow from shard {from} to {to} is late"), vec![from, to])
            }
        };
        for core in shards.into_iter().map(|shard| &cores[usize::from(shard)]) {
            for id in core.all_holders(world) {
                let part = if core.members.contains(&id) { "core" } else { "outside" };
                let state = world.status(id).map_or("down".into(), |it| {
                    let trouble = it.trouble.map_or(String::new(), |it| format!(" {it:?}"));
                    let (term, applied, last) =
                        (it.leadership.term, it.applied_index, it.last_index);
                    format!("{:?} in term {term}, applied {applied} of {last}{trouble}", it.role)
                });
                text += &format!("\n    {} {part} {:?}: {state}", world.holders[id], faults.of(id));
            }
        }
        text
    }
}
