# Bug 147: a replica that had stopped for good still sent reports, and could panic at one

**How it showed.** Seed 941000385 of `random_faults_break_no_promise_when_replicas_evict_entries` in `crates/consensus` panicked with an overflow, at `d408f52`. The replica had been replaced, so its shard lost nothing.

**Cause.** Halting dropped the reports that were due, but two things could make new ones due: the sync of the replica's start, and a fetched snapshot whose lineage it lacked.
A report leaves out a start that is not yet synced, by subtracting one. The move had just set the seat's count of starts back to zero.

**Fix.** A halted replica owes no report.

**Test.** `a_replica_that_is_replaced_as_it_rejoins_stays_silent`. Without the fix, one of its cases panics and the other finds a report on its way.

**Cost.** None.

**A second reading** found no other way to the overflow: only a move of its own seat lowers that count, and the same call halts the replica. It found one more message, which is [bug 169](bug-169-halted-voter-asks-for-time.md).
