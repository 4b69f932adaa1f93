# Bug 460: `bench` reported wrong balances on a sound cluster

**Found by** an independent tester of the core (a model), as a suspicion: 3,311 wrong balances in an overloaded run with a retention of 30 s.

**How it showed.** With a retention of 14 s, all replicas were paused for 3 s early in a run of 40 s. `bench` waited another minute, and reported 949 transfers without an end and 734 wrong balances. `tollgate check` found no violation in the same run's history. With a retention of an hour, `bench` resolved all its timeouts and found none either.

**Cause.** `bench` sends its timeouts again only after the load. By then their keys had expired, so it could not learn their ends. It then compared the balances as if none of them had been paid.

**Fix.** A wallet's balance may be off by what its transfers without a known end could have moved, and by no more. A transfer that gets `expired` after the retention is counted and reported, and is no violation. One that gets it earlier still is. After such a run in parts, the merge does not check the wallets that the parts shared.

**Test.** `timeouts_that_outlive_the_retention_are_no_violation`.
