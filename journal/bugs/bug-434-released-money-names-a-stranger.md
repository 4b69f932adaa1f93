# Bug 434: a payment of released money names a false cause

**Found by** an independent tester of the core (a model).

**How it showed.** An instant payment spent what an uncommitted final capture had freed. Its `depends_on` and `caused_by` named an unrelated credit, and not that capture. No money was wrong.

**Cause.** Money that is being released is not final yet, so the leader takes the payment to need every uncommitted credit.

**Fix.** The credits are named only if the released money is not enough. That money has been in the final balance all along, so it is no pending value and nothing is named for it. Its release is earlier in the same log, so the payment can be lost only with its leader, and then says `leader_lost`.

**A failed attempt** also named the capture. Random seeds then failed in the checker, rightly: `depends_on` is documented to list pending value that was spent, and a capture never paid its own payer.

**Tests.** `a_payment_of_released_money_names_no_stranger` and `a_payment_of_voided_money_depends_on_no_transfer_until_it_needs_one`.
