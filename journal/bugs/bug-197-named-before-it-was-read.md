# Bug 197: a witness with an old disk named a process before it had heard what that one knew

**How it showed.** It was found in a second reading of [bug 184](bug-184-one-broken-path-held-up-all-shards.md), whose fix caused it. Two volumes of a shard had gone back, and only the third replica knew.
It could reach just one of the two. That one met it, and told the other so before it had read its report. The other then named all three processes, and took its own disk for sound until the next report came.
For that heartbeat the shard passed for a witness with most of its disks old, as in [bug 181](bug-181-witness-without-its-disks.md). The loss itself was not staged.

**Cause.** A replica counts as doubted while it has met a peer and not read its report. Nothing did the same for a peer that it had only been told of.

**Fix.** A report says whose reports its sender has yet to read, and such a process is not named on its word.

**Test.** `a_replica_names_no_process_before_it_knows_what_that_one_holds_against_its_disk`, which failed without the fix.

**Cost.** Five bytes in a report, within protocol 14. A shard with a broken path may be heard one heartbeat later.

**Second reading.** Nothing was found. A peer clears the flag when it reads the report, and greets again at each heartbeat, so the delay ends by itself.
A power cut was simulated under all 64 sets of one-way cuts within a shard of three, and 24 sets within a shard of five. Another shard served in exactly the same cases with and without the fix.

**Since then.** A replica again names only the processes that it has met, as [bug 184](bug-184-one-broken-path-held-up-all-shards.md) says. That removes the cause, and the tests of naming with it.
