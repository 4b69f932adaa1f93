# Bug 583: the runbook's recovery without a backup was refused

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** The runbook says to restore the backup of a new and empty cluster, and to recover an export into it. That always failed with "these events are from another cluster".

**Cause.** An empty cluster has events of its own, which begin its terms, and `recover` compared those with the export's.

**Fix.** If no shard's backup has anything but terms, then events that differ are recovered from their first.

**Test.** `test_the_backup_of_an_empty_cluster_takes_any_export`.

**Cost.** An empty backup no longer guards against another cluster's events. It has nothing that they could contradict.
