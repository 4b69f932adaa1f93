# Bug 263: a moved seat that lost its new disk confirmed a twin's claim within the lease

**How it showed.** In a second reading of [bug 246](bug-246-empty-disk-confirmed-a-twin.md), and then in a test. A seat of three was moved, and the third replica was cut off just as the new one took part.
The lease then rested on the new replica, which restarted on an empty disk and met a clone of the leader. The leader was replaced after 71 ms, within its lease. That takes two bad disks of three.

**Cause.** A new process is loyal only if its seat is known to have taken part, so that a shard's first start does not wait. A move resets that count, and only the leader had heard of the new replica's start.

**Fix.** A seat that has been moved counts as having taken part, for this purpose alone.

**Why it is safe.** Loyalty only puts off a vote and the confirmation of a claim, until a lease after the start. Any replica that restarts already waits so long.

**Test.** `nor_does_one_that_has_lost_its_disk_just_after_a_move` in `crates/consensus`, which fails without the fix. Of 1,200 random runs of such a story, 300 broke the lease without the fix, and none with it.

**Cost.** If another replica of three reboots just as a seat is moved, the shard returns after a lease, about a quarter of a second by default. It often did so before. A new replica that hears no possible twin is unaffected. No format changes.

**What it does not cover.** A seat that has never moved, if no report knows that it has taken part. That takes a clone from the shard's very first start, an empty disk, and a third replica that has been cut off since then.
They see what they would see if the empty disk were a twin whose original still renewed the lease. That is the case of [a majority of twins](../no-fix.md#disks).

**Second reading.** It found no fault in the fix. Without it the new test fails, and the other 27 tests of elections pass.
By reading, the wait is counted from the start of the process, so no report renews it and it is long over for a process that has run for a while. It can begin only before the replica has a floor, when it could not vote anyway.

The case that is not covered was staged, with the clone taken at 120 moments of a first start, and ten seeds. Of 514 runs in which the original led, 44 elected a successor within its lease.
The other 470 waited for the lease, but in all 514 the successor lacked a commit or reused a term, since two disks of three were bad. A longer wait would have kept the lease in the 44, and would not have prevented that.
