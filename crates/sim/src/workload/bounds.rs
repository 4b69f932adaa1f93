//! Floors and ceilings, which change just as pending value is spent, and payments that are forced or sweep.

use tollgate_ledger::{Amount, Kind, Tier, Transfer, WalletId};
use tollgate_wire::{BoundsChange, Request};

use super::{FUNDING_MAX, Workload, calls::Purpose};
use crate::world::World;

impl Workload {
    /// Changes a wallet's bounds or charges it, now and then just as it spends what `actor` pays it.
    pub(super) fn restrain(&mut self, world: &mut World, actor: WalletId, amount: u64) {
        let wallet =
            if self.dice.chance(0.1) { self.passer_by(world) } else { self.payee_for(actor) };
        if self.dice.chance(0.5) {
            let funding = self.new_transfer(world, actor, Kind::Payment(wallet), amount);
            (0..2).for_each(|_| self.spend_soon(world, funding.clone()));
            self.send(world, funding, Tier::Instant, Vec::new());
        }
        let wait = self.dice.scale(1..16 * world.shape.latency);
        self.agenda.add(world.now + wait, super::Chore::Restrain(wallet));
    }

    pub(super) fn change_or_charge(&mut self, world: &mut World, wallet: WalletId) {
        if self.dice.chance(0.25) {
            let kind = Kind::Payment(self.payee_for(wallet));
            let (id, amount) =
                (self.new_id(world, wallet), Amount(self.dice.within(1..FUNDING_MAX)));
            let tier = self.tier();
            return self.send(
                world,
                Transfer::new(id, kind, amount).with_force(true),
                tier,
                Vec::new(),
            );
        }
        let lowest = -self.dice.within(0..FUNDING_MAX).cast_signed();
        let min = self.dice.pick(&[None, Some(0), Some(lowest), Some(lowest), Some(-lowest / 8)]);
        // No ceiling is below any floor, so no change is refused for that.
        let max = Amount(FUNDING_MAX / 8 + self.dice.scale(1..2 * FUNDING_MAX));
        let max = self.dice.pick(&[None, Some(None), Some(Some(max)), Some(Some(max))]);
        let version =
            world.oracle.bounds_version(wallet).saturating_sub(self.dice.chance(0.1).into());
        let request = Request::Bound(wallet, BoundsChange { min, max }, version);
        self.ask(world, world.shard_of(wallet), request, Purpose::Errand);
    }

    /// Now and then, forces a new payment or makes it a sweep.
    pub(super) fn force_or_sweep(&mut self, transfer: Transfer) -> Transfer {
        if !self.bounds || !self.dice.chance(0.15) {
            return transfer;
        }
        let other = if self.dice.chance(0.3) {
            transfer.clone().with_force(true)
        } else {
            let amount = Amount(transfer.amount.0.saturating_mul(self.dice.pick(&[1, 2, 100])));
            Transfer { amount, ..transfer.clone() }.with_up_to(true)
        };
        if other.flaw().is_none() { other } else { transfer }
    }
}

/// The transfer as its sender would ask for it, and without an option that does not go with the rest of it.
pub(super) fn sendable(transfer: Transfer) -> Transfer {
    let asked = transfer.as_asked();
    if asked.flaw().is_none() { asked } else { transfer.with_force(false).with_up_to(false) }
}
