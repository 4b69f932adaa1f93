# Bug 218: `up --found` deleted more than an empty server's files

**How it showed.** By reading every place that deletes a file, and then in tests. A machine that was first started without `--found` can still be founded, and its server's folder was first removed whole.

- Any other file in that folder went with it. That matters if the folder is a volume with other uses. If it was a link to a volume, the link was removed, and the data then went to the wrong disk.
- A replica that had lost its log before its first snapshot counted as never founded. Its archive, with the shard's history, was deleted, and it was founded again.

**Cause.** The folder was judged by the server's own files, but removed with all files. And only the log and the snapshot were searched for signs of use.

**Fix.** Only the server's own files are removed, under the lock with which the folder was judged. An archive that has written events counts as use, and so does a file of lost events.

**Tests.** `founding_late_deletes_only_what_a_server_has_written` and `nor_does_a_folder_count_as_unfounded_that_has_lost_its_log_but_not_its_events`.

**Cost.** None.

**Also read,** with nothing found: the log's cleaner and the repair of its tail, the retiring of a moved seat's records, the archive's cuts, merges and retention, drafts, marks, `restore`, `backup`, `export`, `init`, `certify`, and the rotation of logs.

**A second reading** saw each test fail without its part of the fix. The files that now stay cannot speak for the new server, since it clears its orders at each start, and the saved cluster file is removed.
`up` made the same mistake with a moved seat's folder, which is [bug 242](bug-242-move-deleted-other-files.md).
