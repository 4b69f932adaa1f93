//! Which fault strikes when.
//!
//! Anything may be stopped, paused or cut off at any time. Disks are the exception, because the
//! promises have limits there: fewer than half of a shard's are bad at once, and one that is rolled
//! back without a trace has peers who know better, unless the cluster is `strict`. A shared server's
//! disk counts against every shard that is on it.

use strum::EnumIter;
use tollgate_ledger::ShardId;
use tollgate_wire::{Node, Request, Settings};

use crate::{
    agenda::{Agenda, FOREVER, MS, Micros, SECOND},
    dice::Dice,
    paths::Counted,
    plan::Plan,
    workload::Workload,
    world::{
        Breakdown, Damage, Edit, Ends, FolderDamage, HolderId, Moment, Stop, Weather, World, trace,
    },
};

/// The longest that an ordinary fault lasts.
const LASTING_MAX: Micros = 3 * SECOND;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, EnumIter)]
pub enum Fault {
    /// Frames are lost, repeated, overtaken and delayed.
    Storm,
    /// A leader is cut from its followers only, and may carry on long after it is deposed.
    IsolateLeader,
    Partition,
    OneWayPartition,
    /// Single pairs of servers lose touch.
    PartialPartition,
    SeparateShards,
    /// What a server sends, or is sent, is held up and then arrives all at once.
    Stall,
    CutClients,
    RestartClient,
    FalseAlarm,
    Pause,
    Kill,
    PowerCut,
    /// A whole shard or the whole cluster loses power.
    Blackout,
    ClockJump,
    SlowDisk,
    FullDisk,
    StuckArchive,
    FailingDisk,
    Wipe,
    FlipBit,
    RestoreCopy,
    RollBack,
    /// Entries reach a bare majority; one of those forgets, and the rest of them go away.
    Trap,
    /// A minority misses much and is slow to copy it. Once it is back, others are struck.
    FallBehind,
    MoveSeat,
    /// A seat moves after a copy, which may be slow, or be called off.
    CopySeat,
    /// Every seat of a shard moves after a copy, each as soon as the last has its new holder.
    CopyShard,
    /// Two operators move seats of one shard at about the same time, perhaps the very same seat.
    RivalMoves,
    /// A server is down until all is healed, while other seats of its shard move.
    MissMoves,
    /// A server is restarted with an edited copy of the cluster's first file.
    OldFile,
    /// A machine is copied to another address, and later the old copy comes back.
    OldCopy,
    /// One seat and generation are given to two machines.
    Twin,
    HandOver,
    /// An operator lowers one of a shard's caps or its timeout of lots, or puts it back.
    SetCap,
    Terminate,
    /// One replica stops by itself, perhaps with a write or a snapshot in flight.
    Breakdown,
    /// One replica's own folder is damaged, wiped, or put back from an old copy.
    DamageFolder,
    DamageLog,
}

impl Fault {
    /// Whether it can leave a seat with a disk that lacks some of what the seat has promised.
    pub fn spoils_disks(self) -> bool {
        use Fault::*;
        self.changes_addresses()
            || matches!(self, Wipe | FlipBit | RestoreCopy | RollBack | Trap | FallBehind)
            || matches!(self, Twin | DamageFolder | DamageLog)
    }

    /// Whether it can give a seat to another machine, or mislead a replica about where one is.
    fn changes_addresses(self) -> bool {
        use Fault::*;
        matches!(self, MoveSeat | CopySeat | CopyShard | RivalMoves | MissMoves | OldFile | OldCopy)
    }
}

enum Step {
    /// The next fault is due. Clients get busy first, so that it has something to break.
    Announce,
    Strike(Fault, HolderId),
    Pounce(Moment, HolderId),
    /// The second half of the trap: this one forgets, and these go away.
    Spring(HolderId, Vec<HolderId>),
    /// It starts again with the mark of a process that came after its rollback.
    Restart(HolderId),
    /// An operator moves this holder's seat, without looking at what others are moving.
    Move(HolderId),
    /// An operator has these seats copied and moved in turn, without waiting for any to catch up.
    Copy(Vec<Node>),
    CallOff(ShardId),
    /// Those who reach one twin lose touch with those who reach the other.
    Divide(Ends),
}

pub struct Nemesis {
    faults: Vec<Fault>,
    gap: Micros,
    pouncing: f64,
    gentle: bool,
    dice: Dice,
    agenda: Agenda<Step>,
    /// A holder whose disk was rolled back without a trace. Nothing else may happen until all on
    /// that disk have rejoined.
    truce: Option<HolderId>,
}

impl Nemesis {
    pub fn new(plan: &Plan, now: Micros, dice: Dice) -> Self {
        let mut agenda = Agenda::default();
        agenda.add(now, Step::Announce);
        let Plan { fault_gap: gap, pouncing, gentle, .. } = *plan;
        Self { faults: plan.faults.clone(), gap, pouncing, gentle, dice, agenda, truce: None }
    }

    pub fn next_at(&self) -> Micros {
        self.agenda.next_at()
    }

    /// Whether a disk has gone back without a trace, so that no other fault is allowed yet.
    pub fn has_truce(&self, world: &World) -> bool {
        let is_doubtful = |id: HolderId| world.holders[id].doubtful;
        self.truce.is_some_and(|id| world.housemates(id).into_iter().any(is_doubtful))
    }

    /// Makes a fault within the next few messages of a delicate moment.
    pub fn pounce_soon(&mut self, world: &World, moment: Moment, holder: HolderId) {
        let wait = self.dice.scale(1..8 * (world.shape.latency + world.shape.sync_time));
        self.agenda.add(world.now + wait, Step::Pounce(moment, holder));
    }

    /// Does what is due, and looks out for delicate moments.
    pub fn act(&mut self, world: &mut World, workload: &mut Workload) {
        for (moment, holder) in std::mem::take(&mut world.moments) {
            // These come in such numbers that they would crowd out the others.
            if moment == Moment::Copy && self.dice.chance(0.3) {
                world.stall_copy(holder, self.dice.scale(MS..LASTING_MAX));
            }
            let common = matches!(moment, Moment::Snapshot | Moment::Checkpoint | Moment::Rejoin);
            if self.dice.chance(self.pouncing / if common { 8.0 } else { 1.0 }) {
                self.pounce_soon(world, moment, holder);
            }
        }
        while let Some((_, step)) = self.agenda.pop(world.now) {
            self.truce = self.truce.filter(|_| self.has_truce(world));
            match step {
                Step::Announce => self.announce(world, workload),
                _ if self.truce.is_some() || (self.gentle && !world.is_calm()) => {}
                Step::Strike(fault, victim) => _ = self.strike(world, workload, fault, victim),
                Step::Pounce(moment, holder) => self.pounce(world, workload, moment, holder),
                Step::Spring(forgetful, others) => self.spring(world, forgetful, others),
                Step::Restart(id) => world.stop(id, Stop::Kill, MS),
                Step::Divide(side) => world.cut(side, !(side | Ends::CLIENTS), LASTING_MAX / 2),
                Step::Copy(nodes) => self.copy_next(world, nodes),
                Step::CallOff(shard) => world.call_off(shard),
                Step::Move(id) => _ = move_carelessly(world, id),
            }
        }
    }

    fn announce(&mut self, world: &mut World, workload: &mut Workload) {
        let shard = self.any_shard(world);
        let (fault, victim) = (self.dice.pick(&self.faults), self.victim(world, shard));
        let going_back = [Fault::RestoreCopy, Fault::RollBack, Fault::Trap, Fault::DamageFolder];
        if self.faults.iter().any(|fault| going_back.contains(fault)) {
            world.seated(shard).into_iter().for_each(|holder| world.back_up(holder));
        }
        workload.surge(world.now, shard);
        self.agenda.add(world.now + self.dice.scale(100..30 * MS), Step::Strike(fault, victim));
        self.agenda.add(world.now + self.dice.within(0..2 * self.gap), Step::Announce);
    }

    fn pounce(
        &mut self,
        world: &mut World,
        workload: &mut Workload,
        moment: Moment,
        holder: HolderId,
    ) {
        // By the time that a revert is told, the cascade has gone on to other shards.
        let victim = match moment {
            Moment::Cascade => world.leader(self.any_shard(world)).unwrap_or(holder),
            _ if self.dice.chance(0.3) => self.victim(world, world.holders[holder].node.shard),
            _ => holder,
        };
        let fault = self.dice.pick(&self.faults);
        if self.strike(world, workload, fault, victim) {
            world.oracle.paths.hit(Counted::FaultDuring(moment));
        }
    }

    /// Says whether the fault could be made.
    fn strike(
        &mut self,
        world: &mut World,
        workload: &mut Workload,
        fault: Fault,
        id: HolderId,
    ) -> bool {
        let lasting = match self.dice.chance(0.3) {
            true => self.dice.scale(MS..LASTING_MAX),
            false => self.dice.scale(100 * MS..LASTING_MAX),
        };
        let node = world.holders[id].node;
        trace!(world, "{fault:?} strikes {} for {} ms", world.holders[id], lasting / MS);
        let mut made = true;
        match fault {
            Fault::Storm => world.set_weather(self.storm(), lasting),
            Fault::IsolateLeader => self.isolate_leader(world, node.shard, lasting),
            Fault::Partition
            | Fault::OneWayPartition
            | Fault::PartialPartition
            | Fault::SeparateShards
            | Fault::Stall
            | Fault::CutClients => self.obstruct(world, fault, id, lasting),
            Fault::RestartClient => workload.restart_client(world),
            Fault::FalseAlarm => {
                // A firewall that refuses a leader's followers may drop its packets too, or not.
                if world.leader(node.shard) == Some(id) && lasting.is_multiple_of(2) {
                    world.cut(world.ends([id]), world.ends(world.seated(node.shard)), lasting);
                }
                world.false_alarm(node);
            }
            Fault::Pause => world.pause(id, self.dice.chance(0.5), lasting),
            Fault::Kill => self.crash(world, id, Stop::Kill, lasting),
            Fault::PowerCut => self.crash(world, id, Stop::PowerCut, lasting),
            Fault::Blackout => self.black_out(world, node.shard, lasting),
            Fault::ClockJump => {
                let wall_ms = self.dice.scale(1..100_000_000) as i64 * self.dice.pick(&[-1, 1]);
                world.jump_clock(id, self.dice.scale(MS..20 * SECOND), wall_ms);
            }
            Fault::SlowDisk => {
                let by = self.dice.scale(5 * MS..SECOND);
                let others = self.some_of(&world.seated(node.shard));
                others
                    .into_iter()
                    .chain([id])
                    .for_each(|holder| world.slow_disk(holder, by, lasting));
            }
            Fault::FullDisk => world.fill_disk(id, lasting),
            Fault::StuckArchive => world.jam_archive(id, self.dice.scale(1..200) - 1, lasting),
            Fault::FailingDisk => world.fail_disk(id),
            Fault::Wipe => made = self.damage(world, id, Damage::Wipe, lasting / 4),
            Fault::FlipBit => made = self.damage(world, id, Damage::FlipBit, lasting / 4),
            Fault::RestoreCopy => made = self.damage(world, id, Damage::RestoreCopy, lasting / 4),
            Fault::RollBack => {
                let keeps_mark = world.shape.settings.strict && self.dice.chance(0.5);
                let damage = if keeps_mark { Damage::Revert } else { Damage::RollBack };
                made = self.damage(world, id, damage, lasting / 4);
            }
            Fault::Trap => made = self.lay_trap(world, node.shard),
            Fault::FallBehind => self.fall_behind(world, node.shard, lasting),
            Fault::MoveSeat => made = move_seat(world, id),
            Fault::CopySeat => made = self.copy_seat(world, node, lasting),
            Fault::CopyShard => {
                let seats = (0..world.shape.seats).map(|seat| Node { seat, ..node });
                self.copy_next(world, seats.collect());
            }
            Fault::RivalMoves => made = self.move_twice(world, id),
            Fault::MissMoves => made = self.miss_moves(world, id),
            Fault::OldFile => made = self.restart_with_old_file(world, id),
            Fault::OldCopy | Fault::Twin => made = self.duplicate(world, fault, id, lasting),
            Fault::HandOver => {
                let to =
                    self.dice.chance(0.5).then(|| self.dice.below(world.shape.seats.into()) as u8);
                world.operate(world.leader(node.shard).unwrap_or(id), Request::HandOver(to));
            }
            Fault::SetCap => {
                let change = self.cap_change(&world.shape.settings);
                world.operate(world.leader(node.shard).unwrap_or(id), Request::Set(vec![change]));
            }
            Fault::Terminate => world.terminate(id, lasting / 4),
            Fault::Breakdown => self.break_down(world, id, lasting),
            Fault::DamageFolder => made = self.damage_folder(world, id, lasting / 4),
            Fault::DamageLog => made = self.damage(world, id, Damage::FlipBitInLog, lasting / 4),
        }
        if made {
            world.oracle.paths.hit(Counted::Fault(fault));
        }
        made
    }

    /// No value rises above the cluster file's, since the history checker knows only those.
    fn cap_change(&mut self, settings: &Settings) -> (String, Option<u64>) {
        let caps = settings.caps;
        let (name, most) = self.dice.pick(&[
            ("caps.amount", caps.amount.0),
            ("caps.total", caps.total.0),
            ("caps.count", caps.count.into()),
            ("caps.age_ms", caps.age_ms),
            ("caps.depth", caps.depth.into()),
            ("caps.incoming", caps.incoming.0),
            ("pending_timeout_ms", settings.pending_timeout_ms),
        ]);
        let least = u64::from(name == "pending_timeout_ms");
        (name.into(), self.dice.chance(0.7).then(|| self.dice.within(least..most.min(200) + 1)))
    }

    fn storm(&mut self) -> Weather {
        let mut chance = || self.dice.pick(&[0.0, 0.01, 0.05, 0.3]);
        Weather { loss: chance(), repeat: chance(), stray: chance(), delay: chance(), garble: 0.0 }
    }

    fn isolate_leader(&mut self, world: &mut World, shard: ShardId, lasting: Micros) {
        let Some(leader) = world.leader(shard) else { return };
        world.cut(world.ends([leader]), world.ends(world.seated(shard)), lasting);
        if self.dice.chance(0.6) {
            world.hold_elections(leader, lasting);
        } else {
            world.reset_followers(leader);
        }
    }

    fn obstruct(&mut self, world: &mut World, fault: Fault, id: HolderId, lasting: Micros) {
        let own = world.seated(world.holders[id].node.shard);
        let other = world.ends(world.seated(self.any_shard(world)));
        let everyone = world.one_of_each_server();
        let among = if self.dice.chance(0.6) { &own } else { &everyone };
        let side = world.ends(self.some_of(among)) | world.ends([id]);
        let rest = !(side | Ends::CLIENTS);
        let (from, to) = self.dice.pick(&[(side, rest), (rest, side)]);
        match fault {
            Fault::Partition => world.cut(from, to, lasting),
            Fault::OneWayPartition => world.cut_one_way(from, to, lasting),
            Fault::PartialPartition => {
                for holder in self.some_of(among) {
                    world.cut(world.ends([holder]), world.ends([self.dice.pick(among)]), lasting);
                }
            }
            Fault::SeparateShards if self.dice.chance(0.5) => {
                world.cut(world.ends(own), other, lasting)
            }
            Fault::SeparateShards => world.cut_one_way(world.ends(own), other, lasting),
            Fault::Stall => {
                let (one, far) = (world.ends([id]), self.dice.pick(&[other, rest, Ends::CLIENTS]));
                let (from, to) = self.dice.pick(&[(one, far), (far, one)]);
                world.stall(from, to, lasting.min(2 * SECOND));
            }
            _ => world.cut(Ends::CLIENTS, side, lasting),
        }
    }

    fn crash(&mut self, world: &mut World, id: HolderId, how: Stop, lasting: Micros) {
        if self.dice.chance(0.5) {
            world.stop_within_turn(id, how, lasting);
        } else {
            world.stop(id, how, lasting);
        }
    }

    fn black_out(&mut self, world: &mut World, shard: ShardId, lasting: Micros) {
        let all = self.dice.chance(0.3);
        for id in world.one_of_each_server() {
            let is_of_shard = |id: HolderId| world.holders[id].node.shard == shard;
            if all || world.housemates(id).into_iter().any(is_of_shard) {
                world.stop(id, Stop::PowerCut, self.dice.within(0..lasting));
            }
        }
    }

    fn damage(&mut self, world: &mut World, id: HolderId, damage: Damage, lasting: Micros) -> bool {
        let needs_witnesses = damage == Damage::RollBack && !world.shape.settings.strict;
        let may = may_spoil_disk(world, id) && (!needs_witnesses || world.is_calm());
        if may {
            self.truce = needs_witnesses.then_some(id);
            world.damage(id, damage, lasting);
        }
        may
    }

    fn damage_folder(&mut self, world: &mut World, id: HolderId, lasting: Micros) -> bool {
        let may = may_spoil(world, &world.with_future_copies(id));
        if may {
            let damages = [FolderDamage::Wipe, FolderDamage::FlipBit, FolderDamage::RestoreCopy];
            world.damage_folder(id, self.dice.pick(&damages), lasting);
        }
        may
    }

    /// Half the time, the disk's work under way outlasts the pause before the next start.
    fn break_down(&mut self, world: &mut World, id: HolderId, lasting: Micros) {
        let ways =
            [Breakdown::Now, Breakdown::WhileSyncing, Breakdown::WhileSaving, Breakdown::Panic];
        let mut pause = lasting / 4;
        if self.dice.chance(0.5) {
            let by = self.dice.scale(5 * MS..300 * MS);
            world.slow_disk(id, by, lasting);
            pause = self.dice.within(0..by);
        }
        world.break_down(id, self.dice.pick(&ways), pause);
    }

    fn copy_seat(&mut self, world: &mut World, node: Node, lasting: Micros) -> bool {
        if self.dice.chance(0.2) {
            self.agenda.add(world.now + lasting / 8, Step::CallOff(node.shard));
        }
        may_spoil_seat(world, node) && world.has_room() && world.copy_seat(node)
    }

    fn copy_next(&mut self, world: &mut World, mut nodes: Vec<Node>) {
        let Some(&node) = nodes.last().filter(|_| world.shape.seats > 1) else { return };
        let may = !nodes.iter().any(|&it| world.is_being_copied(it))
            && world.joiner(node.shard).is_none()
            && world.lacks_only_moved_disks(node)
            && world.has_room();
        if may && world.copy_seat(node) {
            nodes.pop();
        }
        self.agenda.add(world.now + self.dice.scale(MS..100 * MS), Step::Copy(nodes));
    }

    fn move_twice(&mut self, world: &mut World, id: HolderId) -> bool {
        let other = self.dice.pick(&world.seated(world.holders[id].node.shard));
        self.agenda.add(world.now + self.dice.scale(1..200 * MS) - 1, Step::Move(other));
        move_seat(world, id)
    }

    fn miss_moves(&mut self, world: &mut World, away: HolderId) -> bool {
        let mut others = world.seated(world.holders[away].node.shard);
        others.retain(|&id| id != away);
        // Of fewer seats, none can move while one is away.
        let may = world.shape.seats == 5;
        if may {
            world.stop(away, Stop::PowerCut, FOREVER);
            for id in others {
                self.agenda.add(world.now + self.dice.within(0..2 * SECOND), Step::Move(id));
            }
        }
        may
    }

    fn restart_with_old_file(&mut self, world: &mut World, id: HolderId) -> bool {
        let edit = self.dice.pick(&[Edit::Nothing, Edit::WrongAddresses, Edit::EmptyFolder]);
        let may = edit != Edit::EmptyFolder || may_spoil_disk(world, id);
        if may {
            world.restart_with_old_file(id, edit);
        }
        may
    }

    fn duplicate(
        &mut self,
        world: &mut World,
        fault: Fault,
        id: HolderId,
        lasting: Micros,
    ) -> bool {
        let may = may_spoil_disk(world, id) && world.has_room() && world.is_uncontested(id);
        if may && fault == Fault::OldCopy {
            world.readdress(id, lasting);
        } else if may {
            let unaware = world
                .ends(world.one_of_each_server().into_iter().filter(|_| self.dice.chance(0.5)));
            world.start_twin(id, self.dice.chance(0.5), unaware);
            self.agenda.add(world.now + lasting, Step::Divide(unaware | world.ends([id])));
        }
        may
    }

    fn fall_behind(&mut self, world: &mut World, shard: ShardId, lasting: Micros) {
        let mut seated = world.seated(shard);
        let first = self.dice.below(seated.len());
        seated.rotate_left(first);
        let (behind, others) = seated.split_at(seated.len() / 2);
        for (&laggard, &other) in behind.iter().zip(others) {
            let away = self.dice.within(lasting / 2..lasting);
            world.cut(world.ends([laggard]), world.ends(seated.clone()), away);
            world.stall_copy(laggard, away + self.dice.within(0..2 * LASTING_MAX));
            let fault = self.dice.pick(&[Fault::PowerCut, Fault::Kill, Fault::Wipe]);
            let at = world.now + away + self.dice.scale(MS..SECOND);
            self.agenda.add(at, Step::Strike(fault, other));
        }
    }

    fn lay_trap(&mut self, world: &mut World, shard: ShardId) -> bool {
        let Some(leader) = world.leader(shard).filter(|_| world.shape.seats > 1) else {
            return false;
        };
        let mut followers = world.seated(shard);
        followers.retain(|&holder| holder != leader);
        let first = self.dice.below(followers.len());
        followers.rotate_left(first);
        let (informed, ignorant) = followers.split_at(followers.len() / 2);
        let mut others: Vec<_> = informed.iter().copied().chain([leader]).collect();
        let lasting = self.dice.scale(10 * MS..200 * MS);
        world.cut(world.ends(others.clone()), world.ends(ignorant.to_vec()), lasting + 1);
        let forgetful = others.swap_remove(self.dice.below(others.len()));
        if world.shape.settings.strict && self.dice.chance(0.8) {
            // The worst moment, since those who are cut off know of nothing later.
            world.back_up_only_now(forgetful);
        }
        self.agenda.add(world.now + lasting, Step::Spring(forgetful, others));
        true
    }

    fn spring(&mut self, world: &mut World, forgetful: HolderId, others: Vec<HolderId>) {
        let settings = &world.shape.settings;
        let lasting = (settings.rejoin_grace_ms + 4 * settings.election_timeout_ms) * MS;
        let damages = match settings.strict {
            true => &[
                Damage::Wipe,
                Damage::RestoreCopy,
                Damage::RollBack,
                Damage::RollBack,
                Damage::Revert,
                Damage::Revert,
            ][..],
            false => &[Damage::Wipe, Damage::RestoreCopy, Damage::RestoreCopy],
        };
        let damage = self.dice.pick(damages);
        if !self.damage(world, forgetful, damage, MS) {
            return;
        }
        others.into_iter().for_each(|holder| world.stop(holder, Stop::PowerCut, lasting));
        if damage == Damage::RollBack && self.dice.chance(0.5) {
            let at = world.now + self.dice.scale(2 * MS..200 * MS);
            self.agenda.add(at, Step::Restart(forgetful));
        }
    }

    /// The shard's leader as often as not, or else its joiner.
    fn victim(&mut self, world: &World, shard: ShardId) -> HolderId {
        if let Some(joiner) = world.joiner(shard).filter(|_| self.dice.chance(0.3)) {
            return joiner;
        }
        let leader = world.leader(shard).filter(|_| self.dice.chance(0.5));
        leader.unwrap_or_else(|| self.dice.pick(&world.seated(shard)))
    }

    fn any_shard(&mut self, world: &World) -> ShardId {
        self.dice.below(world.shape.shards.into()) as ShardId
    }

    fn some_of(&mut self, holders: &[HolderId]) -> Vec<HolderId> {
        holders.iter().copied().filter(|_| self.dice.chance(0.35)).collect()
    }
}

fn move_seat(world: &mut World, id: HolderId) -> bool {
    let node = world.holders[id].node;
    let may = if world.holders[id].is_joiner {
        may_spoil_seat(world, node)
    } else {
        may_spoil(world, &[id])
    };
    may && world.has_room() && world.move_seat(node)
}

fn may_spoil_seat(world: &World, node: Node) -> bool {
    may_spoil(world, &[world.seated(node.shard)[usize::from(node.seat)]])
}

/// It is for the shard's leader to refuse a move that would leave too few disks.
fn move_carelessly(world: &mut World, id: HolderId) -> bool {
    let node = world.holders[id].node;
    world.lacks_only_moved_disks(node) && world.has_room() && world.move_seat(node)
}

/// Whether every shard on this holder's disk could do without that disk.
pub fn may_spoil_disk(world: &World, id: HolderId) -> bool {
    may_spoil(world, &world.housemates(id))
}

/// Whether their shards could repair these holders' data as well as what is bad already.
fn may_spoil(world: &World, spoilt: &[HolderId]) -> bool {
    spoilt.iter().all(|id| {
        let seated = world.seated(world.holders[*id].node.shard);
        let is_bad = |other: &&HolderId| {
            let holder = &world.holders[**other];
            spoilt.contains(other) || holder.doubtful || world.is_being_copied(holder.node)
        };
        // A joiner's disk counts for nothing yet.
        world.holders[*id].is_joiner
            || (seated.contains(id) && seated.iter().filter(is_bad).count() <= seated.len() / 2)
    })
}
