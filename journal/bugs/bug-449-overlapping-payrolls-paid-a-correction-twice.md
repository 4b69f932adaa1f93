# Bug 449: overlapping runs paid a corrected row twice

**Found by** an independent tester of the clients (a model).

**How it showed.** A run was paused, and an unpaid row was corrected and paid. The first run then paid it too. That took a corrected payer whose other rows were all paid, or a cluster at version 17.

**Cause.** Only the end of its hold stops a run. A run took over only the holds of payers with due rows, and before version 18 it shared any hold that was large enough.

**Fix.** A run with due rows takes over every payer's hold. A hold's reference has a digest of its rows' keys, and before version 18 a run voids the hold of another file instead of sharing it. A run stops if a payer that has left the file still has a hold of this payroll.

**Cost.** Before version 18, the money of a corrected payroll is free for the length of one survey. A hold of `288e0d4b` has no digest and is still shared, as its own runs share it.

**Tests.** `the_hold_of_a_payer_without_due_rows_is_taken_over_before_any_row_is_paid`, `until_finalizing_only_runs_of_one_file_share_a_hold` and `a_payer_that_has_left_with_money_held_stops_the_payroll`.
