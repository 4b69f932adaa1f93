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
