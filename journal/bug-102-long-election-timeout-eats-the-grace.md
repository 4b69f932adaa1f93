# Bug 102: with a long election timeout, a cut still uses up the grace (open)

**How it showed.** It was found in a second reading of [bug 99](bug-99-grace-runs-out-in-a-sync-or-a-pause.md). With `election_timeout_ms = 1000` and the default grace, every volume of a shard went back across a reboot,
and the network failed just after the start. When it healed, the replicas elected a leader at once, and lost a commit that another shard would have told them of.

**Cause.** A lost peer counts as heard for two election timeouts, and a pause counts for one. The grace runs meanwhile, and the settings allow a grace as short as one timeout.
So a cut takes 0.6 s of the 2 s at the default, 1 s at a timeout of 500 ms, and all of it at 1,000 ms. At 2,000 ms a single pause does so too.

**Why it is open.** It was found too late for a fix to be tested, and none has been tried. The grace could count only the time up to the last report or answer that has arrived.
Until then, raise `rejoin_grace_ms` in proportion to `election_timeout_ms`.

**Test.** `a_cut_does_not_use_up_the_grace_however_long_the_election_timeout` in `crates/consensus`, which is expected to fail. Its witness answers 1.25 s after the cut has healed.
The commit is also lost at a timeout of 500 ms. It is kept at 300 ms, and at 1,000 ms with a grace of 8 s.
