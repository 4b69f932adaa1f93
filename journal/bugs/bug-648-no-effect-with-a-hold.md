# Bug 648: a payroll that had left a hold claimed to have had no effect

**Found by** an independent tester (a model), by reading, after payrolls under faults had left holds behind.

**How it showed.** The payer's shard stopped after it had granted a run's hold. The run failed with `effect: none`, so its caller had no reason to send it again, and the money stayed held for an hour.

**Cause.** The gateway took every error before the first row for one without effect. The client gave the effect of the request that had failed, which may be a read. And one failure to void a hold ended the voiding of the others.

**Fix.** The effect is `unknown` if a hold of the call is active or unanswered, or a write to the run's record is. Each hold is voided whatever becomes of the others. A hold on a shard that does not answer still stays, until the next try takes it over or it expires.

**Test.** `a_call_that_leaves_a_hold_does_not_claim_to_have_had_no_effect`, for the client.

**Cost.** None.
