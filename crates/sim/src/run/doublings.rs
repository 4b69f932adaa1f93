//! A life in which the shards are doubled, once or twice, among other faults.

use super::Run;
use crate::{
    agenda::{MS, SECOND},
    dice::Dice,
    nemesis::{Fault, Nemesis},
    plan::Plan,
    world::Layout,
};

/// How often the operator tries among faults, before trying on a healed cluster.
const ROUNDS_MAX: usize = 6;

impl Plan {
    pub fn draw_with_doubling(dice: &mut Dice, layout: Option<Layout>) -> Self {
        let shared = dice.pick(&[Layout::Groups, Layout::Overlapping, Layout::Crowded]);
        let mut plan = Self::draw(dice, layout.or(Some(shared)));
        let shape = &mut plan.shape;
        (shape.shards, shape.loops_max) = (dice.pick(&[1, 2, 2, 3]), dice.pick(&[1, 2, 4]));
        shape.settings.families = Some(shape.shards << if shape.shards < 3 { 2 } else { 1 });
        // Without marks a rollback is safe only while nothing else happens, and a doubling restarts every server.
        if !shape.settings.strict {
            plan.faults.retain(|fault| !matches!(fault, Fault::RollBack | Fault::Trap));
        }
        // A server may lose its power, and so its mark, while it copies its replicas.
        plan.heals_bare_majority &= !shape.settings.strict;
        // The checker numbers events by one map of shards. Wallets' streams are followed all the same.
        plan.mix.follows_feeds = false;
        plan.mix.wallets_per_shard *= 2;
        plan.pouncing = plan.pouncing.max(if plan.gentle { 0.0 } else { 0.1 });
        plan
    }
}

impl Run {
    pub(super) fn live_with_doubling(&mut self, plan: &Plan, dice: &mut Dice) {
        self.start();
        let forgets = !plan.gentle && dice.chance(0.25);
        if forgets {
            self.workload.dated = true;
            self.world.set_retention(dice.scale(100 * MS..2 * SECOND));
        }
        self.workload.streams |= !forgets && dice.chance(0.5);
        self.workload.begin(&mut self.world);
        let wanted =
            plan.shape.shards << if plan.shape.shards < 3 { dice.pick(&[1, 1, 2]) } else { 1 };
        for _ in 0..ROUNDS_MAX {
            // A doubling needs every replica, so it begins in a calm. The faults come during it and after.
            self.pass(dice.scale(MS..plan.duration / 4));
            let shards = self.world.shape.shards;
            self.workload.surge(self.world.now, dice.below(shards.into()) as u16);
            self.pass(dice.scale(100..50 * MS));
            self.world.order_doubling(shards.min(wanted / 2));
            self.pass(dice.scale(1..16 * (plan.shape.latency + plan.shape.sync_time)));
            self.nemesis = Some(Nemesis::new(plan, self.world.now, dice.fork()));
            self.pass(plan.duration / 2);
            self.nemesis = None;
            self.world.correct_mistakes();
            if self.world.shape.shards == wanted || self.world.oracle.violation.is_some() {
                break;
            }
            self.world.heal();
            self.settle("healing", |run| {
                (!run.world.is_calm())
                    .then(|| run.world.laggard().unwrap_or("it is not calm".into()))
            });
        }
        self.workload.wind_down();
        self.recover(plan, dice);
        if self.world.oracle.violation.is_none() {
            self.insist_on(wanted);
        }
        // The checker knows nothing of a retention.
        if forgets {
            self.workload.history.clear();
        }
        self.world.oracle.finish();
    }

    /// Whatever has become of earlier tries, a healed cluster can be doubled, and then comes to rest.
    fn insist_on(&mut self, shards: u16) {
        let deadline = self.world.now + 20 * SECOND;
        while self.world.shape.shards < shards && self.world.can_double() {
            if self.world.now >= deadline {
                return self
                    .world
                    .oracle
                    .fail("doubling", "a healed cluster stays as it is".into());
            }
            self.world.order_doubling(self.world.shape.shards);
            self.pass(SECOND / 2);
            self.world.heal();
        }
        self.settle("a doubling", |run| run.restless().or_else(|| run.world.laggard()));
        self.workload.take_stock(&mut self.world);
        self.settle("the last reads", |run| (!run.workload.is_idle()).then(|| "they go on".into()));
    }
}
