//! A life in which one shard gets two histories, and pays others in both.
//!
//! Random rollbacks seldom lose a commit, since some other shard has a record of it and the inquiry stops there.
//! So here money flows along one *route* of shards, and those go back together, or one by one just behind the
//! money. The first of them then pays along another route, and some of the later disks return.
//! Each step may be left out, or be done to only some of a shard's disks.

use tollgate_ledger::ShardId;
use tollgate_wire::Request;

use super::Run;
use crate::{
    agenda::{FOREVER, MS, Micros, SECOND},
    dice::Dice,
    nemesis::Nemesis,
    plan::Plan,
    world::{Ends, HolderId, Stop},
};

struct Fork<'a> {
    run: &'a mut Run,
    plan: &'a Plan,
    dice: &'a mut Dice,
    /// How likely each disk is to be left out of what is done to its shard.
    disorder: f64,
}

impl Run {
    pub(super) fn live_with_fork(&mut self, plan: &Plan, dice: &mut Dice) {
        self.world.oracle.expect_lost_commits();
        self.start();
        self.workload.fund_wallets(&mut self.world);
        self.pass(SECOND / 2);
        if dice.chance(0.25) {
            self.nemesis = Some(Nemesis::new(plan, self.world.now, dice.fork()));
        }
        let disorder = dice.pick(&[0.0, 0.0, 0.0, 0.15]);
        Fork { run: self, plan, dice, disorder }.play();
    }
}

impl Fork<'_> {
    fn play(&mut self) {
        let mut shards = Vec::from_iter(0..self.plan.shape.shards);
        self.dice.shuffle(&mut shards);
        if self.dice.chance(0.4) {
            // The second history's terms are then no higher than those of the first.
            self.run.world.stop_wall_clocks();
        }
        self.machines(&shards).into_iter().for_each(|id| self.run.world.back_up(id));
        let route = &shards[..self.dice.pick(&[2, 3, 3, 4]).min(shards.len())];
        let gone = match self.dice.chance(0.4) {
            true => self.go_back_behind_the_money(route, &shards),
            false => self.go_back_together(route, &shards),
        };
        self.watch();

        self.dice.shuffle(&mut shards[1..]);
        shards[1..].sort_by_key(|&shard| self.run.world.leader(shard).is_none());
        let hops = self.dice.below(3);
        self.pay_along(&shards[..=hops]);
        for round in 0..self.dice.within(1..4) {
            let share = |shard| match gone.contains(&shard) {
                true if round == 0 && shard != shards[0] => 0.8,
                true => 0.5,
                false => 0.05,
            };
            let mut returning = shards.clone();
            returning.retain(|&shard| self.dice.chance(share(shard)));
            self.swap_disks(&returning);
            self.reboot_some(&shards, 0.2);
            self.run.world.reconnect();
            if self.dice.chance(0.3) {
                let [one, other] = [(); 2].map(|()| self.dice.pick(&shards));
                self.separate(one, other);
            }
            self.watch();
        }
        self.run.nemesis = None;
        self.run.world.heal();
        self.watch();
    }

    /// Gives the shards that have gone back, as does the next.
    fn go_back_together(&mut self, route: &[ShardId], shards: &[ShardId]) -> Vec<ShardId> {
        // A receipt that is held up may reach the last shard when its debit is already lost.
        let is_held_up = self.dice.chance(0.3);
        if is_held_up && let [.., from, to] = *route {
            let (from, to, lasting) = (self.ends(from), self.ends(to), self.recovery_time());
            self.run.world.stall(from, to, self.dice.within(lasting / 4..2 * lasting));
        }
        self.pay_along(route);
        let gone = &route[..route.len() - usize::from(is_held_up)];
        self.swap_disks(gone);
        if self.dice.chance(0.3) {
            // The first shard will return to a time before both histories.
            self.machines(&gone[..1]).into_iter().for_each(|id| self.run.world.back_up(id));
        }
        // Running processes remember the commits that any frame has named.
        self.reboot_some(&shards[route.len()..], 0.8);
        if self.dice.chance(0.7) {
            // Old disks that elect nobody record nothing of the second history.
            for (place, &shard) in gone.iter().enumerate().skip(1) {
                self.separate(shard, shards[if place == 1 { 2 } else { 1 }]);
            }
        }
        gone.into()
    }

    /// Each shard passes the money on to one that may have answered the first, and goes back before it answers itself.
    fn go_back_behind_the_money(&mut self, route: &[ShardId], shards: &[ShardId]) -> Vec<ShardId> {
        shards[2..].iter().for_each(|&other| self.separate(route[0], other));
        for hop in route.windows(2) {
            self.pay_along(hop);
            self.swap_disks(&hop[..1]);
            self.run.world.reconnect();
            if Some(&hop[1]) != route.last() {
                self.separate(route[0], hop[1]);
                let time = self.recovery_time();
                self.run.pass(self.dice.within(0..time));
            }
        }
        route[..route.len() - 1].into()
    }

    /// The last payments are often still on their way when this returns.
    fn pay_along(&mut self, route: &[ShardId]) {
        let commit = 4 * (self.plan.shape.latency + self.plan.shape.sync_time) + 2 * MS;
        for _ in 0..self.dice.pick(&[0, 0, 0, 1, 2, 5, 12]) {
            if let Some(leader) = self.run.world.leader(route[0]) {
                self.run.world.operate(leader, Request::HandOver(None));
            }
            self.run.pass(4 * commit + self.plan.shape.settings.heartbeat_ms * MS);
        }
        for _ in 0..self.dice.within(1..5) {
            for hop in route.windows(2) {
                self.run.workload.pass_money_on(&mut self.run.world, hop[0], hop[1]);
                self.run.pass(self.dice.scale(commit / 2..20 * commit));
            }
        }
    }

    fn swap_disks(&mut self, shards: &[ShardId]) {
        for id in self.machines(shards) {
            if !self.dice.chance(self.disorder) {
                self.run.world.swap_disk(id);
            }
        }
        // A client is slow to believe a leader in a lower term.
        self.run.workload.restart_clients(&mut self.run.world);
    }

    fn reboot_some(&mut self, shards: &[ShardId], share: f64) {
        let chosen = Vec::from_iter(shards.iter().copied().filter(|_| self.dice.chance(share)));
        for id in self.machines(&chosen) {
            self.run.world.stop(id, Stop::PowerCut, MS);
        }
    }

    fn separate(&mut self, one: ShardId, other: ShardId) {
        if one != other {
            let (one, other) = (self.ends(one), self.ends(other));
            self.run.world.cut(one, other, FOREVER);
        }
    }

    /// Lets the shards recover, and checks those that serve meanwhile.
    fn watch(&mut self) {
        let lasting = self.recovery_time();
        (0..3).for_each(|_| self.run.check_serving(lasting));
    }

    /// About as long as a return from a power cut takes. No deposed leader outlasts it.
    fn recovery_time(&self) -> Micros {
        4 * self.plan.shape.settings.election_timeout_ms * MS
    }

    fn ends(&self, shard: ShardId) -> Ends {
        self.run.world.ends(self.run.world.seated(shard))
    }

    /// One holder on each machine that has a replica of these shards.
    fn machines(&self, shards: &[ShardId]) -> Vec<HolderId> {
        let world = &self.run.world;
        let is_chosen = |id: HolderId| shards.contains(&world.holders[id].node.shard);
        let mut machines = world.one_of_each_server();
        machines.retain(|&id| world.housemates(id).into_iter().any(is_chosen));
        machines
    }
}
