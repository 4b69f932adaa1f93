# Bug 212: after a retention is raised, keys from the future are taken (open)

**How it showed.** In the probe `a_raised_retention_takes_no_key_from_the_future`, on `56f1807`. The retention was raised from one day to thirty, and a key that was dated 29 days ahead was then paid.
D30 promises `invalid_key` for a key that is over an hour ahead. No key pays twice, but such a key keeps all later history on its shard until its date.

**Cause.** `check_key` in `replica/src/leader/retention.rs` takes the horizon plus the retention as a lower bound on the time, so that a clock which jumps back turns nobody away.
That sum is true only of the retention under which the horizon was set. After a raise it is in the future by the difference, until real time has caught up. It was the same in `22038bf`.

**Fix.** None has been tried. The bound could add no more than the least retention that a cluster may have. Or it could go, now that the shard's time is the median of its clocks.

**Test.** `a_key_that_is_dated_a_day_ahead_is_refused_also_after_the_retention_was_raised` is expected to fail, and so is the probe.
