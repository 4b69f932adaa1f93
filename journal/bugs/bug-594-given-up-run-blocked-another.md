# Bug 594: a run that was given up blocked another owner's payroll

**Found by** an independent tester of the payroll's fixes (a model).

**How it showed.** One firm gave up a declined amendment. Another firm's first payroll of that name, from the same wallet, was refused as having other rows.

**Cause.** Giving up cancelled the rows' keys, which no hold had claimed, so the second firm derived the same ones.

**Fix.** That of [bug 591](bug-591-another-firms-row-called-paid.md): no row is recorded under a stem that its run has not claimed.

**Test.** `a_run_that_was_given_up_has_cancelled_no_key_of_another_owner`.

**Cost.** None beyond that bug's.
