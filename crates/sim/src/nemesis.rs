//! Which fault strikes when.
//!
//! Anything may be stopped, paused or cut off at any time. Disks are the exception, because the
//! promises have limits there: fewer than half of a shard's are bad at once, and one that is rolled
//! back without a trace has peers who know better, unless the cluster is `strict`.

use strum::EnumIter;
use tollgate_ledger::ShardId;
use tollgate_wire::{Request, Settings};

use crate::{
    agenda::{Agenda, FOREVER, MS, Micros, SECOND},
    dice::Dice,
    paths::Counted,
    plan::Plan,
    workload::Workload,
    world::{Damage, Edit, Ends, HostId, Moment, Stop, Weather, World, trace},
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
    /// Single pairs of hosts lose touch.
    PartialPartition,
    SeparateShards,
    /// What a host sends, or is sent, is held up and then arrives all at once.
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
    /// Two operators move seats of one shard at about the same time, perhaps the very same seat.
    RivalMoves,
    /// A host is down until all is healed, while other seats of its shard move.
    MissMoves,
    /// A host is restarted with an edited copy of the cluster's first file.
    OldFile,
    /// A machine is copied to another address, and later the old copy comes back.
    OldCopy,
    /// One seat and generation are given to two machines.
    Twin,
    HandOver,
    /// An operator lowers one of a shard's caps or its timeout of lots, or puts it back.
    SetCap,
    Terminate,
}

enum Step {
    /// The next fault is due. Clients get busy first, so that it has something to break.
    Announce,
    Strike(Fault, HostId),
    Pounce(Moment, HostId),
    /// The second half of the trap: this one forgets, and these go away.
    Spring(HostId, Vec<HostId>),
    /// An operator moves this host's seat, without looking at what others are moving.
    Move(HostId),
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
    /// A host that was rolled back without a trace. Nothing else may happen until it has rejoined.
    truce: Option<HostId>,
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
        self.truce.is_some_and(|host| world.hosts[host].doubtful)
    }

    /// Does what is due, and looks out for delicate moments.
    pub fn act(&mut self, world: &mut World, workload: &mut Workload) {
        for (moment, host) in world.moments.drain(..) {
            // These come in such numbers that they would crowd out the others.
            let common = matches!(moment, Moment::Snapshot | Moment::Checkpoint | Moment::Rejoin);
            if self.dice.chance(self.pouncing / if common { 8.0 } else { 1.0 }) {
                let wait = self.dice.scale(1..8 * (world.shape.latency + world.shape.sync_time));
                self.agenda.add(world.now + wait, Step::Pounce(moment, host));
            }
        }
        while let Some((_, step)) = self.agenda.pop(world.now) {
            self.truce.take_if(|host| !world.hosts[*host].doubtful);
            match step {
                Step::Announce => self.announce(world, workload),
                _ if self.truce.is_some() || (self.gentle && !world.is_calm()) => {}
                Step::Strike(fault, victim) => _ = self.strike(world, workload, fault, victim),
                Step::Pounce(moment, host) => self.pounce(world, workload, moment, host),
                Step::Spring(forgetful, others) => self.spring(world, forgetful, others),
                Step::Divide(side) => world.cut(side, !(side | Ends::CLIENTS), LASTING_MAX / 2),
                Step::Move(id) => _ = move_carelessly(world, id),
            }
        }
    }

    fn announce(&mut self, world: &mut World, workload: &mut Workload) {
        let shard = self.any_shard(world);
        let (fault, victim) = (self.dice.pick(&self.faults), self.victim(world, shard));
        let goes_back =
            |it: &Fault| matches!(it, Fault::RestoreCopy | Fault::RollBack | Fault::Trap);
        if self.faults.iter().any(goes_back) {
            world.seated(shard).into_iter().for_each(|host| world.back_up(host));
        }
        workload.surge(world.now, shard);
        self.agenda.add(world.now + self.dice.scale(100..30 * MS), Step::Strike(fault, victim));
        self.agenda.add(world.now + self.dice.within(0..2 * self.gap), Step::Announce);
    }

    fn pounce(&mut self, world: &mut World, workload: &mut Workload, moment: Moment, host: HostId) {
        // By the time that a revert is told, the cascade has gone on to other shards.
        let victim = match moment {
            Moment::Cascade => world.leader(self.any_shard(world)).unwrap_or(host),
            _ if self.dice.chance(0.3) => self.victim(world, world.hosts[host].node.shard),
            _ => host,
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
        id: HostId,
    ) -> bool {
        let lasting = match self.dice.chance(0.3) {
            true => self.dice.scale(MS..LASTING_MAX),
            false => self.dice.scale(100 * MS..LASTING_MAX),
        };
        let node = world.hosts[id].node;
        trace!(world, "{fault:?} strikes {} for {} ms", world.hosts[id], lasting / MS);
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
            Fault::FalseAlarm => (0..world.hosts.len()).for_each(|it| world.false_alarm(it, node)),
            Fault::Pause => world.pause(id, lasting),
            Fault::Kill => world.stop(id, Stop::Kill, lasting),
            Fault::PowerCut => world.stop(id, Stop::PowerCut, lasting),
            Fault::Blackout => self.black_out(world, node.shard, lasting),
            Fault::ClockJump => {
                let wall_ms = self.dice.scale(1..100_000_000) as i64 * self.dice.pick(&[-1, 1]);
                world.jump_clock(id, self.dice.scale(MS..20 * SECOND), wall_ms);
            }
            Fault::SlowDisk => {
                let by = self.dice.scale(5 * MS..SECOND);
                let others = self.some_of(&world.seated(node.shard));
                others.into_iter().chain([id]).for_each(|host| world.slow_disk(host, by, lasting));
            }
            Fault::FullDisk => world.fill_disk(id, lasting),
            Fault::FailingDisk => world.fail_disk(id),
            Fault::Wipe => made = self.damage(world, id, Damage::Wipe, lasting / 4),
            Fault::FlipBit => made = self.damage(world, id, Damage::FlipBit, lasting / 4),
            Fault::RestoreCopy => made = self.damage(world, id, Damage::RestoreCopy, lasting / 4),
            Fault::RollBack => made = self.damage(world, id, Damage::RollBack, lasting / 4),
            Fault::Trap => made = self.lay_trap(world, node.shard),
            Fault::FallBehind => self.fall_behind(world, node.shard, lasting),
            Fault::MoveSeat => made = move_seat(world, id),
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
        world.cut(Ends::of([leader]), Ends::of(world.seated(shard)), lasting);
        if self.dice.chance(0.6) {
            world.hold_elections(leader, lasting);
        } else {
            world.reset_followers(leader);
        }
    }

    fn obstruct(&mut self, world: &mut World, fault: Fault, id: HostId, lasting: Micros) {
        let own = world.seated(world.hosts[id].node.shard);
        let other = Ends::of(world.seated(self.any_shard(world)));
        let everyone: Vec<HostId> = (0..world.hosts.len()).collect();
        let among = if self.dice.chance(0.6) { &own } else { &everyone };
        let side = Ends::of(self.some_of(among)) | Ends::of([id]);
        let rest = !(side | Ends::CLIENTS);
        let (from, to) = self.dice.pick(&[(side, rest), (rest, side)]);
        match fault {
            Fault::Partition => world.cut(from, to, lasting),
            Fault::OneWayPartition => world.cut_one_way(from, to, lasting),
            Fault::PartialPartition => {
                for host in self.some_of(among) {
                    world.cut(Ends::of([host]), Ends::of([self.dice.pick(among)]), lasting);
                }
            }
            Fault::SeparateShards if self.dice.chance(0.5) => {
                world.cut(Ends::of(own), other, lasting)
            }
            Fault::SeparateShards => world.cut_one_way(Ends::of(own), other, lasting),
            Fault::Stall => {
                let (one, far) = (Ends::of([id]), self.dice.pick(&[other, rest, Ends::CLIENTS]));
                let (from, to) = self.dice.pick(&[(one, far), (far, one)]);
                world.stall(from, to, lasting.min(2 * SECOND));
            }
            _ => world.cut(Ends::CLIENTS, side, lasting),
        }
    }

    fn black_out(&mut self, world: &mut World, shard: ShardId, lasting: Micros) {
        let all = self.dice.chance(0.3);
        for id in 0..world.hosts.len() {
            if all || world.hosts[id].node.shard == shard {
                world.stop(id, Stop::PowerCut, self.dice.within(0..lasting));
            }
        }
    }

    fn damage(&mut self, world: &mut World, id: HostId, damage: Damage, lasting: Micros) -> bool {
        let needs_witnesses = damage == Damage::RollBack && !world.shape.settings.strict;
        let may = may_spoil(world, id) && (!needs_witnesses || world.is_calm());
        if may {
            self.truce = needs_witnesses.then_some(id);
            world.damage(id, damage, lasting);
        }
        may
    }

    fn move_twice(&mut self, world: &mut World, id: HostId) -> bool {
        let other = self.dice.pick(&world.seated(world.hosts[id].node.shard));
        self.agenda.add(world.now + self.dice.scale(1..200 * MS) - 1, Step::Move(other));
        move_seat(world, id)
    }

    fn miss_moves(&mut self, world: &mut World, away: HostId) -> bool {
        let mut others = world.seated(world.hosts[away].node.shard);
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

    fn restart_with_old_file(&mut self, world: &mut World, id: HostId) -> bool {
        let edit = self.dice.pick(&[Edit::Nothing, Edit::WrongAddresses, Edit::EmptyFolder]);
        let may = edit != Edit::EmptyFolder || may_spoil(world, id);
        if may {
            world.restart_with_old_file(id, edit);
        }
        may
    }

    fn duplicate(&mut self, world: &mut World, fault: Fault, id: HostId, lasting: Micros) -> bool {
        let may = may_spoil(world, id) && world.has_room() && world.is_uncontested(id);
        if may && fault == Fault::OldCopy {
            world.readdress(id, lasting);
        } else if may {
            let unaware = Ends::of((0..world.hosts.len()).filter(|_| self.dice.chance(0.5)));
            world.start_twin(id, self.dice.chance(0.5), unaware);
            self.agenda.add(world.now + lasting, Step::Divide(unaware | Ends::of([id])));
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
            world.cut(Ends::of([laggard]), Ends::of(seated.clone()), away);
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
        followers.retain(|&host| host != leader);
        let first = self.dice.below(followers.len());
        followers.rotate_left(first);
        let (informed, ignorant) = followers.split_at(followers.len() / 2);
        let mut others: Vec<_> = informed.iter().copied().chain([leader]).collect();
        let lasting = self.dice.scale(10 * MS..200 * MS);
        world.cut(Ends::of(others.clone()), Ends::of(ignorant.to_vec()), lasting + 1);
        let forgetful = others.swap_remove(self.dice.below(others.len()));
        self.agenda.add(world.now + lasting, Step::Spring(forgetful, others));
        true
    }

    fn spring(&mut self, world: &mut World, forgetful: HostId, others: Vec<HostId>) {
        let settings = &world.shape.settings;
        let lasting = (settings.rejoin_grace_ms + 4 * settings.election_timeout_ms) * MS;
        let traceless = if settings.strict { Damage::RollBack } else { Damage::RestoreCopy };
        let damage = self.dice.pick(&[Damage::Wipe, Damage::RestoreCopy, traceless]);
        if self.damage(world, forgetful, damage, MS) {
            others.into_iter().for_each(|host| world.stop(host, Stop::PowerCut, lasting));
        }
    }

    /// The shard's leader as often as not.
    fn victim(&mut self, world: &World, shard: ShardId) -> HostId {
        let leader = world.leader(shard).filter(|_| self.dice.chance(0.5));
        leader.unwrap_or_else(|| self.dice.pick(&world.seated(shard)))
    }

    fn any_shard(&mut self, world: &World) -> ShardId {
        self.dice.below(world.shape.shards.into()) as ShardId
    }

    fn some_of(&mut self, hosts: &[HostId]) -> Vec<HostId> {
        hosts.iter().copied().filter(|_| self.dice.chance(0.35)).collect()
    }
}

fn move_seat(world: &mut World, id: HostId) -> bool {
    may_spoil(world, id) && world.has_room() && world.move_seat(world.hosts[id].node)
}

/// It is for the shard's leader to refuse a move that would leave too few disks.
fn move_carelessly(world: &mut World, id: HostId) -> bool {
    let node = world.hosts[id].node;
    world.lacks_only_moved_disks(node) && world.has_room() && world.move_seat(node)
}

/// Whether the shard could repair this host's disk as well as those that are bad already.
fn may_spoil(world: &World, id: HostId) -> bool {
    let seated = world.seated(world.hosts[id].node.shard);
    let bad = seated.iter().filter(|&&host| host == id || world.hosts[host].doubtful).count();
    seated.contains(&id) && bad <= seated.len() / 2
}
