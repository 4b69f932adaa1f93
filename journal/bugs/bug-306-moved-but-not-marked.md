# Bug 306: a move was done before the new replica had its mark

**How it showed.** After the fix of [bug 301](bug-301-forgotten-term-won-without-a-reconciliation.md), `two_shards_meet_although_the_seats_that_they_kept_are_dead` failed every time, in both layouts.
It replaces a dead replica, kills the shard as soon as `move` has ended, and starts the new replica with one peer. That replica said that it had started without a mark, and waited for the third seat, which never returns.

**Cause.** An empty disk that takes its floor from its peers' reports is unreconciled since that fix. It is reconciled by the first append that arrives after it has synced a commit of a leader that may serve.
In an idle shard that is the next heartbeat. But `move` waited only until the replica had rejoined and applied what its leader had, which can be a heartbeat earlier.
A trace showed it: the last status that `move` read was of a replica that had rejoined and was unreconciled, and the kill came within 60 ms.

**Fix.** A replica's status says whether it is reconciled. `move`, `replace`, `expand` and `shrink` wait for that too.

**Why it is safe.** No replica acts on the new field, and no rule about votes, marks or reconciliation has changed. So bug 301 stays fixed, and a command can only end later than it did.
The wait ends, since the command already waits for a leader that serves, and each heartbeat of such a leader reconciles a follower that has its commit.
The server writes the mark before it sends the answers of the same round, so the status cannot overtake it.

**Tests.** The test above, which is unchanged, and the story `a_replica_that_has_settled_in_after_a_move_has_its_mark`. Its redemption gets no answer if it waits only for the rejoin.

**Cost.** A move may take a heartbeat longer. The status has one more field, within protocol 16.
A replica that is killed before its move is done still has no mark, as it had none while it was catching up. That is [the wait which bug 301 added](bug-301-forgotten-term-won-without-a-reconciliation.md#the-wait-that-it-added).

## The second reading

**Can a move wait for good?** No way was found, by reading. A replica becomes unreconciled in one place, when it takes its floor, and only if `strict` is on, there are other shards, and neither a mark nor an operator speaks for its disk.

- With `strict = false`, or in a cluster of one shard, the field is always true.
- The field does not depend on the mark having been written, so a server with no place for one is not waited for.
- A mark or `vouch` sets it. A leader whose majority is reconciled, or which has compared its books, names an entry of its own term in every append, heartbeats included.
  Each follower is reconciled by the first append after it has synced that commit, and the leader when it has reached it. That covers a shard's only replica, which is its own leader.
- A leader that may not serve is not a leader to `move`, which waited for one before this fix too.

**The health check had the same gap.** `status --check` is the gate for touching the next machine, and it passed for up to a heartbeat while a wiped disk served without a mark.
The gateway now reports an unreconciled replica that has no other trouble as `catching_up`, so the cluster is not `healthy`. No replica acts on that, and the metrics are unchanged.
`--check` waits up to 3 s for `catching_up` to end, as it did for links, so that a check just after a start does not fail for one heartbeat's sake. That is also the cost: a check that fails for this reason takes 3 s.
The test is `a_shard_is_not_healthy_until_a_replica_that_has_rejoined_has_earned_its_mark`.

The mark also waits for the write that records the start. That write is issued as soon as there is a leader and the disk has rested, and an empty disk has synced it with its first entries.

**A reading of the change to the health check** found no fault. It only withholds "healthy", and for no longer than a move would wait.
