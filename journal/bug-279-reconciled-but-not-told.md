# Bug 279: a shard that loses its leader just after a reconciliation must reconcile again (open)

**How it showed.** Seed 962020825 failed the liveness check at `cb1a046`, in a run of 30,000 seeds. The leader of shard 2 ended a reconciliation with entry 20, which all three replicas synced.
It was cut off 22 ms later, before seat 1 had heard of the commit. Seat 1 was then elected with seat 2, held a second reconciliation, and waited for two shards that it could no longer reach. Nothing was lost.

**Cause.** A follower counts as reconciled only when the leader that may serve tells it of a commit. It does not count if the next leader commits the same entry.
The simulator did not excuse the wait, since a majority was reconciled if the old leader is counted.

**Why it is open.** It needs a leader to be lost within about a heartbeat of a reconciliation, and another shard to be out of reach. The wait ends with that fault, or with `vouch`. A fix changes who counts as reconciled, on which safety rests.

**Test.** `a_shard_that_has_just_reconciled_survives_its_leader_without_asking_again` is expected to fail.
