# Bug 87: a hopeless successor was still chosen for ever if it alone was caught up

**How it showed.** It was found by reading the fixes of bugs 64 and 72 together. In a shard of five with an overloaded leader, one follower had a quick disk and reached only the leader.
The other three had syncs of a second. Every handover went to the quick one and failed.

**Cause.** Failures were compared only among the followers that were caught up. One that lagged was considered only if there was none of those.

**Fix.** An unfit leader chooses once, among all that are fit and at most 2.5 s behind: first by fewest failures, and then by being caught up.

**Test.** `and_even_if_that_follower_is_the_only_one_whose_disk_keeps_up` in `crates/consensus`, which failed without the fix.

**Cost.** None.

**Second reading.** The choice of a successor was read together with the fix of bug 91. A follower that has failed ranks below every other that is near, so each gets its turn. Nothing was found.
