# Bug 74: a payment that was held for the lease was overtaken, and rejected

**How it showed.** By reading the fix of [bug 53](bug-53-stale-leader-shows-balances.md), which caused it. On a cluster with tokens, a payment found the lease lapsed and waited for a read index.
A later payment from the same wallet found the lease renewed, and took the money. The earlier one was rejected for good, which breaks P8.

**Cause.** The lease could come back before the read index passed. And once it had passed, held payments queued with the reads, of which a turn serves about a thousand.

**Fix.** Held payments are served in order as soon as their read index passes, or as soon as a later payment finds the lease renewed, which proves as much for them as for it.

**Test.** `a_payment_that_has_found_the_lease_lapsed_is_not_overtaken`, both of whose cases failed without the fix.

**Cost.** All that was held is served in one turn. That is what came during the lapse, and at most the budget for resends.

**Second reading.** The code was read for a revocation, an expiry and a change of leader while a payment is held. The token is checked again on release, and a payment that is dropped has not been proposed. Nothing was found.
