# Bug 208: a gateway that starts during an outage waits 2 s for the dead shard (open)

**How it showed.** In the check from outside on `515e01f`, with seed 84403. A shard was paused for 10 s, and its requests got 503 at once after the first two. Then the gateway was killed and started again, and requests waited for 2 s once more.
The promise (D11) counts those 2 s from when the shard lost its leader. No answer was wrong.

**Cause.** The circuit breaker in `client/src/router/breaker.rs` counts only the silence that its own process has seen. To a new process, a shard that has long been down looks like one that is slow.

**Fix.** None has been tried. A new gateway could ask the shard's other replicas, or the other shards' leaders, how long they have been without that leader. That cannot help where nobody is left to ask.

**Test.** `a_gateway_that_starts_during_an_outage_does_not_wait_for_the_dead_shard` is expected to fail.
