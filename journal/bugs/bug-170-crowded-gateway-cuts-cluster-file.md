# Bug 170: a crowded gateway cut a slow download of a large cluster file

**How it showed.** It was found by reading the fix of [bug 146](bug-146-crowded-gateway-cuts-honest-requests.md). A caller without a token read the 345 KB of a cluster of 1,024 shards at 2.6 Mbit a second, which takes 1.1 s.
While 270 idle connections arrived each second, one of six downloads was cut short. The 23 KB of 64 shards always arrived, since the kernel takes so little at once.

**Cause.** A connection without a valid token was closed after 100 to 500 ms if others waited for its place. Every command and native client that is given a URL begins with this request, and sends no token with it, so that a gateway never sees an operator's token.
The command then failed before it had done anything. With `--cluster` it needs no gateway, and an HTTP caller that sends its token is not cut.

**Fix.** A place bounds what a connection can make the gateway read, and a download needs no more reading. So when its turn is over, a connection of HTTP/1.1 that has sent at most 4 KiB, and whose last request has its answer,
gives up its place and is never read again. It has 30 s to take that one answer. At most 1,024 connections do so at a time, and a further one closes the one whose last write is oldest.
A stranger who wants to displace a download must therefore have more recent writes on 1,023 others, as new connections do.

More time in the place itself would have made every new connection wait. A first version had no limit but that on all connections, and 10,000 unread downloads took the gateway to 882 MB.

**Tests.** `a_large_cluster_file_reaches_a_slow_caller_without_a_token_although_others_wait` was the expected failure, and now passes.
`a_flood_of_downloads_is_bounded_and_displaces_none_that_is_being_read`, `a_download_without_a_place_is_read_no_more_and_does_not_last` and `only_the_answer_to_a_small_request_is_finished_without_a_place` hold the bounds.
The case above was run again: two of six downloads were cut without the fix, and none with it. None was cut either while 500 connections a second asked for the file and never read it, and the gateway then reached 325 MB.

**Cost.** Such downloads can hold about 150 MB beside the places. Each write of any connection reads the clock.
A caller that uses HTTP/2 and sends no token still has only its turn during a flood, since flow control makes that download need reading. It can send its token, or use HTTP/1.1 as Tollgate's own clients do.

**A second reading** looked for a download that is read again, that serves a further request, or that outlives its 30 s or the limit of 1,024. It found none.
A flood can still displace a download that is slow enough. While about 800 TLS connections a second asked for the file, three of three downloads of 345 KB arrived at 500 kbit a second, and none of three at 130 kbit a second.

Neither that nor the case of HTTP/2 breaks a promise. Both are closings that [the limits](../../docs/api.md#limits) prescribe, and a flood of handshakes is [outside what is promised](../../docs/security.md#before-a-caller-is-known).
A caller without a token looks like the flood, so any bounded number of places can be taken from it. An operator can revoke a token with `--cluster`, or with one request that shows a token, and neither needs this download.
`while_others_wait_a_slow_download_by_http2_needs_a_token` holds both sides of the rule.
