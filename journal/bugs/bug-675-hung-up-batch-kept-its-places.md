# Bug 675: a batch whose caller had hung up held up its wallets

**Found by** an independent tester of the core (a model). It came with the fix of bug 577, and was never released.

**How it showed.** A batch's caller timed out after 1 s. A payment of 1 from a wallet with 1,000 then got `funds_pending` until 5 s had passed.

**Cause.** The gateway withdrew a row's place only when it answered that row.

**A first fix** withdrew the places as the request was dropped. But a caller hangs up in order to resend, and the withdrawal then ended the places of that resend, as an independent tester of these fixes (a model) showed.

**Fix.** A batch goes on without its caller, as a run does.

**Cost.** Rows that were waiting can be paid for up to 5 s after their caller has hung up, as any request that is under way can.

**Test.** `nor_do_the_rows_of_a_caller_that_has_hung_up`.
