# Bug 91: a stuck leader's handover never got as far as asking its successor

**How it showed.** In seeds 8210 and 8396 of the simulator, at commit `3c17482`, a leader whose archive was stuck refused payments until the run ended, although a fit follower was caught up.
With the fixes of bugs 64 and 72 added to that commit, both seeds failed at the same microsecond as before. They passed on later commits only because they took another course.

**Cause.** A successor is asked once the leader's last entry has committed and is on the leader's disk. Two things kept that moment from coming.

1. A follower with a quick disk is always caught up, so its handover got only an election timeout. The last entry needed a slower disk: the leader's own in seed 8396, and the other followers' in 8210.
2. The leader went on proposing an entry for each replica that started. In seed 8210 a follower was in a crash loop, so on slow disks there was always a new last entry.

**Fix.** Every handover by such a leader may wait 2.5 s for the last entry, and has an election timeout from when the successor is first asked. During any handover, a replica that has started gets no entry. It asks again at each heartbeat.

**Tests.** `and_even_if_its_own_slow_disk_is_needed_for_every_commit` and `and_even_if_a_follower_restarts_more_often_than_the_disks_sync` in `crates/consensus`. Each fails without its part of the fix.
With this fix and those of bugs 64, 72 and 87 added to `3c17482`, both seeds keep their course until the first handover, and then pass. Without this one, seed 8396 still fails. Nine more seeds of [a long run](../simulator.md#later-long-runs) failed in the same way, and pass with this fix and that of bug 87.

**Cost.** If the successor dies before it is asked, the leader proposes nothing for up to 2.5 s longer. It was already refusing new payments. A replica that starts during a handover may rejoin only after it.

**Second reading.** The code was read for a replica that starts during a handover, and for handovers that follow each other. Such a replica gets no floor rather than an early one, so it can only wait. Nothing was found.
