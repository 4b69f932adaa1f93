# Bug 662: a replica that skipped made its shard reconcile again

**Found by** the simulator, at seed 1400005977 at `b3614fc5`. A model traced it at that commit.

**How it showed.** Shard 1 had reconciled after a power cut, and then lost its leader. The next leader asked every shard again, and waited for three that were cut off.

**Cause.** Its one follower held the entry that had ended the reconciliation, but was cut off before it heard of the commit. Such a replica is reconciled by a later leader's commit, if no leader in between has served.
It read that from its log. But it had fallen behind, and skipped past the entry, so it could not tell.

**Fix.** The base of the log stands in for the entry, if it has the same leader.

**Why it is safe.** The rule needs the entry to be committed in this log, and no other leader to have served between it and the present one. A later entry of the same leader shows both up to there, since a leader's log only grows.
The entries after the base are examined as before.

**What is left.** If the log has skipped into a later leader's term, the replica stays unreconciled until it follows a leader that may serve. That rarely matters, since such a leader has committed without it. A check by the lineage was built for that case, and removed because no story needed it.

**Test.** `a_shard_that_has_reconciled_does_not_ask_again_because_a_replica_has_skipped`.

**Cost.** None. No message has changed.
