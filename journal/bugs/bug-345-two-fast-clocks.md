# Bug 345: two fast clocks of five set the shard's time

**Found by** an independent tester of the core (a model).

**How it showed.** Two machines of five ran eight days fast, and restarted with a third before the others. A hold of seven days expired for good, and tomorrow's balance was given as complete.

**Cause.** The time was the median of the clocks that had been heard, so two of three outvoted the right one.

**Fix.** The median is that of all seats, which unheard ones make a range. Each decision takes the end of it that is safe.

| Decision | Goes by |
|---|---|
| Dates, and so `complete`; expiry; forgetting | The earliest time |
| Refusing a key as too far ahead | The latest |
| A new hold; a capture or a token whose end lies in the range | It waits, while the range is wider than a second |

So no commit is dated more than a second ahead, and a clock that is over two seconds behind one is surely wrong. It is left out of the range, and the leader keeps it out once it has passed that commit. A new leader takes the commit's date from its log, since its books may not have it yet, and forgets old readings. A follower that has heard no majority goes by the last commit.

**The first attempt** took the clock in the range that was nearest to the last commit. Testers (models) broke it five ways:

- One slow clock revived an expired token.
- A follower kept the reading of a clock that had since been corrected.
- After an outage of over half its error, one slow clock was the nearest. It set the books' clock back, and a complete balance in the past changed.
- Under a retention, the same clock had right keys refused.
- A clock that drifted ahead dated the commits, so it stayed the nearest, and expired holds for good.

**Cost.** Those holds and captures get `funds_pending`, and those tokens `overloaded`, until a majority of clocks agrees. Meanwhile a fast clock lets in keys that are as far ahead as itself, which keep history for longer. A leader now follows a peer that loses time gradually, where it used to follow its own clock, right or not.

**What remains has no fix.** Let the last commit be at 0, and three seats of five read 30, 60 and 60. That is one clock 30 s slow after a pause of 60 s, or two clocks 30 s fast after a pause of 30 s. Nothing tells them apart, since no monotonic clock outlasts a reboot. Nor can two seats of three tell which of their clocks is drifting. The shard takes 30. If that is wrong, events are dated early, though not before the last commit, so a balance for a time between 30 and 60 includes later payments. Open streams outlast their tokens by as much. To take 60 would expire holds and close periods for good, and to wait would stop all payments for one wrong clock.

**Tests.** Those of `clocks.rs` and `wrong_clocks.rs` in `crates/replica`, and `only_what_depends_on_a_doubtful_time_waits`. What remains is the expected failure `the_time_is_right_although_a_bare_majority_has_a_slow_clock_that_is_past_the_last_commit`.

## Complete periods

The dates stay wrong, but a period need not go by them. From version 19 a leader logs `Op::Doubt` when its range opens, and no time from then on is complete. When the range closes, its time either runs on or jumps ahead. Its monotonic clock measures that jump, which is how early each event of the stretch was dated, and it logs that in `Op::EndDoubt`. A search for a time in the stretch subtracts it. So the period is complete and right, and nothing is recorded if the earliest clock was the right one.

| what we considered | why not |
|---|---|
| Ask only the present doubt, at each read | The wrong answer is given after the doubt has ended |
| Never call such a time complete | Two clocks that are eight days fast would spoil eight days, though every date was right |
| Place events by the latest time | Those two clocks would put today's payments into next week for good |

**Cost.** A new leader cannot measure a stretch that it inherits, and neither can one whose time jumped within it. Those times never become complete, up to the commit that ends the doubt. That includes any outage before that commit. A statement can list an event whose date lies before its period.

**The subtraction was removed again.** A tester broke it twice. An export from a backup compared events with the uncorrected end, and included a payment sent 3 s later. And the books clamp a date that is slightly behind their clock, so taking off the whole error left out a payment made 1.7 s earlier. `Op::EndDoubt` now says only whether the dates were right, and a misdated stretch is never complete.

**Tests.** Those of `ledger/src/doubt.rs` and `shard/src/dating.rs`, and `nor_does_it_put_a_payment_into_a_complete_period_that_had_ended_before`.
