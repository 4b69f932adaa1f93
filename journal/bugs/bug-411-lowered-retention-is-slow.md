# Bug 411: a lowered retention takes four times the difference to take effect (open)

**Found by** an independent tester of the core (a model).

**How it showed.** After a change from 1 h to 3.6 s, IDs did not expire, and the log blamed the clock.

**Cause.** The horizon catches up at most a quarter faster than time passes, so that wrong clocks cannot delete history. It cannot tell a lowered retention from those.

**No fix has been tried.** The books could record the retention that set their horizon, so that a leader may jump by the difference.

**Test.** `a_lowered_retention_takes_effect_at_the_next_step` is expected to fail.
