//! A later debit must leave enough for every earlier one that still waits at the same leader.
//!
//! This is judged when the later one commits, whatever then becomes of the earlier one. An overtaken
//! payment is seldom rejected outright: it is refused, and only its resend finds the money gone.

use foldhash::HashMap;
use tollgate_ledger::{Amount, ShardId, Term, Transfer, TransferId, WalletId};
use tollgate_replica::Session;

use super::{Check, Oracle, Tick, ensure};
use crate::paths::Path;

/// By payer, the first sendings of transfers that a leader has taken, and has not answered.
#[derive(Default)]
pub struct Arrivals(HashMap<WalletId, Vec<Arrival>>);

pub struct Arrival {
    pub caller: (Session, u64),
    pub tick: Tick,
    pub term: Term,
    pub transfer: Transfer,
}

impl Arrivals {
    pub fn note(&mut self, arrival: Arrival) {
        if let Some(payer) = arrival.transfer.payer() {
            self.0.entry(payer).or_default().push(arrival);
        }
    }

    pub fn answered(&mut self, wallet: WalletId, caller: (Session, u64)) {
        if let Some(arrivals) = self.0.get_mut(&wallet) {
            arrivals.retain(|it| it.caller != caller);
        }
    }
}

impl Oracle {
    /// The leader of this shard and term has committed the debit of `later`.
    pub(super) fn check_order(&mut self, leader: (ShardId, Term), later: &Transfer) -> Check {
        if let Some(hold) = later.drawn_hold() {
            self.check_source(leader, later, Some(hold))?;
        }
        if later.capture().is_none() && !self.truth.holds.need(later).is_zero() {
            self.check_source(leader, later, None)?;
        }
        Ok(())
    }

    /// It has drawn on this hold, or else on its payer's free money.
    fn check_source(
        &mut self,
        (shard, term): (ShardId, Term),
        later: &Transfer,
        hold: Option<TransferId>,
    ) -> Check {
        let Some((payer, sent)) = later.payer().zip(self.funding.first_sent(&later.id)) else {
            return Ok(());
        };
        let books = self.truth.books(shard);
        let mut left = match &hold {
            Some(hold) => books.hold(hold).map_or(Amount::ZERO, |it| it.remaining),
            None => books.unheld(payer),
        };
        for arrival in self.arrivals.0.get(&payer).into_iter().flatten() {
            let earlier = &arrival.transfer;
            let is_waiting = arrival.term == term
                && self.truth.fate(&earlier.id).is_none()
                && !self.truth.cancels.contains(earlier);
            let is_rival = earlier.captured_hold() == hold || earlier.drawn_hold() == hold;
            if is_waiting && arrival.tick < sent && is_rival {
                ensure!(earlier.up_to().is_none(), "P8", "{later:?} passed the sweep {earlier:?}");
                ensure!(earlier.amount <= left, "P8", "{later:?} took the money of {earlier:?}");
                left -= earlier.amount;
                self.paths.hit(Path::PassedWaitingPayment);
            }
        }
        Ok(())
    }
}
