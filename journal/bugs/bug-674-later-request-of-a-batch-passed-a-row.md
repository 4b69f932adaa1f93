# Bug 674: a client's later request spent what an undecided row needed

**Found by** an independent tester of the clients (a model).

**How it showed.** Python and TypeScript send a batch in requests of 1,000 rows. Of 74 batches that were funded in order, 2 lost hundreds of rows to `insufficient_funds` with no fault, and 11 of 151 under kills.

**Cause.** A payer's later rows were held back only behind `funds_pending`. Behind `overloaded` or a 503 they went out, and were paid on trial with the undecided row's money.

**Fix.** A row is held back if its payer has an undecided row in an earlier request, and an earlier row that pays its payer is undecided too. Without that second condition, one payee's dead shard would stop a funded payroll.

**Tests.** `test_a_later_request_does_not_spend_what_an_undecided_row_needs`, and its like in TypeScript.

**Cost.** If a dead shard has a row that pays a payer, and also 1,000 of that payer's payees, the payer's later rows to healthy shards get `funds_pending` until it is back. That was found by an independent tester of these fixes (a model). The client cannot tell whether the payer is rich enough for both, and a wrong guess rejects rows for good, so the fix stays.
