# Bug 248: after a stream that depended on itself, a request could get another's token

**How it showed.** In the second reading of [bug 194](bug-194-token-keeps-header-buffers.md). Three requests went over one connection of HTTP/2. The second brought a new token, and named its own stream in its priority.
The third referred to that token in HPACK's table, and was given the token of the first. It takes an illegal frame from the connection's own peer, so it matters only behind a proxy that passes on its callers' priorities.

**Cause.** The library resets such a stream without decoding its header block, and keeps the connection. Its table then lacks that block's entries. By reading, it did so before the fix of bug 194 too.

**Fix.** The rewriter drops the priority of every header block. The library makes no other use of it, and RFC 9113 has deprecated it.
Its other errors before the end of a block all end the connection.

**Test.** `a_stream_that_depends_on_itself_does_not_give_a_later_one_the_wrong_token` was seen to fail without the fix.

**Cost.** Such a request is served, where it was reset.
