# Bug 33: the archive slowed with the square of its history, and outgrew its memory

**How it showed.** With no fault at all, a batch waited ever longer for the disk, until the shard refused payments. By calculation that took a week at the target's peak.
An open archive held more memory than its whole share after 20,000 batches, and one backup used up a limit of 4,096 descriptors.

**Cause.** Every batch left a table in `lsm-tree` for good. The engine keeps every table in memory, writes the list of all of them with each change, and compares each with
all the others. The index of dated keys grew in the same way, only more slowly. Larger tables would not have helped, since each keeps a part of its own index in memory.

**Fix.** The engine is gone, and nothing lists the old files any more.

- Events are appended to files of 65,536, so a number says which file to open. One small head says where they end.
- Dated keys go into a few sorted runs. A merge of all runs moves all but the highest half million into a *settled* table, which is never rewritten, and is found by bisecting the files.
- Every merge goes in steps and gives way to merges of newer runs. That also holds for undated keys now, whose longest merge could stop the writes.
- A file is open only while it is read, apart from at most 16 runs of undated keys.

**Tests.** `archive/tests/history.rs` counts bytes, allocations and descriptors. It also stages a kill and three kinds of power cut on either side of every sync, with a retention and skips.
With `TOLLGATE_TEST_BATCHES=1825000` it makes a year's batches, each of 24 events, with tables that are smaller in proportion.

| bytes read and written | for a batch, with merging | for the longest step | for opening | for a cold lookup | memory | open files |
|---|--:|--:|--:|--:|--:|--:|
| the old engine, after 2,000 batches | 316,668 | 2,232,638 | 1,388,108 | 12,951 | 1,960 KB | 256 |
| now, after 2,000 | 6,483 | 96,876 | 3,926 | 3,708 | 189 KB | 0 |
| now, after 1,825,000 | 6,619 | 104,824 | 3,485 | 6,536 | 172 KB | 0 |

**Cost.** The folder's format is 10, and format 9 is refused, so an upgrade needs a backup and a restore. A dated key is written several times, and has no Bloom filter on disk.
Over three million transfers a server wrote 2 to 5% more, its archive was 9% smaller, and the difference in CPU was within the noise.
A missing file of old events is found by the scrub or by a read, and no longer at the start. Undated keys, and dated ones that are very late or far ahead, still cost the logarithm of their number.

**Second reading.** It followed each file through a kill and a later power cut, and each deletion against the readers and the scrub, and found [bug 67](bug-67-undated-keys-deleted-early.md) and [bug 69](bug-69-index-unchecked-after-cut.md).
It found no list, cache or open file that grows with the number of dated keys.

**The case, run again.** Files are larger now, so the backup can no longer be staged with thousands of them. It counts open files of events instead, during the backup and after it.
The build with the bug kept 1,846 open. This one had at most two open, and none at the end.
