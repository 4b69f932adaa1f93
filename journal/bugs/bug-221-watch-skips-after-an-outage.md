# Bug 221: a `watch` that began during an outage skipped events in silence

**How it showed.** It was found by reading, and then staged. `tollgate watch` was started while a shard had no leader. A payment to that shard entered escrow, and the shard came back.
The command printed `debited` and `completed`, and never `credited`.

**Cause.** It asked each shard for the end of its feed, and asked again until a leader answered. A shard that returns credits its escrow at once, so that end was already past those events.

**Fix.** It fixes its place on every shard before it prints anything, as a gateway's stream does. If no leader answers within 1.5 s, it takes the furthest event that any replica has applied, or else the beginning.
Neither place is past the shard's end, so nothing is skipped. The gateway and the command share that code.

**Test.** `a_watch_that_begins_during_an_outage_skips_nothing_when_the_shard_returns`, which failed without the fix. It runs with one replica left, and with none.

**Cost.** During an outage the command begins 1.5 s later, and up to 3 s more if a replica is paused. If no replica of a shard answers at the start, it prints all of that shard's history when the shard returns.

**Second reading.** The test fails without the fix. With real processes, a watch of all shards, of one wallet and from the start each printed the credit, and so did one that began beside a paused replica.
A shard that returns within the 1.5 s can commit events that are not printed. Those come before the watch has begun, like any that commit while it connects.
The guess could be past the end of a shard that had lost commits, which is [bug 229](bug-229-cursor-from-a-lost-history.md).
