# Bug 170: a crowded gateway cuts a slow download of a large cluster file (open)

**How it showed.** It was found by reading the fix of [bug 146](bug-146-crowded-gateway-cuts-honest-requests.md). A caller without a token read the 345 KB of a cluster of 1,024 shards at 2.6 Mbit a second, which takes 1.1 s.
While 270 idle connections arrived each second, one of six downloads was cut short. The 23 KB of 64 shards always arrived, since the kernel takes so little at once.

**Cause.** A connection without a valid token is closed after 100 to 500 ms if others wait for its place. Every command and native client that is given a URL begins with this request, and sends no token with it, so that a gateway never sees an operator's token.
The command then fails before it has done anything. With `--cluster` it needs no gateway, and an HTTP caller that sends its token is not cut.

**What was weighed.** None of these has been built.

- More time for a connection whose answer is being read would go to a flood too. With 3 s each, every new connection would wait about 30 s.
- Separate places for such answers can be filled by a stranger, who looks just like the honest caller.
- The kernel could take the whole answer before the close, but would then hold it for each connection of a flood.

The fix that remains is a smaller first answer. With TLS a client needs only a few addresses from the gateway, since it takes the file itself from a replica. That changes the API.

**Test.** `a_large_cluster_file_reaches_a_slow_caller_without_a_token_although_others_wait` is expected to fail.
