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

**What it does not cover.** An operator's override, and a clone that [makes no claim](no-fix.md#disks), waive the argument for seats, and this one with it.
