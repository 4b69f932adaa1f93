# Bug 53: a replaced leader showed a revoked token any balance

**How it showed.** It was found by reading the fix of [bug 26](bug-26-stale-leader-serves-revoked-token.md). A leader is paused or cut off, and its successor commits a revocation.
The old leader then refuses an instant payment with `downgrade: false` at once if the balance covers it, and makes it wait if not. A series of amounts gives the balance exactly.
The same leader also answered resends and tickets with their outcomes.

**Cause.** Payments were thought harmless, since a replaced leader can commit nothing. But it still tried them against its books.

**Fix.** On a cluster with tokens, a leader whose lease has lapsed looks at a payment or a ticket only after a read barrier. Holding back just the refusal would not do:
the order of the later answers, and the counters in its status, would tell the same.

**Tests.** `a_replaced_leader_tells_a_revoked_token_nothing_by_how_it_treats_a_payment` and `a_replaced_leader_tells_a_revoked_token_no_outcome_for_a_resend_or_a_ticket`
failed without the fix. `a_leader_whose_lease_has_lapsed_serves_a_valid_token_once_a_majority_answers` covers honest callers.

**Cost.** While a lease has lapsed, payments and tickets take one more round trip to a majority.
A leader that reaches no majority no longer answers them at all. A barrier for every payment would end the instant tier, so this guarantee rests on clocks, as that tier does.

**Second reading.** It showed that a held payment could be overtaken and then rejected, which is [bug 74](bug-74-held-payment-overtaken.md).
