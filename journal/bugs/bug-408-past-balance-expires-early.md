# Bug 408: a past balance expires up to 5 s early (open)

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** With a retention of 18 s, a balance from 16 s ago got a 410 in 51 of 160 reads.

**Cause.** An event's time may be 5 s ahead of the leader's clock, so `Fall::search` distrusts the 5 s after the horizon. The horizon leaves no such margin.

**No fix has been tried.** The horizon could lag by that much.

**Test.** `a_time_just_after_the_horizon_has_a_balance` is expected to fail.
