# Bug 246: a follower on an empty disk confirmed a twin's claim within the lease

**How it showed.** In a second reading of [bug 214](bug-214-twin-ended-the-lease.md), and then in a test. The follower on which a lease rested restarted on an empty disk, and only one report from a clone of the leader reached it.
It confirmed the clone's claim, and the third replica helped to replace the leader within its lease. That takes two bad disks of three, lost messages, and in the test an election timeout of a second.

**Cause.** A new process is loyal only if its seat has taken part, so that a shard's first start does not wait. An empty disk learns that from a report, but it looked for a twin before it read that report.

**Fix.** It also takes the report's own word that its seat has taken part.

**Why it is safe.** It only becomes loyal one report sooner, and until the same moment. At a first start no peer knows of an earlier one.

**Test.** `nor_does_a_follower_that_has_lost_its_disk_help_a_twin_that_it_has_heard_only_once` in `crates/consensus`, which fails without the fix.

**Cost.** None beyond that of bug 214.

**Second reading.** The test fails without the fix. The fix changed none of the [timed runs](bug-245-recalled-handover-released-a-restarted-follower.md), which include first starts with a restart in their midst, and empty disks after a power cut.
But it helps only if some report knows that the seat has taken part, and after a move none may: that is [bug 263](bug-263-moved-seat-confirmed-a-twin.md).
