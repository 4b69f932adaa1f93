//! A life in which whole shards go back to earlier disks, go on from there, and get their later disks back.
//!
//! Commits are lost, and shards may rightly wait for good. So the oracle checks only its `histories`.

use std::collections::BTreeMap;

use tollgate_ledger::ShardId;

use super::Run;
use crate::{
    agenda::{MS, Micros, SECOND},
    dice::Dice,
    nemesis::Nemesis,
    oracle::ChannelEnds,
    paths::Path,
    plan::Plan,
    world::{Damage, HolderId, Stop},
};

impl Run {
    pub(super) fn live_with_rollbacks(&mut self, plan: &Plan, dice: &mut Dice) {
        self.world.oracle.expect_lost_commits();
        self.start();
        self.nemesis = Some(Nemesis::new(plan, self.world.now, dice.fork()));
        let lasting = 4 * plan.shape.settings.election_timeout_ms * MS;
        for round in 0..6 {
            // A history without payments leaves no record on other shards, so no inquiry exposes it.
            if round == 0 || dice.chance(0.5) {
                self.workload.begin(&mut self.world);
            }
            self.pass(dice.scale(MS..SECOND));
            if round == 0 || dice.chance(0.3) {
                self.world.one_of_each_server().into_iter().for_each(|id| self.world.back_up(id));
            }
            self.pass(dice.scale(MS..SECOND));
            if dice.chance(0.2) {
                // The next history may then have lower terms than the last.
                let by_ms = dice.pick(&[-1, 1]) * dice.scale(1_000..100_000_000) as i64;
                self.world
                    .one_of_each_server()
                    .into_iter()
                    .for_each(|id| self.world.jump_clock(id, 0, by_ms));
            }
            self.exchange_disks(plan, dice);
            for _ in 0..dice.pick(&[0, 2, 3]) {
                self.check_serving(lasting);
            }
            self.workload.wind_down();
        }
        self.nemesis = None;
        self.world.heal();
        (0..3).for_each(|_| self.check_serving(lasting));
    }

    /// If all shards go back together, they can serve again, and so begin a second history.
    fn exchange_disks(&mut self, plan: &Plan, dice: &mut Dice) {
        let (share, disorder) = (dice.pick(&[0.3, 0.6, 1.0]), dice.pick(&[0.0, 0.0, 0.3]));
        let shards = Vec::from_iter((0..plan.shape.shards).filter(|_| dice.chance(share)));
        let (world, do_all_reboot) = (&mut self.world, dice.chance(0.5));
        for id in world.one_of_each_server() {
            if !world
                .housemates(id)
                .iter()
                .any(|&id| shards.contains(&world.holders[id].node.shard))
            {
                if do_all_reboot {
                    world.stop(id, Stop::PowerCut, MS);
                }
                continue;
            }
            match dice.chance(disorder).then(|| dice.below(4)) {
                None => world.swap_disk(id),
                Some(0) => world.damage(id, Damage::RollBack, dice.scale(MS..SECOND)),
                Some(1) => world.damage(id, Damage::Wipe, MS),
                Some(2) => world.found_again(id),
                Some(_) => {}
            }
        }
        (0..plan.shape.clients).for_each(|_| self.workload.restart_client(world));
    }

    /// Checks the books of those that lead now, and still do after a time that no deposed leader outlasts.
    pub(super) fn check_serving(&mut self, lasting: Micros) {
        let before = self.leaders();
        self.pass(lasting);
        let after = self.leaders();
        let lasted = before.into_iter().filter(|(leader, _)| after.contains_key(leader));
        let serving = BTreeMap::from_iter(lasted.map(|(leader, ends)| (leader.0, ends)));
        if (1..self.world.shape.shards.into()).contains(&serving.len()) {
            self.world.oracle.paths.hit(Path::SomeShardsServedAfterRollback);
        }
        self.world.oracle.serve_together(&serving);
    }

    /// By shard, holder, its start, and term.
    fn leaders(&self) -> BTreeMap<(ShardId, HolderId, u32, u64), ChannelEnds> {
        let leader = |shard| {
            let id = self.world.leader(shard)?;
            let (replica, starts) = (self.world.replica(id)?, self.world.holders[id].starts);
            Some(((shard, id, starts, replica.applied().term), ChannelEnds::of(replica.books())))
        };
        (0..self.world.shape.shards).filter_map(leader).collect()
    }
}
