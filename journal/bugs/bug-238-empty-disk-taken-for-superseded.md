# Bug 238: an empty disk was taken for a superseded one

**How it showed.** Seed 905 found it, with the timing of a prototype for [bug 31](bug-31-cluster-file-believed-and-unbounded.md). One of five replicas started on an empty disk, and took an entry that only its leader had while it was still copying the history.
Then the leader's disk was lost, and the others rebooted. All five were up, and three disks were sound, but the shard stayed in `superseded_log` until an operator came (F8). Nothing was lost.

**Cause.** [Bug 182](bug-182-returning-disk-brings-a-credit-back.md) doubts the log of a disk that hears of a later holder of its seat. But an empty disk has made no claim yet, so its predecessor looks like a later holder. It kept that doubt until it had caught up.

**Fix.** A disk whose log is empty at that moment is only doubted as one that has forgotten.

**Why it is safe.** The doubt is about entries that a disk had before a later holder spoke for its seat, and an empty log has none. The check is made again with every message.
So a disk that takes an entry before its own claim is the highest, or hears of a higher claim afterwards, is taken for superseded as before.

**Test.** The story `an_empty_disk_is_not_taken_for_a_superseded_one` ends in `superseded_log` without the fix.

**Cost.** None. A disk that the last release has already marked keeps the doubt until it has caught up.

**Second reading.** The story fails without the fix, and the argument holds. But a disk with a damaged log keeps its snapshot, and so does not look empty. That is [bug 244](bug-244-superseded-after-its-log-was-replaced.md).
