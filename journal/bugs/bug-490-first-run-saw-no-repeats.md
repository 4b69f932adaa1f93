# Bug 490: the first run to have had a row never saw a later one

**Found by** an independent tester (a model).

**How it showed.** A row was amended out of a run, and paid by another with `--again`. The first run's original file, with `--amend` alone, then paid it a second time.

**Cause.** The index kept only the first run that had had a row, and that run passes over its own name.

**Fix.** It keeps the first two runs, so every run finds another if there is one. The check after a draft is stored counts only an earlier run, or two that begin together would both refuse.

**Test.** `the_first_payroll_to_have_had_a_row_sees_that_a_later_one_has_paid_it`.
