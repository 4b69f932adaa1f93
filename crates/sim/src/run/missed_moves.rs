//! A life in which a replica misses two moves, and must then make a majority with the newcomers.
//!
//! Nobody who could tell it of the moves is left, so it has only their seals to go by. Random faults
//! bring that about less than once in a thousand seeds.

use super::Run;
use crate::{
    agenda::{FOREVER, MS},
    dice::Dice,
    paths::Path,
    plan::Plan,
    world::{Layout, Stop},
};

impl Plan {
    /// A plan for a cluster with five seats to a shard, since of fewer none can move while one is away.
    pub(super) fn draw_with_missed_moves(dice: &mut Dice, _: Option<Layout>) -> Self {
        let usual = Self::draw(dice, Some(Layout::Separate));
        let mut plan = Self { gentle: false, heals_bare_majority: false, ..usual };
        (plan.shape.shards, plan.shape.seats) = (dice.pick(&[1, 1, 2]), 5);
        plan.shape.settings.strict = false;
        plan
    }
}

impl Run {
    pub(super) fn live_with_missed_moves(&mut self, plan: &Plan, dice: &mut Dice) {
        self.start();
        let shard = dice.below(plan.shape.shards.into()) as u16;
        let mut founders = self.world.seated(shard);
        dice.shuffle(&mut founders);
        let away = founders.pop().expect("there are five");
        self.workload.begin(&mut self.world);
        self.pass(plan.duration / 8);
        self.world.stop(away, Stop::Kill, FOREVER);
        for &id in &founders[..2] {
            self.pass(dice.within(100 * MS..600 * MS));
            self.world.move_seat(self.world.holders[id].node);
            self.pass(dice.within(500 * MS..1_000 * MS));
        }
        self.workload.wind_down();

        let world = &mut self.world;
        let is_newcomer = |id: &_| *id != away && !founders.contains(id) && world.is_well(*id);
        if world.seated(shard).into_iter().filter(is_newcomer).count() == 2 {
            world.heal();
            founders.iter().for_each(|&id| world.stop(id, Stop::Kill, FOREVER));
            world.oracle.paths.hit(Path::MajorityOfStrangers);
            self.workload.fund_wallets(world);
            self.settle("the return of a replica that missed two moves", Self::restless);
        }
        self.recover(plan, dice);
        self.world.oracle.finish();
    }
}
