# Bug 336: a follower that skips the end of a reconciliation can make its shard reconcile again

**Found by** the simulator. It is an outage, and loses nothing. The fixes of [bug 279](bug-279-reconciled-but-not-told.md) do not cover it.

**How it showed.** Seed 1050013530 failed the liveness check at `35f56a4a`, in a run of 100,000 seeds. It fails at the same moment at `b86fd7a2`.
Two machines of shard 4 had rebooted. Its leader, seat 0, ended the reconciliation with entry 168 and served. Seat 2 was far behind, and the last append that it got from that leader made it skip to entry 172.
The leader was lost 22 ms later. Seat 1 was elected with seat 2, which did not count as reconciled, so it held a second reconciliation. No answer of shard 1 reached it, and it showed `awaits_shards` until the faults were healed.

**Cause.** A follower learns in two ways that it is reconciled, and the append that makes it skip gives it neither.

- `learn_from_leader` needs a commit of that leader on the follower's disk. So it takes a further append, after the skip has been synced.
- `note_serving_entry` remembers the entry that ended the reconciliation, so that a successor's commit counts too. But it looks that entry up in the log, which now begins after it.

**Fix.** If the log begins after that entry, the follower remembers the position that it has skipped to, provided that it is of the same leader. That leader's log holds the skipped entry before it, so whatever continues the one continues the other. The checks of [bug 288](bug-288-replaced-leader-reconciled-its-followers.md) apply to it unchanged.

**Test.** `even_if_that_leader_is_lost_just_after_the_skip`, which still waited after 60 s without the fix.
