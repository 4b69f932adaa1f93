# Bug 171: a cluster whose events did not fit its books could never be backed up again

**How it showed.** A second reading of [bug 164](bug-164-joined-backup-was-restored.md) found it, and then a test. A backup that joined two histories was restored with `--unbalanced`, as it must be if it is the only one.
From then on every `backup` and every `export` of the new cluster failed, and left nothing that could be restored.

**Cause.** The fix of bug 164 made the check of the events part of reading a new backup back, which comes before its manifest is written. But a cluster keeps its history, until a retention forgets it.

**Fix.** Such a backup is finished, and its manifest names the flaw, as it does for books that do not add up. `backup` and `export` write their files, say what is wrong, and exit with 3.
It is still restored only with `--unbalanced`.

**Test.** `backup::and_the_restored_cluster_can_still_be_backed_up_and_exported`. Without the fix its first backup fails.

**Cost.** None. A backup whose manifest names no flaw is refused as before, also by `export --from`.

**A second reading**, with no new run, found no fault. A flawed backup is refused by `init --restore` and by `restore`. If the flaw is edited out of its manifest, `--verify` and `restore` find it again in the events.
The export assumes nothing of a balance or of a wallet that the books lack.
