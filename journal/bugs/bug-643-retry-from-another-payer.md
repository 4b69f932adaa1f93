# Bug 643: the last run paid a row that another payer had retried

**Found by** an independent tester of the recovery's fixes (a model).

**How it showed.** A payroll's row bounced, and an amendment gave it another payer, which paid it. A disaster took the owner's events, and the first payer's from the refund on. `recover --past-gaps` guessed that the first attempt had been credited, so the payee had 60 for 30. `fc1cbfc0` ends at 30, but only because it refuses the true payment.

**Cause.** The recovery linked attempts by their keys, which are numbered for each payer. Without the run's record, the two payments looked like two rows of one file. An amendment of the key or the payee did the same.

**Fix.** A payment [says which attempt at which row it is](../whose-row.md#which-attempt-at-which-row), and a row that an amendment adds takes over the number of the one that it withdraws.

**What is left.** A payment from before version 20 says nothing, so only the run's record shows that it was retried. If every event of the later attempts is lost too, the first is credited as `guessed`, and counts as the row's one payment.

**Tests.** `test_nor_is_an_attempt_that_an_amendment_has_replaced` and `payroll::sequences`, whose checker now finds retries by the files alone.

**Cost.** About 13 bytes in each payment of a payroll, and about 100 bytes of the command's memory for each row. A run of 50,000 rows took 3.8 and 4.0 s of CPU time in all processes, where it had taken 3.5 and 3.6 s, on a crowded machine.
