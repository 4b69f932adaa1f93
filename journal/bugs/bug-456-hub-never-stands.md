# Bug 456: the only replica that reached a majority never stood

**Found by** an independent tester of the core (a model).

**How it showed.** In a shard of five, the leader and one more died. Two survivors could not reach each other, and the third, the hub, reached both.
Unless the hub had the lowest seat or the longest log, nobody was elected until the path was mended. That happened in six runs of seven, and in two of two at `288e0d4b`. Nothing was lost.

**Cause.** Of two replicas that grant each other's pre-votes, the one with the worse claim [always withdrew](../slow-elections.md).
Here the better claim could never win, and asked so often that the hub withdrew in every turn. The liveness check missed it, because all the members of its majority reach each other.

**Fix.** A replica withdraws only when its pre-votes are a majority, and only once for each competitor until it next votes or hears a leader (`try_withdraw` in `consensus/src/election.rs`).
Turns without a majority do not count. Otherwise two competitors that wait long for the same voter would use up their chance, and then split the term.
Standing still takes a majority of pre-votes, and the rules for votes and leases are unchanged. So is the limit on dials that ended [bug 389](bug-389-elections-on-two-cores.md)'s storm.

The other ways of giving way were read for the same mistake. Yielding and backing happen once for each seat. Penalties run from the last vote or leader, so asking does not renew them. The wait for a winner lasts only while votes are being synced.

**Cost.** If the better claim misses its chance and both then get a majority at once, they split one term.
The hub still loses a turn or two: the tester's cluster served again after 0.2 to 1.1 s, in eight failovers of eight.
Over 899 runs of the liveness check, the longest stall went from 1.61 to 1.52 s at the median, and from 6.42 to 5.78 s at p99.

**Test.** `the_only_replica_that_reaches_a_majority_is_elected_whatever_its_claim` has three or four survivors, equal or unequal logs, and syncs of up to a second. The hub must win in the next term.

## A survivor that has restarted

An independent tester of that fix (a model) also restarted one of the other survivors. Nobody was elected until the path was repaired, and `288e0d4b` waits too.

**Cause.** With two peers dead, a restarted replica can get a floor only by trusting its disk, after hearing a majority for the grace. Reports that came [through the hub](../recovery-argument.md#meeting-through-a-third-replica) did not count for that.

**Fix.** They count if a mark or `vouch` speaks for the disk, nothing speaks against it, and the direct reports are no majority (`heard_at` in `recovery/rejoin.rs`). No message is new. Reports are relayed only from version 18.

**Why it is safe.** Such a disk has forgotten nothing, unless its mark is stale. It hears a majority so that some peer can tell it of a later claim, start or commit in its seat.
A relayed report is the same report, is addressed to this very process, and is searched for that evidence before it counts. The floor covers the whole log of each relayed peer, so it is no lower than over sound paths.
Such a disk never needed an answer from another shard, so a grace in which it reaches none gives up nothing that was promised.

**Tests.** `a_restarted_replica_with_a_mark_votes_although_it_hears_a_majority_only_through_a_peer` fails without the fix. In it, each survivor in turn is the only one with a commit. `but_not_without_one_since_its_disk_may_have_gone_back` demands the wait.

**What remained.** With `strict = false`, a disk without a mark still needed a direct majority. The grace is its only guard, and should not pass while it is cut off from the shards that could expose it.
`even_if_one_of_the_others_has_restarted` has that setting, and was expected to fail. Under `strict` such a disk waits for the dead machines on any network.

## A disk without a mark

**Fix.** With `strict = false`, relayed reports count for such a disk too, once every other shard has answered this process. [One replica's answer is not enough](bug-715-stale-follower-answered-for-its-shard.md). It begins to ask them as soon as a report is relayed, and its grace begins only after the last answer.

**Why it is safe.** The peers' evidence is the same by either route. Other shards were the reason to wait, and each has now had its say, and is asked for a whole grace more. That is more than a direct majority needs, with which a grace passes although no other shard answers.
No message has changed, so it works at version 19.

**What is left.** Such a replica still waits if another shard cannot be reached either, since that one may know of a commit which its disk has lost.

**Tests.** `even_if_one_of_the_others_has_restarted` passes. `without_strict_a_relayed_majority_is_enough_once_every_shard_has_answered` and `so_such_a_disk_is_exposed_if_it_has_gone_back` are new, and both demand the wait until then.
