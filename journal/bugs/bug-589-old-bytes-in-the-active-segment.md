# Bug 589: `rsync --checksum --inplace` puts an old log back unnoticed (open)

**Found by** an independent tester of the fix of bug 535 (a model). `fc1cbfc0` has it too. It is what was left of [bug 514](bug-514-plain-copy-of-the-log-alone.md), which we had thought no ordinary tool would reach.

**How it shows.** After a reboot, `rsync -rc --inplace` puts an old copy back on most machines. The cluster serves without its later payments, and their money can be spent again.

**Cause.** If the copy is so recent that only the active segment differs, rsync writes to nothing else. That file keeps its inode, and its new time looks like that of a write. An honest log looks the same if a power cut has torn its last write.

**Not tried yet.**

| idea | what it would leave |
|---|---|
| A small file that each start writes anew, and whose stamp the log records | A copy from the server's last life |
| Doubt a segment that was written since the boot, if no start has left a mark | A restore before the reboot, with a mark that was lost. It would also accuse sound disks under a wrong clock, or in containers that keep no marks |

Both only narrow it, and a rollback of the volume [has no fix](../no-fix.md#disks).

**Test.** `old_bytes_in_the_active_segment_alone_show`, an expected failure.
