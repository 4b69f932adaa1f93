//! A life in which the cluster is upgraded, among other faults and by a careless operator.

use tollgate_ledger::Versions;
use tollgate_wire::{Request, upgrade::Step};

use super::Run;
use crate::{
    agenda::{MS, SECOND},
    dice::Dice,
    nemesis::Nemesis,
    plan::Plan,
    world::{HolderId, Layout},
};

pub(super) const OLD: Versions = Versions { newest: NEW.newest - 1, ..NEW };
const NEW: Versions = Versions::OURS;

impl Plan {
    pub fn draw_with_upgrade(dice: &mut Dice, layout: Option<Layout>) -> Self {
        let mut plan =
            Self { gentle: false, heals_bare_majority: false, ..Self::draw(dice, layout) };
        (plan.shape.shards, plan.shape.loops_max) =
            (plan.shape.shards.max(2), dice.pick(&[1, 2, 4]));
        plan.shape.release = OLD;
        plan.fault_gap *= dice.pick(&[1, 4, 16]);
        plan
    }
}

impl Run {
    /// The operator finalizes at any time, is interrupted, and puts the old release back even then.
    pub(super) fn live_with_upgrade(&mut self, plan: &Plan, dice: &mut Dice) {
        self.start();
        self.workload.begin(&mut self.world);
        self.nemesis = Some(Nemesis::new(plan, self.world.now, dice.fork()));
        let regret = dice.pick(&[0.0, 0.05, 0.2]);
        for _ in 0..40 {
            let step = self.world.next_upgrade_step();
            for id in self.world.one_of_each_server().into_iter().filter(|_| dice.chance(0.3)) {
                self.restart_with(id, NEW);
            }
            if dice.chance(regret) {
                self.restart_with(dice.pick(&self.world.one_of_each_server()), OLD);
            }
            self.pass(dice.scale(MS..200 * MS));
            self.take_step(step, || dice.chance(0.6));
            self.pass(dice.scale(MS / 10..200 * MS));
        }
        self.world.correct_mistakes();
        self.nemesis = None;
        self.workload.wind_down();
        // A move that commits late brings another machine, which has the old release.
        for _ in 0..10 {
            self.world.heal();
            self.world.one_of_each_server().into_iter().for_each(|id| self.restart_with(id, NEW));
            self.pass(SECOND / 2);
        }
        self.recover(plan, dice);
        for _ in 0..50 {
            match self.world.next_upgrade_step() {
                Step::Done => return self.world.oracle.finish(),
                step => self.take_step(step, || true),
            }
            self.pass(SECOND / 5);
        }
        self.world.oracle.fail("F33", "a healed cluster was not finalized in 10 s".into());
    }

    fn restart_with(&mut self, id: HolderId, release: Versions) {
        self.world.install(id, release);
        if self.world.runs_other_than(id, release) {
            self.world.terminate(id, MS);
        }
    }

    fn take_step(&mut self, step: Step, mut is_sent: impl FnMut() -> bool) {
        let Step::Order(stage, shards) = step else { return };
        for shard in shards.into_iter().filter(|_| is_sent()) {
            if let Some(leader) = self.world.leader(shard) {
                self.world.operate(leader, Request::Upgrade(stage));
            }
        }
    }
}
