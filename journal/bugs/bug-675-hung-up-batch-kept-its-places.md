# Bug 675: a batch whose caller had hung up held up its wallets

**Found by** an independent tester of the core (a model). It came with the fix of bug 577, and was never released.

**How it showed.** A batch's caller timed out after 1 s. A payment of 1 from a wallet with 1,000 then got `funds_pending` until 5 s had passed.

**Cause.** The gateway withdrew a row's place only when it answered that row.

**Fix.** It also withdraws the rows that it still holds when the request is dropped.

**Test.** `nor_do_the_rows_of_a_caller_that_has_hung_up`.
