# Bug 94: a replica that had never taken part did not count toward a majority

**How it showed.** In seeds 2516 and 6919 of the liveness tests in `crates/consensus`, a replica was cut off after its peers had heard it, and before its own first start had ended. The others elected a leader.
Later a majority needed that replica while another was away, and it waited although no disk had been lost.

**Cause.** Since [bug 63](bug-63-founded-witnesses.md), a founded disk needs a leader or every peer until it has itself taken part. Its peers cannot tell it from a disk that took part, was lost, and was founded again.
Yet they began the shard on the strength of its report alone, so a shard could hold money and not survive one failure.

**Fix.** Nobody stands in a shard's first election until every seat is known to have synced its first start. So once a shard has had a leader, each of its founded disks has taken part, and counts like any other.
No disk is trusted that was not trusted before, and neither the protocol nor the log's format changes. The status during the wait is `first_start`, with the seats awaited, and `trust-disk` ends it.

The alternative was to have each founded disk sync a random name, and its peers remember it. That changes both formats, and under `strict` it would need a mark for a disk that has never claimed its seat.

**Test.** `a_majority_commits_although_one_of_it_was_cut_off_during_its_first_start` in `crates/consensus` cuts the replica off at each of 60 moments, with and without `strict` and a restart. It fails without the fix.
It replaces an expected failure of that name, which needed the other two to begin without the third at the one moment at which they now wait for it.
Two earlier versions waited for ever for a count of starts that was only to ride along with a later write. `a_first_start_ends_whatever_has_interrupted_it` guards against that.

**Cost.** A first start takes one more sync, and needs every replica for that much longer. A replica that fails just then delays the first leader until it is back, where the others used to begin without it.
Every replica must also hear the other shards itself, where a majority was enough. A shard that began under an earlier build is not helped.

**The random tests** used to excuse any stall in which the code under test said that a replica was founding. Now both excuse a majority only if their own oracle has never seen a leader, and each member waits for the first start of an absent seat.
The liveness test then heals the others, as it did in 26 of the 6,502 runs of seeds 0 to 3,599. The test of random faults had the same wrong premise before the fix, and seed 353 of its variant with twins failed there. With the fix, seed 58 ends with two replicas that still wait for the third, which is the cost above.

**A second reading** found no way in which the fix trusts a disk or loses a commit. Its cost makes a good majority wait where it used to serve, and so is now [bug 131](bug-131-first-start-waits-for-all.md).
The test of random faults had at first skipped every shard without a leader. It tries them all again, and of its long runs only seed 58 is excused.
