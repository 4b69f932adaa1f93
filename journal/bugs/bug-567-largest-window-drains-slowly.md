# Bug 567: escrow took 17 s to resolve with the largest `window`

**Found by** an independent tester (a model).

**How it showed.** With 144 shards and `window` at 100,000, a machine was away while all other shards filled their windows towards one of its shards. After its return, the escrow took 17 s to resolve, where P10 promises 10 s.

**Cause.** One thread had to credit all 9.6 million receipts. The limit on `window` did not depend on the number of shards.

**Fix.** A window is at most a million divided by the number of shards, or the default of 2,048 if that is more. At the tester's rate that is under 2 s of work for a shard, and under 4 s with 1,024 shards. `init`, `dev` and `set` refuse more. A value that is already stored, or that a doubling has outgrown, is narrowed, and `set` shows the one in force. To refuse it would have stopped a cluster from starting.

**Test.** `a_window_that_would_take_too_long_to_drain_is_refused_or_narrowed`.

**Cost.** Above ten shards, the largest window rides out a shorter outage than before.

**Not measured.** The limit is for each shard. One loop with many shards, whose windows have all filled, has the sum to credit.
