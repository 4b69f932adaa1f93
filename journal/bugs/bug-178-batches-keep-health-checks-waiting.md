# Bug 178: in an outage, honest batches kept health checks waiting for 3 s

**How it showed.** It was found by reading the fix of [bug 163](bug-163-header-table-keeps-buffers.md). No shard had a leader, and four clients with a valid token resent batches of 3 MB on new connections of HTTP/2.
About every 5 s, every new connection then waited for up to 3.3 s, and so did `/healthz`. A load balancer could have dropped the gateway, which still serves the status and the metrics.

**Cause.** A refused body is read to its end, and takes a place for every 64 KiB. Nothing succeeds in an outage, so a few connections soon held all 1,024 places.
Their token could not be checked, and so they kept the places for the 3 s of [bug 146](bug-146-crowded-gateway-cuts-honest-requests.md), although their requests could be read no further.

**Fix.** A connection that holds several places gets no such grace. In the same outage, the slowest of 252 health checks took 0.34 s.

**Test.** `large_requests_in_an_outage_keep_no_health_check_waiting_beyond_a_turn` was seen to fail without the fix.

**Cost.** If a proxy's connection of HTTP/2 has sent over 64 KiB with no success, and others wait while no shard has a leader, a request for the status on it can be cut.
As before this fix, such batches lose their connection instead of getting a 503 once they have sent 64 MiB in all. That happened to 38 of 300. They can be sent again with their keys.

**A second reading** found that the places were counted only when the grace began. A proxy's connection that had one place then, with batches under way, could go on to take all the others and keep them for the rest of its 3 s.
The count is now looked at every 500 ms during the grace too, which costs a question about the token each time. `nor_do_those_that_grow_large_only_after_their_grace_has_begun` was seen to fail without that.

**A third reading** of that change found no fault. Its test runs on a paused clock.
