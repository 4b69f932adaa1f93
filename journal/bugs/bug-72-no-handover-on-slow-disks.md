# Bug 72: on slow disks, a leader with a stuck archive never handed over

**How it showed.** In seed 910001497 of the simulator, every sync took about a second, and the leader's archive was stuck. Its two followers were fit, but it refused payments as `overloaded` for 17 s, until the run ended.

**Cause.** Such a leader hands over only to a follower that has answered for all that was sent an election timeout ago. It went on proposing checkpoints, so with syncs that slow no follower ever had.

**Fix.** If no follower is caught up, it hands over to one that is fit and at most 2.5 s behind. That handover may take 2.5 s longer than usual, and nothing is proposed meanwhile, so the follower catches up.

**Test.** `an_overloaded_leader_is_replaced_even_if_syncs_outlast_the_election_timeout`, which fails without the fix. The seed now passes.

**Cost.** If that follower dies during the handover, the leader proposes nothing for up to 2.5 s longer. It was already refusing new payments.

**Second reading.** The fallback was never reached while a follower that could not be elected was caught up. That is [bug 87](bug-87-hopeless-successor-among-slow-disks.md).
