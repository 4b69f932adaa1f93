# Bug 641: the last run leaves out a recent refund that only its payee has recorded

**Found by** an independent tester of the recovery's fixes (a model).

**How it showed.** A store had the credit of a refund from its last 2.5 s, and not its debit. `recover --past-gaps` left out the refund and the payment that it had funded, and exited with 0. `fc1cbfc0` recovers neither.

**Cause.** The last run skipped such a refund, because the tally of a recorded one may have counted it. For the same reason a recent refund that was short got no second try.

**Fix.** If a payment has a recent refund, or one without a recorded tally, each of its refunds is sent with the tally of a first one, and the shard counts down from there. So their order no longer matters, and a refund is put off and tried again like any payment. The special turn of old refunds without debits has gone too. If nothing tells the payment's amount, the recorded tallies stay, and can leave too little to refund.

**Test.** `nor_does_it_leave_out_a_refund_that_only_its_payee_has_recorded`.

**Cost.** The input is read once more if it has a recent refund, and the restored cluster is asked for each such payment that the input lacks.
