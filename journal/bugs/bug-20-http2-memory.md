# Bug 20: 200 HTTP/2 connections took a gateway to 2.5 GB

**How it showed.** Each connection sent 250 requests of 1,900 empty headers, with no token.

**Cause.** In HPACK a header can take one byte, and about 70 once decoded. Nothing limited their number. The library decoded all that had arrived
before it gave us the first request, and a refused request kept its headers until its task was run.

**Fix.** A request with more than 100 headers gets 431, as with HTTP/1.1, and a refused request is dropped at once. A head is at most 32 KiB.
Each connection's task yields after it has read 16 KiB from its socket, which bounds what is decoded before we see it, and also the time that
TLS key updates can take in one poll. The same attack now takes a gateway from 21 to 38 MB.
The kernel would also queue megabytes for each caller that reads nothing. That is now limited at a gateway, and at a server until a token is shown.

**Test.** `a_request_with_too_many_headers_is_refused_as_with_http1`, `one_poll_reads_a_bounded_amount_however_much_has_arrived`,
`the_kernel_queues_little_for_a_client_until_it_is_known`, and
`callers_with_tokens_are_served_under_every_attack_at_once`.

**Cost.** With HTTP/2, a head of 32 to 64 KiB or of over 100 headers is now refused. A large body takes one more poll for every 16 KiB.

**Second reading.** The reproduction passes, and the first three tests fail without their fixes. The test of all attacks does not notice if only the limits on headers
and reads are taken out. Unfinished heads, tiny and empty DATA frames, and trailers are bounded, the last at 1.2 GB for 8,000 connections. Many tiny requests
were worse: [bug 66](bug-66-task-for-each-refusal.md). At a server, 2,000 callers that asked for the cluster file and read nothing added 66 MB.

**A later reading** found that the sum over all connections was still not small, which is [bug 122](bug-122-gateway-memory-without-a-token.md).
