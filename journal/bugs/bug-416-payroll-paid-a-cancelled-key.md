# Bug 416: a payroll paid a row whose key was cancelled or renamed

**Found by** an independent tester of the clients (a model), as a suspicion. The test below then showed it.

**How it showed.** A row whose key had been cancelled was paid under `.try2`, although a key is cancelled in order to pay under another. A row that had been paid as `007` was paid again as `pay-007`, which is the name that the command proposed.

**Cause.** A cancel counted as any other failure. The advice left it to the user to know whether the row was paid.

**Fix.** Both rows are ambiguous, so nobody is paid without `--pay-ambiguous`.

**Cost.** One more lookup for each due row with such a prefixed key.

**Test.** `a_row_whose_key_was_cancelled_or_renamed_is_paid_only_when_told_to`.
