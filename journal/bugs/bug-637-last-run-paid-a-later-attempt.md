# Bug 637: the last run paid a later attempt that had been retried

**Found by** an independent tester of the payroll's fixes (a model).

**How it showed.** A row bounced, a backup was taken, the second attempt bounced, and the third paid. A disaster took the owner's events, and the payer's from the second refund on. `recover --past-gaps` guessed that the second attempt had been credited, although the third's payment was in its input. The payee had the money twice.

**Cause.** The fix of [bug 620](bug-620-last-run-paid-a-retried-attempt.md) learned which row an attempt belongs to only from its record or its predecessor's failure, and only if those came after the backup. Otherwise it took `X.try2` for a first key, and looked for `X.try2.try2`. The checker of `payroll::sequences` made the same mistake, so it reached the case and said nothing.

**Fix.** `recovery/src/retries.rs` traces attempts from every key that can be a row's first:

- those in the records of the events, and of the restored cluster;
- that of each payment which names a run;
- the `X` of a key `X.tryN`, unless the run has recorded that as a first key;
- those that the run's name gives for the payee, since dated keys are all hashes.

**Still open.** A file may give a row a key of its own that is dated, or has 60 characters or more. Its later attempts' keys are then hashes. If the row's record and every event of its first attempt are lost, nothing links them, and they look like two equal rows of the file. The attempt is credited, and listed as `guessed`. To close this, a payment would have to name its row's first key, which is a new format. The search by name also ends after three stems, and after eight rows for one payee that have left no event.

**Tests.** `test_nor_is_a_later_attempt_that_was_retried` and `payroll::sequences`. `test_nor_is_a_hashed_attempt_whose_own_first_key_is_lost` is expected to fail.

**Cost.** `recover` reads the record of each run that has paid since the backup once more, and derives eight keys for each such payment and each recorded row.
