# Bug 333: the statement of a period that had not begun did not add up

**How it showed.** By reading. On a busy wallet, `tollgate statement --since` a time that its shard had not reached printed an opening balance of 5, no events, and a closing balance of 4.

**Cause.** The command reads its end first, and its pages afterwards. A start that has not been reached lies at the end of the history, so it had moved between the two reads.

**Fix.** If the first read finds the period empty, it gives both balances. Otherwise the start has been reached, and cannot move.
`test_a_busy_wallets_period_that_has_not_begun_opens_as_it_closes` failed before the fix. No release had statements.
