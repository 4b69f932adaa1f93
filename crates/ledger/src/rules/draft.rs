//! A scope in which the members of a group are tried, and which is then dropped.

use smallvec::SmallVec;

use super::{Payer, Plan, Standing, View, returned_legs};
use crate::{Amount, Asset, Transfer, TransferId, Version, WalletId};

/// What some planned transfers would change, none of which has been carried out.
#[derive(Debug, Default)]
pub struct Draft {
    /// How much more money that is in no hold each wallet would have.
    gains: Changes,
    /// How much higher each final balance would be.
    rises: Changes,
    /// The most that would be lent for forced transfers.
    lent: Amount,
}

impl Draft {
    /// `view` as it would be after those transfers.
    pub fn over<'a>(&'a self, view: &'a impl View) -> impl View {
        Drafted { draft: self, view }
    }

    /// Adds a transfer that has this `plan`. Money that comes straight back counts as gone, as it would be
    /// for a while if its payee were on another shard.
    pub fn add(&mut self, view: &impl View, transfer: &Transfer, plan: &Plan) {
        let taken = if transfer.capture().is_some() { Amount::ZERO } else { transfer.amount };
        let released = plan.hold.map_or(Amount::ZERO, |it| it.released);
        let (payer, returned) = (transfer.id.wallet, returned_legs(&self.over(view), transfer));
        for (index, posting) in transfer.postings().enumerate() {
            if returned.reason(index).is_none() {
                let amount = i128::from(posting.amount.0);
                add(&mut self.rises, payer, -amount);
                if let Some(payee) = posting.to.wallet().filter(|&it| view.is_local(it)) {
                    add(&mut self.gains, payee, amount);
                    add(&mut self.rises, payee, amount);
                }
            }
        }
        self.lent = self.lent.saturating_add(plan.lent);
        if !planted::bug("draft-forgets-debits") {
            add(&mut self.gains, payer, i128::from(released.0) - i128::from(taken.0));
        }
    }
}

type Changes = SmallVec<[(WalletId, i128); 8]>;

fn change_of(changes: &Changes, id: WalletId) -> i128 {
    changes.iter().find(|(it, _)| *it == id).map_or(0, |&(_, change)| change)
}

fn add(changes: &mut Changes, id: WalletId, by: i128) {
    match changes.iter_mut().find(|(it, _)| *it == id) {
        Some((_, change)) => *change += by,
        None => changes.push((id, by)),
    }
}

struct Drafted<'a, V> {
    draft: &'a Draft,
    view: &'a V,
}

impl<V: View> View for Drafted<'_, V> {
    fn version(&self) -> Version {
        self.view.version()
    }

    fn is_local(&self, id: WalletId) -> bool {
        self.view.is_local(id)
    }

    fn standing(&self, id: WalletId) -> Standing {
        self.view.standing(id)
    }

    fn payer(&self, id: WalletId) -> Option<Payer> {
        let payer = self.view.payer(id)?;
        Some(Payer { unheld: payer.unheld + change_of(&self.draft.gains, id), ..payer })
    }

    fn proposed_gain(&self, id: WalletId) -> i128 {
        self.view.proposed_gain(id)
    }

    fn room(&self, id: WalletId) -> Option<i128> {
        Some(self.view.room(id)? - change_of(&self.draft.rises, id))
    }

    fn awaits_funds(&self) -> bool {
        self.view.awaits_funds()
    }

    /// No two members of a group have a hold in common.
    fn left_in_hold(&self, id: &TransferId) -> Amount {
        self.view.left_in_hold(id)
    }

    fn issuable(&self, asset: Asset) -> Amount {
        self.view.issuable(asset).beyond(self.draft.lent)
    }

    fn has_room_for_asset(&self, asset: Asset) -> bool {
        self.view.has_room_for_asset(asset)
    }

    fn has_room_for_hold(&self) -> bool {
        self.view.has_room_for_hold()
    }
}
