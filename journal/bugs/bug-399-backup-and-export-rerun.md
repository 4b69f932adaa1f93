# Bug 399: an interrupted backup or export refused its own folder

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** After Ctrl-C, or an export's exit with 4, the same command said "not empty". The export's temporary backup stayed behind.

**Cause.** Both took only empty folders, and could not tell a dead run's files from a live one's.

**Fix.** A run locks its folder, and then removes what an unfinished run has left. For a backup that is shards' files without a manifest. For an export it is its own files, if `backup-for-export/` is still there. Any other file makes it refuse, and remove nothing. An export that fails empties its folder itself.

**Limit.** A killed export's temporary backup stays until the next run. Where a folder cannot be locked, it must still be empty.

**Test.** `reruns::a_backup_an_export_and_a_restore_that_were_killed_can_be_run_again`.
