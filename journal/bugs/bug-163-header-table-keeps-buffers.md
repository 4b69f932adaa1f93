# Bug 163: 1,000 connections without a token kept 1.9 GB of a gateway

**How it showed.** It was found by reading the HTTP/2 library. Each connection sent up to 100 ordinary requests for `/healthz`, each with a header of 16,000 bytes and a one-letter `:scheme` for the table of HPACK.
That took a gateway to 1,628 MB, and to 1,953 MB with Huffman coding. The memory stayed, since fewer than 1,024 such connections make no crowd and so none is closed.

**Cause.** The library does not copy the value of a pseudo-header. Each of about 100 entries of the table therefore keeps the whole buffer in which it arrived, which the table's limit of 4 KiB does not count.
By reading, small frames of a body can keep buffers in the same way while their token is being checked. The fix of [bug 122](bug-122-gateway-memory-without-a-token.md) bounded the connections, and took each to be small.

**Fix.** Until its first success, a connection of HTTP/2 takes another of the 1,024 places for every 64 KiB that it sends. If none is free, it is not read until it gets one or its token is found valid.
So all of them together can keep only what 64 MiB decode to. The two attacks now reach 118 MB and 245 MB, and 261 MB if each connection stays within one place.

A smaller table would not do, because the library leaves it to the caller to shrink it. A fixed limit for each connection would cut a large request with a mistyped token, which should get its 401.

**Tests.** `what_all_open_connections_without_a_token_have_sent_is_bounded` was seen to fail without the fix.
`a_first_request_that_is_large_waits_for_no_place_if_its_token_is_valid` and `a_large_request_with_a_false_token_is_answered_while_places_are_free` cover honest callers.

**Cost.** One small allocation for every 64 KiB that any connection sends. A large first request may wait for one question to a leader.
Connections of HTTP/2 that stay open and never show a token, such as those of some health checks, make a crowd once they have sent 64 MiB in all. Some are then closed, perhaps during a request, and a new connection can wait for 500 ms.
A caller with a valid token, or any caller on a cluster without tokens, could still keep megabytes with each connection, which was [bug 194](bug-194-token-keeps-header-buffers.md).

**A second reading** looked for bytes that are read without being counted, a connection that passes for HTTP/1.1, places that are freed before their buffers, and a wait for a place that never ends. It found none.
By reading, a cluster without tokens is never held up, and a dashboard leaves the count with its first success. With 18 clients that each sent a first batch of 3 MB on one new connection after another, all 308 batches were answered, and no health check took over 0.2 s.
In an outage, such batches kept health checks waiting, which is [bug 178](bug-178-batches-keep-health-checks-waiting.md).
