//! Payments to this shard's wallets that have their money, and only wait for their turn.
//!
//! But for an earlier payment of their payer they would have been accepted, and a spend that was sent just
//! after one of them would have found its money. So they count as coming, even if that spend names none.
//!
//! Nobody has acknowledged that money, so waiting for it must not jam wallets that pay each other. Two rules see to that:
//!
//! - A spend that holds up a funded payment, or one that names it, soon gives up. Its own funding may be waiting for that.
//! - A spend that has itself been announced waits only for what was heard of before. Later ones may rest on it.

use std::{collections::BTreeSet, time::Instant};

use foldhash::HashMap;
use tollgate_ledger::{Amount, TransferId, WalletId};

/// Any more are not counted. They are not acknowledged, so only `after` is sure to wait for them.
const DELAYED_MAX: usize = 16_384;

/// A moment, as the number of delayed payments that this leader had heard of by then.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Heard(u64);

impl Heard {
    pub const NONE: Self = Self(0);
    pub const ALL: Self = Self(u64::MAX);
}

#[derive(Default)]
pub(super) struct Delayed {
    by_payee: HashMap<WalletId, Due>,
    count: usize,
    heard: Heard,
}

/// What one wallet expects.
#[derive(Default)]
struct Due {
    payments: HashMap<TransferId, Payment>,
    /// When each was heard of.
    order: BTreeSet<Heard>,
    sum: u128,
}

struct Payment {
    amount: Amount,
    heard: Heard,
    /// For when its end is never heard of.
    until: Instant,
}

impl Delayed {
    pub fn heard(&self) -> Heard {
        self.heard
    }

    /// Expects `amount` until then.
    pub fn note(&mut self, id: &TransferId, payee: WalletId, amount: Amount, until: Instant) {
        self.remove(id, payee);
        if self.count < DELAYED_MAX {
            self.heard.0 += 1;
            let due = self.by_payee.entry(payee).or_default();
            due.payments.insert(id.clone(), Payment { amount, heard: self.heard, until });
            due.order.insert(self.heard);
            due.sum += u128::from(amount.0);
            self.count += 1;
        }
    }

    /// Says whether that payment was expected.
    #[inline]
    pub fn remove(&mut self, id: &TransferId, payee: WalletId) -> bool {
        let Some(due) = self.by_payee.get_mut(&payee) else { return false };
        let Some(payment) = due.payments.remove(id) else { return false };
        due.order.remove(&payment.heard);
        due.sum -= u128::from(payment.amount.0);
        self.count -= 1;
        if due.payments.is_empty() {
            self.by_payee.remove(&payee);
        }
        true
    }

    /// How much a wallet expects. That is nothing unless some of it was heard of by the `cutoff`.
    #[inline]
    pub fn due_to(&self, payee: WalletId, cutoff: Heard) -> Amount {
        let is_in_time = |due: &&Due| due.order.first() <= Some(&cutoff);
        let sum = self.by_payee.get(&payee).filter(is_in_time).map_or(0, |due| due.sum);
        Amount(sum.try_into().unwrap_or(u64::MAX))
    }

    pub fn trim(&mut self, now: Instant) {
        let mut expired = Vec::new();
        for (&payee, due) in &self.by_payee {
            let payments = due.payments.iter().filter(|(_, it)| it.until <= now);
            expired.extend(payments.map(|(id, _)| (id.clone(), payee)));
        }
        expired.iter().for_each(|(id, payee)| _ = self.remove(id, *payee));
    }
}
