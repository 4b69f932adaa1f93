# Bug 461: a cut-off gateway called its list of reverts whole

**Found by** an independent tester of the core (a model).

**How it showed.** A leader's machine was cut off, and its successor reverted an instant payment. The gateway on that machine listed no revert, and named no shard as `unreachable`. `288e0d4b` does that too.

**Cause.** The list went by any replica that answered, however stale. If that knew of no revert, no leader was asked.

**Fix.** A shard whose leader the gateway does not see is `unreachable`.

**Test.** `or_if_only_a_replica_without_a_leader_has_answered`.
