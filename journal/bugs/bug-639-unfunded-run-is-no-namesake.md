# Bug 639: a run that lacked funds is no namesake (open)

**Found by** an independent tester of the payroll's fixes (a model).

**How it showed.** A program paid a row under its own key. A payroll with that row and key then stopped for lack of funds. The same name under a mistyped owner, from a file without the keys, paid the row again.

**Cause.** A run that stops before its first record leaves no rows and no claim, so nothing ties the program's payment to its name.

**Fix.** None has been tried. Such a run would have to record the rows that it finds paid.

**Test.** `a_run_that_lacked_funds_is_a_namesake_for_the_rows_that_a_program_has_paid` is expected to fail.
