# Bug 564: sound payrolls were refused

**Found by** independent testers (models).

**How it showed.** After three resends, a run of 20,000 rows was too large for HTTP for good. Under a retention, a new run could get a 410.

**Cause.** The gateway added up the rows of all revisions, although a retried row replaces its earlier attempt. And the search for former payers failed if the horizon passed its cursor between two pages.

**Fix.** A revision is read 128 pages at a time. The gateway's limit is on the rows that the run has, and its budget is charged for those in memory. The search ends where the history does.

**Tests.** `a_run_does_not_grow_too_large_by_being_sent_again` and `a_new_run_is_paid_while_the_retention_eats_its_payees_history`.

**Cost.** None. A request still reads every revision, so each failed resend makes the next a little slower.
