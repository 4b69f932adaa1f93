# Bug 448: a recovered payroll paid twice

**Found by** an independent tester of the clients (a model).

**How it showed.** After a restore and a recovery, a paid row's corrected payee was paid too, if the payroll's first run had been unfunded. An unchanged row was paid again if it had failed four times before it was paid.

**Cause.** A recovery brings back no failures, so the series of holds and of tries have gaps. A run stopped at the first unused hold, and looked only four tries ahead.

**Fix.** A run finds both in its payer's history, across gaps of up to 1,000, and surveys again if it has missed a hold. Keys may be hashes, so the search needs some bound. If a hold has expired, its rows may have been recovered as plain payments, so the run looks among those too.

**Cost.** Up to 1,000 hashes for each payer, and for each due row whose payee has a payment that may be of its series.

**Tests.** `a_recovered_payroll_is_found_although_its_failures_are_missing` and `a_row_that_was_recovered_as_a_plain_payment_is_noticed_if_it_leaves_the_file`.

**A later payer.** A payer that has no money, or is frozen, can record [a later payer](bug-353-payroll-paid-again.md) only in a rejected hold, which a recovery loses. One whose keys a retention has barred cannot record it at all. If no other payer led to the later one, its row was paid again once its payer was corrected.

A run of a payroll that has begun now also asks the due rows' payees who has paid them under those keys. It believes such a wallet only if its hold leads back to the file, so an unrelated firm stops nothing. It skips payers that have an active hold for the same rows. With a round trip of 20 ms, a run that added 30,000 rows took 3.3 s instead of 0.8.

The tests are `a_later_payer_is_found_after_a_recovery_although_the_others_had_no_money` and `a_payroll_from_before_a_retention_names_the_rows_that_need_new_keys`. The first replaces `even_a_payer_without_money`, which asked for a granted hold and never looked at what was paid.

That search at first ended after 250,000 of a payee's events, and missed an older payment. It now goes back to an hour before the payroll's first hold, however long a busy payee makes that. The test is `even_if_the_payee_has_done_much_since`.

**Open.** That attempt fails if the token cannot read the payee, or if the payee was corrected too. Nothing that the run reads then differs from a payroll that has simply gained a row. A hold of 0 would record the ring for an empty payer, but changes the ledger's rules and does not help under a retention, so we did not build it. `even_by_a_token_that_cannot_read_the_payee` and `even_if_the_payee_is_corrected_too` are expected to fail.

## Since version 19

The ledger records each payroll as a [run](../runs.md), and the mechanisms above are gone.
