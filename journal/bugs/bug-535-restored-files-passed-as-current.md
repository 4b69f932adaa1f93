# Bug 535: old files that were put back passed as current

**Found by** an independent tester of the core (a model).

**How it showed.** After a reboot, old folders were put back on most machines, and the cluster served without a safe payment, whose money was then spent again. It took any of these:

- `restic restore`, which writes over files without truncating them.
- `cp -a` of a young log on XFS, whose own preallocation looked like our reserved blocks.
- A plain `cp` of the log, once the log had gone on by a segment. That is the rest of bug 514.

**Cause.** The fix of bug 481 let [reserved blocks](../storage.md#a-change-of-owner) acquit a file whose times had changed. But a program that restores files can reproduce whatever they show.
In the third case, the copy's empty last file was written over a filled segment. Only the first segment without frames had its length checked.

**Fix.** The reserved blocks are gone, and only the mark acquits. Every segment but the last must have its full length. A birth time that is missing accuses nobody, and excuses nothing.

**Cost.** [Bug 481](bug-481-new-owner-after-a-reboot.md) is open again, on every file system.

**Tests.** `a_copy_that_truncates_nothing_shows` and `so_does_a_plain_copy_of_a_log_that_has_since_gone_on_by_a_segment`.
