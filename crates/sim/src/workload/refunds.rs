//! Refunds. Several of one payment come close together and often add up to too much, and more follow
//! long after. Some name a payment that is still under way, has failed, or paid somebody else.

use tollgate_ledger::{Amount, Kind, PartId, Transfer, WalletId};

use super::{Chore, Workload};
use crate::{
    agenda::{MS, SECOND},
    world::World,
};

impl Workload {
    /// Makes a payment and plans its refunds, or now and then those of any `recent` transfer.
    pub(super) fn pay_and_refund(
        &mut self,
        world: &mut World,
        payer: WalletId,
        amount: u64,
        recent: Transfer,
    ) {
        let (kind, tier) = (Kind::Payment(self.payee_for(payer)), self.tier());
        match self.dice.below(8) {
            0 | 1 => self.plan_refunds(world, &recent),
            2 => {
                let guest = self.open_wallet(world);
                self.send_new(world, guest, Kind::Issue, amount, tier);
                let payment = self.new_transfer(world, guest, kind, amount);
                // It leaves just as it is refunded, so that the refund may come back.
                let at = world.now + self.dice.scale(50 * MS..SECOND);
                self.agenda.add(at, Chore::Refund(payment.clone()));
                self.agenda
                    .add(at + self.dice.scale(1..8 * world.shape.latency), Chore::Close(guest));
                self.plan_refunds(world, &payment);
                self.send(world, payment, tier, Vec::new());
            }
            _ => {
                let payment = self.new_transfer(world, payer, kind, amount);
                self.plan_refunds(world, &payment);
                self.send(world, payment, tier, Vec::new());
            }
        }
    }

    fn plan_refunds(&mut self, world: &World, payment: &Transfer) {
        let mut at = world.now;
        for _ in 0..self.dice.within(1..4) {
            at += self.dice.scale(MS..5 * SECOND);
            for _ in 0..self.dice.within(1..4) {
                at += self.dice.scale(1..8 * world.shape.latency);
                self.agenda.add(at, Chore::Refund(payment.clone()));
            }
        }
    }

    pub(super) fn refund(&mut self, world: &mut World, payment: Transfer) {
        let part = payment.part(self.dice.below(payment.parts().len()));
        let (to, payee) = (payment.id.wallet, part.payee());
        let from = payee.filter(|&it| it != to && self.dice.chance(0.9));
        let from = from.unwrap_or_else(|| self.payee_for(to));
        let named = match self.dice.below(10) {
            0 => PartId { leg: self.dice.pick(&[None, Some(0), Some(1)]), ..part.part_id() },
            _ => part.part_id(),
        };
        let (id, amount) =
            (self.new_id(world, from), self.dice.within(1..part.amount.0.min(1 << 32) + 2));
        let refund = Transfer::new(id, Kind::Payment(to), Amount(amount));
        let tier = self.tier();
        self.send(world, refund.with_refund_of(Some(named)), tier, Vec::new());
    }
}
