# Bug 212: after a retention is raised, keys from the future are taken

**How it showed.** In the probe `a_raised_retention_takes_no_key_from_the_future`, on `56f1807`. The retention was raised from one day to thirty, and a key that was dated 29 days ahead was then paid.
D30 promises `invalid_key` for a key that is over an hour ahead. No key pays twice, but such a key keeps all later history on its shard until its date.

**Cause.** `check_key` in `replica/src/leader/retention.rs` takes the horizon plus the retention as a lower bound on the time, so that a clock which jumps back turns nobody away.
That sum is true only of the retention under which the horizon was set. After a raise it is in the future by the difference, until real time has caught up. It was the same in `22038bf`.

**Fix.** A leader takes that sum only from a horizon that it has raised itself, and thus under its own retention. The sum is then no later than the shard's time was at that moment. Until then the bound is the horizon alone.
The horizon moves as before, and the time is still the median of the clocks, so one wrong clock does no harm ([bug 36](bug-36-one-wrong-clock.md)).

**Tests.** `a_key_that_is_dated_a_day_ahead_is_refused_also_after_the_retention_was_raised` and the probe were expected to fail, and now pass. `a_floor_vouches_for_the_time_only_by_the_period_that_set_it` also has a clock that jumps back.

**Cost.** If most of a shard's clocks go back by over an hour, a leader that has yet to raise the horizon refuses new keys at once, and not an hour later. That ends when the clocks are put right.

**Second reading.** It found nothing, by reading and by running the probe again. The new bound is never later than the old one, so no key is taken that was refused before.
It counts only where it is later than the shard's time, so with most clocks right no key is refused that should be taken. The test and the probe have lost only their expectation of failure.
