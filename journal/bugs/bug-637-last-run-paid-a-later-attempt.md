# Bug 637: the last run paid a later attempt that had been retried

**Found by** an independent tester of the payroll's fixes (a model).

**How it showed.** A row bounced, a backup was taken, the second attempt bounced, and the third paid. A disaster took the owner's events, and the payer's from the second refund on. `recover --past-gaps` guessed that the second attempt had been credited, although the third's payment was in its input. The payee had the money twice.

**Cause.** The fix of [bug 620](bug-620-last-run-paid-a-retried-attempt.md) learned which row an attempt belongs to only from its record or its predecessor's failure, and only if those came after the backup. Otherwise it took `X.try2` for a first key, and looked for `X.try2.try2`. The checker of `payroll::sequences` made the same mistake, so it reached the case and said nothing.

**Fix.** A payment [says which attempt at which row it is](../whose-row.md#which-attempt-at-which-row). The first fix traced attempts from every key that could be a row's first: those in the records, those that `X.tryN` spells, and those that the run's name gives. It could not link the hashed keys of a row whose own first key was lost, and has been deleted.

**Tests.** `test_nor_is_a_later_attempt_that_was_retried` and `payroll::sequences`.

**Cost.** That of [bug 643](bug-643-retry-from-another-payer.md). `recover` now keeps nothing of a row that has had only one attempt.
