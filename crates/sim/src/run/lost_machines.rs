//! A life in which machines are declared lost: first rashly and among other faults, and then rightly.

use tollgate_consensus::Objection;

use super::Run;
use crate::{
    agenda::{FOREVER, MS, SECOND},
    dice::Dice,
    nemesis::{Nemesis, may_spoil_disk},
    paths::Path,
    plan::Plan,
    world::{Damage, Ends, HolderId, Stop},
};

impl Run {
    pub(super) fn live_with_lost_machines(&mut self, plan: &Plan, dice: &mut Dice) {
        let has_store =
            plan.shape.settings.lost_after_ms.is_some() && plan.shape.shards.is_multiple_of(2);
        self.world.store = has_store.then(Default::default);
        self.start();
        self.workload.begin(&mut self.world);
        let suspects = self.choose_lost(plan, dice);
        self.nemesis = Some(Nemesis::new(plan, self.world.now, dice.fork()));
        for _ in 0..3 {
            self.pass(dice.within(0..SECOND));
            self.declare_rashly(plan, &suspects, dice);
        }
        self.nemesis = None;
        self.workload.wind_down();
        self.recover(plan, dice);

        self.workload.begin(&mut self.world);
        self.pass(dice.scale(MS..SECOND));
        self.workload.wind_down();
        self.lose_for_good(plan, dice);
        self.recover(plan, dice);
        self.world.oracle.finish();
    }

    /// One holder on each of a few machines that every shard can do without.
    fn choose_lost(&mut self, plan: &Plan, dice: &mut Dice) -> Vec<HolderId> {
        let is_automatic = plan.shape.settings.lost_after_ms.is_some();
        let mut lost = self.world.one_of_each_server();
        dice.shuffle(&mut lost);
        lost.truncate(if is_automatic { 1 } else { dice.pick(&[1, 2, 8]) });
        lost.retain(|&id| {
            let may = !self.world.housemates(id).is_empty() && may_spoil_disk(&self.world, id);
            if may {
                self.world.contest(id);
            }
            may
        });
        lost
    }

    /// The `suspects` are only late or cut off when other machines reboot, and return at any moment.
    fn declare_rashly(&mut self, plan: &Plan, suspects: &[HolderId], dice: &mut Dice) {
        let world = &mut self.world;
        let is_automatic = plan.shape.settings.lost_after_ms.is_some();
        let lasting = 10 * plan.shape.settings.election_timeout_ms * MS;
        for &id in suspects {
            let (away, end) = (dice.within(0..lasting), world.ends([id]));
            match dice.below(3) {
                0 => world.cut(end, !(end | Ends::CLIENTS), away),
                _ => world.stop(id, dice.pick(&[Stop::Kill, Stop::PowerCut]), away),
            }
        }
        let share = dice.pick(&[0.4, 0.8, 1.0]);
        let mut rebooted = self.survivors(suspects);
        rebooted.retain(|_| dice.chance(share));
        for &id in &rebooted {
            self.world.stop(id, Stop::PowerCut, dice.scale(MS..lasting / 4));
        }
        // With `lost_after_ms` any machine may be taken for lost, so only one disk may go back.
        let is_bad = |id: HolderId| self.world.holders[id].doubtful;
        let mut survivors = self.survivors(suspects).into_iter();
        if is_automatic
            && !survivors.any(|id| self.world.housemates(id).into_iter().any(is_bad))
            && let Some(id) = dice.try_pick(&rebooted)
        {
            self.world.damage(id, Damage::RollBack, MS);
        }
        for _ in 0..20 {
            self.pass(lasting / 20);
            for id in (0..self.world.holders.len()).filter(|_| dice.chance(0.2)) {
                if is_automatic {
                    self.world.back_up(id);
                } else if self.world.may_declare_lost(id, suspects) {
                    self.world.declare_lost(id, suspects).ok();
                }
            }
        }
    }

    /// Machines do not return from a power cut. The next power cut then needs no operator.
    fn lose_for_good(&mut self, plan: &Plan, dice: &mut Dice) {
        let lost = self.choose_lost(plan, dice);
        lost.iter().for_each(|&id| self.world.stop(id, Stop::PowerCut, FOREVER));
        for is_first in [true, false] {
            for id in self.survivors(&lost) {
                self.world.stop(id, Stop::PowerCut, dice.scale(MS..100 * MS));
            }
            let mut told_at = self.world.now;
            if is_first && plan.shape.settings.lost_after_ms.is_none() {
                self.pass(100 * MS + 4 * plan.shape.settings.election_timeout_ms * MS);
                told_at = self.world.now;
                self.declare_rightly(plan, &lost, dice);
            }
            self.settle_from(told_at, "a power cut with lost machines", Self::restless);
        }
        if plan.shape.settings.lost_after_ms.is_some() && !lost.is_empty() {
            self.world.oracle.paths.hit(Path::WentOnWithoutOperator);
        }
    }

    /// Like `tollgate lost`, this asks again for a while if a survivor has only just started.
    fn declare_rightly(&mut self, plan: &Plan, lost: &[HolderId], dice: &mut Dice) {
        let end = self.world.now + 2 * plan.shape.settings.election_timeout_ms * MS + 2 * SECOND;
        let mut shards = Vec::from_iter(0..plan.shape.shards);
        loop {
            shards.retain(|&shard| {
                let (mut seated, mut is_too_soon) = (self.world.seated(shard), false);
                dice.shuffle(&mut seated);
                for id in seated {
                    match self.world.declare_lost(id, lost) {
                        Ok(()) => return false,
                        Err(Objection::Heard(_) | Objection::Silent(_)) => is_too_soon = true,
                        Err(_) => {}
                    }
                }
                is_too_soon
            });
            if shards.is_empty() || self.world.now >= end {
                return;
            }
            self.pass(100 * MS);
        }
    }

    /// One holder on each of the other machines.
    fn survivors(&self, lost: &[HolderId]) -> Vec<HolderId> {
        let server = |id: HolderId| self.world.holders[id].server;
        let mut survivors = self.world.one_of_each_server();
        survivors.retain(|&id| lost.iter().all(|&other| server(other) != server(id)));
        survivors
    }
}
