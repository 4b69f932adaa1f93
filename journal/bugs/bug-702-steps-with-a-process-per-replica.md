# Bug 702: the steps back from a doubling failed with a process for each replica

**Found by** an independent tester of the fixes to doublings (a model).

**How it showed.** With `--process-per-replica`, the steps under "A disk from before a doubling" in `docs/disks.md` left no shard led. Nothing was lost.

**Cause.** They named only the files of a shared server. The replicas' own copies of the doubled cluster file stayed, and spread to the other machines again.

**Fix.** Step 2 names the files of both layouts. It costs nothing.

**Test.** `test_trust_disk_refuses_that_copy_and_it_serves_the_cluster_from_before` follows the steps in both layouts.
