# Bug 448: a recovered payroll paid twice

**Found by** an independent tester of the clients (a model).

**How it showed.** After a restore and a recovery, a paid row's corrected payee was paid too, if the payroll's first run had been unfunded. An unchanged row was paid again if it had failed four times before it was paid.

**Cause.** A recovery brings back no failures, so the series of holds and of tries have gaps. A run stopped at the first unused hold, and looked only four tries ahead.

**Fix.** A run finds both in its payer's history, across gaps of up to 1,000, and surveys again if it has missed a hold. Keys may be hashes, so the search needs some bound. If a hold has expired, its rows may have been recovered as plain payments, so the run looks among those too.

**Cost.** Up to 1,000 hashes for each payer, and for each due row whose payee has a payment that may be of its series.

**Tests.** `a_recovered_payroll_is_found_although_its_failures_are_missing` and `a_row_that_was_recovered_as_a_plain_payment_is_noticed_if_it_leaves_the_file`.

**Open.** A payer that has no money, or is frozen, can record [a later payer](bug-353-payroll-paid-again.md) only in a rejected hold, which a recovery loses. One whose keys a retention has barred cannot record it at all. If no other payer leads to the later one, its row is paid again once its payer is corrected. `even_a_payer_without_money` is expected to fail.
