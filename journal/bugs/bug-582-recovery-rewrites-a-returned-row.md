# Bug 582: `recover` rewrote a payroll that had a returned row

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** A row came back from its payee, and was then retried or withdrawn. After a restore and a `recover` of whole events, the withdrawn row was in its run again, and the first request paid it. A row that had come back twice got a second, unpaid copy.

**Cause.** `recover` adds the paid rows that a run lacks. It counted a refunded attempt as paid, and recognised only a row's present and later attempts. So an earlier attempt replaced its row, or became a new one.

**Fix.** A refunded attempt is not a paid row. An earlier attempt is recognised and ignored, since a restored store's list of rows does not tell their ends.

**Test.** `test_a_row_that_came_back_changes_no_run`. Its events are the last release's, because a run now checks its payees' ceilings first, which leaves only a race.

**Cost.** None.
