# Bug 122: callers without a token still took a gateway to 1.9 GB

**How it showed.** 9,000 connections each began a head of HTTP/2 and never finished it, which took a gateway to 1,908 MB. Trailers took it to 1,436 MB, and a payment then waited 25 s.
With no TLS session at all, the first 60,000 bytes of a ClientHello on each took it to 655 MB.

**Cause.** [Bug 20](bug-20-http2-memory.md) bounded what one connection can make the libraries hold, but that is up to a few hundred KiB, and all 10,000 could be a stranger's.

**Fix.** A handshake is at most 16 KiB. After it, a connection waits for one of 1,024 places before it is read, and frees that with its first success.
While others wait, it loses its place 500 ms after its handshake, but is read for at least 100 ms. Its token is checked first, so a long upload or lookup with a valid one goes on.
The same attacks now reach 265 MB and 537 MB, and the payment waited 5 s. Handshakes of just under 16 KiB reach 293 MB.
The first version failed a client whose data followed its handshake at once, which `answers_that_are_left_unread_do_not_keep_a_large_cluster_file_from_others` showed.

**Tests.** `few_connections_without_a_token_are_read_at_a_time_and_each_gets_its_turn` and `a_gateway_does_not_wait_for_the_rest_of_a_long_handshake` were seen to fail without the fix.
`any_number_of_callers_with_tokens_may_arrive_at_once` and `a_connection_without_a_token_keeps_its_place_while_nobody_waits` cover honest callers.

**Cost.** During a flood a new connection waits up to about a second for its place. If more than 1,024 connections stay without a success, some are closed without an answer:
idle ones that a pool has opened ahead of need, or those whose token no leader can check. Each request with a token copies it once more, which we have not measured.

**A second reading** tried every path and method with no token, an empty one and a false one, and none counted as a success. Nor does `/healthz`.
Behind a flood, payments, slow bodies and streams with a token went on. It found [bug 146](bug-146-crowded-gateway-cuts-honest-requests.md) in outages and on clusters without tokens.

**A third reading** went through what the HTTP/2 library keeps, and found [bug 163](bug-163-header-table-keeps-buffers.md). It also measured trailers again, with 9,000 connections:
261 MB with no token, 496 MB with false ones, and 578 MB if the only leader is paused meanwhile. That remains, and it has a bound. The library decodes trailers before we can refuse them, and 32 KiB of them are at most 992 headers, or about 80 KiB.
Only a stream that has a place keeps them, and only until its body has been read. There are 1,024 places of the connections' own, 2,500 for callers without a token, and 2,500 for tokens that are being checked, so that is under 500 MB.
Fewer places would refuse honest callers who begin with many streams, and a smaller head would refuse the cursor of a large cluster.
Decoding them also takes time. While 2,000 connections sent 500 MB of trailers to a gateway on four busy cores, a payment on a new connection took 6.5 s.
