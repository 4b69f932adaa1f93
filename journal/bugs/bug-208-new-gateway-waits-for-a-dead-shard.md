# Bug 208: a gateway that starts during an outage waited 2 s for the dead shard

**How it showed.** In the check from outside on `515e01f`, with seed 84403. A shard was paused for 10 s, and its requests got 503 at once after the first two. Then the gateway was killed and started again, and requests waited for 2 s once more.
The promise (D11) counts those 2 s from when the shard lost its leader. No answer was wrong.

**Cause.** The circuit breaker in `client/src/router/breaker.rs` counted only the silence that its own process had seen. To a new process, a shard that had long been down looked like one that is slow.

**Fix.** A replica that knows of no leader now says for how long. Until a gateway has first heard a shard's leader, it gives up on that shard as soon as a majority says 2 s or more, and every other seat has no leader either or has lost its connection.
A leader cannot serve without one of that majority. The other seats are awaited because the gateway's cluster file may be old, and that majority replaced.
With two of three replicas waiting after a reboot, a new gateway's first 503 came after 2 ms, where it took 1,986 ms.

**What has no fix.** That does not cover the case which showed the bug. While most of a shard is silent or refuses connections, [nobody can tell a new gateway](../no-fix.md#gateways) that it is dead, and not slow or restarting.
The other shards' leaders know only that they cannot reach it.

**Tests.** `a_new_router_does_not_wait_for_a_shard_whose_replicas_have_long_had_no_leader` fails without the fix. `but_it_waits_while_there_may_be_a_leader_or_a_failover` and
`what_the_replicas_said_of_one_outage_does_not_open_it_in_a_later_failover` hold it to its limits, and `a_replica_says_for_how_long_it_has_had_no_leader` covers the replica.

`a_gateway_that_starts_during_an_outage_does_not_wait_for_the_dead_shard` is still expected to fail, and has had a second reading. Its clock starts before the gateway does, so it always finds 2 s or more.
But it demanded the exact text of the 503, which also names a lost connection after 3 s of silence. On a slow machine it could so have failed for another reason, and it now looks at the beginning of that text.

**A second reading** of the fix found no way to refuse a healthy shard. The breaker opens early only if the leader's own seat is lost or has just denied leading, and the first answer of a leader closes it.
Fifteen new gateways, started while one replica was paused or just as a majority returned, all served their first request.
The argument that the rest has no fix holds: a slow shard and a paused one send the same messages for that time, and D11 demands opposite answers.
The looser match of the 503's text is right too. It still demands the breaker's reason, and the limit of 2 s is unchanged.

**Cost.** Protocol 15: each opinion about the leader is one to five bytes longer.
