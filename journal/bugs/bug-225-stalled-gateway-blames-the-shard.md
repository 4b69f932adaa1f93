# Bug 225: a gateway that stalled with a ping in flight took a healthy shard for dead

**How it showed.** It was found by reading, in the search for a 503 that a probe had once got on an overloaded machine. A leader was paused for 0.6 s while a read was under way, and the gateway was then paused for 2 s in its place.
The read got a 503 in 8 tries of 8, although its answer had long been in the gateway's socket. So did every other request that waited for that shard, a payment with `effect: unknown`.
[The API](../../docs/api.md#when-a-shard-is-down) allows that only once the shard has had no leader that answers for 2 s.

**Cause.** The circuit breaker discounted a pause that came before its first ping, but not one that came after it. When the gateway ran again, its timer fired before it saw that the socket could be read.

**Fix.** If a round of pings is more than 100 ms late, the delay does not count toward the 2 s. The change can only make the breaker open later, and every round still counts for 100 ms.

**Test.** `nor_if_it_was_paused_before_it_could_read_the_answer_to_a_ping` was seen to fail without the fix. With it, all 8 reads above were answered.

**A second reading** found nothing. A shard was paused for 0.3 to 1.2 s with a read under way, and then the gateway for 1 to 4 s, which is longer than it keeps a silent connection. All six reads were answered.
A gateway that ran freely still gave up on a paused shard after 1.8 s.

**Cost.** A gateway that stalls learns of a dead shard later, by the length of its stalls.
