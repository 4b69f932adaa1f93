# Bug 600: the last run made a payroll's rows without their run, and said nothing

**Found by** an independent tester of the rewritten `recover` (a model).

**How it showed.** The shard of a payroll's payer and owner shipped nothing while it was paid. The last run made the payments from their credits, and exited with 0. The run was not found, and the same request then paid a row again.

**Cause.** Only a hold named its run. It was lost together with the record, and `recover` ignored a capture whose hold it could not find.

**First fix.** The last run lists each lost hold that has paid something which no run in the events has, and exits with 3. It adds those payments to the run that the hold's key suggests, with the payer as its owner unless the key names one. `--trust-hold ID=NAME@OWNER` names the run where that guess is wrong or impossible, as it is for the hashed keys of a long or dated name.

**Fix.** From version 20 [each payment names its run](../whose-row.md), so nothing is guessed. The first fix remains for earlier payments. If the operator does not name their run, a payroll of that name now stops at them, from the same payer or from another.

**What has no fix.** The events of version 19 do not have the owner, so until the operator names the run, nothing notices those rows under another name. From another payer they are found only within the bounds of [the search for former payers](../runs.md#payrolls-of-earlier-releases), and only by a token that reads the payees.

**The same mistake elsewhere.** By reading, `recover` took a row for recorded if the run had withdrawn it under that very ID, or if only the page of a lost revision had it. Both rows are now added.

**Tests.** `test_rows_whose_hold_is_lost_with_their_run_are_not_paid_again`, `test_nor_are_such_rows_of_the_last_release` and `test_a_withdrawn_row_that_has_come_back_is_recovered`, in `tests/test_recovered_payrolls.py`. `test_an_unnamed_row_of_the_last_release_is_noticed_under_another_name` is expected to fail.

**Cost.** A longer payment. A lost hold that was no payroll's is listed too, and a wrong guess leaves a run that nobody sent, under the payer's name.
