# Bug 181: a shard that had lost most of its disks answered as a witness

**How it showed.** It was left over from [bug 165](bug-165-witness-had-not-met-its-leader.md). Two replicas of Bob's shard committed a credit of 80, and after a power cut both started on empty disks.
Every volume of Alice's shard had gone back. Bob's shard rightly waited for its true disks, but all its replicas answered, and her shard went on without the debit. The true disks then returned with the credit.

**Cause.** The answers of all replicas were taken for all that their shard had committed, even when the shard itself knew better.

**Fix.** An answer says whether the disk is doubted, and all the replicas are enough only if most are not. A replica that has met a peer and not yet read its report counts as doubted, since that report may show its disk to be old.

**Tests.** The story `a_shard_whose_disks_are_missing_is_no_witness`. Without the fix, a replica rejoins without a commit. `one_that_has_lost_only_a_minority_still_is` shows that one bad disk holds nobody up.

**Cost.** One byte in an answer, within protocol 14. A shard with a majority of doubted disks counts as away. So after a power cut of the whole cluster the others wait with it, until it has its disks or the override, or an operator vouches for them.

**What is left.** For a minority of doubted disks, and old ones that nothing exposes, see [bug 182](bug-182-returning-disk-brings-a-credit-back.md).

**Second reading.** A doubt ends when the replica joins, and a shard with a leader answers through it, so no sound shard is left out for good. The fix of bug 184 let an old disk answer before it was exposed, which is [bug 197](bug-197-named-before-it-was-read.md).
