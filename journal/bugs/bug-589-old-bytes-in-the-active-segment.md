# Bug 589: `rsync --checksum --inplace` put an old log back unnoticed

**Found by** an independent tester of the fix of bug 535 (a model). `fc1cbfc0` has it too. It is what was left of [bug 514](bug-514-plain-copy-of-the-log-alone.md), which we had thought no ordinary tool would reach.

**How it showed.** After a reboot, `rsync -rc --inplace` put an old copy back on most machines. The cluster served without its later payments, and their money could be spent again.

**Cause.** If the copy is so recent that only the active segment differs, rsync writes to nothing else. That file keeps its inode, and its new time looks like that of a write. An honest log looks the same if a power cut has torn its last write.

**Fix.** A server's folder has a *gauge*, which is the empty file `synced`. Its time of writing is no date, but the place of a frame that has been synced. A log that ends before that frame is old, unless the mark proves it current.

- A program that skips equal files leaves the gauge alone, since it is always empty. One that restores times backdates the segment, which showed already. One that truncates every file shows in the log's empty last file.
- The gauge is set after the sync, and is never waited for. A power cut can only leave it behind, so no honest disk is accused. A real date, as after `touch`, says nothing.

| Option not taken | Why |
|---|---|
| A small file that each start writes anew | It misses a copy from the server's last life, which is what a nightly rsync makes |
| Doubt a segment that was written since the boot | It misses a restore before the reboot, and accuses sound disks under a wrong clock |
| The place as a file's contents, or as an extended attribute | rsync puts the first back always, and the second with `-X`, and neither needs the old times |

**Cost.** One `futimens` after a sync, at most every 10 ms. The file adds no format, and earlier releases ignore it.

**What is left** is [the same as a rollback](../no-fix.md#disks). A power cut takes back the gauge's last steps, which are up to 5 s on ext4 and 30 s on XFS. A copy that was made within that time of the cut still passes. To close that would take a second sync for each commit. So does a copy from before this release, if `--delete` removes the gauge.

**Tests.** `old_bytes_in_the_active_segment_alone_show`, `so_do_those_of_a_copy_that_was_made_while_the_server_ran`, `a_gauge_that_is_behind_missing_or_new_accuses_nobody` and `nor_does_that_of_a_log_which_was_discarded`.

**It broke the removal of moved replicas' folders.** The supervisor deletes only a folder whose names it knows, and did not know `synced`. CI's `a_cluster_grows_and_shrinks_without_being_felt_also_if_interrupted` showed that, and the name is now on its list.
