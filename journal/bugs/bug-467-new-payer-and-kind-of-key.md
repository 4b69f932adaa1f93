# Bug 467: a row with a new payer and a new kind of key is paid again

**Found by** a developer (a model), in reading the fix of [bug 353](bug-353-payroll-paid-again.md).

**How it shows.** Wallets 10 and 11 pay a file under `--key`. A file with a `key` column then has wallet 10 pay wallet 11's row, and it is paid again. Any paid row that keeps its payer, payee and amount stops that run.

**Cause.** A moved row is recognised by its key, and a row with the other kind of key by its payer. This row has neither.

**Open.** No fix was built, for want of time. A run could follow the ring of a payroll with the other kind of key, and compare payees and amounts at those payers. But nothing in the ledger tells this file from a new payroll in which wallet 10 owes that payee the same sum, so that one would be refused too. And wallet 11's payment would stay its latest to that payee, so the refusal would return every month. To stop a paused run, its holds would have to be rivals at payers without due rows, which was [bug 459](bug-459-sound-payrolls-refused.md).

**Test.** `a_row_whose_payer_and_kind_of_key_both_change_pays_once` is expected to fail.

## Since version 19

The ledger records each payroll as a [run](../runs.md), and the mechanisms above are gone.
