# Bug 524: a cluster file from before a doubling broke incremental backups

**Found by** an independent tester (a model).

**How it showed.** After `reshard`, `backup --base` with the operator's `--cluster` failed, and said that the cluster had its old number of shards. `watch --shard` refused an upper half, and gave both halves for a lower one.

**Cause.** Those commands took the number of shards from the file before they had asked any replica.

**Fix.** `backup`, `watch` and `webhook` first ask shard 0's replicas for their files. Rewriting the file in `reshard` would not reach its other copies. Other commands follow by themselves, and are spared that round trip.

**Test.** `a_machine_restarts_from_the_file_that_it_had_before_a_doubling` takes both backups with the first file.
