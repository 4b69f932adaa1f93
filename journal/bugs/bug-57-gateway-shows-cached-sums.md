# Bug 57: with no leader, a gateway showed a revoked token the sum of all balances

**How it showed.** A follower missed a revocation, and then its peers died. The gateway took that follower's word for the token, and `/v1/status` showed the sums of the last checkpoint.

**Cause.** Status must work without a leader, so any replica's word will do for it. But the gateway adds the sums that it has read earlier, with another caller's token.

**Fix.** The sums are shown only when a leader has confirmed the token.

**Test.** `without_a_leader_to_check_its_token_a_gateway_shows_nobody_the_sum_of_the_balances`, which failed without the fix.

**Cost.** While the gateway reaches no leader at all, `checkpoint` is null for every caller.

**A second reading** followed the cached sums to both of their readers, the status and the metrics. Both pass the same check.
