# Bug 376: a false way back, and a webhook that waited for ever

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** After a power cut during finalizing, `upgrade status` said that any machine could go back, but the old release refused its folder. A webhook that finalizing had turned away logged only `waiting for shard 1`.

**Cause.** A restarted replica reports the stage that it has applied so far, and without a leader it does not apply the end of its log. The feed's follower took a refusal of its version for an outage.

**Fix.** Unless every shard has reached the target, the state is `unknown` while a shard has no leader. Reporting the folder's format would not do, since an unapplied entry can still raise it. A follower ends at a refusal of its version. A webhook of `288e0d4b` cannot be mended, and still waits.

**Tests.** `a_restarted_replica_without_a_leader_is_no_proof_that_machines_can_go_back` and `a_webhook_stops_if_its_shard_comes_back_with_a_version_that_it_does_not_speak`.

The first of those also passes without the fix, so `nor_if_all_that_it_has_applied_is_of_the_old_version` was added, which does not.
