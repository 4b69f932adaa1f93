# Bug 86: the grace that a claim began ran out while no witness could be asked

**How it showed.** It was found by reading the fix of bug 60. Every volume of a shard went back across a reboot, and the network failed just after the replicas had claimed their seats.
When it healed, they elected a leader at once. They lost a commit that another shard knew of, and would have told them of within the grace.

**Cause.** The grace used to begin again whenever a majority was lost. Bug 60 counted it from the claim whatever happened next, because peers fall silent while they sync a claim.

**Fix.** That grace stands still while the replica hears no majority and has no sync of its own under way.

**Test.** `the_grace_that_a_claim_begins_does_not_run_out_while_nobody_can_be_asked` in `crates/consensus`. Without the fix, a leader lacks a commit.

**Cost.** After a power cut, a quick disk among slow ones may wait up to one grace longer.

**What is left.** The grace still runs for the two election timeouts in which a lost peer counts as heard. A witness that is silent for the whole grace is done without, as before.

**Second reading.** The cut was tried together with slow syncs, and a pause in its place. Each still used up the grace and lost a commit, which is [bug 99](bug-99-grace-runs-out-in-a-sync-or-a-pause.md).

This mechanism has since been replaced by [the second fix of bug 102](bug-102-long-election-timeout-eats-the-grace.md#the-second-fix). The tests remain.
