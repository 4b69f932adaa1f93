# Bug 533: a later payment took a waiting sweep's money

**Found by** an independent tester of the clients (a model).

**How it showed.** A wallet had 20 and an overdraft of 100. A sweep of up to 60 waited for its roll call, a later payment of 30 went first, and the sweep was rejected. A refund that waited for the store was overtaken too.

**Cause.** A waiting transfer reserved its amount, but a sweep also needs the overdraft to stay unused. The refund had no place in the line at all: it was told to ask again.

**Fix.** A payment may pass a waiting one only if that one needs no more than its amount. So a sweep reserves everything. Its amount plus the overdraft would go stale if the floor were lowered.

- A refund waits in line for the store. After `funds_wait_ms` its client is told to ask again, and its place is kept.
- A sweep that had been narrowed and was then told to try again lost its place, since its resend has another amount. The place is now kept for what was asked.
- Holds, takeovers, redemptions, forced payments and members of groups need at most their amounts, and captures reserve from their holds. Those were right.

**Tests.** Two stories in `bounds.rs`, and `test_a_refund_that_waits_for_the_store_keeps_its_money`. The simulator's oracle had excused sweeps from its rule of order, and now forbids passing one.

**Cost.** While a small sweep waits, its wallet's later payments wait too, even if the balance would cover them all.
