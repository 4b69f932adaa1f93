# Bug 514: a plain copy of the log alone was not noticed

**Found by** an independent tester (a model). `f6c168bc` has it too.

**How it shows.** After a reboot, old `log-*` files were written over those of every machine with a plain `cp`, and nothing else was touched. The cluster served, without its later payments.

**Cause.** The segments keep their inodes, and their new times look like those of a write. The identity files, which would show a copy, are unchanged. It is then the same as a rollback of the volume.

**Fix.** A log's last file is always empty, and the log never writes an empty file. But `cp` truncates it with the others, which gives it a time of writing that is later than its birth. A `chown`, a relabel and a loss of reserved blocks change neither time. That now counts as a copy, unless the mark or the [tripwire](../storage.md#a-change-of-owner) shows the log to be the original. Nothing new is stored, so it works for old folders too.

- If the log has gone on to another last file since the copy, the old files do not fit the newer ones, which was damage already.
- A full disk or a power cut could have left the last file empty and yet written, as the log began to fill it. So it first gets a length, in one step.
- A start replaces such a file, or it would accuse the log at every reboot until the next segment.

| Option not taken | Why |
|---|---|
| Hold a missing tripwire against a head that says it had one | A file system that drops the blocks, or a disk that was too full to set them again, would stop a cluster |
| Compare with the tripwire of an untouched file | A defragmenter may drop those of written files alone |
| Write the log's position to another file with each frame | It adds a write to every commit. Without a sync, it misses a copy from the last 30 s before a power cut |

[Bug 535](bug-535-restored-files-passed-as-current.md) has since removed the tripwire.

**What is left** is [the same as a rollback](../no-fix.md#disks): old bytes in a segment that has frames, with the last file left alone. A copy is also missed if the file system keeps no birth times, or if both it and the crash fell within the filling of one segment.

**Tests.** `a_plain_copy_of_the_log_alone_shows` and `a_segment_with_only_a_new_time_of_writing_is_not_taken_for_a_copy`.
