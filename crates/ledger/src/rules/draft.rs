//! A scope in which the members of a group are tried, and which is then dropped.

use smallvec::SmallVec;

use super::{Payer, Plan, Standing, View, returned_leg};
use crate::{Amount, Asset, Transfer, TransferId, WalletId};

/// What some planned transfers would change, none of which has been carried out.
#[derive(Debug, Default)]
pub struct Draft {
    /// How much more money that is in no hold each wallet would have.
    gains: SmallVec<[(WalletId, i128); 8]>,
}

impl Draft {
    /// `view` as it would be after those transfers.
    pub fn over<'a>(&'a self, view: &'a impl View) -> impl View {
        Drafted { draft: self, view }
    }

    /// How much more money that is in no hold this wallet would have, or below zero how much less.
    pub fn gain(&self, id: WalletId) -> i128 {
        self.gains.iter().find(|(it, _)| *it == id).map_or(0, |&(_, gain)| gain)
    }

    /// Adds a transfer that has this `plan`. Money that comes straight back counts as gone, as it would be
    /// for a while if its payee were on another shard.
    pub fn add(&mut self, view: &impl View, transfer: &Transfer, plan: &Plan) {
        let taken = if transfer.capture().is_some() { Amount::ZERO } else { transfer.amount };
        let released = plan.hold.map_or(Amount::ZERO, |it| it.released);
        for posting in transfer.postings() {
            if let Some(payee) = posting.to.wallet().filter(|&it| view.is_local(it))
                && returned_leg(&self.over(view), transfer, payee).is_none()
            {
                self.change(payee, posting.amount.0.into());
            }
        }
        if !planted::bug("draft-forgets-debits") {
            self.change(transfer.id.wallet, i128::from(released.0) - i128::from(taken.0));
        }
    }

    fn change(&mut self, id: WalletId, by: i128) {
        match self.gains.iter_mut().find(|(it, _)| *it == id) {
            Some((_, gain)) => *gain += by,
            None => self.gains.push((id, by)),
        }
    }
}

struct Drafted<'a, V> {
    draft: &'a Draft,
    view: &'a V,
}

impl<V: View> View for Drafted<'_, V> {
    fn is_local(&self, id: WalletId) -> bool {
        self.view.is_local(id)
    }

    fn standing(&self, id: WalletId) -> Standing {
        self.view.standing(id)
    }

    fn payer(&self, id: WalletId) -> Option<Payer> {
        let payer = self.view.payer(id)?;
        let unheld = Amount::clamped(i128::from(payer.unheld.0) + self.draft.gain(id));
        Some(Payer { unheld, ..payer })
    }

    fn awaits_funds(&self) -> bool {
        self.view.awaits_funds()
    }

    /// No two members of a group have a hold in common.
    fn left_in_hold(&self, id: &TransferId) -> Amount {
        self.view.left_in_hold(id)
    }

    fn issuable(&self, asset: Asset) -> Amount {
        self.view.issuable(asset)
    }

    fn has_room_for_asset(&self, asset: Asset) -> bool {
        self.view.has_room_for_asset(asset)
    }

    fn has_room_for_hold(&self) -> bool {
        self.view.has_room_for_hold()
    }
}
