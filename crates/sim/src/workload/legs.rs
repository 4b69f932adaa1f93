//! Gives some transfers legs and references, whichever act has made them up.

use tollgate_ledger::{Amount, Kind, LEGS_MAX, Leg, Transfer};

use super::Workload;
use crate::world::World;

impl Workload {
    /// The same money, perhaps with a reference, and perhaps with parts of it going to further payees.
    pub(super) fn embellish(&mut self, world: &mut World, mut transfer: Transfer) -> Transfer {
        if let Kind::Payment(to) = transfer.kind
            && self.dice.chance(self.mix.splitting)
        {
            let (payer, mut legs) = (transfer.id.wallet, vec![Leg { to, amount: transfer.amount }]);
            let count = if self.dice.chance(0.05) { LEGS_MAX } else { 1 + self.dice.below(4) };
            while legs.len() < count && legs[0].amount.0 > 1 {
                let amount = Amount(self.dice.scale(1..legs[0].amount.0 / 2 + 1));
                let to = match self.dice.below(10) {
                    0 => self.stranger(),
                    1 => self.passer_by(world),
                    _ => self.lasting_wallet(),
                };
                if to != payer {
                    legs[0].amount -= amount;
                    legs.push(Leg { to, amount });
                }
            }
            self.dice.shuffle(&mut legs);
            transfer = Transfer::split(transfer.id, legs);
        }
        let reference =
            self.dice.chance(self.mix.splitting).then(|| format!("order {}", transfer.id.key));
        transfer.with_reference(reference.and_then(|text| text.parse().ok()))
    }

    /// Now and then, a transfer that differs from this one only in its last leg, or in its reference.
    pub(super) fn lookalike(&mut self, transfer: &Transfer) -> Option<Transfer> {
        let mut legs = transfer.legs().to_vec();
        self.dice.chance(self.mix.splitting).then(|| match legs.last_mut() {
            Some(last) => {
                last.amount += Amount(1);
                Transfer::split(transfer.id.clone(), legs)
                    .with_reference(transfer.reference().cloned())
            }
            None => transfer.clone().with_reference("another".parse().ok()),
        })
    }
}
