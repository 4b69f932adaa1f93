# Bug 102: with a long election timeout, a cut still used up the grace

**How it showed.** It was found in a second reading of [bug 99](bug-99-grace-runs-out-in-a-sync-or-a-pause.md). With `election_timeout_ms = 1000` and the default grace, every volume of a shard went back across a reboot,
and the network failed just after the start. When it healed, the replicas elected a leader at once, and lost a commit that another shard would have told them of.

**Cause.** A lost peer counts as heard for two election timeouts, and a pause counts for one. The grace runs meanwhile, and the settings allow a grace as short as one timeout.
So a cut takes 0.6 s of the 2 s at the default, 1 s at a timeout of 500 ms, and all of it at 1,000 ms. At 2,000 ms a single pause does so too.

**Fix.** The grace counts at most 600 ms after the last report or answer, and at most that much of a pause. With the default timeout that is what it counted before.

**Tests.** `a_cut_does_not_use_up_the_grace_however_long_the_election_timeout` in `crates/consensus`, whose witness answers 1.25 s after the cut has healed, and `and_the_grace_still_ends_however_long_the_election_timeout`.
The first version of the fix never ended the grace of a shard's only replica, which hears no reports. Simulator seeds 22, 62 and 122 showed that.

**Cost.** With a `heartbeat_ms` over 600, the grace runs slower than the clock.

**What remains.** A shard that hears its own peers, but no other shard for the whole grace, [goes on without witnesses](no-fix.md#disks). Nobody has yet tried to break this fix.
