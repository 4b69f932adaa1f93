# Bug 362: a quiet reader's cursor expired

**Found by** an independent tester of the clients (a model). Seed 110062 of the check from outside had failed for the same reason, and was wrongly blamed on the check.

**How it showed.** With a retention, a reader of a quiet wallet that reconnected every 3 s got `cursor_expired`, although it had missed nothing.

**Cause.** A stream told its progress only every 10 s, so such a reader never got a later cursor. Below that, a leader holds an empty page back for 1 s.

**Fix.** Progress is told after at most as long as the stream has been open, which costs a few more `cursor` messages in its first 10 s. A leader answers at once if the reader's next event has been given its time to be forgotten. A first attempt hurried only the readers of the very oldest stretch, and the test still failed: a reader can miss so short a window.

**Left.** `cursor=start`, opened while a shard is away, still expires if that outage lasts half the retention. The reader is told, and nothing is skipped.

**Test.** `cli/tests/cluster/http/quiet_readers.rs`.

Seed 110062 was then run again with the check unchanged, on four shards of shared servers, and judged whole. Its one breach was a ticket shown after 99 s, which is [bug 103](bug-103-ticket-outlives-the-retention.md).
