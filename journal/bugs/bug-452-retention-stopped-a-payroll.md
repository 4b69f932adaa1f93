# Bug 452: a retention stopped a payroll, and its advice paid twice

**Found by** an independent tester of the clients (a model).

**How it showed.** A file whose keys were all valid exited with 1, since a hold that had paid one of them had expired. A payroll from before the retention exited with 1 and asked for a UUIDv7, under which everybody was paid again.

**Cause.** Any lookup that met `expired` ended the run.

**Fix.** An expired hold of a former file is passed over. A payroll with undated keys is surveyed for as long as its holds are remembered, and the run names the rows that need new keys. After that, its error says to take the paid rows out first.

**Cost.** None.

**Tests.** `a_row_outlasts_the_expired_hold_that_has_paid_it` and `a_payroll_from_before_a_retention_names_the_rows_that_need_new_keys`.
