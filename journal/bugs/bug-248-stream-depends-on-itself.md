# Bug 248: after a stream that depended on itself, a request could get another's token

**How it showed.** In the second reading of [bug 194](bug-194-token-keeps-header-buffers.md). Three requests went over one connection of HTTP/2. The second brought a new token, and named its own stream in its priority.
The third referred to that token in HPACK's table, and was given the token of the first. It takes an illegal frame from the connection's own peer, so it matters only behind a proxy that passes on its callers' priorities.

**Cause.** The library resets such a stream without decoding its header block, and keeps the connection. Its table then lacks that block's entries. By reading, it did so before the fix of bug 194 too.

**Fix.** The rewriter drops the priority of every header block. The library makes no other use of it, and RFC 9113 has deprecated it.
Its other errors before the end of a block all end the connection.

**Test.** `a_stream_that_depends_on_itself_does_not_give_a_later_one_the_wrong_token` was seen to fail without the fix.

**Cost.** Such a request is served, where it was reset.

**A second reading** looked for every other way in which the library (`h2` 0.4.21) could leave a block undecoded and keep the connection, and found none. The test above fails without the fix.

- It decodes a block before it looks at the stream. So streams that are refused, reset or closed, trailers, and frames after a `GOAWAY` do not matter.
- It decodes a malformed or oversized list to the end of the frame. If it resets the stream before the last frame, the `CONTINUATION` that follows ends the connection.
- Every error of HPACK ends the connection, except the one that asks for more bytes. An empty name gives that too, but the rewriter refuses it, and no Huffman code decodes to nothing.
- Once it has decided to end a connection, it reads no further frame.

It does forget that a frame was malformed if that frame ends within a field, which takes a head of over 16 KiB. The offending field is dropped and its table stays right, so the request is served as if it had not had that field.

`a_block_that_the_library_refuses_or_ignores_still_enters_its_table` and `any_other_bad_block_ends_the_connection` try 35 such blocks, also while the server is stopping, and will hold a new version of the library to them.
The first fails without this fix, and the second without the check for an empty name.

We weighed spelling out every header, so that the library's table would not matter, and did not build it. Unlike a pseudo-header, an ordinary one may be repeated.
So either one byte could again stand for kilobytes many times in a block, or a legal request would end a connection that a proxy shares among its callers.
