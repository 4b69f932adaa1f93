# Bug 615: a recovered retry counted for two rows

**Found by** an independent tester of the payroll fixes (a model), on real processes.

**How it showed.** A row was paid under its second key, `jan.to4.try2`, while its owner's shard could not ship. After `recover`, an amendment gave that payee another row. A like row was "completed earlier" under the same ID, so the payee had 100 of 200. Any other row was refused as a change to a paid one.

**Cause.** A recovery adds a paid row that its run lacks with the key that paid it as its first key. The new row then got `jan.to4`, which looked free, and went from that failed attempt to the other row's payment.

**Fix.** A row passes a later attempt whose ID is the first ID of a recorded row. To cut `.try2` off in the recovery would not do: the keys of a dated or long name are hashes, and runs that were already recovered would stay wrong.

**Test.** `test_a_recovered_retry_counts_for_one_row`, in `tests/test_last_recovery.py`.

**Cost.** One lookup in memory for each attempt after a row's first.
