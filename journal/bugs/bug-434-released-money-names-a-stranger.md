# Bug 434: a payment of released money names a false cause (open)

**Found by** an independent tester of the core (a model).

**How it showed.** An instant payment spent what an uncommitted final capture had freed. Its `depends_on` and `caused_by` named an unrelated credit, and not that capture. No money was wrong.

**Cause.** Money that is being released is not final yet, so the leader takes the payment to need every uncommitted credit.

**No fix has been tried.** The leader would have to remember which transfer releases each amount.

**Test.** `a_payment_of_released_money_names_no_stranger` is expected to fail.
