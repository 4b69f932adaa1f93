# Bug 602: the last run left out whole outcomes behind an endless debit

**Found by** an independent tester of the rewritten `recover` (a model).

**How it showed.** A shard was down, the store became unwritable, and 8 s later all disks were lost. A local payment that was 10 s old and whole in the store was left out even by `--past-gaps`.

**Cause.** In a store's last 2.5 s the last run did only what an ordinary run does, and so stopped each shard at its first debit without an end. After an outage, those seconds are older than the disaster.

**Fix.** There the last run now leaves out only the outcome that lacks its end or its money, and goes on. A debit that is skipped leaves its payer more, and no later input can need its place.

**Test.** `the_last_run_applies_the_recent_outcomes_that_lack_nothing`, in `crates/recovery/tests/histories`.

**Cost.** Each recent outcome that lacks its money takes the last run a few more round trips.
