# Bug 320: after a burst, `bench --via http` held 20,000 connections and never recovered

**How it showed.** The cluster was soon quick again after a threefold burst, and the load generator stayed late to the end of its run.

**Cause.** Each thread could open 2,048 connections to each gateway, so ten threads asked for twice what a gateway allows. Requests also waited for a connection in a queue without a bound, for up to 12 s.
Everything after the burst had to wait behind that queue.

**Fix.** The threads share 4,096 connections to each gateway equally. As many requests again may wait, and any more are shed as `backlog`, which the native client does too.
A limit on the time in the queue was weighed. It would have shed requests that only waited for a handshake on a far network.

Three cores ran the gateway, four shards and the generator, which offered 2,000 transfers a second from ten threads and twenty times that for 3 s. These are single runs:

| | waiting at the end of the burst | on time again |
|---|---|---|
| before | 91,774 | not in the 6 s that were left |
| after | 8,214 | after 0.8 s |

**Test.** `a_burst_through_http_takes_a_bounded_pool_and_leaves_a_bounded_backlog`. Without the fix its four threads open 8,192 connections.

**Cost.** A run that needs more than 4,096 requests under way to one gateway must use more gateways, or several parts.
