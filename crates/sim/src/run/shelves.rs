//! A cluster with a retention whose history is in a store, so that old keys are looked up and refunded from there.

use super::Run;
use crate::{
    agenda::{MS, SECOND},
    dice::Dice,
    plan::Plan,
    workload::Act,
    world::Layout,
};

impl Plan {
    pub fn draw_with_shelf(dice: &mut Dice, layout: Option<Layout>) -> Self {
        let mut plans = std::iter::repeat_with(|| Self::draw(dice, layout));
        let mut plan = plans.find(|it| !it.gentle).expect("there is no end to them");
        plan.mix.acts.extend([(Act::Refund, 60), (Act::LookUp, 20)]);
        // The horizon takes a second or two to pass the first payments.
        plan.duration = plan.duration.max(4 * SECOND);
        plan
    }
}

impl Run {
    pub(super) fn live_with_shelf(&mut self, plan: &Plan, dice: &mut Dice) {
        self.world.keepers = Some(Default::default());
        self.world.oracle.expect_shelves();
        self.start();
        self.settle("opening the shelves", |run| {
            (!run.world.oracle.has_shelves()).then(|| "a shard has no shelf".into())
        });
        (self.workload.dated, self.workload.statements) = (true, true);
        self.world.set_retention(dice.scale(100 * MS..SECOND));
        self.live(plan, dice);
        // The checker knows nothing of a retention.
        self.workload.history.clear();
    }
}
