# Bug 620: the last run paid an attempt that had been retried

**Found by** an independent tester of the payroll's fixes (a model).

**How it showed.** A row bounced, and its second attempt paid. A disaster took the payer's events from the refund on. `recover --past-gaps` guessed that the first attempt had been credited. The run then called the row unpaid, and paid it again. If the payee's events had survived, the recovery itself paid both attempts, and the run showed one.

**Cause.** The guess ignored that a run goes on to a later attempt only once the earlier one has failed. And the last run left out of the record any paid attempt below the recorded one, for the same reason that the guess had ignored.

**Fix.** `recovery/src/retries.rs` takes the record or the payment of a later attempt as proof that the earlier one came back. Only the reason is then a guess. The derivation of keys has moved to the ledger's crate for that. A cancelled key is no proof, since anybody may cancel one.

The last run also looks up every attempt at a row that it has sent. The first that has paid becomes the row, and each further one becomes a row of its own, so the run shows what was paid.

**Tests.** `test_an_attempt_that_was_retried_is_not_guessed_to_have_paid`, `a_recovery_adds_each_paid_attempt_whichever_the_record_has` and `payroll::sequences`.

**Cost.** `recover` keeps the ID and the run of each payroll's payment in its input. A payment from before version 20 names no run, so for those only the record is proof.
