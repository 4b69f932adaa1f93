# Bug 160: all replicas of a witness answered while their dead leader's entry was still on its way

**How it showed.** It was found by attacking the fix of [bug 149](bug-149-late-frame-from-a-lost-history.md). Bob's leader sent a credit of 80 to its followers, where it was held up, and lost power before its own sync.
Every volume of Alice's shard went back across a reboot. All three of Bob's replicas answered without the credit, so her shard went on. Then the entry arrived, and the next leader committed it. Alice kept her 80, and Bob got 80 too.

**Cause.** The answers of all replicas were taken to cover all that could ever commit there. But a follower takes entries from a dead process until it meets the successor.

**Fix.** An answer names the processes that the witness has met. All the replicas are enough only if none has met another process than the one that answered. A leader and a majority are enough as before.

**Test.** The story `nor_do_its_followers_answer_while_a_dead_leaders_entry_may_be_on_its_way_to_them`. Without the fix, 80 are created. With it, Alice's shard shows `missing_commit`.

**Cost.** About 50 bytes in an answer, within protocol 14. A shard without a leader is not heard while one of its replicas has missed a peer's restart.

**Second reading.** A replica that had met no process of a peer was still believed, which is [bug 165](bug-165-witness-had-not-met-its-leader.md). The answers must now name exactly the same processes.

**A later reading** found that no story of marks failed any more if the processes in the answers were not compared. In the story above, the asker now learns of the lost commit before the held-up entry arrives. And a rebooted witness does not count before it has claimed its seat.
In `even_if_that_leader_keeps_its_mark_and_so_needs_no_claim`, only the leader's process ends, before it has written the credit. That story fails without the comparison, and checks that the asker is still waiting while the entry is on its way.
