# Bug 190: a kill while damaged files were being set aside deleted them

**How it showed.** By reading, and then by killing a start at each of its steps. One flipped bit moves a whole log to `aside/`. If the server was killed during the move, or just after it, the next start deleted the segments that had been moved.
The same went for a replica's snapshot and archive. On a server of one replica, a damaged snapshot also deleted the damaged log that the same start had set aside.
Peers normally have all of it. But if most of a shard's disks are bad, these files are the last copy of its commits.

**Cause.** Setting files aside began by emptying `aside/`. An interrupted discarding is done again from the beginning, and so took its own first half for an earlier one.

**Fix.** A file replaces only the one of its own name. The segments of an earlier log are removed before the marker of a new discarding is written, and never after it. The folder `aside/` is now synced too.

**Tests.** `a_kill_loses_nothing_of_a_log_that_is_being_set_aside`, `a_kill_loses_nothing_of_a_replica_that_is_being_set_aside`, `a_damaged_snapshot_does_not_push_out_the_damaged_log`,
and on a real disk `what_is_set_aside_replaces_only_the_files_of_the_same_names`.

**Cost.** `aside/` may hold files of different discardings, and so keeps an archive until another replaces it or an operator deletes it. It never holds more than one log, one snapshot and one archive.

**A second reading** stopped two starts in a row, at every pair of their first 80 steps, by a kill or by a power cut that lost all that was not synced. The log and the snapshot were always kept.
This rests on a renaming being atomic. In a power cut that keeps the removal of the old name and loses the new one, as the simulated disk can, a segment is lost.

**Why that is not a bug.** This is by argument. A file system with a journal, or one that copies on write, records a renaming in one transaction, so a power cut leaves one name or the other.
One without either is checked after the cut, and the check puts a file that has lost its name in `lost+found`. Linking first would not help an archive, since a folder cannot be linked.
Nor does any promise rest on these files: while a minority of a shard's disks is bad, its other disks have every commit.

A further reading agrees. Both names are within one server's folder, so the renaming never crosses file systems, and only a simulated disk splits it.
