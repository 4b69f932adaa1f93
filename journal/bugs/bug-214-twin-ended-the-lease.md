# Bug 214: a twin of the leader helped to replace it within its lease

**How it showed.** By reading the lease and the claims together, and then in a test. A leader of three had lost one follower, so its lease rested on the other. That one then turned to a twin of the leader.
The twin claimed the seat, and was elected with the first follower's vote after 11 ms. The original heard of none of this, and for the rest of its lease could say `tentative` of a transfer that its successor had completed.
No clock was wrong, so that broke F1. No money moved twice. The simulator had excused every such answer once a twin had started.

**Cause.** A lease counts the leader's own seat toward its majority, but only the leader's process knew of the lease. A follower that restarted forgot it too.
That was harmless only because such a follower needs a word from its leader, or the grace. But a twin can give that word in the leader's place.

**Fix.** A loyal follower that hears a possible twin in its leader's seat confirms the claim of no possible twin until its loyalty is over. A follower that has restarted, and hears a possible twin before it has a floor, is loyal until a lease has passed since its start.

**Why it is safe.** Both rules only put things off, for at most a lease: a floor, which needs every peer to confirm the claim, and a vote. A report still gives all its evidence.
The wait cannot be renewed, since the follower takes nothing from the original while it has met the twin.

**Why it is enough.** A successor needs a seat of the lease's majority, and so a new process in that seat. A floor from the leader or with its report ends that seat's part in the lease, and the grace outlasts the lease.
Any other floor rests on the twin's report. A new process on another disk then needs the followers to confirm its claim, and one on the same disk is loyal itself.

**Tests.** `a_twin_of_the_leader_does_not_help_to_replace_it_within_its_lease` and the two after it in `crates/consensus`, with a clone, a copy and an empty disk. All three failed without the fix.
The simulator's oracle no longer makes an exception for twins.

**What did not do.** At first the follower held back its whole report. That hid evidence, and failed a test of what a replica then told other shards.
Ignoring the twin's messages would have hidden evidence from a disk during its grace.

**Cost.** After a power cut no disk has a mark, and any might be a clone. So a shard then returns a lease after its replicas have started at the earliest, and up to a heartbeat later: about a quarter of a second by default. On slow disks the claims' syncs hide that.
The same holds if a shard restarts with a doubted disk. A leader that is back on an empty or unmarked disk within its lease rejoins only when that is over. No format changes.
The story of [bug 149](bug-149-late-frame-from-a-lost-history.md) now gives its shard 300 ms more to go on, which is still before the late frame arrives. It still fails without that bug's fix.
That of [bug 160](bug-160-dead-leaders-entry-outruns-the-answers.md) had a long election timeout, and so a long lease, with which it passed whatever the witnesses said. It now holds its followers' elections instead.

**What it does not cover.** An operator's override, and a clone that [makes no claim](../no-fix.md#disks), waive the argument for seats, and this one with it.
Nor does it hold if a majority of the seats have twins, since those need none of the originals. It does not matter when they began, if the originals go on renewing the lease.
[No design can fix that](../no-fix.md#disks), and the promises cover only a minority of bad disks. `clones_of_a_majority_do_not_replace_a_leader_that_they_cannot_reach` is expected to fail.

**Second reading.** The argument had two gaps: a ballot for a handover overrode a restarted follower's loyalty ([bug 245](bug-245-recalled-handover-released-a-restarted-follower.md)), and an empty disk became loyal one report late ([bug 246](bug-246-empty-disk-confirmed-a-twin.md)).
Each part of the fix was taken out in turn, and a test failed each time. The story of bug 149 still creates 80 without its fence. That of bug 160 failed only if any majority counted, so [another](bug-160-dead-leaders-entry-outruns-the-answers.md) was added.
In 4,000 random runs of three and five seats, the leader had a twin or an heir in a new generation, amid restarts, reboots, wipes, handovers and flapping routes. None elected a successor within the lease, although neither did they find those two gaps.
Overrides and reconciliation were only read. A floor by trust waits for the grace, which outlasts the lease, and reconciliation only delays a leader that is already elected.

With real processes and a lease of 2.5 s, a leader was killed and returned at once without its mark, while its follower ran on, restarted or rebooted. Its peers cannot tell that from a clone.
The next payment came after 2.6 to 2.7 s, and without the fix after 0.1 to 0.3 s. With an empty disk beside a rebooted follower it came after 5.8 s, against 3.3 s, since an election timeout follows the lease.
