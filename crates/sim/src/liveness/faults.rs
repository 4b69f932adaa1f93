//! The faults that last through the liveness check.

use std::collections::BTreeMap;

use strum::EnumIter;
use tollgate_wire::Request;

use super::Core;
use crate::{
    agenda::{Agenda, FOREVER, MS, Micros, SECOND},
    dice::Dice,
    paths::{Counted, Path},
    world::{Damage, Ends, HostId, Moment, Stop, World, trace},
};

/// The most by which a sync may be slow on a disk that still counts as good.
const SLOW_SYNC_MAX: Micros = SECOND;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, EnumIter)]
pub enum LastingFault {
    /// It led, and has entries that no other replica got.
    LongestLog,
    /// It lost power just before the check.
    Restarted,
    /// Its syncs take up to a second. This and the one before may also strike the core.
    SlowDisk,
    Down,
    /// Some paths between it and the rest of its shard are dead, in one direction or both.
    HalfConnected,
    /// Its disk is a copy, old or empty.
    Doubted,
    /// Its syncs take many seconds.
    HangingDisk,
    FullDisk,
    /// Its network comes and goes.
    Flapping,
    Pausing,
    CrashLoop,
    CrashesWhenElected,
    /// Some paths from it to other shards are dead. This may strike any replica.
    CutFromShards,
}

impl LastingFault {
    /// What may strike a replica outside the core, and how likely each is.
    const OUTSIDE_CORE: [(Self, f64); 9] = [
        (Self::Down, 0.25),
        (Self::HalfConnected, 0.4),
        (Self::Doubted, 0.3),
        (Self::HangingDisk, 0.1),
        (Self::FullDisk, 0.05),
        (Self::Flapping, 0.15),
        (Self::Pausing, 0.1),
        (Self::CrashLoop, 0.15),
        (Self::CrashesWhenElected, 0.1),
    ];

    /// Whether a replica with this fault passes messages on whenever the network lets it.
    fn leaves_a_relay(self) -> bool {
        match self {
            Self::LongestLog
            | Self::Restarted
            | Self::SlowDisk
            | Self::HalfConnected
            | Self::CutFromShards => true,
            Self::Down
            | Self::Doubted
            | Self::HangingDisk
            | Self::FullDisk
            | Self::Flapping
            | Self::Pausing
            | Self::CrashLoop
            | Self::CrashesWhenElected => false,
        }
    }
}

/// A fault that strikes a host again and again, on average once in this time.
type Relapse = (HostId, LastingFault, Micros);

pub struct Faults {
    dice: Dice,
    by_host: BTreeMap<HostId, Vec<LastingFault>>,
    /// By how much each slow disk is slow.
    slowness: BTreeMap<HostId, Micros>,
    relapses: Agenda<Relapse>,
}

impl Faults {
    pub fn new(dice: Dice) -> Self {
        Self {
            dice,
            by_host: BTreeMap::new(),
            slowness: BTreeMap::new(),
            relapses: Agenda::default(),
        }
    }

    pub fn of(&self, id: HostId) -> &[LastingFault] {
        self.by_host.get(&id).map_or(&[], Vec::as_slice)
    }

    /// By how much the slowest disk of a core is slow.
    pub fn slowest_sync(&self, core: &Core) -> Micros {
        core.members.iter().filter_map(|id| self.slowness.get(id).copied()).max().unwrap_or(0)
    }

    /// Whether a route through this host can be counted on.
    pub fn leaves_a_relay(&self, id: HostId) -> bool {
        self.of(id).iter().all(|fault| fault.leaves_a_relay())
    }

    /// Cuts off leaders that are outside their cores, and has each append an entry.
    pub fn strand_leaders(&mut self, world: &mut World, cores: &[Core]) {
        for core in cores {
            let leader = world.leader(core.shard).filter(|it| !core.members.contains(it));
            if let Some(leader) = leader.filter(|_| self.dice.chance(0.7)) {
                self.note(world, leader, LastingFault::LongestLog);
                world.cut(Ends::of([leader]), Ends::of(core.members.clone()), FOREVER);
                world.operate(leader, Request::Open(Vec::new()));
            }
        }
    }

    pub fn begin(&mut self, world: &mut World, cores: &[Core]) {
        world.reconnect();
        let has_slow_disks = self.dice.chance(0.25);
        for core in cores {
            self.restart_some(world, core);
            if has_slow_disks && self.dice.chance(0.5) {
                self.slow_disks(world, core);
            }
            for id in core.outsiders(world) {
                for (fault, chance) in LastingFault::OUTSIDE_CORE {
                    if self.dice.chance(chance) && !self.of(id).contains(&LastingFault::Down) {
                        self.afflict(world, core, id, fault);
                    }
                }
            }
        }
        if self.dice.chance(0.5) {
            for (place, one) in cores.iter().enumerate() {
                cores[..place].iter().for_each(|other| self.cut_between(world, one, other));
            }
        }
    }

    /// Counts the hardest cases, which no single fault shows to have been drawn.
    pub fn count_hard_cases(&self, world: &mut World, core: &Core) {
        if self.slowest_sync(core) == SLOW_SYNC_MAX {
            world.oracle.paths.hit(Path::CoreHadSlowestSyncs);
        }
        let last_index = |&id: &HostId| Some(world.status(id)?.last_index);
        let longest: Option<Vec<_>> = core.members.iter().map(last_index).collect();
        let is_ahead = |id: &HostId| {
            let is_doubted = self.of(*id).contains(&LastingFault::Doubted);
            is_doubted
                && longest.as_ref().is_some_and(|it| it.iter().copied().max() < last_index(id))
        };
        if core.outsiders(world).iter().any(is_ahead) {
            world.oracle.paths.hit(Path::DoubtedOutsiderHadLongestLog);
        }
    }

    pub fn next_at(&self) -> Micros {
        self.relapses.next_at()
    }

    /// Does what is due.
    pub fn act(&mut self, world: &mut World) {
        while let Some((moment, id)) = world.moments.pop() {
            if moment == Moment::Election && self.of(id).contains(&LastingFault::CrashesWhenElected)
            {
                self.crash(world, id, SECOND);
            }
        }
        while let Some((_, relapse)) = self.relapses.pop(world.now) {
            self.relapse(world, relapse);
        }
    }

    /// Ends the syncs that would outlast any healing.
    pub fn end(self, world: &mut World) {
        for (id, faults) in self.by_host {
            if faults.contains(&LastingFault::HangingDisk) {
                world.stop(id, Stop::PowerCut, 0);
            }
        }
    }

    fn restart_some(&mut self, world: &mut World, core: &Core) {
        let share = if core.may_restart { self.dice.pick(&[0.0, 0.3, 1.0]) } else { 0.0 };
        for id in core.all_hosts(world) {
            if self.dice.chance(share) {
                self.note(world, id, LastingFault::Restarted);
                world.stop(id, Stop::PowerCut, 0);
            }
        }
    }

    fn slow_disks(&mut self, world: &mut World, core: &Core) {
        let (share, is_uniform) = (self.dice.pick(&[0.5, 1.0]), self.dice.chance(0.5));
        let mut by = self.draw_slowness();
        for id in core.all_hosts(world) {
            if self.dice.chance(share) {
                by = if is_uniform { by } else { self.draw_slowness() };
                self.note(world, id, LastingFault::SlowDisk);
                trace!(world, "{} syncs {} ms late", world.hosts[id], by / MS);
                world.slow_disk(id, by, FOREVER);
                self.slowness.insert(id, by);
            }
        }
    }

    fn draw_slowness(&mut self) -> Micros {
        if self.dice.chance(0.3) { SLOW_SYNC_MAX } else { self.dice.within(0..SLOW_SYNC_MAX) }
    }

    fn afflict(&mut self, world: &mut World, core: &Core, id: HostId, fault: LastingFault) {
        match fault {
            LastingFault::Down => {
                world.stop(id, self.dice.pick(&[Stop::Kill, Stop::PowerCut]), FOREVER)
            }
            LastingFault::HalfConnected => {
                let (host, others) = (Ends::of([id]), core.all_hosts(world));
                let deaf = self.some_of(&others, 0.5);
                let unheard = if self.dice.chance(0.5) { deaf } else { self.some_of(&others, 0.5) };
                world.cut_one_way(host, deaf, FOREVER);
                world.cut_one_way(unheard, host, FOREVER);
            }
            // A former holder with an empty disk would be a second process in a seat.
            LastingFault::Doubted if !world.seated(core.shard).contains(&id) => return,
            LastingFault::Doubted => {
                let damages = [Damage::Copy, Damage::Copy, Damage::RestoreCopy, Damage::Wipe];
                world.damage(id, self.dice.pick(&damages), 0);
            }
            LastingFault::HangingDisk => {
                world.slow_disk(id, self.dice.scale(SLOW_SYNC_MAX..60 * SECOND), FOREVER);
            }
            LastingFault::FullDisk => world.fill_disk(id, FOREVER),
            LastingFault::Flapping | LastingFault::Pausing | LastingFault::CrashLoop => {
                let period = self.dice.scale(50 * MS..8 * SECOND);
                self.relapses.add(world.now + self.dice.within(0..period), (id, fault, period));
            }
            LastingFault::CrashesWhenElected => {}
            LastingFault::LongestLog
            | LastingFault::Restarted
            | LastingFault::SlowDisk
            | LastingFault::CutFromShards => unreachable!("it is drawn for a whole shard"),
        }
        self.note(world, id, fault);
    }

    fn relapse(&mut self, world: &mut World, relapse @ (id, fault, period): Relapse) {
        let (lasting, respite) = (self.dice.within(0..period), self.dice.within(0..period));
        trace!(world, "{fault:?} strikes {} for {} ms", world.hosts[id], lasting / MS);
        if fault == LastingFault::Flapping {
            world.cut(Ends::of([id]), !Ends::of([id]), lasting);
        } else if fault == LastingFault::Pausing {
            world.pause(id, lasting);
        } else {
            self.crash(world, id, lasting + 1);
        }
        self.relapses.add(world.now + lasting + respite, relapse);
    }

    fn crash(&mut self, world: &mut World, id: HostId, down_max: Micros) {
        world.stop(
            id,
            self.dice.pick(&[Stop::Kill, Stop::PowerCut]),
            self.dice.within(0..down_max),
        );
    }

    /// Kills the paths between likely leaders, or a share of all paths, each way alike or not.
    fn cut_between(&mut self, world: &mut World, one: &Core, other: &Core) {
        let is_symmetric = self.dice.chance(0.5);
        let (share, between_leaders) =
            self.dice.pick(&[(0.0, 0.0), (0.0, 0.8), (0.3, 1.0), (0.7, 1.0), (0.9, 1.0)]);
        for &(from, to) in &[(one, other), (other, one)][..if is_symmetric { 1 } else { 2 }] {
            for sender in from.all_hosts(world) {
                let may_lead = |id: HostId| {
                    let node = world.hosts[id].node;
                    node.seat == 0 || world.leader(node.shard) == Some(id)
                };
                let mut receivers = to.all_hosts(world);
                receivers.retain(|&id| {
                    self.dice.chance(if may_lead(sender) && may_lead(id) {
                        between_leaders
                    } else {
                        share
                    })
                });
                if !receivers.is_empty() {
                    self.note(world, sender, LastingFault::CutFromShards);
                    let (sender, receivers) = (Ends::of([sender]), Ends::of(receivers));
                    world.cut_one_way(sender, receivers, FOREVER);
                    if is_symmetric {
                        world.cut_one_way(receivers, sender, FOREVER);
                    }
                }
            }
        }
    }

    fn some_of(&mut self, hosts: &[HostId], share: f64) -> Ends {
        Ends::of(hosts.iter().copied().filter(|_| self.dice.chance(share)))
    }

    fn note(&mut self, world: &mut World, id: HostId, fault: LastingFault) {
        let faults = self.by_host.entry(id).or_default();
        if !faults.contains(&fault) {
            faults.push(fault);
            trace!(world, "{} has a lasting fault: {fault:?}", world.hosts[id]);
            world.oracle.paths.hit(Counted::Lasting(fault));
        }
    }
}
