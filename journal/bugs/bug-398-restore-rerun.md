# Bug 398: an interrupted restore refused its own folder

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** After a kill, the same command said "restore into a new --dir".

**Cause.** Nothing told half-restored data from that of a cluster which had run.

**Fix.** `restore` keeps a file `restoring` until it has finished. A later run that finds it starts afresh, unless `up` or any server has started in the folder since.

**Test.** `reruns::a_backup_an_export_and_a_restore_that_were_killed_can_be_run_again`.
