# Bug 616: a mistyped owner pays rows again that were paid under other keys

**Found by** an independent tester of the payroll fixes (a model), on real processes. It was what remained of bug 590.

**How it showed.** A payee got 300, and an amendment added 100. The whole file under another owner paid both again, with exit 0. So did a file without its `key` column, after it had been paid with one.

**Cause.** A namesake's rows were sought under the keys that the present file would get. That misses a row's own key, and a payee's second key if the file has only one row for that payee.

**Fix.** The driver asks the namesake's shard for like rows, in the index that already notices a retyped name. A token needs to read only the payer for that. See [the design](../whose-row.md).

**The same mistake elsewhere.** The rows that an amendment adds were not compared once their run had paid anything. And after its hold a command looked only at the namesakes' owners, so one that was paused could pay what the right one had paid meanwhile. Both are now compared.

**Tests.** In `payroll/owners.rs`: `a_mistyped_owner_does_not_pay_rows_that_had_keys_of_their_own`, `a_namesakes_row_is_noticed_whatever_its_key_and_whoever_may_read_that_run` and `a_mistyped_owner_does_not_pay_rows_that_an_amendment_has_numbered`. `payroll/sequences.rs` fails without the fix too.

**Cost.** Two requests for each namesake and each 64 rows, in place of one for each namesake and row. Two namesakes that begin together with a like row may both be stopped.
