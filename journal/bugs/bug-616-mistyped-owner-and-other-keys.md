# Bug 616: a mistyped owner pays rows again that were paid under other keys (open)

**Found by** an independent tester of the payroll fixes (a model), on real processes. It is what remains of bug 590.

**How it showed.** A payee got 300, and an amendment added 100. The whole file under another owner paid both again, with exit 0. So did a file without its `key` column, after it had been paid with one.

**Cause.** `Plan::paid_by` derives a namesake's keys from the present file, and compared each row only with the payment under its own key.

**What is fixed.** Each row is compared with all the payments under those keys, so the order in which amendments have numbered a payee's rows does not matter.

**What is open.** A payment under a key that the present file does not lead to is not seen: a row's own key, or a payee's second key if the file has only one row for that payee. One row that is seen stops the whole file. A full fix would read the namesake's record, which another owner's token need not be allowed to do, or ask the payee's shard for the row's like. Neither was tried, for lack of time.

**Tests.** `a_mistyped_owner_does_not_pay_rows_that_an_amendment_has_numbered`, and the expected failure `a_mistyped_owner_does_not_pay_rows_that_had_keys_of_their_own`, both in `payroll/owners.rs` among the cluster tests.

**Cost.** No further request. A firm whose row is like any that a namesake has paid under those keys needs `--again`.
