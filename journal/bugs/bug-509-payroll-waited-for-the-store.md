# Bug 509: a new payroll waited for the store

**Found by** an independent tester of the store (a model), on real processes.

**How it showed.** With a retention and the store down, a payroll paid nobody if one payee had few recent events, as most employees have.

**Cause.** A new run reads each payee's latest events, to notice rows that an earlier release has paid. Since histories reach into [the shelf](../shelf.md), that read did too.

**Fix.** It asks with `Request::RecentHistory`, which ends at the horizon as every history used to. A period would not have done, since the client's clock cannot tell where the horizon is.

**Test.** `test_a_store_that_hangs_delays_no_payment_and_nothing_is_forgotten_meanwhile`.
