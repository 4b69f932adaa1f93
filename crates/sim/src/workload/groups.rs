//! Groups. Their members fund each other, compete for the same money, and are also sent alone: before, during
//! and after their group, since they join the recent transfers.

use tollgate_ledger::{Amount, Capture, Kind, MEMBERS_MAX, Tier, Transfer, WalletId};
use tollgate_wire::{Answer, Handling, Member, Request, Settings};

use super::{Chore, RECENT, Workload, balance, calls::Purpose};
use crate::{
    agenda::{MS, SECOND},
    dice::Dice,
    world::World,
};

/// With two families on a shard, some payees are on their payer's shard and not of its family.
pub fn draw_families(dice: &mut Dice, shards: u16, settings: &mut Settings) {
    settings.families = Some(settings.families.unwrap_or(shards) * dice.pick(&[1, 1, 2]));
}

impl Workload {
    pub(super) fn make_group(&mut self, world: &mut World, actor: WalletId) {
        let families = world.shape.settings.families(world.shape.shards);
        let is_related = |id: WalletId| families.are_related(actor, id);
        let family = Vec::from_iter(self.wallets.iter().copied().filter(|&it| is_related(it)));
        let count = if self.dice.chance(0.03) { MEMBERS_MAX } else { 1 + self.dice.below(4) };
        let (mut members, mut funded) = (Vec::<Member>::new(), None);
        for _ in 0..count {
            let recent = &self.sent[self.sent.len().saturating_sub(RECENT)..];
            let recent = self.dice.pick(recent);
            let (payer, brought) = match funded.take().filter(|_| self.dice.chance(0.6)) {
                Some(funded) => funded,
                None if self.dice.chance(0.6) => (actor, 0),
                None => (self.dice.pick(&family), 0),
            };
            let most = (balance(world, payer) + brought) * 3 / (count as u64 + 1) + 2;
            let amount = self.dice.within(1..most);
            let transfer = self.new_member(world, (payer, amount), &family, recent);
            let transfer = super::bounds::sendable(transfer);
            let with_it = members.iter().map(|it| &it.transfer).chain([&transfer]);
            if !is_related(transfer.id.wallet) || tollgate_ledger::group_flaw(with_it).is_some() {
                continue;
            }
            funded = transfer.payee().filter(|&it| is_related(it)).zip(Some(transfer.amount.0));
            self.sent.push(transfer.clone());
            let handling =
                Handling { wait_for_funds: self.dice.chance(0.9), ..Handling::default() };
            members.push(Member {
                transfer,
                tier: self.tier(),
                handling,
                after: self.random_ids(),
            });
        }
        if members.is_empty() {
            return;
        }
        for _ in 0..self.dice.pick(&[0, 0, 1, 2]) {
            let mut again = members.clone();
            // Now and then it is another group, which has the same first member.
            if again.len() > 1 && self.dice.chance(0.15) {
                again.remove(1 + self.dice.below(again.len() - 1));
            }
            self.agenda.add(world.now + self.dice.scale(1..5 * SECOND), Chore::SendGroup(again));
        }
        let (one, soon) = (self.dice.pick(&members).transfer, self.dice.scale(1..200 * MS));
        match self.dice.below(12) {
            0 => self.cancel(world, one),
            1 => self.agenda.add(world.now + soon, Chore::Cancel(one)),
            2 | 3 if one.is_hold() => self.agenda.add(world.now + soon, Chore::UseHold(one)),
            2 => self.agenda.add(world.now + soon, Chore::Refund(one)),
            3..6 if !one.is_hold() => self.spend_soon(world, one),
            _ => {}
        }
        self.send_group(world, members);
    }

    /// Mostly a payment. It may also be a `recent` transfer itself, or a capture or a refund of that.
    fn new_member(
        &mut self,
        world: &mut World,
        (payer, amount): (WalletId, u64),
        family: &[WalletId],
        recent: Transfer,
    ) -> Transfer {
        let part = self.dice.within(1..recent.amount.0.min(1 << 32) + 1);
        let payee = match self.dice.below(20) {
            0 => self.stranger(),
            1 | 2 => self.passer_by(world),
            3..10 => self.dice.pick(family),
            _ => self.payee_for(payer),
        };
        match (self.dice.below(20), recent.kind) {
            (0, _) => recent,
            (1 | 2, _) => {
                let kind = Kind::Hold { expires_in_ms: self.dice.scale(1..20_000) };
                self.new_transfer(world, payer, kind, amount)
            }
            (3..8, Kind::Hold { .. }) => {
                let (kind, keep) = (Kind::Hold { expires_in_ms: 5_000 }, self.dice.chance(0.5));
                let hold = self.new_transfer(world, recent.id.wallet, kind, amount + part);
                hold.taking_over(recent.id.key, keep)
            }
            (8.., Kind::Hold { .. }) => {
                let capture = Capture { hold: recent.id.key, keep: self.dice.chance(0.5) };
                let payment =
                    self.new_transfer(world, recent.id.wallet, Kind::Payment(payee), part);
                payment.with_capture(Some(capture))
            }
            (3..6, Kind::Payment(from)) => {
                let (id, to) = (self.new_id(world, from), recent.id.wallet);
                let refund = Transfer::new(id, Kind::Payment(to), Amount(part));
                refund.with_refund_of(Some(recent.part_id()))
            }
            _ => self.new_transfer(world, payer, Kind::Payment(payee), amount),
        }
    }

    pub(super) fn send_group(&mut self, world: &mut World, members: Vec<Member>) {
        let (shard, joined) =
            (world.shard_of(members[0].transfer.id.wallet), Member::joined(&members).collect());
        self.ask(world, shard, Request::Group(members), Purpose::Group(joined));
    }

    /// Asks about the members that have yet to end, as the client library does.
    pub(super) fn hear_group(
        &mut self,
        world: &mut World,
        members: Vec<Transfer>,
        answers: Vec<Option<Answer>>,
    ) {
        for (transfer, answer) in members.into_iter().zip(answers) {
            if answer.is_none_or(|it| !it.status.is_terminal()) {
                let (shard, tier) =
                    (world.shard_of(transfer.id.wallet), self.tier().max(Tier::Fast));
                let request =
                    Request::Submit { transfer, tier, handling: false.into(), after: Vec::new() };
                self.ask(world, shard, request, Purpose::Submit);
            }
        }
    }
}
