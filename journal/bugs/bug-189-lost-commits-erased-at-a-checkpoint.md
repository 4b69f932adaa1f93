# Bug 189: a replica that had stopped with lost commits erased them at the next checkpoint

**How it showed.** By reading, and then with real processes. A leader was paused, the other holder of its commits lost its disk, and the override let the shard go on without them.
The leader came back and stopped as diverged, as it should. The runbook says that it stays so until an operator has copied its folder. But when the shard reached the number of that replica's last checkpoint,
the replica marked its folder as damaged, was restarted, and discarded its log. That log was the last copy of payments that had been acknowledged as `safe`.

**Cause.** Replicas compare digests of their books at each checkpoint, and one that most of its peers contradict is rebuilt from them. A digest named only the checkpoint's number, and two histories give one number to different cuts.
Only a replica that had kept running was exposed, since a start replays its log without summing any cut.

**Fix.** A digest also names the log entry that made the cut, and counts only against a cut by the same entry. Two histories are left to consensus, which stops the replica and erases nothing.

**Test.** `a_replica_with_commits_that_its_shard_has_lost_is_not_rebuilt` fails without the fix. `a_replica_that_made_other_books_of_the_same_log_is_rebuilt` shows that the comparison still works.

**Cost.** The message is about 15 bytes longer, which is a change of the protocol.

**A second reading**, with no new run, found no fault. The position is that of the entry which holds the cut, on every replica, and equal positions mean equal logs up to there.

**A third reading** checked with real processes that the comparison is not blinded. In a build that falsified the digest of seat 2, that seat stopped and was rebuilt in each of three shards, and no other was.
