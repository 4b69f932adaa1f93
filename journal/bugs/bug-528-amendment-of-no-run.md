# Bug 528: an amendment of no run paid its file as new

**Found by** an independent tester (a model).

**How it showed.** `--amend` under another owner, or under a mistyped name with a corrected amount, paid every row again and exited with 0.

**Cause.** A run with no revision counted as an empty one, which any rows may amend.

**Fix.** Such an amendment pays nobody, and so does one of a revision that the run has not reached. Two amendments of an unrecorded run remain. `"amend": 0` says that the caller knows there is no revision. And a row whose key was cancelled has always needed `--amend`, also in a new run.

**Tests.** `an_amendment_of_no_run_pays_nobody` and `only_a_revision_that_the_run_has_had_can_be_amended`.

**Cost.** A script that always gives `--amend` must leave it out for a payroll's first try.
