//! A life in three regions, of which one is lost and comes back. Other faults follow.

use tollgate_wire::{Homes, Settings};

use super::Run;
use crate::{
    agenda::{FOREVER, MS, SECOND},
    dice::Dice,
    nemesis::Nemesis,
    plan::Plan,
    world::{Layout, REGIONS, Stop},
};

impl Plan {
    pub fn draw_with_regions(dice: &mut Dice, layout: Option<Layout>) -> Self {
        let sound = dice.pick(&[Layout::Separate, Layout::Groups, Layout::Mixed]);
        let mut plan = Self::draw(dice, layout.or(Some(sound)));
        let (shape, homes) = (&mut plan.shape, Homes(REGIONS.map(String::from).into()));
        (shape.shards, shape.seats) = (dice.pick(&[3, 3, 6]), dice.pick(&[3, 5, 5]));
        (shape.latency, shape.sync_time) = (dice.scale(50..MS), dice.scale(50..2 * MS));
        (shape.drift, shape.limits) = (0, Default::default());
        shape.loops_max = dice.pick(&[1, 2, 4]);
        shape.settings = Settings { homes, ..Settings::default() };
        plan.heals_bare_majority = false;
        plan
    }
}

impl Run {
    pub(super) fn live_in_regions(&mut self, plan: &Plan, dice: &mut Dice) {
        self.start();
        self.settle("starting", Self::away);
        self.world.oracle.gentle = false;
        self.workload.begin(&mut self.world);
        self.pass(dice.within(100 * MS..SECOND));

        let lost = dice.pick(&REGIONS);
        match dice.pick(&[None, Some(Stop::PowerCut), Some(Stop::Kill)]) {
            None => self.world.cut_off_region(lost),
            Some(how) => {
                for server in self.world.servers_in(lost) {
                    self.world.stop(server, how, FOREVER);
                }
            }
        }
        self.pass(SECOND);
        let is_stalled = |&shard: &_| self.world.leading_region(shard).is_none_or(|it| it == lost);
        if let Some(shard) = (0..plan.shape.shards).find(is_stalled) {
            let detail = format!("shard {shard} has no leader a second after {lost} was lost");
            self.world.oracle.fail("regions", detail);
        }
        self.workload.wind_down();
        self.settle("a region's loss", Self::restless);

        // Nothing may be reverted while the region comes back, and its leaders go home.
        self.world.heal();
        self.world.oracle.gentle = true;
        self.pass(dice.within(4 * SECOND..5 * SECOND));
        self.workload.resume(&mut self.world);
        self.settle("a region's return", Self::away);
        self.workload.wind_down();
        self.settle("going home", Self::restless);

        self.world.oracle.gentle = plan.gentle;
        self.workload.resume(&mut self.world);
        self.nemesis = Some(Nemesis::new(plan, self.world.now, dice.fork()));
        self.pass(plan.duration);
        self.nemesis = None;
        self.world.correct_mistakes();
        self.workload.wind_down();
        self.recover(plan, dice);
        self.world.oracle.finish();
    }

    /// A shard that is not led at home.
    fn away(&self) -> Option<String> {
        let homes = &self.world.shape.settings.homes;
        let is_away = |&shard: &_| self.world.leading_region(shard) != homes.of_shard(shard);
        (0..self.world.shape.shards)
            .find(is_away)
            .map(|it| format!("shard {it} is not led at home"))
    }
}
