# Bug 400: a slow backup fails under a retention (open)

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** Under load and a retention of 72 s, a backup at 3 MiB/s failed with "checkpoints are gone before they can be fetched", with 64 shards and with 72. With the least retention of a real cluster, it would have to take about six hours.

**Likely cause.** The horizon waits for a reader by a quarter of the retention at most, and one shard that it outruns discards the whole pass. This is not confirmed.

The fix of [bug 375](bug-375-slow-backup-and-chains.md) did not end it. It has no test yet.
