//! What the liveness check demands, and by when.
//!
//! - A client keeps asking each shard to commit something, and must be told within 10 s each time.
//! - Each receipt must be settled within 10 s, if a path leads each way between its two shards. If
//!   either has slow disks, on which an election alone takes most of that time, the 10 s begin once
//!   both have committed.

use std::collections::VecDeque;

use tollgate_ledger::ShardId;

use super::{Core, Faults, LastingFault};
use crate::{
    agenda::{MS, Micros, SECOND},
    dice::Dice,
    paths::Path,
    workload::Workload,
    world::{HostId, World},
};

const LIMIT: Micros = 10 * SECOND;

/// A deadline that has passed.
pub enum Miss {
    Commit(ShardId),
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
    has_slow_disks: bool,
    first_answer: Option<Micros>,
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
        let is_slow = |id: &HostId| faults.of(*id).contains(&LastingFault::SlowDisk);
        let probes = cores.iter().map(|core| Probe {
            since: world.now,
            has_slow_disks: core.members.iter().any(is_slow),
            first_answer: None,
        });
        let pairs = cores.iter().flat_map(|from| cores.iter().map(move |to| (from, to)));
        let channels = pairs
            .filter(|(from, to)| from.shard != to.shard)
            .filter(|(from, to)| {
                has_path(world, faults, from, to) && has_path(world, faults, to, from)
            })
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

    pub fn check(&mut self, world: &mut World, workload: &mut Workload) -> Result<(), Miss> {
        (0..world.shape.shards).try_for_each(|shard| self.check_probe(world, workload, shard))?;
        (0..self.channels.len()).try_for_each(|place| self.check_channel(world, place))
    }

    fn check_probe(
        &mut self,
        world: &mut World,
        workload: &mut Workload,
        shard: ShardId,
    ) -> Result<(), Miss> {
        let probe = &mut self.probes[usize::from(shard)];
        if world.now < probe.since || probe.since > self.end {
            return Ok(());
        } else if world.now > probe.since.max(self.start) + LIMIT {
            return Err(Miss::Commit(shard));
        }
        if workload.probe(world, shard) {
            probe.first_answer.get_or_insert(world.now);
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

        let probes = [from, to].map(|shard| &self.probes[usize::from(shard)]);
        let start = match probes.iter().any(|probe| probe.has_slow_disks) {
            true => probes
                .iter()
                .map(|it| it.first_answer.unwrap_or(world.now))
                .fold(self.start, Micros::max),
            false => self.start,
        };
        match receipts.front() {
            Some(&(_, since)) if world.now > since.max(start) + LIMIT => {
                Err(Miss::Escrow(from, to))
            }
            _ => Ok(()),
        }
    }
}

/// Whether a message can get from one core to another, by way of the replicas of their two shards.
fn has_path(world: &World, faults: &Faults, from: &Core, to: &Core) -> bool {
    let mut unreached = [world.seated(from.shard), world.seated(to.shard)].concat();
    unreached.retain(|&id| faults.leaves_a_relay(id) && !world.hosts[id].doubtful);
    let mut senders = from.members.clone();
    while let Some(sender) = senders.pop() {
        if to.members.contains(&sender) {
            return true;
        }
        senders.extend(unreached.extract_if(.., |&mut id| world.reaches(sender, id)));
    }
    false
}

impl Miss {
    /// What was missed, and the state of every replica that had a part in it.
    pub fn describe(&self, world: &World, cores: &[Core], faults: &Faults) -> String {
        let (mut text, shards) = match *self {
            Self::Commit(shard) => (format!("shard {shard} has kept a client 10 s"), vec![shard]),
            Self::Escrow(from, to) => {
                (format!("escrow from shard {from} to {to} is 10 s old"), vec![from, to])
            }
        };
        for core in shards.into_iter().map(|shard| &cores[usize::from(shard)]) {
            for id in core.all_hosts(world) {
                let part = if core.members.contains(&id) { "core" } else { "outside" };
                let state = world.status(id).map_or("down".into(), |it| {
                    let trouble = it.trouble.map_or(String::new(), |it| format!(" {it:?}"));
                    let (term, applied, last) =
                        (it.leadership.term, it.applied_index, it.last_index);
                    format!("{:?} in term {term}, applied {applied} of {last}{trouble}", it.role)
                });
                text += &format!("\n    {} {part} {:?}: {state}", world.hosts[id], faults.of(id));
            }
        }
        text
    }
}
