//! The faults that last through the liveness check.

use std::collections::{BTreeMap, BTreeSet};

use strum::EnumIter;
use tollgate_wire::Request;

use super::Core;
use crate::{
    agenda::{Agenda, FOREVER, MS, Micros, SECOND},
    dice::Dice,
    paths::{Counted, Path},
    world::{
        Breakdown, Damage, Ends, FolderDamage, HolderId, Moment, ServerIndex, Stop, World, trace,
    },
};

/// The most by which a sync may be slow on a disk that still counts as good.
const SLOW_SYNC_MAX: Micros = SECOND;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, EnumIter)]
pub enum LastingFault {
    /// It led, and has entries that no other replica got.
    LongestLog,
    /// It lost power just before the check, or only its process if the core needs its mark.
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
    StuckArchive,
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
    const OUTSIDE_CORE: [(Self, f64); 10] = [
        (Self::Down, 0.25),
        (Self::HalfConnected, 0.4),
        (Self::Doubted, 0.3),
        (Self::HangingDisk, 0.1),
        (Self::FullDisk, 0.05),
        (Self::StuckArchive, 0.15),
        (Self::Flapping, 0.15),
        (Self::Pausing, 0.1),
        (Self::CrashLoop, 0.15),
        (Self::CrashesWhenElected, 0.1),
    ];

    /// Whether it can strike one replica of a shared server, and spare the others.
    fn can_strike_alone(self) -> bool {
        matches!(self, Self::Down | Self::Doubted | Self::CrashLoop | Self::CrashesWhenElected)
    }

    /// Whether a replica with this fault passes messages on whenever the network lets it.
    fn leaves_a_relay(self) -> bool {
        match self {
            Self::LongestLog
            | Self::Restarted
            | Self::SlowDisk
            | Self::StuckArchive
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

/// A fault that strikes a holder again and again, on average once in this time.
type Relapse = (HolderId, LastingFault, Micros);

pub struct Faults {
    dice: Dice,
    by_holder: BTreeMap<HolderId, Vec<LastingFault>>,
    /// By how much each slow disk is slow.
    slowness: BTreeMap<ServerIndex, Micros>,
    /// The servers that some core needs. Any other replica of theirs has its faults alone.
    spared: BTreeSet<ServerIndex>,
    relapses: Agenda<Relapse>,
}

impl Faults {
    pub fn new(dice: Dice) -> Self {
        Self {
            dice,
            by_holder: BTreeMap::new(),
            slowness: BTreeMap::new(),
            spared: BTreeSet::new(),
            relapses: Agenda::default(),
        }
    }

    pub fn of(&self, id: HolderId) -> &[LastingFault] {
        self.by_holder.get(&id).map_or(&[], Vec::as_slice)
    }

    /// By how much the slowest disk of a core is slow.
    pub fn slowest_sync(&self, world: &World, core: &Core) -> Micros {
        let servers = core.members.iter().map(|&id| world.holders[id].server);
        servers.filter_map(|server| self.slowness.get(&server).copied()).max().unwrap_or(0)
    }

    /// Whether a route through this holder can be counted on.
    pub fn leaves_a_relay(&self, id: HolderId) -> bool {
        self.of(id).iter().all(|fault| fault.leaves_a_relay())
    }

    /// Cuts off leaders that are outside their cores, and has each append an entry.
    pub fn strand_leaders(&mut self, world: &mut World, cores: &[Core]) {
        for core in cores {
            let leader = world.leader(core.shard).filter(|it| !core.members.contains(it));
            if let Some(leader) = leader.filter(|_| self.dice.chance(0.7)) {
                self.note(world, leader, LastingFault::LongestLog);
                world.cut(world.ends([leader]), world.ends(core.members.clone()), FOREVER);
                world.operate(leader, Request::Open(Vec::new()));
            }
        }
    }

    pub fn begin(&mut self, world: &mut World, cores: &[Core]) {
        world.reconnect();
        let has_slow_disks = self.dice.chance(0.25);
        let members = cores.iter().flat_map(|core| &core.members);
        self.spared = members.map(|&id| world.holders[id].server).collect();
        let mut seen = BTreeSet::new();
        for core in cores {
            // A server's faults are drawn once, with the first of its replicas.
            let mut firsts = core.all_holders(world);
            firsts.retain(|&id| seen.insert(world.holders[id].server));
            self.restart_some(world, cores, &firsts);
            if has_slow_disks && self.dice.chance(0.5) {
                self.slow_disks(world, &firsts);
            }
            for id in core.outsiders(world) {
                let is_alone = self.is_alone(world, id);
                for (fault, chance) in LastingFault::OUTSIDE_CORE {
                    let may =
                        if is_alone { fault.can_strike_alone() } else { firsts.contains(&id) };
                    if may && self.dice.chance(chance) && !self.of(id).contains(&LastingFault::Down)
                    {
                        self.afflict(world, core, id, fault);
                    }
                }
            }
        }
        if self.dice.chance(0.5) {
            for (place, one) in cores.iter().enumerate() {
                cores[..place].iter().for_each(|other| self.cut_between(world, cores, one, other));
            }
        }
    }

    /// Counts the hardest cases, which no single fault shows to have been drawn.
    pub fn count_hard_cases(&self, world: &mut World, core: &Core) {
        if self.slowest_sync(world, core) == SLOW_SYNC_MAX {
            world.oracle.paths.hit(Path::CoreHadSlowestSyncs);
        }
        let last_index = |&id: &HolderId| Some(world.status(id)?.last_index);
        let longest: Option<Vec<_>> = core.members.iter().map(last_index).collect();
        let is_ahead = |id: &HolderId| {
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
        for (id, faults) in self.by_holder {
            if faults.contains(&LastingFault::HangingDisk) {
                world.stop(id, Stop::PowerCut, 0);
            }
        }
    }

    /// Whether this holder's faults must spare the rest of its server.
    fn is_alone(&self, world: &World, id: HolderId) -> bool {
        self.spared.contains(&world.holders[id].server)
    }

    fn restart_some(&mut self, world: &mut World, cores: &[Core], holders: &[HolderId]) {
        let share = self.dice.pick(&[0.0, 0.3, 1.0]);
        for &id in holders {
            let needing = || cores.iter().filter(|core| core.needs_server_of(world, id));
            let may_reboot = needing().all(|core| core.may_reboot);
            let mates = world.housemates(id);
            let mut needed =
                needing().flat_map(|core| &core.members).filter(|it| mates.contains(it));
            let are_marked = needed.all(|&member| world.is_trusted(member));
            if (may_reboot || are_marked) && self.dice.chance(share) {
                self.note(world, id, LastingFault::Restarted);
                world.stop(id, if may_reboot { Stop::PowerCut } else { Stop::Kill }, 0);
            }
        }
    }

    fn slow_disks(&mut self, world: &mut World, holders: &[HolderId]) {
        let (share, is_uniform) = (self.dice.pick(&[0.5, 1.0]), self.dice.chance(0.5));
        let mut by = self.draw_slowness();
        for &id in holders {
            if self.dice.chance(share) {
                by = if is_uniform { by } else { self.draw_slowness() };
                self.note(world, id, LastingFault::SlowDisk);
                trace!(world, "{} syncs {} ms late", world.holders[id], by / MS);
                world.slow_disk(id, by, FOREVER);
                self.slowness.insert(world.holders[id].server, by);
            }
        }
    }

    fn draw_slowness(&mut self) -> Micros {
        if self.dice.chance(0.3) { SLOW_SYNC_MAX } else { self.dice.within(0..SLOW_SYNC_MAX) }
    }

    fn afflict(&mut self, world: &mut World, core: &Core, id: HolderId, fault: LastingFault) {
        let is_alone = self.is_alone(world, id);
        let victims = if is_alone { vec![id] } else { world.housemates(id) };
        let is_seated = |&id: &HolderId| world.seated(world.holders[id].node.shard).contains(&id);
        match fault {
            LastingFault::Down if is_alone => world.break_down(id, Breakdown::Now, FOREVER),
            LastingFault::Down => {
                world.stop(id, self.dice.pick(&[Stop::Kill, Stop::PowerCut]), FOREVER)
            }
            LastingFault::HalfConnected => {
                let (holder, others) = (world.ends([id]), core.all_holders(world));
                let deaf = self.some_of(world, &others, 0.5);
                let unheard =
                    if self.dice.chance(0.5) { deaf } else { self.some_of(world, &others, 0.5) };
                world.cut_one_way(holder, deaf, FOREVER);
                world.cut_one_way(unheard, holder, FOREVER);
            }
            // A former holder with an empty disk would be a second process in a seat.
            LastingFault::Doubted if !victims.iter().all(is_seated) => return,
            LastingFault::Doubted if is_alone => {
                let damages = [FolderDamage::RestoreCopy, FolderDamage::Wipe];
                world.damage_folder(id, self.dice.pick(&damages), 0);
            }
            LastingFault::Doubted => {
                let damages = [Damage::Copy, Damage::Copy, Damage::RestoreCopy, Damage::Wipe];
                world.damage(id, self.dice.pick(&damages), 0);
            }
            LastingFault::HangingDisk => {
                world.slow_disk(id, self.dice.scale(SLOW_SYNC_MAX..60 * SECOND), FOREVER);
            }
            LastingFault::StuckArchive => {
                world.jam_archive(id, self.dice.scale(1..200) - 1, FOREVER);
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
        victims.into_iter().for_each(|id| self.note(world, id, fault));
    }

    fn relapse(&mut self, world: &mut World, relapse @ (id, fault, period): Relapse) {
        let (lasting, respite) = (self.dice.within(0..period), self.dice.within(0..period));
        trace!(world, "{fault:?} strikes {} for {} ms", world.holders[id], lasting / MS);
        if fault == LastingFault::Flapping {
            world.cut(world.ends([id]), !world.ends([id]), lasting);
        } else if fault == LastingFault::Pausing {
            world.pause(id, self.dice.chance(0.5), lasting);
        } else {
            self.crash(world, id, lasting + 1);
        }
        self.relapses.add(world.now + lasting + respite, relapse);
    }

    fn crash(&mut self, world: &mut World, id: HolderId, down_max: Micros) {
        let lasting = self.dice.within(0..down_max);
        if self.is_alone(world, id) {
            world.break_down(id, Breakdown::Now, lasting);
        } else {
            world.stop(id, self.dice.pick(&[Stop::Kill, Stop::PowerCut]), lasting);
        }
    }

    /// Kills the paths between likely leaders, or a share of all paths, each way alike or not.
    /// A path that some core needs within itself is spared.
    fn cut_between(&mut self, world: &mut World, cores: &[Core], one: &Core, other: &Core) {
        let is_symmetric = self.dice.chance(0.5);
        let (share, between_leaders) =
            self.dice.pick(&[(0.0, 0.0), (0.0, 0.8), (0.3, 1.0), (0.7, 1.0), (0.9, 1.0)]);
        for &(from, to) in &[(one, other), (other, one)][..if is_symmetric { 1 } else { 2 }] {
            for sender in from.all_holders(world) {
                let may_lead = |id: HolderId| {
                    let node = world.holders[id].node;
                    node.seat == 0 || world.leader(node.shard) == Some(id)
                };
                let mut receivers = to.all_holders(world);
                receivers.retain(|&id| {
                    self.dice.chance(if may_lead(sender) && may_lead(id) {
                        between_leaders
                    } else {
                        share
                    })
                });
                let sharing = cores.iter().filter(|core| core.needs_server_of(world, sender));
                for core in sharing {
                    receivers.retain(|&id| !core.needs_server_of(world, id));
                }
                if !receivers.is_empty() {
                    self.note(world, sender, LastingFault::CutFromShards);
                    let (sender, receivers) = (world.ends([sender]), world.ends(receivers));
                    world.cut_one_way(sender, receivers, FOREVER);
                    if is_symmetric {
                        world.cut_one_way(receivers, sender, FOREVER);
                    }
                }
            }
        }
    }

    fn some_of(&mut self, world: &World, holders: &[HolderId], share: f64) -> Ends {
        world.ends(holders.iter().copied().filter(|_| self.dice.chance(share)))
    }

    fn note(&mut self, world: &mut World, id: HolderId, fault: LastingFault) {
        let faults = self.by_holder.entry(id).or_default();
        if !faults.contains(&fault) {
            faults.push(fault);
            trace!(world, "{} has a lasting fault: {fault:?}", world.holders[id]);
            world.oracle.paths.hit(Counted::Lasting(fault));
        }
    }
}
