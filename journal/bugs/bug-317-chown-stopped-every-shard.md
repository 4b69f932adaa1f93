# Bug 317: a `chown` of stopped machines stopped every shard

**How it showed.** Kubernetes applies a pod's `fsGroup` at each mount. After a clean stop and a `chown` to the same group, every replica said `doubted_majority`, and the status advised a restore.

**Cause.** Two checks look at change times, because an old copy that is written over a folder keeps its inodes. One is on the identity file, and one on the log's newest segment. A `chown` trips both, and a tripped check also silenced the mark.

**Fix.** The mark is read first. If the files have their inodes and the log still ends with the marked frame, nothing has gone back, and the times are ignored.
A replica gets that benefit only if the mark lists it, and if its snapshot is no older than the one that the log records. So an old copy of one replica's folder is still doubted.

**Without a mark** the shard still waits, which is [bug 481](bug-481-new-owner-after-a-reboot.md).

**Tests.** `a_change_of_owner_is_not_held_against_a_disk_that_its_mark_proves_current` fails without the fix. `nor_does_it_hide_a_rollback` guards the other side.
