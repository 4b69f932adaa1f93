# Bug 498: a doubling's pause lasts while shard 0 has no majority (open)

**Found by** an independent tester of resharding (a model).

**How it shows.** Two of shard 0's three machines died during the pause. Shards on other machines answered 503 until it was back, against P10. Nothing was lost. The status showed them as led, and said nothing of the pause.

**Cause.** [Shard 0 decides for all](../doubling.md#the-pause), as the coordinator of a two-phase commit. A shard that has reported itself drained cannot tell whether shard 0 has committed the doubling, so it may neither resume nor halve.

**What was done.** The status of an unhealthy cluster has the advice `paused`, which names the shards and the remedy.

These were weighed, and not built:

| design | why not |
|---|---|
| A shard resumes after a timeout | Shard 0 may have doubled, and the halves would then disagree about what followed |
| A shard that has not yet reported may withdraw | It only narrows the moment, and needs a new step in the log |
| Each shard votes once, and a majority of the votes decides | See below |
| Each shard splits by itself, with no common moment | Only this removes the wait. Every channel, echo and reconciliation would then have to work between shards of two sizes |

**Why it can only be moved.** All shards double, or none. Take any run that doubles, and drop its messages between one shard and the rest, from the last one backward. The outcome must change at some message, and its sender cannot tell whether that arrived.
If it is then cut off, it may neither resume nor halve. So with a common moment, some shard that has its own majority can always be made to wait for others.

Votes would make a shard wait only if half the shards are away. But shards do not fail one at a time. On five machines all lose their majority together, and on ten the planner makes two groups, so shard 0 takes half the shards with it.
Votes would thus first help on fifteen machines, in a pause of about 0.1 s up to the decision. They would need two more steps in every log, and shard 0 could then be made to wait too. We judged that not worth a second commit protocol.

**Tests.** `test_the_other_shards_go_on_if_shard_0_loses_its_majority_in_a_pause` is expected to fail. The one before it checks the advice.
Their fixture once raced a slow disk, and staged the loss again if the payment succeeded. It now cuts shard 1's leader from its followers, which holds the pause open for 10 s, and kills shard 0 once the status shows that pause.
