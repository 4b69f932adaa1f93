//! Payments to this shard's wallets that have their money, and only wait for their turn.
//!
//! But for an earlier payment of their payer they would have been accepted, and a spend that was sent just
//! after one of them would have found its money. So they count as coming, even if that spend names none.

use std::time::Instant;

use foldhash::HashMap;
use tollgate_ledger::{Amount, TransferId, WalletId};

/// Any more are not counted. They are not acknowledged, so only `after` is sure to wait for them.
const DELAYED_MAX: usize = 16_384;

#[derive(Default)]
pub(super) struct Delayed {
    by_payee: HashMap<WalletId, Due>,
    count: usize,
}

/// What one wallet expects.
struct Due {
    payments: HashMap<TransferId, (Amount, Instant)>,
    sum: u128,
    until: Instant,
}

impl Delayed {
    /// Expects `amount` until then. With zero, that payment is expected no longer.
    pub fn note(&mut self, id: &TransferId, payee: WalletId, amount: Amount, until: Instant) {
        self.remove(id, payee);
        if !amount.is_zero() && self.count < DELAYED_MAX {
            let fresh = || Due { payments: HashMap::default(), sum: 0, until };
            let due = self.by_payee.entry(payee).or_insert_with(fresh);
            due.payments.insert(id.clone(), (amount, until));
            due.sum += u128::from(amount.0);
            due.until = due.until.max(until);
            self.count += 1;
        }
    }

    #[inline]
    pub fn remove(&mut self, id: &TransferId, payee: WalletId) {
        if let Some(due) = self.by_payee.get_mut(&payee)
            && let Some((amount, _)) = due.payments.remove(id)
        {
            due.sum -= u128::from(amount.0);
            self.count -= 1;
            if due.payments.is_empty() {
                self.by_payee.remove(&payee);
            }
        }
    }

    /// How much a wallet expects, and until when at the latest.
    #[inline]
    pub fn due_to(&self, payee: WalletId) -> Option<(Amount, Instant)> {
        let due = self.by_payee.get(&payee)?;
        Some((Amount(due.sum.try_into().unwrap_or(u64::MAX)), due.until))
    }

    pub fn trim(&mut self, now: Instant) {
        self.by_payee.retain(|_, due| {
            for (_, (amount, _)) in due.payments.extract_if(|_, (_, until)| *until <= now) {
                due.sum -= u128::from(amount.0);
                self.count -= 1;
            }
            !due.payments.is_empty()
        });
    }
}
