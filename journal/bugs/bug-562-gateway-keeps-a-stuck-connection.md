# Bug 562: a gateway keeps a stuck connection (open)

**Found by** an independent tester (a model).

**How it shows.** A proxy stops passing the answers of one connection, on a path that loses 2% of its packets. The gateway keeps that connection, and answers 503 for a healthy shard for at least 40 s. `f6c168bc` dialled again.

**Cause.** Copies keep arriving by the spare connection. They are useless behind the gap, but `crates/client/src/connection.rs` counts them as a sign of life.

**Test.** It has none yet. It needs packets to be dropped with `nft`, which `tests/install` does not provide.
