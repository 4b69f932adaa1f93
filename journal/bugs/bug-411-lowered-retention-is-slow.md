# Bug 411: a lowered retention took four times the difference to take effect

**Found by** an independent tester of the core (a model).

**How it showed.** After a change from 1 h to 3.6 s, IDs did not expire, and the log blamed the clock.

**Cause.** The horizon catches up at most a quarter faster than time passes, so that wrong clocks cannot delete history. It cannot tell a lowered retention from those.

**Fix.** The leader now paces the time, and not the horizon, which simply stays one retention behind that time. From version 18 it logs the paced time in `Op::Pace`, so a successor with another retention goes on from it. The time also goes on while a raised or removed retention keeps the horizon still. Wrong clocks gain no more than before.

Recording the retention, and jumping by the difference, would have left a retention that was raised for ten days and lowered again ten days behind.

**Cost.** One more small op a minute. Before version 18 only the leader that sees the change knows the paced time, but settings are not to be changed during an upgrade. A horizon that `288e0d4b` has left behind still catches up at the old rate.

**Tests.** `a_lowered_retention_takes_effect_at_the_next_step` and `so_does_one_that_was_raised_or_removed_for_a_while`, in `shard`.
