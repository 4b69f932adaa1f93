# Bug 413: an instant refund starved on a busy wallet

**Found by** an independent tester of the fix of bug 346 (a model). That fix caused it, and is kept because the old rule broke a promise about refunds.

**How it showed.** A wallet had 50 final, and passed on at the instant tier each 100 that it was paid. Its instant refund of 50 got `funds_pending` six times of six, while its later payments were accepted. No money was wrong.

**Cause.** The refund waits until the final balance covers it beside all uncommitted debits. Later payments pass its reservation by spending uncommitted credits, and so keep those debits high.

**Fix.** A payment passes a waiting refund only if the final balance covers both, beside all uncommitted debits. So those debits drain within one commit. A downgrade would not have helped a refund that forbids it.

**Cost.** While a refund waits, its wallet's later payments that need uncommitted money wait behind it.

**Test.** `an_instant_refund_is_not_starved_by_later_payments_that_pass_money_on`.
