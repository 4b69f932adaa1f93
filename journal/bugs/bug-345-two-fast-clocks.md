# Bug 345: two fast clocks of five set the shard's time

**Found by** an independent tester of the core (a model).

**How it showed.** Two machines of five ran eight days fast, and restarted with a third before the others. A hold of seven days expired for good, and tomorrow's balance was given as complete.

**Cause.** The time was the median of the clocks that had been heard, so two of three outvoted the right one.

**Fix.** The median is that of all seats, which unheard ones make a range. The shard takes the clock in that range which is nearest to its last commit. No fast minority can be that. A slow one can, after an outage that is long beside its error. So while the range is wider than a second, new holds wait, and so do captures of holds that expire within it. A follower that has heard no majority goes by the last commit.

A second tester (a model) showed that this let one slow clock revive an expired token. A token whose end lies in the range now gets `overloaded`. It also showed that a follower kept the reading of a clock that had since been corrected, so a new leader now forgets old readings.

**Cost.** Those holds and captures get `funds_pending` until a majority of clocks agrees.

**What remains.** While such a slow minority is followed, events are dated early, open streams outlast their tokens, and with a retention new keys may be refused as too far ahead. To wait would stop all payments.

**Tests.** `two_clocks_of_five_decide_nothing_whoever_has_been_heard` and `only_what_depends_on_a_doubtful_time_waits`.
