# Bug 639: a run that lacked funds is no namesake

**Found by** an independent tester of the payroll's fixes (a model).

**How it showed.** A program paid a row under its own key. A payroll with that row and key then stopped for lack of funds. The same name under a mistyped owner, from a file without the keys, paid the row again.

**Cause.** A run that stops before its first record leaves no rows and no claim, so nothing ties the program's payment to its name.

**Fix.** A command that stops stores the rows that it has found paid by a program as a draft, which puts them into the index of like rows, and signs its name's list. It records no revision, or the same file would then need `--amend`. It does neither in a dry run, or if it has stopped because its name or owner may be wrong.

**Test.** `a_run_that_lacked_funds_is_a_namesake_for_the_rows_that_a_program_has_paid`.

**Cost.** One event for each such row, however often the command is repeated, and a cancelled hold for each payer.
