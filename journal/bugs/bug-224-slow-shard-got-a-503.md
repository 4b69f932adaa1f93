# Bug 224: a lookup with a short wait, or a new stream, got a 503 from a shard that was merely slow

**How it showed.** On an overloaded machine, the probe `a_dead_shard_is_answered_for` once got a 503 for a lookup with `timeout_ms=300`, because the payer's shard had not answered within a second. Its logs were not kept.
That was put down to a change of leader, and the probe passed again with no fix. But [the API](../../docs/api.md#errors) gives a shard 5 s unless it is down, and promises the present status when a wait runs out.
A leader that answers pings but cannot confirm reads brings that 503 every time, with no change of leader.

**Cause.** Once a lookup's wait had run out, the gateway asked for the present status with a deadline of only 1 s. Likewise, a new stream gave its shards only 1.5 s, even if it could not start without one of them.

**Fix.** The last question of a lookup has the usual 5 s. If none of a stream's shards has answered within 1.5 s, they are asked again with the usual 5 s, which the question about their time now has too.
A shard that is down still ends either wait, through the circuit breaker.

**Tests.** `a_slow_shard_has_5_s_for_a_lookup_with_a_short_wait` and `a_stream_that_has_no_other_shard_gives_a_slow_one_the_whole_deadline` were seen to fail without the fix.

**A second reading** found that a lookup without a wait now took 10 s, which is [bug 249](bug-249-lookup-waited-twice.md).
To outlast `timeout_ms` breaks no promise. D5 promises the present status when the wait runs out, which only the shard can give, and D11 forbids taking a slow shard for dead. So the answer comes as soon as the shard gives it.
With a shard that was down, a lookup with `timeout_ms=300` got its 503 after 0.3 s, and a plain lookup and a stream got theirs at once. The Python client waits 15 s, which covers the default of 8 s and these 5.
The changes to tests are sound. The stream's own test fails without the fix, which its part of the cluster test did not, and the lookup's part asserts what it did before. The two probes now excuse fewer 503s than they did.

**Cost.** On a slow shard, a lookup can outlast its `timeout_ms` by 5 s where it was 1 s, and a stream can take 6.5 s to get its 503.
