# Bug 643: the last run paid a row that another payer had retried

**Found by** an independent tester of the recovery's fixes (a model).

**How it showed.** A payroll's row bounced, and an amendment gave it another payer, which paid it. A disaster took the owner's events, and the first payer's from the refund on. `recover --past-gaps` guessed that the first attempt had been credited, so the payee had 60 for 30. `fc1cbfc0` ends at 30, but only because it refuses the true payment.

**Cause.** `Retries::has_failed` follows a row's attempts within one payer. Without the run's record, the two payments look like two rows of one file, from two payers to one payee.

**Still open.** Keys and holds are numbered for each payer, so neither tells an amendment from a second row. A guess that the first attempt came back would undo a true row of such a file. As for [bug 637](bug-637-last-run-paid-a-later-attempt.md), a payment would have to name its row. Check the payments that the report lists as `guessed`.

**Test.** `test_nor_is_an_attempt_that_another_payer_has_retried` is expected to fail.
