//! A refund spends no pending value, so it is never a dependent debit. It is proposed as soon as it is
//! accepted, and the tallies of one payment therefore reach the log in order.

use tollgate_ledger::{Acceptance, Op, Tally};

use crate::Speculation;

impl Speculation {
    /// Gives its tally to the refund that [`submit`](Self::submit) has just accepted.
    pub fn count_refund(&mut self, tally: Tally, voucher: Option<u64>) {
        let Some(Op::Post(_, acceptance)) = self.effects.ops.last_mut() else {
            unreachable!("a refund is proposed at once");
        };
        let (attempt, downgraded) = (acceptance.attempt(), acceptance.downgraded());
        *acceptance = match (tally, voucher) {
            (Tally { number: 1, refundable }, Some(voucher)) => {
                Acceptance::FirstRefund { refundable, voucher, attempt, downgraded }
            }
            _ => Acceptance::Refund { tally, attempt, downgraded },
        };
    }
}
