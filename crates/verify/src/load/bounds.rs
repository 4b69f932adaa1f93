//! The least and the most that a wallet can hold, by what the clients have sent and been told.
//!
//! This checks answers while the load runs, with no history. What was known before a request left
//! must show in its answer, and nothing may show that was sent after the answer came. So a request
//! notes the first as it leaves, and the second is read when it is answered. On a wallet with
//! nothing under way the two bounds meet. Every transfer must have a key of its own, and a payee
//! that is open.

use std::sync::atomic::{AtomicI64, Ordering::SeqCst};

use tollgate_ledger::Amount;
use tollgate_wire::Balance;

use crate::check::Rule;

/// One wallet's running sums. Any lane may add to them.
#[derive(Default)]
pub struct Bounds {
    /// The opening balance, plus the credits that completed and the debits that failed.
    floor: AtomicI64,
    /// The opening balance, less the debits that committed and the credits that failed.
    ceiling: AtomicI64,
    debits_sent: AtomicI64,
    credits_sent: AtomicI64,
    /// These may have been shown as pending value, and may be for a while yet.
    credits_failed: AtomicI64,
}

/// What was known of a wallet when a request left.
#[derive(Clone, Copy, Debug, Default)]
pub struct Known {
    floor: i64,
    ceiling: i64,
}

/// A broken rule, and what the wallet did to break it.
pub type Breach = (Rule, String);

fn add(sum: &AtomicI64, amount: Amount) {
    sum.fetch_add(amount.0.cast_signed(), SeqCst);
}

fn subtract(sum: &AtomicI64, amount: Amount) {
    sum.fetch_sub(amount.0.cast_signed(), SeqCst);
}

impl Bounds {
    pub fn open(&self, balance: Amount) {
        add(&self.floor, balance);
        add(&self.ceiling, balance);
    }

    pub fn debit_sent(&self, amount: Amount) {
        add(&self.debits_sent, amount);
    }

    pub fn debit_committed(&self, amount: Amount) {
        subtract(&self.ceiling, amount);
    }

    pub fn debit_failed(&self, amount: Amount, had_committed: bool) {
        add(&self.floor, amount);
        if had_committed {
            add(&self.ceiling, amount);
        }
    }

    pub fn credit_sent(&self, amount: Amount) {
        add(&self.credits_sent, amount);
    }

    pub fn credit_completed(&self, amount: Amount) {
        add(&self.floor, amount);
    }

    pub fn credit_failed(&self, amount: Amount) {
        add(&self.credits_failed, amount);
        subtract(&self.ceiling, amount);
    }

    pub fn known(&self) -> Known {
        Known { floor: self.floor.load(SeqCst), ceiling: self.ceiling.load(SeqCst) }
    }

    /// The least final balance at any time since `known`. It may be less than zero.
    pub fn least(&self, known: Known) -> i128 {
        known.floor.wrapping_sub(self.debits_sent.load(SeqCst)).into()
    }

    /// The most final balance at any time since `known`.
    pub fn most(&self, known: Known) -> i128 {
        known.ceiling.wrapping_add(self.credits_sent.load(SeqCst)).into()
    }

    /// The most final and pending value together at any time since `known`.
    pub fn most_with_pending(&self, known: Known) -> i128 {
        self.most(known) + i128::from(self.credits_failed.load(SeqCst))
    }

    /// What is wrong with a balance that has just been read, if anything.
    pub fn check_read(&self, known: Known, balance: &Balance) -> Option<Breach> {
        let Balance { r#final, reserved, pending, .. } = balance;
        let (least, most) = (self.least(known), self.most(known));
        if !(least..=most).contains(&r#final.0.into()) {
            let due = if least == most { format!("{most}") } else { format!("{least} to {most}") };
            Some((Rule::FinalBalance, format!("showed {final}, and should have had {due}")))
        } else if i128::from(r#final.0) + i128::from(pending.0) > self.most_with_pending(known) {
            Some((Rule::PendingBacked, format!("showed {pending} pending, which nobody had sent")))
        } else if reserved > r#final {
            Some((Rule::FinalFunds, format!("had {reserved} reserved out of {final}")))
        } else {
            None
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn breach(bounds: &Bounds, known: Known, r#final: u64, pending: u64) -> Option<Rule> {
        let balance =
            Balance { r#final: Amount(r#final), pending: Amount(pending), ..Balance::default() };
        bounds.check_read(known, &balance).map(|(rule, _)| rule)
    }

    fn allowed(bounds: &Bounds, known: Known) -> (u64, u64) {
        let mut allowed = (0..200).filter(|&shown| breach(bounds, known, shown, 0).is_none());
        let least = allowed.next().unwrap();
        (least, allowed.next_back().unwrap_or(least))
    }

    #[test]
    fn a_read_must_show_what_was_known_before_it_and_may_show_what_was_under_way() {
        let bounds = Bounds::default();
        bounds.open(Amount(100));
        let early = bounds.known();
        assert_eq!(allowed(&bounds, early), (100, 100));

        bounds.debit_sent(Amount(30));
        bounds.credit_sent(Amount(5));
        assert_eq!(allowed(&bounds, bounds.known()), (70, 105));
        assert_eq!(breach(&bounds, bounds.known(), 100, 5), None);
        assert_eq!(breach(&bounds, bounds.known(), 105, 5), Some(Rule::PendingBacked));

        bounds.debit_committed(Amount(30));
        assert_eq!(allowed(&bounds, bounds.known()), (70, 75));
        bounds.credit_completed(Amount(5));
        assert_eq!(allowed(&bounds, bounds.known()), (75, 75));
        assert_eq!(allowed(&bounds, early), (70, 105));
    }

    #[test]
    fn what_failed_leaves_no_trace_in_the_final_balance() {
        let bounds = Bounds::default();
        bounds.open(Amount(100));
        bounds.debit_sent(Amount(30));
        bounds.debit_failed(Amount(30), false);
        bounds.debit_sent(Amount(20));
        bounds.debit_committed(Amount(20));
        bounds.debit_failed(Amount(20), true);
        bounds.credit_sent(Amount(5));
        bounds.credit_failed(Amount(5));
        assert_eq!(allowed(&bounds, bounds.known()), (100, 100));
        assert_eq!(breach(&bounds, bounds.known(), 100, 5), None);
        assert_eq!(breach(&bounds, bounds.known(), 100, 6), Some(Rule::PendingBacked));
    }
}
