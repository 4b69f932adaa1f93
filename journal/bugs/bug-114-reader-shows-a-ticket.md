# Bug 114: a Python lookup with a token that can only read ended in a 403

**How it showed.** `lookup(id, wait="safe")` raised `forbidden` if the payment was still tentative when the gateway's wait ended. The token had the `read` scope, which is all that a lookup needs.

**Cause.** The client adds the ticket of a tentative answer to its next request, so that a lost payment is reverted and not a 404. But showing a ticket takes the `transfer` scope.

**Fix.** If a ticket that the client added by itself is forbidden, it goes on without one. A ticket that the caller gave is refused as before.

**Test.** `test_a_token_that_can_only_read_waits_for_a_tentative_payment`, which failed without the fix.

**Cost.** Such a lookup makes one more request.

**Second reading.** By reading, the client drops only a ticket that it had added itself, and only once, so a token that may not read at all still gets its 403.
