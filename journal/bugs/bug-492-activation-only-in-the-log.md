# Bug 492: `lost_after_ms` did nothing after a power cut just after finalizing

**Found by** an independent tester (a model). It was never released.

**How it showed.** An idle cluster lost power 3 s after version 19 was finalized. Four machines of five returned, and waited for the fifth.

**Cause.** A replica asked for promises only once it had applied the activation. A commit is saved with the next write, so the restarted replicas had that entry and could not apply it without a leader.

**Fix.** The entry alone is enough, committed or not. It is ordered only after every seat has accepted the version, which is all that a promise needs.

**Test.** `test_a_lost_machine_is_given_up_just_after_finalizing`.
