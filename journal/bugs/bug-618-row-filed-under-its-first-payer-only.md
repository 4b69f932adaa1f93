# Bug 618: a row was filed under its run's first payer only

**Found by** an independent tester of the payroll's fixes (a model).

**How it showed.** A run recorded a row from one payer, and an amendment moved it to another, which paid. A token that could read only the second payer then paid the row again under a mistyped owner or a retyped name. One file with like rows from two payers did the same. `fc1cbfc0` paid once in three of those four cases.

**Cause.** The index filed nothing if any place had the run's name, whichever payer that row was from. The token was not told of the first payer's row, and there was no other.

**Fix.** A row is filed unless the index has its like from the same run and the same payer. A run takes only one of the places for any payer, so the other stays free for a second run. The leader chooses these IDs, so no version is needed. Rows that were recorded before keep the places that they had.

The check between two runs that begin together had the same mistake. A run counted as first because of an old row from a payer that its rival could not see, so both went on. Now only its rows from the two payers in question count.

**Tests.** `a_tied_token_notices_a_row_under_each_payer_that_its_run_has_had`, `a_row_is_found_under_each_payer_that_its_run_has_had`, `a_row_from_a_hidden_payer_does_not_put_its_run_ahead_of_a_rival` and `payroll::sequences`.

**Cost.** One more entry in the index for each further payer of a like row.
