# Bug 481: a new owner after a reboot stops every shard (open)

**Found by** an independent tester (a model).

**How it shows.** Machines reboot, and their folders have had a `chown -R`, a `chmod -R` or a new SELinux label since the servers last started. Every disk then counts as a copy, and the shards wait with `doubted_majority`. Nothing is lost.

**Cause.** The reboot has taken the mark. What is left are files with their old inodes and times of writing, and a new time of change. `restic restore` and `cp -a` leave exactly that.

**What was tried.** [Four designs](../storage.md#a-change-of-owner). The one that was released caused [bug 535](bug-535-restored-files-passed-as-current.md), which lost payments. A wrong doubt costs a command, and wrong trust costs money, so the shard waits. Its status names this cause, and `trust-disk`.

**Test.** `a_new_owner_is_not_taken_for_a_copy`, an expected failure.
