# Bug 169: a halted replica still said that its vote was on its way

**How it showed.** A second reading of [bug 147](bug-147-halted-replica-reports.md) went through all else that a halted replica could send. One that halted while it synced a vote kept telling its candidate so.
That vote never leaves, so the shard could wait for it in vain, for up to 1.25 s. Nothing was lost.

**Cause.** Halting drops the vote, but the election's state still said that one was being synced.

**Fix.** A halted replica announces no vote.

**Test.** `so_does_one_that_stops_while_it_syncs_a_vote` in `crates/consensus`, which fails without the fix. Every test of a shard there now also asserts, at each poll, that a halted replica sends nothing.

**Cost.** None.

**A second reading** followed every sender of a message in the crate, and found no other that a halted replica can reach.
