# Bug 603: `upgrade finalize` failed with a cluster file from before a doubling

**Found by** an independent tester of the rewritten `recover` (a model).

**How it showed.** The command said "try again", however often it was run.

**Cause.** Its client kept the file's number of shards, as `recover`'s had in bug 540.

**Fix.** It connects to the shards of today.

**Test.** `test_it_is_finalized_with_a_cluster_file_from_before_a_doubling`.

**Cost.** None.
