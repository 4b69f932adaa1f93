# Bug 563: servers read bytes twice under gVisor (open)

**Found by** an independent tester (a model).

**How it shows.** Under gVisor, nine payments in ten go unanswered, with no fault. `f6c168bc` works there.

**Cause.** gVisor accepts `SO_PEEK_OFF` on a TCP socket, and ignores it. `skip_peeked` in `crates/wire/src/tcp.rs` takes that success for support, so each peek gives old bytes as new ones.

**Test.** It has none yet. It needs `runsc`, which `tests/install` does not provide.
