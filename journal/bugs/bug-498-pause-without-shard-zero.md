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
| A majority of the shards keeps the decision | It is the known cure, but needs consensus among shards, and does not help a cluster of two |

**Tests.** `test_the_other_shards_go_on_if_shard_0_loses_its_majority_in_a_pause` is expected to fail. The one before it checks the advice. Their fixture stages the loss again if the payment succeeds, since the kill can miss the pause. So a fix needs another sign that it has hit.
