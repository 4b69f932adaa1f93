# Bug 578: a run answered `declined` after it had paid rows

**Found by** an independent tester of the core (a model).

**How it showed.** A run's hold was voided while it paid, and the rest of the money was swept. The request had paid 6,208 of 20,000 rows, and its status was `declined`, which means that nobody more was paid. Its rows were right.

**Cause.** The status came from why the last round had stopped, and ignored the earlier rounds.

**Fix.** Such a run is `incomplete`, and its `detail` says why it stopped.

**Test.** `a_run_that_runs_out_of_money_is_declined_only_if_this_request_has_paid_nobody`.
