# Bug 13: a clock that was ahead for a second misdated a shard for a year

**How it showed.** A leader's clock ran a year ahead for one second. Every later event, checkpoint and backup bore that date, also after a restart with true clocks.

**Cause.** The leader dated each entry by its own clock, and the books kept the highest date that they had ever applied.

**Fix.** A leader goes by the median of its shard's clocks, as [bug 36](bug-36-one-wrong-clock.md) describes, so one wrong clock misdates nothing. If most clocks are wrong, the
dates are wrong only while that lasts: the books' clock still stands still for a skew of up to 5 s, and steps back for a larger one.

**Tests.** `time_stands_still_for_a_little_skew_and_goes_back_after_a_wrong_clock` in `ledger`, and `replica/src/replica/tests/wrong_clocks.rs`.

**Cost.** The dates of a shard's events can go back, when clocks that were wrong are put right. Their numbers give the order, as before. A log in which an earlier build had
met such a clock would now be replayed with other dates.

**Second reading.** It followed a clock that steps back through the horizon's milestones and outliers, and found no way to forget an ID that is not also refused. The reproduction passes.
