# Bug 536, in `recover`: a hold's reference put rows into a stranger's payroll

**Found by** an independent tester of access rights (a model).

**How it showed.** One firm gave its own hold the reference of another firm's payroll, and captured it. The next recovery added that payment to the payroll, whose owner could then no longer read it.

**Cause.** `recover` adds the paid rows that a run lacks, and only a hold's reference said which run had made it.

**Fix.** From version 20 a hold names its run in a field that needs the owner's rights, and `recover` believes that. A row whose hold has only the reference is listed, and is added only if the operator names that hold with `--trust-hold`.

**Tests.** `test_a_reference_puts_no_row_into_a_run`, and `a_run_that_is_made_from_its_paid_rows_can_be_finished`.

**Cost.** A recovery that finds such a row exits with 3, and needs the operator's word.
