# Bug 447: one death just as a seat changes hands stopped a shard of three

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** One of three machines was killed during `expand`. In 2 of 8 runs with 64 shards, one shard had no leader until that machine returned. `lost` and `shrink` refused. Nothing was lost.

**Cause.** A move fenced the old holder out before [the joiner](../joiners.md) could vote. The joiner has no log, so it needs a leader or every peer. That takes 65 ms in the median, and 64 shards have many such moments. A shard of five has a majority to spare.

**An attempt** trusted a joiner's disk once it had the seat, as `trust-disk` does. The expected failure passed. But a leader commits with the old holder until it has saved the move, so the other survivor may lack a commit. In a test of consensus, the trusted disk then elected it, and the commit was lost. Three of 1,000 seeds also failed, with needless reverts. It was taken out.

**Fix.** The old holder resigns, and leaves its term and the end of its log to the joiner. [Bequests](../bequests.md) has the design, and the others that were weighed. It waits for version 19.

**Tests.** The stories `a_shard_of_three_outlives_its_leader_just_as_a_seat_changes_hands` and `a_shard_outlives_any_minority_at_any_moment_of_a_move` fail without it. `consensus/tests/shard/bequests.rs` has a case for each step of the argument.

**What remains** takes two faults in that moment: a death and a restart, or a disk that goes back. Either ends in a wait, and no answer is wrong.
