# Bug 395: pending value older than `caps.age_ms` was spent

**Found by** an independent tester of the core (a model).

**How it showed.** On slow disks, an instant payment spent value that had been pending for longer than the cap.

**Cause.** Only lots had an age. Once its receipt arrived, a lot became a proposed credit, which is still pending, and could be spent however long its commit took.

**Fix.** A proposed credit has an age too, which it takes over from its lot. A payment that needs its wallet's uncommitted credits is capped by `age` if any of them is too old.

**Cost.** More downgrades while a payee's shard is slow.

**Tests.** The stories `age_counts_for_a_credit_that_is_slow_to_commit` and `and_from_when_its_value_was_first_pending`. Both fail without the fix.
