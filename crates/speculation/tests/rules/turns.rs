//! When a payment may pass the transfers that wait ahead of it.

use tollgate_ledger::{Amount, VERSION_20};
use tollgate_speculation::{Mode, Obstacle, Verdict};

use super::{Form, Linked, Shard, Step};

/// Bug 599. A refund spends only final money, so an uncommitted credit does not help to leave its amount.
#[test]
fn a_payment_passes_a_waiting_refund_if_it_leaves_that_enough_final_money() {
    for form in [Form::Payment, Form::Forced] {
        for (amount, verdict) in [(95, Verdict::Posted), (96, Verdict::Blocked(Obstacle::Turn))] {
            let mut shard = Shard::new(VERSION_20, &[]);
            shard.lead(&Step::Submit((Form::Issue, 2, 2, 100), false));
            shard.commit(usize::MAX);
            shard.lead(&Step::Submit((Form::Issue, 2, 2, 50), false));
            let payment = shard.transfer((form, 2, 4, amount));
            let mode =
                Mode { reserved_by_line: Amount(5), is_behind_refund: true, ..Mode::default() };
            let got = shard.speculation.submit(shard.now, &shard.books, &Linked, &payment, mode);
            assert_eq!(got, verdict, "{payment:?}");
        }
    }
}
