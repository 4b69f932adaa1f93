//! Holds and freezes. Several captures, voids and takeovers of one hold come close together, and many
//! holds are so brief that their expiry joins the race.

use tollgate_ledger::{Capture, Key, Kind, Tier, Transfer, WalletId};
use tollgate_wire::Request;

use super::{Chore, Workload, calls::Purpose};
use crate::{
    agenda::{MS, SECOND},
    world::World,
};

impl Workload {
    /// Authorises a hold, perhaps in place of an `old` one, and plans what is done with it. That does
    /// not wait for the answer.
    pub(super) fn authorize(
        &mut self,
        world: &mut World,
        wallet: WalletId,
        amount: u64,
        old: Option<Key>,
    ) {
        let kind = Kind::Hold { expires_in_ms: self.dice.scale(1..20_000) };
        let mut hold = self.new_transfer(world, wallet, kind, amount);
        if let Some(old) = old {
            hold = hold.taking_over(old, self.dice.chance(0.6));
        }
        let mut at = world.now + self.dice.scale(MS..SECOND);
        for _ in 0..self.dice.within(0..5) {
            at += self.dice.scale(1..8 * world.shape.latency);
            self.agenda.add(at, Chore::UseHold(hold.clone()));
        }
        let after = self.random_ids();
        self.send(world, hold, Tier::Safe, after);
    }

    pub(super) fn use_hold(&mut self, world: &mut World, hold: Transfer) {
        let (id, tier) = (hold.id, self.tier());
        let shard = world.shard_of(id.wallet);
        if self.takeovers && self.dice.chance(0.35) {
            let amount = self.dice.within(1..2 * hold.amount.0 + 1);
            let (wallet, limit) = (id.wallet, self.dice.pick(&[1, 100]));
            self.authorize(world, wallet, amount, Some(id.key));
            let list = Request::Holds { wallet, after: None, limit };
            self.ask(world, shard, list, Purpose::Errand);
            return;
        }
        match self.dice.within(0..6) {
            0 => self.ask(world, shard, Request::Void(id), Purpose::Errand),
            1 => {
                let lookup = Request::Lookup { id, ticket: None, wait: tier };
                self.ask(world, shard, lookup, Purpose::Errand);
            }
            _ => {
                let kind = Kind::Payment(self.payee_for(id.wallet));
                let amount = self.dice.within(1..hold.amount.0 + 2);
                let capture = Capture { hold: id.key, keep: self.dice.chance(0.6) };
                let payment = self.new_transfer(world, id.wallet, kind, amount);
                self.send(world, payment.with_capture(Some(capture)), tier, Vec::new());
            }
        }
    }

    /// Freezes a wallet just as it spends pending value, and unfreezes it a while later.
    pub(super) fn freeze_payee(&mut self, world: &mut World, payer: WalletId, amount: u64) {
        let payee = self.payee_for(payer);
        let funding = self.new_transfer(world, payer, Kind::Payment(payee), amount);
        (0..2).for_each(|_| self.spend_soon(world, funding.clone()));
        self.send(world, funding, Tier::Instant, Vec::new());
        self.freeze(world, payee, true);
        self.agenda.add(world.now + self.dice.scale(MS..SECOND), Chore::Unfreeze(payee));
    }

    pub(super) fn freeze(&mut self, world: &mut World, wallet: WalletId, frozen: bool) {
        let request = world.freeze_request(wallet, frozen);
        self.ask(world, world.shard_of(wallet), request, Purpose::Errand);
    }
}
