# Bug 210: a successor waited for a full replica, although a peer knew that it could skip

**How it showed.** The journal of [bug 207](bug-207-complete-index-believed-too-little.md) left this case, and a test staged it. A shard of five needed a log-only replica that was full. The complete index rose, and the leader died when only one follower had heard of that.
The successor had the whole log. It committed nothing until the full replica had a snapshot. Nothing was lost.

**Cause.** A leader asked its peers for the complete index only if its own log began beyond that. Even then it believed too little of a peer that had entries which it lacked, and nothing beyond its own commit index.

**Fix.** A leader asks until the complete index has reached its term's first entry, since no earlier leader's can be that high. It believes any answer whose anchor it holds, as [bug 209](bug-209-lineage-could-not-tell.md) describes, and takes that index as committed.

**Why it is safe.** A replica's complete index is never beyond its commit index, so that entry is committed, and the anchor shows that the leader's entry is the same one. A leader already took such a word from a full follower.
It could as well have heard both indexes from its predecessor.

**Tests.** `and_so_does_one_that_has_the_whole_log` in `crates/consensus`, and the seeded test of bug 209, which has the other two cases. Both fail without the fix.

**Cost.** From 250 ms into a term until a majority of complete replicas has its first entry, a leader sends four small requests a second. No format changes.

**Second reading.** If a leader asks only when its log begins too late, the first test and 43 of the 500 seeds fail. The test of bug 207 now shares its steps with that one, and still fails if the index is believed only up to the snapshot.
This entry used to say that no new state arises. One does: a request has no term, so a deposed leader can learn from its successor's follower that its *own* entries have committed. By reading, that is harmless.
Those entries are committed, and all earlier commits precede them, so each answer and each floor that rests on them is right. Its lease and its reads rest on acknowledgements in its own term, which it still lacks.
