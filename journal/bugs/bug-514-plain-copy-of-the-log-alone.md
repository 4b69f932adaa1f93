# Bug 514: a plain copy of the log alone is not noticed (open)

**Found by** an independent tester (a model). `f6c168bc` has it too.

**How it shows.** After a reboot, old `log-*` files were written over those of every machine with a plain `cp`, and nothing else was touched. The cluster served, without its later payments.

**Cause.** The segments keep their inodes, and their new times look like those of a write. The identity files, which would show a copy, are unchanged. It is then the same as a rollback of the volume.

**A fix** could hold a missing [tripwire](../storage.md#a-change-of-owner) against a segment whose head says that it had one. That needs a new field, and a file system that drops the blocks by itself must not stop a cluster.

**Test.** `a_plain_copy_of_the_log_alone_shows` is expected to fail.
