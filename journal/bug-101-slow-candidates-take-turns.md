# Bug 101: two slow candidates that cannot hear each other depose each other in turn (open)

**How it showed.** In seed 930052160 of the simulator, a shard of five went through nine terms in 8 s and committed nothing. Two replicas with syncs of a second could not hear each other, and both reached two replicas with quick disks.
The election timeout was 100 ms. A scenario with the same shape had committed nothing after 30 s.

**Cause.** The quick voters do not wait for a candidate that is still syncing its own vote, so they elect the other in the next term. The first still wins its old term, and appends an entry.
Its log then outranks the voters' logs, so they cannot win themselves, and it stands again before the second has finished. A candidate that has failed must wait six election timeouts, which here is less than one of its syncs.
With a timeout of 250 ms, that wait is 1.5 s, and such scenarios committed within 3.2 s in each of 240 runs. The default is 300 ms.

**Why it is open.** No fix has been tried. The wait for a failed candidate could grow with each term that commits nothing, or with the time that its vote took to sync. Either changes every election on slow disks, and needs a long run of the liveness tests.

**Test.** `a_majority_commits_although_two_slow_candidates_cannot_hear_each_other` in `crates/consensus`, which is expected to fail.
