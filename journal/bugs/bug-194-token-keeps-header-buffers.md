# Bug 194: a caller with any token could keep megabytes of a gateway with each connection

**How it showed.** It is what the fix of [bug 163](bug-163-header-table-keeps-buffers.md) left. A caller with a `read` token opened 100 connections of HTTP/2, read a wallet on each, and then sent the requests of that bug.
The gateway kept 1.6 MiB for each idle connection. At the limit of 10,000 connections that would be about 17 GB. On a cluster without tokens any caller could do it.
Small frames of a body kept 3.7 MiB for each stream, for as long as a slow leader took to check their token.

A reader could so have the gateway killed for lack of memory, which would cut the payments that go through it. That broke [P11](../../docs/promises.md#p11-bounded).

**Cause.** The HTTP/2 library copies neither the value of a pseudo-header nor a frame of a body, so each keeps the whole buffer in which it arrived.
HPACK's table has about 100 entries, and flow control lets hundreds of small frames wait. A connection's bytes were counted only until its first success.

**Fix.** There are two parts.

- [`hpack.rs`](../../crates/gateway/src/hpack.rs) rewrites each header block before the library reads it. It keeps its own copies of the pseudo-headers that the caller has indexed, at most 16 KiB, and spells them out.
  So the library's table has only ordinary headers, which it does copy. Callers see no difference. The module's header says why the two tables agree.
- While a body is left unread for the check of a token, [its connection is read](../../crates/gateway/src/unread_bodies.rs) for at most another 320 KiB. A check waits for nothing from that connection, so the pause always ends.

The two attacks now keep 60 KiB and 400 KiB.

**What was weighed.** The library should copy such values, but that would take a fork. Announcing a table of size 0 would end compression, and would break the clients that ignore that setting.
A budget for the worst case would close busy honest connections, since the gateway cannot see which buffers are kept.

**Attacks on the fix.** The library must never decode a block that the rewriter has not seen, or read one differently. Two ways were found in its source, and both now end the connection.
It decodes the block of a `PUSH_PROMISE` before it refuses that frame. And after an empty name it can resume in the middle of a field.
One byte can now stand for kilobytes, so the rewritten bytes are the ones that count toward a newcomer's places, and the task yields after 16 KiB of them have been added.
Four variants of the attack, with Huffman codes, names from the table or malformed heads, kept up to 2,909 KiB for each connection before, and keep under 200 now.
The most that we could make one keep without an open stream was 369 KiB, with a head that is never finished. That was 337 before. Python's, Node's and curl's clients were tried against the rewriter too.

**A second reading** found two faults, and both are fixed. One was a third way past the library's decoder, [bug 248](bug-248-stream-depends-on-itself.md).
The other was that one block could repeat a pseudo-header until it had grown to 112 KiB. A caller without a token so cost the gateway 4.2 µs for each byte, where a flood of plain requests costs 0.4.
A block may now grow by 16 KiB, and the worst that we found costs 1.2 µs. `a_block_grows_by_no_more_than_the_table_holds` was seen to fail without that.

Python's encoder then sent a gateway 13,000 requests, with Huffman codes, updates of the table's size, padding, priorities, `CONTINUATION`, trailers, and malformed requests between them.
Each that was well formed got the answer for its own path and token. Random changes to the bytes of 3,272 connections brought no panic.
Node's client sent 4,768 batches of 1 MB on one connection, half of them with a false token, while the only leader was paused three times. All were answered, and a health check beside them waited for up to 1.9 s.

**A third reading** found no fault in that limit, and its test fails without it. A legal block uses each entry of a pseudo-header once, and a table of 4 KiB takes at most 15 KiB in Huffman codes, so no legal block reaches it.
The other ways past the library's decoder are listed and tested under [bug 248](bug-248-stream-depends-on-itself.md).

**Tests.** `a_reader_cannot_keep_megabytes_of_a_gateway_with_each_connection`, `nor_with_small_frames_of_a_body_while_its_token_is_being_checked` and `while_a_body_waits_for_the_check_of_its_token_little_more_is_read` were seen to fail without the fix.
`the_library_sees_the_requests_however_they_were_encoded` and the tests beside it hold the rewriter to an encoder with an exact table, and to the library's own.

**Cost.** The gateway has a small parser of its own in front of the library, and copies the bytes of HTTP/2 twice more.
That takes roughly a tenth more of its CPU, and so of its throughput. With TLS, a release build took 9.0 µs for a health check where it took 8.2 without the rewriter, 13.2 for a read where it took 12.0, and 133 for a body of 30 kB where it took 125.
Those are medians of nine runs on a busy machine, and single runs differed by more than that.
If two large bodies on one connection wait for a check, or one does while much else is sent, the other streams wait for that check too.
Requests that are cancelled meanwhile are then read together, and more than 20 of those make the library close the connection, as they do after a stall of the network. We saw that with a paused leader, and kept that limit, since each may hold a head of 32 KiB.
A header block of more than seven frames ends its connection with `PROTOCOL_ERROR`, where it was `ENHANCE_YOUR_CALM`.

**Is the rewriter still needed?** We looked again at `h2` 0.4.21, which is the newest. `Header::new` still keeps `:path`, `:authority` and `:scheme` as slices of the buffer in which they arrived, so `hpack.rs` stays.
