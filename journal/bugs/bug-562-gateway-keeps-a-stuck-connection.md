# Bug 562: a gateway kept a stuck connection

**Found by** an independent tester (a model).

**How it showed.** A proxy stopped passing the answers of one connection, on a path that lost 2% of its packets. The gateway kept that connection, and answered 503 for a healthy shard for at least 40 s. `f6c168bc` dialled again.

**Cause.** Copies kept arriving by the spare connection. They were useless behind the gap, but the client counted them as a sign of life. A trunk's copies counted in the same way.

**Fix.** Only bytes on the main connection count, and copies that lengthen the stream. The tester's gateway now serves again after 3.2 s.

**The same mistake elsewhere.** Two servers never gave up a connection that stayed open, so a stuck proxy was a cut between them for good. From version 20, a server that writes to a connection which has brought nothing for 2 s adds a ping, and closes it if nothing has come 5 s later. Silence alone would not do, since some connections rightly carry messages one way only.

**Tests.** `so_does_one_that_is_stuck_while_useless_copies_come_by_its_spare`, and `net/tests/silence.rs`.

**Cost.** Two new frames between servers. A server that is paused for over 7 s loses its connections, as one that is cut off does after 5 s.
