# Bug 165: a witness answered before it had met its leader, and then copied that leader's credit

**How it showed.** It was found in a second reading of [bug 160](bug-160-dead-leaders-entry-outruns-the-answers.md). Bob's leader was cut off with a credit of 80 that it had not synced, and one of its followers had restarted meanwhile.
Every volume of Alice's shard went back across a reboot, and both followers answered. The restarted one then met the leader and copied the credit. The leader lost power, and its next process answered without it.
So Alice's shard went on without a debit whose credit could still commit.

**Cause.** The fix of bug 160 distrusted a replica that had met an earlier process of a peer, but not one that had met none. That one can still meet the earlier process.

**Fix.** All the replicas are enough only if their answers name exactly the same processes. That is less code, too.

**Test.** The story `a_witness_that_has_not_met_a_peer_may_yet_copy_a_credit_from_it`. Without the fix, a replica rejoins without a commit.
The control in the test of [bug 128](bug-128-replaced-witnesses.md) relied on the old rule, so its replicas now meet first.

**Cost.** A shard without a leader is not heard until all its replicas have met. So if two of them cannot reach each other after a power cut of the whole cluster, the other shards wait too, as they do for a machine that has not returned.
An answer that comes before that meeting must be asked for again, which takes 100 ms, and 10 ms more for each shard.
A replica that has been told of a missing commit now shows `missing_commit` at once, and not only when every shard has been heard.

**What it rests on.** A late report from a dead process could win its seat back. A server closes that process's connection when it hears the next one, so none arrives.

**Second reading.** An entry could still pass from a replica that had not answered to one that had, which is [bug 175](bug-175-witness-dropped-a-credit-from-its-log.md).
The answers also cover only the disks that gave them. If a witness answers from an old copy or a twin, and its true disk returns later, a credit that only that disk held is not told of. That is [bug 181](bug-181-witness-without-its-disks.md) and [bug 182](bug-182-returning-disk-brings-a-credit-back.md).

Nineteen stories looked for new waits, with disks that were wiped, restored or hung, seats on the move, a twin, and repeated reboots. The only one is the cost above, and a path that is broken in one direction is enough for it.
`a_shard_serves_within_10_s_of_a_power_cut_although_two_replicas_of_another_cannot_meet` shows it. That is [bug 184](bug-184-one-broken-path-held-up-all-shards.md).

**The two tests that were changed.** The test of bug 128 still fails if the processes in the answers are not compared.
`a_resend_that_names_the_funding_saves_the_key` was given half a second in which two leaders find each other. At 100 other timings it failed 3 times without that wait, with a refusal that may be retried, and never with it.
Its assertions are as before. In neither form did it need the rule that it is named for, so the story after it now tests that rule.
