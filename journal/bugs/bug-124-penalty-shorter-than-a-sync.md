# Bug 124: with a short election timeout, a crashing candidate kept a slow majority from electing

**How it showed.** In seed 931002339 of the simulator, a shard of three committed nothing for 10 s. The election timeout was 150 ms. One replica crashed about once a second, and stood five times in between.
Of the other two, one had syncs of a second and one was quick.

**Cause.** A candidate that has failed must wait six election timeouts, and longer at a voter with a slow disk. At the quick voter that was 0.9 s, so it backed the same candidate again while the slow voter was still syncing its last vote.
The quick one needed that voter in order to win, and never found it free. [Bug 101](bug-101-slow-candidates-take-turns.md) had the same root.

**Fix.** The wait is at least 1.5 s, which it already was with a timeout of 250 ms or more.

**Test.** `a_crashing_candidate_waits_for_a_slow_voter_however_short_the_timeout_is` in `crates/consensus` counts the terms that the candidate wastes, and fails without the fix. The seed passes with it, though on another schedule.

**Cost.** With a timeout below 250 ms, a failed candidate that alone can win waits 1.5 s. Nothing changes at the default.

**A second reading** found that the longer wait only withholds a pre-vote, and so bears on no lease and no commit. It was not tried with other short timeouts.
