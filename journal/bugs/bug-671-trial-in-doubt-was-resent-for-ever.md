# Bug 671: a failover or a doubling left a funded row unpaid

**Found by** an independent tester of the core (a model). It came with the fix of bug 532, and was never released.

**How it showed.** A batch paid A 100, and A paid 50 twice. If A's leader failed, or a doubling paused, the last row got a 503 after 5 s, although A had its money.

**Cause.** The client resends an order that is in doubt after every refusal. A trial's terms were then sent again unchanged: the row still had to leave 50 for one that had since been paid. Its gateway never heard the refusal.

**Fix.** A trial's `funds_pending` always goes to its caller. The gateway holds the row again, and sends it from then on through `Client::resending`, so it is never told `tentative`, nor that the row had no effect.

**Test.** `a_trial_that_fails_in_doubt_is_left_to_its_caller_whose_next_order_is_in_doubt_too`. The tester's batches now take 0.3 s.
