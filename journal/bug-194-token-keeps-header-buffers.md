# Bug 194: a caller with any token can keep megabytes of a gateway with each connection (open)

**How it showed.** It is what the fix of [bug 163](bug-163-header-table-keeps-buffers.md) left. A caller with a `read` token opened 100 connections of HTTP/2, read a wallet on each, and then sent the requests of that bug.
The gateway kept 1.6 MiB for each idle connection. At the limit of 10,000 connections that would be about 17 GB, and Huffman coding adds a fifth. On a cluster without tokens any caller can do it.

No limit in [api.md](../docs/api.md#limits) accounts for that memory, and a reader could have the gateway killed for lack of it, which would cut the payments that go through it.
So this breaks [P11](../docs/promises.md#p11-bounded), by which no reader can crowd out payments. Revoking the token closes its connections within about 75 s.

**Cause.** The HTTP/2 library does not copy the value of a pseudo-header, so each of about 100 entries of HPACK's table keeps the buffer in which it arrived.
A connection's bytes are counted only until its first success. By reading, small frames of a body can also keep their buffers, for as long as their token is being checked.

**What was weighed.** None of these has been built.

- The library should copy such a value before it enters the table. That is the fix at the cause. Its latest release, 0.4.21, does not, so it would take a fork.
- A table of size 0 would not do. The library announces the size, but shrinks its table only if the caller asks it to.
- Counting the bytes after a success too would close every busy connection, since the gateway cannot see which buffers the table still keeps.

Until then, a lower `--connections-max` lowers the bound, and a proxy that ends HTTP/2 keeps such frames from the gateway.

**Test.** `a_reader_cannot_keep_megabytes_of_a_gateway_with_each_connection` is expected to fail. It allows 512 KiB for each connection and finds 1,668. The same requests without entries in the table keep 57 KiB.
