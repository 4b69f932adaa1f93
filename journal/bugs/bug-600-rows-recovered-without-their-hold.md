# Bug 600: the last run made a payroll's rows without their run, and said nothing

**Found by** an independent tester of the rewritten `recover` (a model).

**How it showed.** The shard of a payroll's payer and owner shipped nothing while it was paid. The last run made the payments from their credits, and exited with 0. The run was not found, and the same request then paid a row again.

**Cause.** Only a hold names its run. It was lost together with the record, and `recover` ignored a capture whose hold it could not find.

**Fix.** The last run lists each lost hold that has paid something which no run in the events has, and exits with 3. It adds those payments to the run that the hold's key suggests, with the payer as its owner unless the key names one. `--trust-hold ID=NAME@OWNER` names the run where that guess is wrong or impossible.

**What remains.** The events do not have the owner, and the keys of a long or dated name are hashes. Those rows are safe only once the operator has named their run. Each row would have to carry its run to end that, which would enlarge every row's receipt and events, and change what a resend is compared with.

**Test.** `test_rows_whose_hold_is_lost_with_their_run_are_not_paid_again`. Its case `neither`, a hashed name that nobody gives, is expected to fail.

**Cost.** A lost hold that was no payroll's is listed too. A wrong guess leaves a run that nobody sent, under the payer's name.
