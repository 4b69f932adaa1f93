# Bug 146: a crowded gateway cut honest requests

**How it showed.** A shard lost its majority while 3,000 clients reconnected and retried. Three of an operator's five requests for `/v1/status` were then cut after 500 ms, with no answer.
On a cluster without tokens, 11,000 new connections a second cut two of three payments and health checks, which the release before had answered.
Two more faults were found by reading. An evicted connection kept its place among the newcomers for another second, so a flood that fills the gateway could slow the turns tenfold.
And a false token on a proxy's quiet connection gave another caller's payment on it only a second to finish.

**Cause.** The fix of [bug 122](bug-122-gateway-memory-without-a-token.md) treated a token that no leader could check like a false one. In an outage no payment succeeds, so honest clients make a crowd,
and the status takes a second because it waits for the replicas that are down. Without tokens the places bounded nothing, since every connection was let through after 500 ms.
A connection that was closing was no longer asked for its place, and that of [bug 123](bug-123-revoked-token-keeps-connections.md) was closed like an evicted one.

**Fix.** If no leader can check a newcomer's token, its requests get 3 s to finish, and it is closed at once only if it is idle. A missing token is judged without a leader, and a cluster without tokens has no newcomers.
A newcomer that is closing and has no valid token gives its place up as soon as another waits. A connection whose last token is false gets 6 s, which is longer than a payment's deadline.

**Tests.** `a_request_whose_token_no_leader_can_check_is_answered_although_others_wait`, `a_newcomer_that_is_evicted_gives_its_place_to_one_that_waits_at_once`,
`nobody_waits_for_a_place_on_a_cluster_without_tokens` and `a_false_token_does_not_cut_another_callers_request_on_the_same_connection` were seen to fail without the fix. `a_token_that_no_leader_can_check_does_not_keep_a_place_for_long` bounds the cost.
In the same outage, all five requests for the status were now answered, and in the same flood all payments and health checks.

**Cost.** While no shard at all has a leader, a flood with false tokens can hold each place for 3.5 s. By arithmetic, a new connection behind 10,000 of those waits for about 30 s, and so does a health check.

**A second reading** followed each way out of a connection, each grace, and each holder of a place. It found no place that is kept or lost, and no way for a caller to make its token uncheckable.
A leader that hangs can add a request's deadline to the 3.5 s, until the gateway takes it for unreachable. One honest request was still cut, which is [bug 170](bug-170-crowded-gateway-cuts-cluster-file.md).
