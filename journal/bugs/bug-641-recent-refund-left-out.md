# Bug 641: the last run leaves out a recent refund that only its payee has recorded

**Found by** an independent tester of the recovery's fixes (a model).

**How it showed.** A store had the credit of a refund from its last 2.5 s, and not its debit. `recover --past-gaps` left out the refund and the payment that it had funded, and exited with 0. `fc1cbfc0` recovers neither.

**Cause.** `apply_recent` skips such a refund, because the tally of a recorded one may have counted it.

**Still open.** The report names both as `left out`. Send them again after the recovery. A fix must tell whether a recorded tally has counted the refund.

**Test.** `nor_does_it_leave_out_a_refund_that_only_its_payee_has_recorded` is expected to fail.
