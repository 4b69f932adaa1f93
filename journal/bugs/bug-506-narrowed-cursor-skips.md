# Bug 506: a cursor that was narrowed to a wallet skipped inherited events

**Found by** reading the fix of [bug 497](bug-497-narrowed-cursor-repeats.md). It was shown on the function that picks the place, and not on a cluster.

**Cause.** After a doubling, a full stream from `start` takes each shard's oldest event for its place there, and gives the inherited events under the lower half. The halves forget at their own pace. If the upper had forgotten more, its place was the further one, although the reader had not got there. So the narrowed cursor skipped the wallet's events in between, without a word. If the upper half had forgotten all that it inherited, the full stream also gave its later events before the lower half's earlier ones.

**Fix.** While such a cursor's place on the lower half is before the doubling, the wallet's reader goes on from there. It gets `cursor_expired` if the upper half no longer has those events. A follower of the upper half now always waits for the inherited events.

**Test.** `a_narrowed_cursor_skips_nothing_that_the_upper_half_has_forgotten_first`. The order has no test.
