# Bug 151: the notice of a halt outlasted the halt

**How it showed.** In a second reading of the fix of [bug 137](bug-137-escrow-of-a-halted-channel.md), and then with real processes. A shard was started on an old copy with `trust-disk`, and halted a channel.
It was then rebooted on its true disk. The books balanced again, but the other end went on reporting the halt, and so refusing payments over that channel, for as long as both leaders stayed. No money was at risk.

**Cause.** The other end believed the notice until it heard of a later term there. But `trust-disk` jumps to a very high term, and the true disk knows nothing of it, so it leads in an earlier one.

**Fix.** The notice also ends when a leader of any other term answers on the present link. If that one halts the channel too, it gives its own notice.

**Tests.** `a_notice_of_a_halt_does_not_outlast_an_answer_over_that_channel`, which failed without the fix, and `but_it_stands_for_as_long_as_the_halt`.
The case with real processes failed without the fix and passed with it. It is not kept as a test, since it depends on which messages the other shard happens to hear from the old copy.

**Cost.** None.

**Second reading.** It was read for an answer from a deposed leader, a notice that arrives after the answer, and a true leader that halts the channel too. The first two are put right by the next probe, and in the third the notice stands.
