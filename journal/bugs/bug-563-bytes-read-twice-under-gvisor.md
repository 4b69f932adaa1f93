# Bug 563: servers read bytes twice under gVisor

**Found by** an independent tester (a model).

**How it showed.** Under gVisor, nine payments in ten went unanswered, with no fault. `f6c168bc` worked there.

**Cause.** gVisor accepts `SO_PEEK_OFF` on a TCP socket, and ignores it. `skip_peeked` took that success for support, so each peek gave old bytes as new ones.

**Fix.** A process tries the option once, on a connection of its own on loopback. If the second peek does not give the second byte, or there is no loopback, its peeks copy the earlier bytes again, as on kernels before 6.9. No other socket option decides which bytes a server sees.

**Test.** `test_payments_are_answered_under_gvisor`, in Debian's `runsc`.
