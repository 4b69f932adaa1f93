# Bug 584: one forgotten payment stopped the whole recovery of a halted channel

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** A shard lost a debit whose credit another shard had. The payer cancelled that payment, or used its key again. `recover` then took nothing from the export, "because the events contradict each other".

**Cause.** It took an ID to stand for one payment, which a shard that has lost commits makes untrue. [The rewrite](../recovery-prefix.md) had ended that for a cancellation, but not for a key that paid again.

**Fix.** A debit is matched with its end by its ID, payee and amount. The payment that the payer's shard knows is recovered, and the last run lists the other as `refused`.

**Test.** `test_a_key_that_a_shard_has_forgotten_and_taken_again_costs_only_that_payment`.

**Cost.** A file in which one event's amount has been altered is no longer rejected as a whole. That event is refused when its turn comes.
