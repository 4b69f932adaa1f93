# Bug 67: a kill and then a power cut left an honest archive damaged

**How it showed.** In a test that kills the archive at each of its syncs, and cuts the power in its next life. The replica found its index behind its events, and gave up its folder.
A shard of one replica would not have started again. The fix of [bug 33](bug-33-archive-slows-with-history.md) brought this.

**Cause.** Once a retention forgets the undated keys, the archive's head says so, and their files are deleted. A killed process can leave that head renamed but not durable.
The next start deleted the files on its word, and a power cut then brought back the earlier head, which needs them.
A cut had the same flaw. The next life indexed a lost key under its new number, and the head from before the cut could still come back.

**Fix.** A start makes the head durable before it deletes them, and so does the first write before it touches the index.

**Tests.** `a_power_cut_after_a_kill_at_any_step_loses_nothing_that_was_durable` and `a_key_that_is_used_again_after_a_cut_survives_a_kill_and_a_power_cut` in `storage`.
Each fails without its part of the fix.

**Cost.** One sync, at a start that finds such files.

**A second reading** followed a kill and then a power cut through the first write, a merge and a cut, and found no further file that is deleted on the word of an unsynced head.
Disks of `tmpfs` also ran out of bytes or inodes 50 times under load, with shards of one and of three replicas. No archive was called damaged, and each of 1.7 million keys paid once when all were sent again.

**A third reading** filled the disks briefly during fetches, moves, merges and a retention, in bytes and in inodes. Every replica came back by itself, and every key paid once.
