//! All that can be done to a world. Each trouble lasts for a given time, or until it is healed.

use tollgate_storage::MemoryDisk;
use tollgate_wire::{Fault, Node, Request};

use super::{Ends, Host, HostId, Weather, World, network::Obstacle, process::Input, trace};
use crate::agenda::{MS, Micros, SECOND};

/// How long the server lets a replica drain.
const DRAIN_MAX: Micros = 5 * SECOND;
/// More steps than an append and a snapshot take together, so that some crashes come after both.
const DISK_STEPS_MAX: u64 = 24;
const BACKUPS_MAX: usize = 3;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stop {
    /// Connections are reset, and what was written is kept though it is not yet durable.
    Kill,
    /// Nobody is told, and any part of what was not synced is lost.
    PowerCut,
}

/// What can happen to the disk of a host that has stopped.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Damage {
    Wipe,
    FlipBit,
    /// The folder is replaced by a copy of itself, which loses nothing but is doubted.
    Copy,
    /// An older copy of the folder is put back.
    RestoreCopy,
    /// The whole volume goes back in time, without a trace.
    RollBack,
}

impl World {
    /// Loses what passes between two sets of ends, both ways.
    pub fn cut(&mut self, one: Ends, other: Ends, lasting: Micros) {
        self.cut_one_way(one, other, lasting);
        self.cut_one_way(other, one, lasting);
    }

    pub fn cut_one_way(&mut self, from: Ends, to: Ends, lasting: Micros) {
        let until = self.now + lasting;
        self.network.obstacles.push(Obstacle { from, to, until, stalls: false });
    }

    /// Holds up what passes one way, and then delivers it all. Healing does not hasten that.
    pub fn stall(&mut self, from: Ends, to: Ends, lasting: Micros) {
        let until = self.now + lasting;
        self.network.obstacles.push(Obstacle { from, to, until, stalls: true });
    }

    pub fn set_weather(&mut self, weather: Weather, lasting: Micros) {
        self.network.weather = (weather, self.now + lasting);
    }

    /// Tells a host that `peer` has refused its dial, though nothing is wrong.
    pub fn false_alarm(&mut self, id: HostId, peer: Node) {
        self.oracle.misled = true;
        let generation = super::host::generation(&self.hosts[id].cluster, peer);
        self.deliver(id, Input::PeerGone(peer, generation));
    }

    /// Resets the connections of a leader's followers with it. It is not told, and still runs.
    pub fn reset_followers(&mut self, leader: HostId) {
        let node = self.hosts[leader].node;
        for id in self.seated(node.shard).into_iter().filter(|&id| id != leader) {
            self.deliver(id, Input::PeerLost(node));
        }
    }

    /// Stops a host's process, perhaps in the middle of a write, and starts it again later.
    pub fn stop(&mut self, id: HostId, how: Stop, lasting: Micros) {
        trace!(self, "{} stops: {how:?} for {} ms", self.hosts[id], lasting / MS);
        let host = &mut self.hosts[id];
        let was_running = host.process.is_some();
        if let Some(process) = host.process.take() {
            host.disk.fail_after(self.dice.scale(1..DISK_STEPS_MAX) - 1);
            process.abandon(self.dice.chance(0.5));
        }
        (host.powered, host.failing) = (how == Stop::Kill, false);
        match how {
            Stop::Kill => host.disk.heal(),
            Stop::PowerCut => host.disk.crash(self.dice.any()),
        }
        if was_running && how == Stop::Kill {
            (0..self.hosts.len()).for_each(|peer| self.reset_connection(id, peer));
            self.reset_sessions(id);
        }
        self.start_after(id, lasting);
    }

    /// SIGTERM: the replica hands over, stops, and is started again later.
    pub fn terminate(&mut self, id: HostId, lasting: Micros) {
        if let Some(process) = &mut self.hosts[id].process {
            process.terminating.get_or_insert((self.now + DRAIN_MAX, lasting));
            self.deliver(id, Input::Drain);
        }
    }

    pub fn pause(&mut self, id: HostId, lasting: Micros) {
        if let Some(process) = &mut self.hosts[id].process {
            process.paused_until = self.now + lasting;
        }
    }

    /// Keeps a replica from standing for election, and a leader from stepping down.
    pub fn hold_elections(&mut self, id: HostId, lasting: Micros) {
        self.oracle.misled |= lasting > 0;
        self.operate(id, Request::Fault(Fault::HoldElections(lasting / MS)));
    }

    /// Makes a host's monotonic clock leap ahead, and its wall clock go either way.
    pub fn jump_clock(&mut self, id: HostId, ahead: Micros, wall_ms: i64) {
        self.oracle.misled |= ahead > 0;
        let clock = &mut self.hosts[id].clock;
        clock.leapt += ahead;
        clock.wall_leapt_ms += wall_ms;
        self.set_alarm(id, self.now);
    }

    pub fn slow_disk(&mut self, id: HostId, by: Micros, lasting: Micros) {
        self.hosts[id].slow = (self.now + lasting, by);
    }

    /// Keeps a host from getting a peer's snapshot, as if the history were very long.
    pub fn stall_copy(&mut self, id: HostId, lasting: Micros) {
        self.hosts[id].copy_stalled_until = self.now + lasting;
    }

    pub fn fill_disk(&mut self, id: HostId, lasting: Micros) {
        self.hosts[id].full_until = self.now + lasting;
    }

    /// Makes one of the disk's next steps fail.
    pub fn fail_disk(&mut self, id: HostId) {
        self.hosts[id].failing = true;
        self.hosts[id].disk.fail_after(self.dice.within(0..DISK_STEPS_MAX));
    }

    /// Keeps the disk as it is now, for a later restore or rollback.
    pub fn back_up(&mut self, id: HostId) {
        let host = &mut self.hosts[id];
        if host.backups.len() == BACKUPS_MAX {
            host.backups.remove(self.dice.below(BACKUPS_MAX));
        }
        host.backups.push_back(host.disk.image());
    }

    /// Cuts a host's power, and damages its disk before it returns.
    pub fn damage(&mut self, id: HostId, damage: Damage, lasting: Micros) {
        self.stop(id, Stop::PowerCut, lasting);
        let host = &mut self.hosts[id];
        host.doubtful = true;
        let backup = self.dice.try_pick(host.backups.make_contiguous());
        match (damage, backup) {
            (Damage::FlipBit, _) => _ = host.disk.flip_bit(self.dice.any()),
            (Damage::Copy, _) => host.disk = host.disk.copy(),
            (Damage::RestoreCopy, Some(backup)) => host.disk = backup.copy(),
            (Damage::RollBack, Some(backup)) => host.disk = backup.image(),
            (Damage::Wipe, _) | (_, None) => host.disk = MemoryDisk::default(),
        }
    }

    /// Sets a retention, and restarts most hosts on it. The others read it when they next start.
    pub fn set_retention(&mut self, period: Micros) {
        let hours = Some(period as f64 / (3_600 * SECOND) as f64);
        (self.shape.settings.retention_hours, self.cluster.settings.retention_hours) =
            (hours, hours);
        for id in 0..self.hosts.len() {
            self.hosts[id].cluster.settings.retention_hours = hours;
            if self.dice.chance(0.9) {
                self.stop(id, Stop::Kill, MS);
            }
        }
    }

    /// Whether every seat's holder is well, and the network too.
    pub fn is_calm(&self) -> bool {
        self.network.is_calm(self.now)
            && self.operator.misinformed.is_empty()
            && self.all_seated().all(|host| host.is_well(self.now))
    }

    /// Stops the processes that are bound to stop soon, after a SIGTERM or an error of their disk.
    pub fn stop_the_dying(&mut self) {
        for id in 0..self.hosts.len() {
            let Host { process, failing, .. } = &self.hosts[id];
            if process.as_ref().is_some_and(|process| *failing || process.terminating.is_some()) {
                self.stop(id, Stop::Kill, 0);
            }
        }
    }

    /// Whether no cut lies on the path from one host to another.
    pub fn reaches(&self, from: HostId, to: HostId) -> bool {
        self.network.is_open(self.now, from, to)
    }

    /// The longest that the network has held up a path between two replicas.
    pub fn longest_delay(&self) -> Micros {
        self.network.longest_delay
    }

    /// When the last frame arrives that later ones must queue behind.
    pub fn unblocked_at(&self) -> Micros {
        self.network.last_arrival().max(self.now)
    }

    /// Ends all trouble with the network.
    pub fn reconnect(&mut self) {
        self.network.obstacles.clear();
        self.set_weather(Weather::default(), 0);
    }

    /// Ends all trouble, and starts every host that is down.
    pub fn heal(&mut self) {
        trace!(self, "all is healed");
        self.reconnect();
        self.end_contests();
        for id in 0..self.hosts.len() {
            let host = &mut self.hosts[id];
            (host.full_until, host.slow, host.failing) = (0, (0, 0), false);
            host.copy_stalled_until = 0;
            host.disk.heal();
            match &mut host.process {
                Some(process) => {
                    process.paused_until = 0;
                    if let Some((_, down_for)) = &mut process.terminating {
                        *down_for = 0;
                    }
                    self.hold_elections(id, 0);
                    self.set_alarm(id, self.now);
                }
                None => self.start_after(id, 0),
            }
        }
    }
}
