# Bug 709: a try without its owner, which paid nobody, stopped the right one

**Found by** an independent tester of the fixes to payrolls and the recovery (a model).

**How it showed.** A payroll with a row that a program had paid lacked funds, and its `--owner` was forgotten. The right command then needed `--again`.

**Cause.** The fix of [bug 639](bug-639-unfunded-run-is-no-namesake.md) signs such a run as one that has paid, and any such run without an owner stopped its namesakes.

**Fix.** That rule passes over a run that has neither a hold nor a revision. Its filed rows are still compared.

**Test.** `a_try_that_forgot_its_owner_and_paid_nobody_does_not_stop_the_right_one`.

**Cost.** A few lookups for each namesake that has signed without a hold.
