# Bug 274: a payment that its caller sent once can complete after a new term has written it off

This bug is open.

**How it showed.** In the trace of [bug 273](bug-273-checker-overlooked-held-up-sending.md).

**Cause.** The router, in the Rust client and in every gateway, sends a payment again when a leader is silent. The first sending may still be on its way.
If the second is answered `tentative` and is lost, and the first reaches a later leader before the ticket does, it starts a new attempt, which may complete.

No money moves twice, and the ticket gives the true outcome. But F5 says that such a payment is reverted unless it is sent again, and the caller has sent nothing again.
One who undoes an order on the `term` event alone, or because something in `depends_on` was reverted, is misled. The Rust client's outcome says `resent`. A gateway's answer does not.

**Fixes left to try.** Neither has been built.

- A router that is in doubt about an earlier sending could keep a `tentative` answer to itself, follow the ticket, and give the committed status as its first answer.
  That costs such a call a commit or more, and a submission could then be first answered `reverted`. The story's `tentative` step would have to go.
- A sending could name the term for which it is meant, and a later leader could refuse it. That changes the protocol.

**Test.** `a_lost_payment_stays_lost_if_nothing_is_sent_after_its_acknowledgment` is expected to fail.
